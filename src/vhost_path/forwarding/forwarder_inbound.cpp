// The methods of Forwarder that carry an uplink's frames.

#include "fastpath/bpf/tunnel_headers.h"
#include "vhost_path/forwarding/packet_steps.h"

namespace blocknat::vhost_path {
namespace {

using fastpath::TunnelHeaders;

constexpr flow::Direction kInbound = flow::Direction::Inbound;
constexpr std::size_t kPacketOffset = sizeof(EthernetHeader) + sizeof(TunnelHeaders);

/// Returns the headers of a datagram to this host that holds exactly one data frame, or null.
const TunnelHeaders* find_tunnel_headers(const Frame& frame,
                                         const fastpath::AgentSettings& settings) {
  if (frame.size < kPacketOffset + sizeof(Ipv4Header) ||
      view_header<EthernetHeader>(frame.data).type.get() != kEtherTypeIpv4) {
    return nullptr;
  }
  const auto& outer = view_header<TunnelHeaders>(frame.data + sizeof(EthernetHeader));
  const std::uint32_t length =
      view_header<Ipv4Header>(frame.data + kPacketOffset).total_length.get() + sizeof outer;
  const bool is_data_frame = outer.ip.version_and_length == kIpv4WithoutOptions &&
                             !outer.ip.is_fragment() && outer.ip.protocol == IpProtocol::Udp &&
                             outer.ip.destination.raw == settings.underlay_address.raw &&
                             outer.udp.destination_port.raw == settings.underlay_port.raw &&
                             outer.data.is_valid() && outer.ip.total_length.get() == length &&
                             outer.udp.length.get() == length - sizeof outer.ip &&
                             fastpath::sum_header(outer.ip) == 0xffff;
  return is_data_frame ? &outer : nullptr;
}

/// Each of `packets` is an IPv4 packet with complete checksums, directly after its Ethernet header.
/// Consecutive TCP segments are merged if `offloads` allows it.
void append_guest_frames(std::span<const std::span<std::uint8_t>> packets, Offloads offloads,
                         std::vector<Frame>& frames) {
  constexpr std::uint16_t kHeaderSize = sizeof(EthernetHeader);
  while (!packets.empty()) {
    const CoalescedRun run = offloads.has_tcp_segmentation && packets.size() > 1
                                 ? coalesce_segments(packets)
                                 : CoalescedRun{};
    append_frame(frames, packets.front().data() - kHeaderSize,
                 packets.front().size() + kHeaderSize);
    if (run.packet_count > 1) {
      OffloadHeader& offload = frames.back().offload = run.header;
      offload.header_length += kHeaderSize;
      offload.checksum_start += kHeaderSize;
    }
    for (const std::span<std::uint8_t> packet : packets.subspan(1, run.packet_count - 1)) {
      frames.back().is_continued = true;
      const std::span payload = packet.subspan(run.header.header_length);
      append_frame(frames, payload.data(), payload.size());
    }
    packets = packets.subspan(run.packet_count);
  }
}

}  // namespace

void Forwarder::forward_uplink_frames(const Uplink& uplink, std::span<Frame> frames) {
  for (std::size_t offset = 0; offset < frames.size(); offset += kMaxBurstSize) {
    translate_uplink_frames(
        uplink, frames.subspan(offset, std::min(kMaxBurstSize, frames.size() - offset)));
    // A guest's ring may be smaller than the burst, so the guest must start to read it early.
    flush_deliveries(kMaxBurstSize);
  }
  flush_deliveries(1);
  delivery_count_ = 0;
}

/// `frames` has at most kMaxBurstSize elements.
void Forwarder::translate_uplink_frames(const Uplink& uplink, std::span<Frame> frames) {
  for (const Frame& frame : frames) {
    __builtin_prefetch(frame.data, 1);
    __builtin_prefetch(frame.data + kPacketOffset, 1);
  }
  const std::span lookups = std::span(lookups_).first(frames.size());
  for (std::size_t index = 0; index < frames.size(); ++index) {
    lookups[index].frame = &frames[index];
    read_uplink_frame(lookups[index]);
  }
  prefetch_flows<kInbound>(lookups);
  for (const Lookup& lookup : lookups) {
    if (lookup.packet.empty() || !translate_inbound(lookup)) [[unlikely]] {
      // The frame must not overtake the earlier packets of its flow.
      if (lookup.vm != nullptr) {
        flush_deliveries(1);
      }
      send_to_host(*uplink.host, {lookup.frame, 1});
      if (state_.steering != nullptr && lookup.lease_id != 0) {
        record_untranslated_reply(lookup.lease_id);
      }
    }
  }
}

void Forwarder::read_uplink_frame(Lookup& lookup) {
  const fastpath::AgentSettings& settings = maps_.settings;
  lookup.packet = {};
  lookup.vm = nullptr;
  const TunnelHeaders* const outer = find_tunnel_headers(*lookup.frame, settings);
  lookup.lease_id = outer != nullptr ? outer->data.get_lease_id() : 0;
  if (outer == nullptr || outer->data.get_host_id() != settings.host_id ||
      !borders_.find_value(outer->ip.source.raw)) [[unlikely]] {
    return;
  }
  lookup.owners = lease_owners_.find_value(lookup.lease_id);
  lookup.vm = load_vm(lookup.owners.vm_indexes[0]);
  parse_plain_packet(lookup.frame->get_bytes().subspan(kPacketOffset), lookup);
}

/// Returns false if the packet is unchanged, and left to the host.
[[gnu::flatten]] bool Forwarder::translate_inbound(const Lookup& lookup) {
  read_packet<kInbound>(lookup);
  for (const std::uint16_t vm_index : lookup.owners.vm_indexes) {
    VmView* const vm = load_vm(vm_index);
    if (vm == nullptr || !vm->accepts_replies(context_.time_ns)) [[unlikely]] {
      continue;
    }
    if (flow::check_router_limits(nat::LinearPacket(nat::make_packet(lookup.packet)),
                                  vm->get_interface().max_packet_size) != flow::PacketCheck::Passed)
        [[unlikely]] {
      return false;
    }
    context_.view = &vm->get_tables();
    const flow::Verdict verdict = track_packet<kInbound>(lookup, *vm);
    if (verdict == flow::Verdict::NoFlow) {
      continue;
    }
    if (verdict != flow::Verdict::Forward) [[unlikely]] {
      return false;
    }
    if (!vm->is_unchanged()) [[unlikely]] {
      return false;
    }
    if (admit_packet<kInbound>(lookup)) [[likely]] {
      rewrite_packet<kInbound>(lookup);
      queue_delivery(*vm, lookup.packet);
    }
    return true;
  }
  return false;
}

void Forwarder::queue_delivery(VmView& vm, std::span<std::uint8_t> packet) {
  write_ethernet_header(packet.data() - sizeof(EthernetHeader), vm.get_interface().ethernet);
  if (vm.delivery_index >= delivery_count_ ||
      deliveries_[vm.delivery_index].guest != &vm.get_guest() ||
      deliveries_[vm.delivery_index].vm != &vm.get_state()) {
    vm.delivery_index = delivery_count_++;
    deliveries_[vm.delivery_index].guest = &vm.get_guest();
    deliveries_[vm.delivery_index].vm = &vm.get_state();
  }
  Delivery& delivery = deliveries_[vm.delivery_index];
  delivery.packets.emplace_back(packet.data(), packet.size());
  delivery.byte_count += packet.size();
}

void Forwarder::flush_deliveries(std::size_t min_packet_count) {
  for (auto& [guest, vm, packets, byte_count] : std::span(deliveries_).first(delivery_count_)) {
    if (packets.size() < min_packet_count) {
      continue;
    }
    guest_frames_.clear();
    append_guest_frames(packets, guest->nic->get_offloads(), guest_frames_);
    send_to_guest(*guest, guest_frames_);
    flow::count_traffic(*vm, kInbound, thread_index_, packets.size(), byte_count);
    counters_[FrameCounter::Inbound] += packets.size();
    unreported_counts_.traffic.inbound.packets += packets.size();
    unreported_counts_.traffic.inbound.bytes += std::exchange(byte_count, 0);
    packets.clear();
  }
}

}  // namespace blocknat::vhost_path
