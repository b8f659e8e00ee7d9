// The methods of Forwarder that carry a guest's frames.

#include "fastpath/agent/first_packet_ring.h"
#include "fastpath/bpf/route_selection.h"
#include "fastpath/bpf/tunnel_headers.h"
#include "io/clock.h"
#include "io/time_namespace.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "vhost_path/forwarding/packet_steps.h"

namespace blocknat::vhost_path {
namespace {

using fastpath::TunnelHeaders;

constexpr flow::Direction kOutbound = flow::Direction::Outbound;
/// Smaller than the MSS of any real path. It bounds the work that one frame can cause.
constexpr std::uint32_t kMinSegmentSize = 36;
constexpr std::size_t kMaxHeaderSize = sizeof(EthernetHeader) + sizeof(TunnelHeaders);
static_assert(sizeof(TunnelHeaders) <= kFrameHeadroom);

bool is_segmented(const Frame& frame) {
  return frame.offload.segmentation != OffloadHeader::kSegmentNone;
}

/// Returns the offloads of `frame` with offsets from its IP header.
OffloadHeader get_packet_offloads(const Frame& frame) {
  OffloadHeader offload = frame.offload;
  offload.checksum_start -= sizeof(EthernetHeader);
  return offload;
}

}  // namespace

/// The flow::FlowAccessor of one packet.
struct Forwarder::OutboundFlows {
  flow::Verdict track_packet() const {
    return forwarder.track_packet<kOutbound>(lookup, *lookup.vm);
  }
  [[gnu::noinline]] flow::OpenResult open_flow() const {
    return flow::open_flow(forwarder.context_, lookup.vm->get_state());
  }
  bool can_defer_packet() const {
    return forwarder.context_.time_ns <=
           flow::load_shared(forwarder.maps_.settings.daemon_deadline_ns);
  }

  Forwarder& forwarder;
  const Lookup& lookup;
};

void Forwarder::forward_guest_frames(const Guest& guest, std::span<Frame> frames) {
  VmView* vm = load_vm(interface_owners_.find_value(guest.interface_index));
  vm = vm != nullptr && &vm->get_guest() == &guest ? vm : nullptr;
  const std::span lookups = std::span(lookups_).first(frames.size());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    Lookup& lookup = lookups[index];
    lookup.frame = &frames[index];
    lookup.packet = {};
    lookup.vm = nullptr;
    lookup.lease_id = 0;
    if (vm != nullptr) [[likely]] {
      read_guest_frame(*vm, lookup);
    }
  }
  prefetch_flows<kOutbound>(lookups);
  for (const Lookup& lookup : lookups) {
    if (lookup.vm != nullptr && is_segmented(*lookup.frame)) {
      forward_segments(guest, lookup);
    } else if (lookup.packet.empty() || !translate_outbound(guest, lookup, true)) [[unlikely]] {
      // The frame must not overtake the earlier packets of its flow.
      if (lookup.vm != nullptr) {
        flush_uplinks();
      }
      send_to_host(*guest.tap, {lookup.frame, 1});
    }
  }
  if (const auto [packet_count, byte_count] = std::exchange(burst_traffic_, {});
      packet_count != 0) {
    flow::count_traffic(vm->get_state(), kOutbound, thread_index_, packet_count, byte_count);
    unreported_counts_.traffic.outbound.packets += packet_count;
    unreported_counts_.traffic.outbound.bytes += byte_count;
  }
}

/// Sets `lookup.vm` for an IPv4 frame from the guest's known MAC address to its gateway.
void Forwarder::read_guest_frame(VmView& vm, Lookup& lookup) {
  Frame& frame = *lookup.frame;
  if (frame.size < sizeof(EthernetHeader)) [[unlikely]] {
    return;
  }
  const auto& ethernet = view_header<EthernetHeader>(frame.data);
  const fastpath::EthernetAddresses& reply = vm.get_interface().ethernet;
  if (std::memcmp(&ethernet.destination, &reply.source, sizeof(MacAddress)) != 0 ||
      std::memcmp(&ethernet.source, &reply.destination, sizeof(MacAddress)) != 0 ||
      ethernet.type.get() != kEtherTypeIpv4 ||
      (frame.offload.flags != 0 && frame.offload.checksum_start < sizeof(EthernetHeader)))
      [[unlikely]] {
    return;
  }
  lookup.vm = &vm;
  const std::span bytes = frame.get_bytes().subspan(sizeof(EthernetHeader));
  // The guest chooses where the checksum goes, so it is written before the packet is parsed.
  if (!is_segmented(frame) && frame.offload.flags != 0) {
    segments_.clear();
    if (!expand_packet(get_packet_offloads(frame), bytes, segment_arena_, segments_)) [[unlikely]] {
      return;
    }
    frame.offload = {};
  }
  parse_plain_packet(bytes, lookup);
}

