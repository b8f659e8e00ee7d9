#pragma once

#include <map>
#include <set>

#include "sim/deterministic/tagged_packet.h"

namespace blocknat::deterministic {

/// The router and the one server that every VM connects to. It checks P2 on what the server sees.
class Internet final : public Node {
 public:
  explicit Internet(World& world) : Node(world, "internet") {}

  void receive_packet(std::span<const std::uint8_t> bytes);
  void route_packet(const TaggedPacket& packet);
  /// Checks that no tuple of a block that was just granted is still live or held.
  void check_block_idle(Endpoint first_endpoint, std::uint32_t port_count, Duration probation,
                        bool checks_tcp);
  /// The UDP and ICMP packets that are sent from now on have the idle `timeout`.
  void set_datagram_timeout(Duration timeout);

 private:
  /// Returns the earliest time at which another VM may use the tuple of `request` (S10).
  Duration get_reuse_time(const TaggedPacket& request) const;
  /// `flow_key` selects one of the borders that announce the best route.
  void route_bytes(Endpoint flow_key, Bytes packet);
  void check_binding(const TaggedPacket& request);
  void send_replies(const TaggedPacket& request);

  /// The ICMP endpoints that a lease with a probation has taken since their latest request. A
  /// verified flow may use them at once (S11).
  std::set<Endpoint> probation_endpoints_;
  /// The latest request on each public endpoint.
  std::map<std::pair<Endpoint, IpProtocol>, TaggedPacket> bindings_;
  /// By the time from which they apply. kDatagramTimeout precedes them.
  std::map<Duration, Duration> datagram_timeouts_;
};

}  // namespace blocknat::deterministic
