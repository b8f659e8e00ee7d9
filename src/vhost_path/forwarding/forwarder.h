#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "agent/nat/count_key_hash.h"
#include "agent/nat/flow_prefetch.h"
#include "base/random.h"
#include "packet/parse.h"
#include "vhost_path/forwarding/cached_map.h"
#include "vhost_path/forwarding/vm_view.h"

namespace blocknat::vhost_path {

/// A thread that has not run for this long discards its packets, whose flows may have ended.
inline constexpr Duration kMaxStallDuration = 750ms;

/// One packet thread's work on bursts of frames. Like the agent's kernel programs, it opens, tracks
/// and translates the flows of plain TCP and UDP, and leaves every other frame to the host.
class Forwarder {
 public:
  /// `state.maps` is not null, and outlives this object. `seed` is secret.
  Forwarder(const ForwardingState& state, FrameCounters& counters, std::size_t thread_index,
            std::uint64_t seed);

  /// Call it before the first frame, and after each change of the ForwardingState.
  void start_round(MonotonicTime current_time);
  /// `frames` has at most kMaxBurstSize elements, whose bytes are in use until flush_uplinks. That
  /// lets the bursts of several guests share one transmission.
  void forward_guest_frames(const Guest& guest, std::span<Frame> frames);
  std::size_t count_queued_packets() const { return tunnel_count_ + direct_count_; }
  void flush_uplinks();
  void forward_uplink_frames(const Uplink& uplink, std::span<Frame> frames);
  /// Passes the traffic since the last call to the agent's counters.
  void report_counts();
  /// Releases the tables that the agent has freed.
  void refresh_views();

 private:
  /// A frame on its way through the flow code.
  struct Lookup {
    Frame* frame = nullptr;
    /// Empty unless the frame has a plain packet that may be translated here.
    std::span<std::uint8_t> packet;
    ParsedPacket parsed;
    /// The VM that most likely has the flow, or null.
    VmView* vm = nullptr;
    /// Its `record` is usable while `vm` has this VmView::get_mapping_count.
    nat::FlowLookup flow{};
    std::uint32_t mapping_count = 0;
    /// Null unless the packet probably opens a flow.
    const nat::PortHint* hint = nullptr;
    /// These two are for an inbound packet.
    std::uint64_t lease_id = 0;
    fastpath::LeaseOwners owners{};
  };
  /// The translated packets of the current burst for one guest.
  struct Delivery {
    const Guest* guest = nullptr;
    flow::VmState* vm = nullptr;
    std::vector<std::span<std::uint8_t>> packets;
    std::uint32_t byte_count = 0;
  };
  struct OutboundFlows;

  // forwarder.cpp
  static bool parse_plain_packet(std::span<std::uint8_t> bytes, Lookup& lookup);
  /// Returns null unless VmView::load_port succeeds.
  VmView* load_vm(std::uint32_t vm_index);
  template <flow::Direction PacketDirection>
  void prefetch_flows(std::span<Lookup> lookups);
  template <flow::Direction PacketDirection>
  void read_packet(const Lookup& lookup);
  /// Like flow::track_packet, and without a search if the prefetch has found the record.
  template <flow::Direction PacketDirection>
  flow::Verdict track_packet(const Lookup& lookup, const VmView& vm);
  /// Returns false if the tracked packet exceeds a bandwidth limit, and must be dropped. Otherwise
  /// counts it for a flow log.
  template <flow::Direction PacketDirection>
  bool admit_packet(const Lookup& lookup);
  void count_logged_packet(flow::Direction direction, std::uint32_t length);
  void report_flow_counts();
  template <flow::Direction PacketDirection>
  void rewrite_packet(const Lookup& lookup);
  void send_to_host(FrameSink& host, std::span<const Frame> parts);
  void send_to_guest(const Guest& guest, std::span<const Frame> frames);

  // forwarder_outbound.cpp
  void read_guest_frame(VmView& vm, Lookup& lookup);
  void forward_segments(const Guest& guest, const Lookup& lookup);
  bool translate_outbound(const Guest& guest, const Lookup& lookup, bool has_headroom);
  bool refuse_packet(const VmView& vm, const Lookup& lookup);
  void queue_packet(const Lookup& lookup, const fastpath::TunnelRoute& route,
                    std::uint32_t flow_hash, bool has_headroom);
  std::vector<Frame>* find_uplink_queue(const fastpath::NextHop& next_hop);

  // forwarder_inbound.cpp
  void translate_uplink_frames(const Uplink& uplink, std::span<Frame> frames);
  void read_uplink_frame(Lookup& lookup);
  bool translate_inbound(const Lookup& lookup);
  void queue_delivery(VmView& vm, std::span<std::uint8_t> packet);
  void flush_deliveries(std::size_t min_packet_count);

  // forwarder_steering.cpp
  bool accepts_replies(std::uint64_t lease_id);
  void steer_lease(std::uint64_t lease_id);
  void record_untranslated_reply(std::uint64_t lease_id);

  const ForwardingState& state_;
  const AgentMaps& maps_;
  FrameCounters& counters_;
  std::size_t thread_index_;
  Random random_;
  std::uint64_t round_number_ = 0;
  MonotonicTime round_time_;
  flow::Context context_{};
  std::array<Lookup, kMaxBurstSize> lookups_;
  std::array<nat::NewFlowPrefetcher, kMaxBurstSize> prefetchers_{};
  /// By VM index.
  std::vector<std::unique_ptr<VmView>> views_{fastpath::kMaxVmCount};
  CachedMap<std::uint32_t, std::uint32_t> interface_owners_{maps_, maps_.maps.interface_owners};
  CachedMap<std::uint64_t, fastpath::LeaseOwners> lease_owners_{maps_, maps_.maps.lease_owners};
  CachedMap<std::uint32_t, bool> borders_{maps_, maps_.maps.borders};
  CachedMap<std::uint32_t, bool> direct_addresses_{maps_, maps_.maps.direct_addresses};
  fastpath::ExternalCounts unreported_counts_{};
  boost::unordered_flat_map<flow::CountKey, flow::FlowCounts, nat::CountKeyHash> flow_counts_{
      0, nat::CountKeyHash{random_()}};

  /// As of the start of the round, or zero without a permit. A later permit need not cover the
  /// leases that the round has used (S12).
  Duration egress_deadline_{};
  /// Indexed like ForwardingState::uplinks.
  std::vector<std::vector<Frame>> uplink_queues_;
  std::size_t tunnel_count_ = 0;
  std::size_t direct_count_ = 0;
  /// Of the current guest's burst.
  fastpath::TrafficCount burst_traffic_{};
  PacketArena segment_arena_{kMaxExpandedSize};
  std::vector<std::span<std::uint8_t>> segments_;

  std::array<Delivery, kMaxUplinkBurstSize> deliveries_;
  std::size_t delivery_count_ = 0;
  std::vector<Frame> guest_frames_;

  MonotonicTime flood_window_end_;
  std::uint32_t untranslated_reply_count_ = 0;
};

}  // namespace blocknat::vhost_path
