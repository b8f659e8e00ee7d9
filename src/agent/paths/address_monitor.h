#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/random.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Tells whether replies to each of a host's public addresses can arrive, from probes that a border
/// loops through the router. A peer's silence means nothing while they cannot (S10).
class AddressMonitor {
 public:
  static constexpr Duration kMaxProbeInterval = 5s;
  /// An address is unreachable after this many probes in a row have had no answer.
  static constexpr int kMaxUnansweredCount = 2;
  /// An address counts as dropped after this many, which a short stall does not cause.
  static constexpr int kMinDroppedProbeCount = 10;
  /// After this many heartbeats with replies and without any answer, the router evidently drops the
  /// probes alone.
  static constexpr int kMaxContradictionCount = 5;

  struct Heartbeat {
    HostId host_id;
    std::span<const Ipv4Address> addresses;
    /// The shortest of the host's gateways, or their shortest `tcp_established_timeout`.
    Duration reuse_delay{};
    /// False if the borders say that they loop no probes.
    bool can_probe = true;
    /// A total of the replies that VMs have received.
    std::uint64_t reply_count = 0;
    /// No border receives anything from the internet, so those replies are hairpinned.
    bool are_uplinks_idle = false;
  };
  struct Actions {
    std::vector<tunnel::AddressProbe> probes;
    /// The arguments for Translator::set_address_reachable.
    std::vector<std::pair<Ipv4Address, bool>> verdicts;
  };

  /// `seed` is secret.
  explicit AddressMonitor(std::uint64_t seed) : random_(seed) {}

  /// Call it about once a second. A probe that is still unanswered then counts as lost.
  Actions handle_heartbeat(const Heartbeat& heartbeat, MonotonicTime current_time);
  /// Returns true if `probe` shows that its address is reachable now.
  bool handle_answer(const tunnel::AddressProbe& probe);

  /// Returns an address whose last probe was not lost.
  std::optional<Ipv4Address> find_reachable_address() const;
  /// Whether the router has ever returned a probe. A successor of this agent inherits it.
  bool has_answer() const { return has_answer_; }
  void inherit_answer(bool has_answer) { has_answer_ = has_answer; }

  std::size_t count_unreachable_addresses() const;
  /// Returns false unless has_answer.
  bool are_all_unreachable() const {
    return has_answer_ && !addresses_.empty() && count_unreachable_addresses() == addresses_.size();
  }
  /// Returns none unless has_answer, because the router may drop the probes alone.
  std::vector<Ipv4Address> list_dropped_addresses() const;
  /// Returns true if replies arrive although no probe ever has. Idle timeouts then continue, but
  /// nothing would show an outage, so no UDP or ICMP hold may advance.
  bool is_filtered() const { return can_probe_ && has_contradictions(); }
  /// Returns true while every address is assumed to be reachable, for lack of working probes.
  bool is_unverified() const { return !can_probe_ || has_contradictions(); }

 private:
  struct Address {
    /// Of the last probe, until it is answered.
    std::optional<std::uint64_t> token;
    int unanswered_count = 0;
    /// The same count, up to kMinDroppedProbeCount.
    int dropped_probe_count = 0;
    /// From its first verdict on, the Translator's holds advance only with further ones.
    bool has_verdict = false;
  };

  bool has_contradictions() const { return contradiction_count_ >= kMaxContradictionCount; }

  Random random_;
  std::map<Ipv4Address, Address> addresses_;
  MonotonicTime next_round_time_;
  std::uint64_t reply_count_ = 0;
  int contradiction_count_ = 0;
  bool has_answer_ = false;
  bool can_probe_ = true;
};

}  // namespace blocknat::agent
