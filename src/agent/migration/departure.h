#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "agent/migration/relay_retention.h"
#include "agent/migration/relayed_flows.h"
#include "agent/migration/services.h"
#include "agent/migration/table_exporter.h"
#include "state/long_hold_ledger.h"

namespace blocknat::migration {

/// The source's side of one move. It copies the VM's table while the VM runs, seals it, sends the
/// rest, and then relays between the borders and the destination. A seal is final (S13).
class Departure {
 public:
  using State = proto::MigrationCheckpoint::Departure;

  Departure(Services& services, State state, MonotonicTime current_time);

  /// If another move is the reason for `is_vm_sealed`, this one must not copy the flows too (P2).
  void update_move(const proto::HostMove& move, bool is_vm_sealed);
  /// The log no longer has the move. If it is sealed, this gives up the VM's own leases that were
  /// not transferred. The caller then ends the VM's flows, first with end_relayed_flows.
  void end_move(MonotonicTime current_time);
  void end_relayed_flows() { relayed_flows_.end_flows(services_.view); }
  void handle_status(const proto::CopyStatus& status, MonotonicTime current_time);

  /// Sets the address of the guest that owns the VM's flows. A seal fixes it.
  void set_guest_address(std::uint64_t address);
  /// A VM with a shared block waits for the declaration. It could otherwise stay on this host after
  /// a failure, and its slice cannot be revoked without those of its neighbors.
  bool should_seal() const;
  /// Freezes the VM. The caller saves a checkpoint before the next handle_timeout.
  void seal_vm(MonotonicTime current_time);

  /// The guest has sent a packet on this host after the seal.
  void record_guest_packet(MonotonicTime current_time);
  /// Returns whether the guest's packets can no longer be from before the seal, and the flows have
  /// had the time to return.
  bool should_refuse_guest(MonotonicTime current_time) const;
  /// Returns nothing if the leader has nothing to do.
  std::optional<proto::MoveReport::State> get_report_state() const;

  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

  /// Returns the sealed lease that `alias` stands for.
  std::optional<LeaseId> resolve_alias(LeaseId alias) const;
  /// `packet` is on the VM's ports of the sealed lease `lease_id`.
  void relay_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet);
  void relay_outbound(LeaseId lease_id, std::span<const std::uint8_t> packet);

  const State& get_state() const { return state_; }
  VmId get_vm_id() const { return VmId(state_.vm_id()); }
  std::uint64_t get_source_generation() const { return source_generation_; }
  bool is_declared() const { return is_declared_; }
  bool is_sealed() const { return is_sealed_; }
  bool has_ended() const { return retention_.get_deadline() != kNoDeadline; }
  bool check_expiry(MonotonicTime current_time) {
    return retention_.check_expiry(services_, current_time);
  }
  /// Marks a Departure from a checkpoint as sealed.
  void resume_seal(MonotonicTime current_time);

 private:
  void finish_slice(const nat::Vm& vm, proto::FlowSlice& slice) const;
  bool export_long_holds(proto::FlowSlice& slice, MonotonicTime current_time);
  void start_copy(const nat::FlowTables& tables, MonotonicTime current_time);
  void export_slice(MonotonicTime current_time);
  proto::MigrationMessage make_message() const;
  bool can_export() const;
  bool has_shared_block() const;

  Services& services_;
  State state_;
  RelayedFlows relayed_flows_;
  /// The sealed leases.
  boost::unordered_flat_map<LeaseId, LeaseId> lease_ids_by_alias_;
  std::uint64_t source_generation_ = 0;
  bool is_declared_ = false;
  bool is_switched_ = false;
  bool is_transferred_ = false;
  bool is_cancelled_ = false;
  /// The move neither copies nor seals.
  bool is_blocked_ = false;
  /// Of the guest that runs on the destination, or 0.
  std::uint64_t arrived_guest_address_ = 0;
  bool is_sealed_ = false;
  /// Until then, the guest's packets may have been queued on its interface since before the seal.
  MonotonicTime backlog_end_time_;
  std::optional<MonotonicTime> return_time_;
  RelayRetention retention_;

  /// 0 until the destination has answered.
  std::uint64_t receiver_id_ = 0;
  std::optional<TableExporter> exporter_;
  std::uint64_t copy_id_ = 0;
  std::uint64_t sequence_ = 0;
  /// Present from the end of the final pass.
  std::optional<LongHoldMessages> unsent_holds_;
  bool has_sent_final_slice_ = false;
  std::deque<proto::MigrationMessage> unacknowledged_slices_;
  MonotonicTime progress_time_;
  MonotonicTime export_time_;
  std::optional<MonotonicTime> pass_start_time_;
  MonotonicTime pass_end_time_;
  std::size_t pass_record_count_ = 0;
  /// The first heartbeat is unsolicited. The others answer the destination, which thereby knows
  /// that both directions work.
  bool is_heartbeat_due_ = true;
  MonotonicTime heartbeat_time_;
};

}  // namespace blocknat::migration