/// Segments are translated one by one, so that they need no rules of their own and stay in order.
void Forwarder::forward_segments(const Guest& guest, const Lookup& lookup) {
  const Frame& frame = *lookup.frame;
  segments_.clear();
  segment_arena_.clear();
  if (frame.offload.segment_size < kMinSegmentSize ||
      !expand_packet(get_packet_offloads(frame), frame.get_bytes().subspan(sizeof(EthernetHeader)),
                     segment_arena_, segments_) ||
      segment_arena_.get_free_space().size() < segments_.size() * kMaxHeaderSize) {
    ++counters_[FrameCounter::Malformed];
    return;
  }
  Lookup segment{.vm = lookup.vm};
  for (const std::span<std::uint8_t> bytes : segments_) {
    if (!parse_plain_packet(bytes, segment) || !translate_outbound(guest, segment, false)) {
      flush_uplinks();
      send_to_host(*guest.tap,
                   std::array{Frame{frame.data, sizeof(EthernetHeader), {}, true},
                              Frame{bytes.data(), static_cast<std::uint32_t>(bytes.size())}});
    }
  }
  flush_uplinks();
}

/// Returns false if the packet is unchanged, and left to the host.
[[gnu::flatten]] bool Forwarder::translate_outbound(const Guest& guest, const Lookup& lookup,
                                                    bool has_headroom) {
  VmView& vm = *lookup.vm;
  if (!vm.load_port(state_, round_number_) || &vm.get_guest() != &guest) [[unlikely]] {
    return false;
  }
  auto& ip = view_header<Ipv4Header>(lookup.packet.data());
  const std::uint32_t flow_hash =
      fastpath::hash_packet(ip, view_header<UdpHeader>(&lookup.packet[sizeof ip]));
  const fastpath::TunnelRoute route =
      fastpath::select_border_route(maps_.settings, flow_hash, context_.time_ns);
  context_.view = &vm.get_tables();
  read_packet<kOutbound>(lookup);
  const nat::LinearPacket packet(nat::make_packet(lookup.packet));
  if (find_uplink_queue(route.next_hop) == nullptr || route.next_hop.mtu <= sizeof(TunnelHeaders) ||
      flow::check_outbound_packet(packet, context_, vm.get_state(),
                                  route.next_hop.mtu - sizeof(TunnelHeaders)) !=
          flow::PacketCheck::Passed) [[unlikely]] {
    return false;
  }
  context_.random_bits =
      lookup.hint != nullptr ? lookup.hint->random_bits : static_cast<std::uint32_t>(random_());
  context_.first_probe = lookup.hint != nullptr ? lookup.hint->first_probe : 0;
  const flow::FlowDecision decision =
      flow::resolve_outbound_flow(OutboundFlows{*this, lookup}, context_, vm.get_state());
  if (decision != flow::FlowDecision::Forward && decision != flow::FlowDecision::Opened)
      [[unlikely]] {
    return decision == flow::FlowDecision::Refused && refuse_packet(vm, lookup);
  }
  unreported_counts_.opened_flows += decision == flow::FlowDecision::Opened ? 1 : 0;
  const flow::IdentificationPlan plan =
      flow::plan_identification(packet, vm.get_state(), /*can_split_segments=*/true);
  const std::uint16_t identification =
      plan == flow::IdentificationPlan::Keep
          ? 0
          : flow::choose_identification(context_, vm.get_state(), ip.identification.get()).value;
  if (!vm.is_unchanged()) [[unlikely]] {
    return false;
  }
  if (!admit_packet<kOutbound>(lookup)) [[unlikely]] {
    return true;
  }
  rewrite_packet<kOutbound>(lookup);
  if (plan != flow::IdentificationPlan::Keep) {
    rewrite_identification(ip, identification);
    if (plan == flow::IdentificationPlan::ReplaceWithChecksum &&
        omits_udp_checksum(lookup.packet)) {
      fill_transport_checksum(lookup.packet);
    }
  }
  if (const bool is_tcp = context_.key.protocol == IpProtocol::Tcp; agent::is_repeatable_packet(
          context_.key.protocol, lookup.packet.size(), context_.key.remote_port,
          context_.segment.flags,
          is_tcp ? view_header<TcpHeader>(&lookup.packet[sizeof ip]).get_header_length() : 0)) {
    fastpath::record_first_packet(maps_.maps, lookup.packet, context_.flow.lease_id,
                                  context_.time_ns);
  }
  queue_packet(lookup, route, flow_hash, has_headroom);
  if (state_.steering != nullptr) {
    steer_lease(context_.flow.lease_id);
  }
  return true;
}

