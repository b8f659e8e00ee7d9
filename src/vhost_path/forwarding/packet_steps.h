// The steps of Forwarder that run for each packet of both directions.
#pragma once

#include "agent/nat/packet_rewrite.h"
#include "io/device/ethernet.h"
#include "vhost_path/forwarding/forwarder.h"

namespace blocknat::vhost_path {

inline void write_ethernet_header(std::uint8_t* start,
                                  const fastpath::EthernetAddresses& addresses) {
  std::memcpy(start, &addresses, sizeof addresses);
  view_header<EthernetHeader>(start).type.set(kEtherTypeIpv4);
}

inline bool Forwarder::parse_plain_packet(std::span<std::uint8_t> bytes, Lookup& lookup) {
  const bool is_plain = try_parse_plain_packet<IpProtocol::Tcp>(bytes, lookup.parsed) ||
                        try_parse_plain_packet<IpProtocol::Udp>(bytes, lookup.parsed);
  lookup.packet = bytes.first(is_plain ? lookup.parsed.total_length : 0);
  return is_plain;
}

inline VmView* Forwarder::load_vm(std::uint32_t vm_index) {
  if (vm_index == 0 || vm_index >= views_.size()) {
    return nullptr;
  }
  std::unique_ptr<VmView>& view = views_[vm_index];
  if (!view) [[unlikely]] {
    view = std::make_unique<VmView>(maps_, vm_index);
  }
  return view->load_port(state_, round_number_) ? view.get() : nullptr;
}

template <flow::Direction PacketDirection>
void Forwarder::prefetch_flows(std::span<Lookup> lookups) {
  constexpr bool kIsOutbound = PacketDirection == flow::Direction::Outbound;
  for (Lookup& lookup : lookups) {
    lookup.flow.bucket = nullptr;
    lookup.flow.record = nullptr;
    lookup.hint = nullptr;
    if (lookup.vm != nullptr && lookup.vm->has_guest() && !lookup.packet.empty()) [[likely]] {
      lookup.mapping_count = lookup.vm->get_mapping_count();
      nat::prefetch_bucket<PacketDirection>(
          lookup.vm->get_tables(), nat::make_key(PacketDirection, lookup.parsed), lookup.flow);
    }
  }
  std::size_t new_flow_count = 0;
  for (Lookup& lookup : lookups) {
    if (lookup.flow.bucket == nullptr) [[unlikely]] {
      continue;
    }
    if (!kIsOutbound || lookup.parsed.protocol != IpProtocol::Tcp ||
        (view_header<TcpHeader>(&lookup.packet[sizeof(Ipv4Header)]).flags & kTcpSyn) == 0) {
      nat::prefetch_record<PacketDirection, /*IsShared=*/true>(lookup.flow);
    }
    if (kIsOutbound && lookup.flow.record == nullptr) {
      nat::NewFlowPrefetcher& prefetcher = prefetchers_[new_flow_count++];
      prefetcher.prefetch_destination(lookup.vm->get_tables(),
                                      nat::make_key(PacketDirection, lookup.parsed), lookup.flow,
                                      static_cast<std::uint32_t>(random_()));
      lookup.hint = &prefetcher.get_hint();
    }
  }
  const std::span prefetchers = std::span(prefetchers_).first(new_flow_count);
  std::ranges::for_each(prefetchers, &nat::NewFlowPrefetcher::prefetch_range);
  std::ranges::for_each(prefetchers, &nat::NewFlowPrefetcher::prefetch_tuple);
  std::ranges::for_each(prefetchers, &nat::NewFlowPrefetcher::prefetch_record);
}

template <flow::Direction PacketDirection>
flow::Verdict Forwarder::track_packet(const Lookup& lookup, const VmView& vm) {
  const bool is_tracked =
      lookup.flow.record != nullptr && lookup.vm == &vm &&
      lookup.mapping_count == vm.get_mapping_count() &&
      flow::track_known_packet<PacketDirection>(context_, vm.get_state(), *lookup.flow.record,
                                                lookup.parsed.protocol == IpProtocol::Tcp);
  return is_tracked ? flow::Verdict::Forward
                    : flow::track_packet<PacketDirection>(context_, vm.get_state());
}

template <flow::Direction PacketDirection>
void Forwarder::read_packet(const Lookup& lookup) {
  context_.segment = {};
  context_.options = {};
  context_.query_id = 0;
  context_.lease_id = lookup.lease_id;
  nat::read_packet<PacketDirection>(context_, lookup.packet.data(), lookup.parsed);
}

template <flow::Direction PacketDirection>
bool Forwarder::admit_packet(const Lookup& lookup) {
  flow::VmLimits& limits = *context_.view->limits;
  const std::uint32_t length = lookup.parsed.total_length;
  if (flow::load_shared(limits.has_bandwidth_limit) &&
      !flow::admit_transfer(limits, {PacketDirection, context_.time_ns, 1, length})) {
    return false;
  }
  if (context_.view->state->has_flow_log) [[unlikely]] {
    count_logged_packet(PacketDirection, length);
  }
  return true;
}

template <flow::Direction PacketDirection>
void Forwarder::rewrite_packet(const Lookup& lookup) {
  nat::Packet packet = nat::make_packet(lookup.packet);
  nat::rewrite_packet<PacketDirection>(
      context_.flow, packet, lookup.parsed,
      maps_.settings.max_segment_size + sizeof(Ipv4Header) + sizeof(TcpHeader));
}

}  // namespace blocknat::vhost_path
