#pragma once

#include <span>
#include <string_view>

#include "agent/control/vm_reconciler.h"
#include "agent/nat/translator.h"
#include "agent/paths/border_selector.h"
#include "protocol/bundler.h"
#include "protocol/migration.pb.h"
#include "protocol/tunnel.h"
#include "state/host_view.h"

namespace blocknat::migration {

/// What the moves of a host need from its agent.
class MigrationHost {
 public:
  virtual ~MigrationHost() = default;

  /// Sends `message` on an authenticated session. It may be lost.
  virtual void send_to_peer(const proto::Host& peer, const proto::MigrationMessage& message) = 0;
  /// Saves the host's checkpoint, with Migrator::export_state.
  virtual void save_checkpoint() = 0;
  virtual void request_report() = 0;
  virtual bool is_control_plane_reachable() const = 0;
  /// Gives up one of the host's own leases.
  virtual void withdraw_lease(LeaseId lease_id, MonotonicTime current_time) = 0;
  /// Returns nothing if the lease has no probation, or if its time so far must not count.
  virtual std::optional<nat::ProbationProgress> find_probation_progress(LeaseId lease_id) const = 0;
  /// Returns whether a border that forwards has last reported a revision before `revision`.
  virtual bool has_border_before(tunnel::LogPosition revision) const = 0;
  virtual void log_event(std::string_view message) = 0;
};

struct MigrationCounters {
  std::uint64_t sent_records = 0;
  std::uint64_t received_records = 0;
  /// Received records that did not fit in the table.
  std::uint64_t lost_records = 0;
  /// Packets that this host has passed between a border and the destination of a move.
  std::uint64_t relayed_packets = 0;
  /// Packets that waited too long for a table, or found the queue full.
  std::uint64_t dropped_packets = 0;
  /// Moves to this host whose flows have arrived, and those whose flows were reset.
  std::uint64_t completed_moves = 0;
  std::uint64_t failed_moves = 0;
  std::uint64_t rejected_messages = 0;
};

/// What the moves of one host share.
struct Services {
  /// Sends a tunnel data frame, in fragments if `packet` exceeds the tunnel's MTU.
  void send_frame(const proto::Host& peer, LeaseId alias, std::span<const std::uint8_t> packet);
  void send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) {
    borders.send_packet(HostId(view.get_config().host().uid()), lease_id, packet);
  }

  MigrationHost& host;
  nat::Translator& translator;
  agent::VmReconciler& vms;
  agent::VmPortTable& ports;
  agent::BorderSelector& borders;
  const HostView& view;
  Bundler& tunnel;
  /// See CopyStatus.receiver_id.
  std::uint64_t receiver_id;
  MigrationCounters counters;
};

/// `lease` is a proto::Lease or a proto::SealedLease.
Endpoint get_first_endpoint(const auto& lease) {
  return {Ipv4Address(lease.address()), static_cast<std::uint16_t>(lease.first_port())};
}

/// The slices that may be unacknowledged.
inline constexpr std::size_t kSliceWindow = 16;
/// About 200 KB, far below the limit of a session's messages.
inline constexpr int kMaxHoldsPerSlice = 4096;

}  // namespace blocknat::migration
