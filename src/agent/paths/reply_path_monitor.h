#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/random.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Finds the time in which replies may be lost although some address probes return. A peer's
/// silence means nothing then (S10).
///
/// The router may keep using a border that does not reach this host, until a long run of probes has
/// returned without a loss. A relayed border returns its share of them too. An outage beyond the
/// router shows only in the borders' traffic.
class ReplyPathMonitor {
 public:
  /// A run of this many probes per border misses one border with a probability of e^-16.
  static constexpr std::size_t kRunLengthPerBorder = 16;
  static constexpr Duration kMaxRunDuration = 30s;
  static constexpr std::size_t kMaxProbesPerHeartbeat = 64;
  /// Without working probes, the router is assumed to withdraw a failed border within this time,
  /// which is the longest common BGP hold time.
  static constexpr Duration kMaxWithdrawalDelay = 180s;

  struct Heartbeat {
    HostId host_id;
    /// A public address whose probes return, unless it is time to send none.
    std::optional<Ipv4Address> address;
    /// False if the borders or the router loop no probes.
    bool can_probe = true;
    /// The shortest of the host's gateways.
    Duration reuse_delay{};
    std::size_t border_count = 0;
    /// The earliest time since which a border has failed, if any has.
    std::optional<MonotonicTime> failure_time;
    /// Increases with each further failure.
    std::uint64_t failure_count = 0;
    /// See BorderMonitor.
    bool are_uplinks_idle = false;
    bool suspects_uplink_outage = false;
  };
  struct Actions {
    std::vector<tunnel::AddressProbe> probes;
    /// The argument for Translator::record_inbound_loss.
    Duration loss_duration{};
  };

  /// `seed` is secret.
  explicit ReplyPathMonitor(std::uint64_t seed) : random_(seed) {}

  /// Call it about once a second. A probe that is still unanswered then counts as lost.
  Actions handle_heartbeat(const Heartbeat& heartbeat, MonotonicTime current_time);
  void handle_answer(const tunnel::AddressProbe& probe) {
    run_length_ += tokens_.erase(probe.token);
  }

 private:
  Actions check_failed_borders(const Heartbeat& heartbeat, MonotonicTime current_time);

  Random random_;
  /// Of the unanswered probes.
  std::set<std::uint64_t> tokens_;
  /// The probes that have returned since the last loss or failure.
  std::size_t run_length_ = 0;
  std::uint64_t failure_count_ = 0;
  MonotonicTime last_failure_time_;
  /// No later than the last packet from the internet, while the uplinks are idle.
  std::optional<MonotonicTime> idle_time_;
};

}  // namespace blocknat::agent