/// The refusal is counted, so the host must not see the packet. Returns false if it must after all.
[[gnu::noinline]] bool Forwarder::refuse_packet(const VmView& vm, const Lookup& lookup) {
  if (!vm.is_unchanged()) {
    return false;
  }
  std::array<std::uint8_t, sizeof(EthernetHeader) + kMaxIcmpErrorLength> bytes;
  write_ethernet_header(bytes.data(), vm.get_interface().ethernet);
  const std::span packet = build_rejection(std::span(bytes).subspan(sizeof(EthernetHeader)),
                                           lookup.packet, lookup.parsed);
  if (!packet.empty()) {
    const Frame frame{bytes.data(),
                      static_cast<std::uint32_t>(sizeof(EthernetHeader) + packet.size())};
    send_to_guest(vm.get_guest(), {&frame, 1});
  }
  return true;
}

void Forwarder::queue_packet(const Lookup& lookup, const fastpath::TunnelRoute& route,
                             std::uint32_t flow_hash, bool has_headroom) {
  const fastpath::AgentSettings& settings = maps_.settings;
  const std::span packet = lookup.packet;
  fastpath::NextHop next_hop = route.next_hop;
  bool is_direct = false;
  if (egress_deadline_ != 0s && direct_addresses_.find_value(context_.flow.public_address)) {
    const fastpath::NextHop fabric_hop =
        settings.fabric_routes[flow_hash % fastpath::kFabricRouteCount];
    is_direct = packet.size() <= fabric_hop.mtu && find_uplink_queue(fabric_hop) != nullptr;
    next_hop = is_direct ? fabric_hop : next_hop;
  }
  const std::size_t header_size = is_direct ? sizeof(EthernetHeader) : kMaxHeaderSize;
  std::uint8_t* const header =
      has_headroom ? packet.data() - header_size : segment_arena_.allocate(header_size).data();
  write_ethernet_header(header, next_hop.ethernet);
  if (!is_direct) {
    TunnelHeaders outer{.data = tunnel::make_data_header(settings.host_id, context_.flow.lease_id)};
    outer.fill_outer_headers(packet.size(), settings.underlay_address, route, flow_hash);
    std::memcpy(header + sizeof(EthernetHeader), &outer, sizeof outer);
  }
  std::vector<Frame>& queue = *find_uplink_queue(next_hop);
  if (has_headroom) {
    append_frame(queue, header, header_size + packet.size());
  } else {
    append_frame(queue, header, header_size).is_continued = true;
    append_frame(queue, packet.data(), packet.size());
  }
  ++(is_direct ? direct_count_ : tunnel_count_);
  ++burst_traffic_.packets;
  burst_traffic_.bytes += packet.size();
}

std::vector<Frame>* Forwarder::find_uplink_queue(const fastpath::NextHop& next_hop) {
  for (std::size_t index = 0; index < uplink_queues_.size(); ++index) {
    if (state_.uplinks[index].interface_index == next_hop.interface_index) {
      return &uplink_queues_[index];
    }
  }
  return nullptr;
}

void Forwarder::flush_uplinks() {
  if (count_queued_packets() == 0) {
    return;
  }
  // This thread may have been descheduled since it used the flows and the permit (S7, S12).
  const bool may_send = get_monotonic_time() - round_time_ < kMaxStallDuration &&
                        (direct_count_ == 0 || get_boot_time() < egress_deadline_) &&
                        maps_.is_open();
  for (std::size_t index = 0; index < uplink_queues_.size(); ++index) {
    if (std::vector<Frame>& frames = uplink_queues_[index]; may_send && !frames.empty()) {
      counters_[FrameCounter::UplinkQueueFull] +=
          state_.uplinks[index].nic->send_frames(thread_index_, frames);
    }
    uplink_queues_[index].clear();
  }
  unreported_counts_.direct_packets += may_send ? direct_count_ : 0;
  counters_[may_send ? FrameCounter::TunnelOutbound : FrameCounter::Revoked] +=
      std::exchange(tunnel_count_, 0);
  counters_[may_send ? FrameCounter::DirectOutbound : FrameCounter::Revoked] +=
      std::exchange(direct_count_, 0);
}

}  // namespace blocknat::vhost_path
