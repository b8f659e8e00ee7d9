#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/random.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Decides when, and from which public addresses, a host may send past the borders. It needs a
/// border's permit (S12), and a probe from the address must have come back through the fabric.
class DirectEgress {
 public:
  /// An address whose probes fail this often in a row is reported, and then probed less often.
  static constexpr int kMaxFailureCount = 3;
  static constexpr Duration kRejectedProbeInterval = 10s;

  /// Sends a probe from `source` on each route to the fabric, and returns their number.
  using ProbeSender = std::function<std::size_t(const tunnel::AddressProbe&, Ipv4Address source)>;

  /// `seed` is secret.
  explicit DirectEgress(std::uint64_t seed) : random_(seed) {}

  /// `boot_time` is on a clock that counts suspend. At `revision`, the host must have ended the
  /// flows of every lease that it has lost.
  tunnel::EgressRequest make_request(HostId host_id, tunnel::LogPosition revision,
                                     Duration boot_time);
  /// Returns the value for tunnel::EgressRequest::unanswered_count. The counts are totals. Call it
  /// about once a second: after a longer interval it returns 0, since the packets may be old.
  std::uint32_t take_unanswered_count(std::uint64_t sent_count, std::uint64_t received_count,
                                      MonotonicTime current_time);
  void handle_permit(const tunnel::EgressPermit& permit);

  /// Call it about once a second, with no addresses while egress is not direct. A probe that is
  /// still unanswered then counts as lost.
  void probe_addresses(HostId host_id, std::span<const Ipv4Address> addresses,
                       const ProbeSender& send_probe, MonotonicTime current_time);
  void handle_probe_answer(const tunnel::AddressProbe& probe);
  /// Makes every address wait for a new probe, as is needed when a route to the fabric appears.
  /// A rejected address gets it at once too, since it may have failed for the lack of that route.
  void discard_probe_results();

  /// On the clock of make_request.
  Duration get_permit_deadline() const { return permit_deadline_; }
  const std::set<Ipv4Address>& get_accepted_addresses() const { return accepted_addresses_; }
  /// Counts the addresses that use the tunnel because their probes fail.
  std::size_t count_rejected_addresses() const;

 private:
  struct Address {
    /// Of the last probe, until every copy has been answered.
    std::optional<std::uint64_t> token;
    std::size_t missing_answer_count = 0;
    int failure_count = 0;
    MonotonicTime next_probe_time;
  };

  /// Returns true if an accepted address has lost its probe.
  bool collect_lost_probes(MonotonicTime current_time);

  Random random_;
  std::uint64_t request_token_ = 0;
  Duration request_time_{};
  /// The arguments of the last take_unanswered_count.
  std::uint64_t sent_count_ = 0;
  std::uint64_t received_count_ = 0;
  MonotonicTime count_time_ = MonotonicTime::min();
  Duration permit_deadline_{};
  Ipv4Address probe_destination_;
  std::map<Ipv4Address, Address> addresses_;
  std::set<Ipv4Address> accepted_addresses_;
  /// Accepted addresses are probed in turn, one in each call.
  Ipv4Address last_probed_address_;
};

}  // namespace blocknat::agent
