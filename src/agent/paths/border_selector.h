#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "agent/paths/first_packet_log.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Ordered from best to worst. A border that has not been probed yet counts as Healthy.
enum class BorderHealth : std::uint8_t {
  Healthy,
  PrefersOthers,
  Lagging,
  /// Another border has sent a tunnel::BorderNotice about it.
  ReportedDown,
  Silent,
  NotForwarding,
};
/// Returns a snake_case name, for logs and metric labels.
std::string_view to_string(BorderHealth health);

struct BorderCandidate {
  BorderId id;
  Endpoint endpoint;
  BorderHealth health = BorderHealth::Healthy;
  /// The border is in the host's zone.
  bool is_local = false;
};

inline constexpr std::size_t kSelectedBorderCount = 2;
/// The selected borders, and those that a kernel program uses if they fail.
inline constexpr std::size_t kRankedBorderCount = 4;

struct BorderSelection {
  /// Indexes into the candidates of BorderSelector::select_borders.
  using Indexes = std::array<std::uint16_t, kSelectedBorderCount>;

  bool is_empty = true;
  Indexes indexes{};
  /// The selection if every border were healthy.
  Indexes preferred_indexes{};
  /// The first kSelectedBorderCount are those of `indexes`.
  std::array<Endpoint, kRankedBorderCount> endpoints{};
  /// The routes of a kernel program. If `endpoints` has only one border, the standby routes are
  /// the borders that the agent would select after a notice about it.
  std::array<Endpoint, kRankedBorderCount> kernel_endpoints{};
};

/// Selects the border for each packet that one tunnel socket sends. Hosts that share the socket
/// share the selection, so that their packets fill few bundles.
class BorderSelector {
 public:
  explicit BorderSelector(Bundler& tunnel) : tunnel_(tunnel) {}

  /// Selects among the healthiest `candidates` by rendezvous hash, or among all if none forwards.
  /// It selects only local ones while those are at least half of the local borders.
  void select_borders(std::span<const BorderCandidate> candidates, std::uint64_t rendezvous_key);
  const BorderSelection& get_selection() const { return selection_; }

  FirstPacketLog& get_first_packets() { return first_packets_; }

  /// Queues `packet` for a selected border. Returns false if no border is declared.
  bool send_packet(HostId host_id, LeaseId lease_id, std::span<const std::uint8_t> packet) {
    first_packets_.record_packet(host_id, lease_id, packet);
    return repeat_packet(host_id, lease_id, packet);
  }

  /// Like send_packet, but does not record a first packet.
  bool repeat_packet(HostId host_id, LeaseId lease_id, std::span<const std::uint8_t> packet) {
    return send_on_flow_path(host_id, lease_id, lease_id, packet);
  }

  /// Queues `packet` under `lease_id`, for the border of the flows of `flow_lease_id`.
  bool send_on_flow_path(HostId host_id, LeaseId flow_lease_id, LeaseId lease_id,
                         std::span<const std::uint8_t> packet) {
    if (selection_.is_empty) [[unlikely]] {
      return false;
    }
    // Choosing by lease keeps the packets and fragments of a flow in order.
    const Endpoint border = selection_.endpoints[flow_lease_id.get_value() % kSelectedBorderCount];
    std::memcpy(tunnel::append_data(tunnel_, border, host_id, lease_id, packet.size()),
                packet.data(), packet.size());
    return true;
  }

 private:
  Bundler& tunnel_;
  BorderSelection selection_;
  FirstPacketLog first_packets_;
};

}  // namespace blocknat::agent
