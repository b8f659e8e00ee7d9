#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/random.h"
#include "border/forwarding/counters.h"
#include "border/forwarding/keyed_rate_limiter.h"
#include "border/forwarding/shared_state.h"
#include "packet/parse.h"
#include "protocol/tunnel.h"

namespace blocknat::border {

using PacketBatch = std::span<const std::span<std::uint8_t>>;

/// Where packets leave for the router.
class UplinkSink {
 public:
  virtual ~UplinkSink() = default;

  /// Sends, queues or drops each IPv4 packet, and keeps no reference to it.
  virtual void send_packets(PacketBatch packets) = 0;

  /// Returns whether loop_packet works.
  virtual bool can_loop_packets() const { return false; }
  /// Returns whether loop_packet should work, but has no next hop.
  virtual bool lacks_router_hop() const { return false; }
  /// Sends a packet for a public address to the router, although this machine has a route to it.
  virtual void loop_packet(std::span<std::uint8_t> packet) { send_packets({&packet, 1}); }
  /// Returns false if the router is known to drop the packets from `source`. It may send a test.
  virtual bool check_probe_source(Ipv4Address /*source*/, MonotonicTime /*current_time*/) {
    return true;
  }
};

/// The packet path of a border: checks leases (S5), routes replies to their hosts and answers
/// probes. It keeps no flow state and does no I/O. Each worker thread has its own Forwarder.
///
/// Frames for hosts are appended to `tunnel_bundler`, which the caller flushes after each batch.
class Forwarder {
 public:
  /// The caller invokes handle_timeout at this interval, on one of a border's forwarders.
  static constexpr Duration kTimeoutInterval = 50ms;

  Forwarder(SharedState& shared_state, Bundler& tunnel_bundler, UplinkSink& uplink)
      : shared_state_(shared_state), tunnel_bundler_(tunnel_bundler), uplink_(uplink) {}

  void handle_tunnel_datagram(const Datagram& datagram, MonotonicTime current_time);
  void handle_uplink_packets(PacketBatch packets, MonotonicTime current_time);

  /// Sends echoes to a few hosts, the witness queries and the resets, and expires fragments.
  void handle_timeout(MonotonicTime current_time);

  ForwarderCounters& get_counters() { return counters_; }
  const ForwarderCounters& get_counters() const { return counters_; }

 private:
  /// Packets whose slots are prefetched together, so that their cache misses overlap.
  static constexpr std::size_t kPrefetchCount = 64;

  /// A packet whose block is being looked up.
  struct Lookup {
    /// A data frame if the packet is outbound.
    std::span<std::uint8_t> bytes;
    Endpoint public_endpoint;
    const BlockSlot* slot = nullptr;

    BlockRoute load_route() const { return slot != nullptr ? slot->load_route() : BlockRoute(); }
  };

  /// Fills in `lookups_[index]` and prefetches its entry in the address index.
  void start_lookup(std::size_t index, std::span<std::uint8_t> bytes, Endpoint public_endpoint);
  /// Finds and prefetches the slots of the first `lookup_count` lookups, and returns those.
  std::span<const Lookup> finish_lookups(std::size_t lookup_count);

  void begin_batch(MonotonicTime current_time);
  /// Each counts the drop if it returns false.
  bool check_parse_status(ParseStatus status);
  bool check_forwarding(std::size_t packet_count);
  /// Returns the host's declared underlay, or counts a drop and returns null if `sender` differs.
  const Endpoint* authenticate_host(HostId host_id, Ipv4Address sender);

  void handle_control_frame(tunnel::Frame frame, Ipv4Address sender);
  void send_members(HostId host_id, Endpoint underlay);
  void answer_egress_request(const tunnel::EgressRequest& request, Endpoint underlay);
  void send_kernel_echoes(std::span<const HostId> host_ids);
  /// Sends none to `excluded_host_ids`, which is sorted.
  void send_echoes(std::span<const HostId> excluded_host_ids);
  void loop_address_probe(const tunnel::AddressProbe& probe);
  /// Returns the same address for each repetition of `probe`, while the router accepts it.
  Ipv4Address select_probe_source(const tunnel::AddressProbe& probe);
  /// Returns false unless `packet` is a looped probe of a declared host.
  bool return_address_probe(std::span<const std::uint8_t> packet);

  /// Returns the public endpoint whose lease the frame's packet needs. Returns nothing if the frame
  /// has been dropped or handled otherwise.
  std::optional<Endpoint> classify_frame(tunnel::Frame frame, Ipv4Address sender);
  void forward_outbound(std::span<const Lookup> lookups, Ipv4Address sender);
  void reject_outbound(tunnel::Frame frame, BlockRoute route, Ipv4Address sender);
  /// Hairpins or drops a packet that must not reach the router, and returns whether it did.
  bool intercept_destination(std::span<std::uint8_t> packet, Ipv4Address destination);

  /// Sends the packet to the lease holder, in fragments if it is larger than `max_size`.
  void forward_inbound(const Lookup& lookup, std::size_t max_size);
  /// Handles any inbound packet, with a full parse.
  void route_inbound(std::span<std::uint8_t> bytes, std::size_t max_size);
  void reject_inbound(std::span<const std::uint8_t> packet, bool is_revoked);
  /// Omits those whose block is no longer revoked.
  void send_resets(std::span<DeferredReset> resets);

  void handle_path_check(const tunnel::PathCheck& check, Ipv4Address sender);
  /// Returns `host_underlay`, or the border that relays the host's replies.
  Endpoint select_next_hop(Endpoint host_underlay) const;
  /// Passes a data frame from another border to its host. Returns false for any other sender.
  bool forward_relayed_frame(tunnel::Frame frame, Ipv4Address sender);

  void route_fragment(std::span<const std::uint8_t> fragment);
  void handle_relayed_fragment(std::span<const std::uint8_t> fragment, Ipv4Address sender);
  void reassemble_fragment(std::span<const std::uint8_t> fragment);

  SharedState& shared_state_;
  Bundler& tunnel_bundler_;
  UplinkSink& uplink_;
  ForwardingView view_;
  std::uint64_t view_version_ = 0;
  MonotonicTime current_time_;
  KeyedRateLimiter fenced_limiter_{10ms};
  KeyedRateLimiter membership_limiter_{100ms};
  KeyedRateLimiter unreachable_limiter_{1s};
  Random echo_random_{0};
  MonotonicTime last_echo_time_;
  /// The consecutive rounds of echoes before which at most half of the hosts had answered.
  std::uint64_t low_reach_round_count_ = 0;
  std::array<Lookup, kPrefetchCount> lookups_;
  std::array<std::span<std::uint8_t>, kPrefetchCount> accepted_packets_;
  ForwarderCounters counters_;
};

}  // namespace blocknat::border
