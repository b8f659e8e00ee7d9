// The border's tc program. It forwards plain TCP and UDP packets of leased blocks, and leaves every
// other packet, unchanged, to the stack and the daemon.

#include "fastpath/bpf/border_maps.h"
#include "fastpath/bpf/inner_checksum.h"
#include "packet/address_class.h"

using namespace blocknat;
using namespace blocknat::fastpath;

BLOCKNAT_BPF_MAP(settings_map, BPF_MAP_TYPE_ARRAY, BorderSettings, 1, BPF_F_MMAPABLE);
BLOCKNAT_BPF_MAP(addresses, BPF_MAP_TYPE_HASH, AddressEntry, 65536, BPF_F_NO_PREALLOC);
// Keyed by host ID.
BLOCKNAT_BPF_MAP(hosts, BPF_MAP_TYPE_HASH, TunnelRoute, 65536, BPF_F_NO_PREALLOC);
// The daemon sets its capacity.
BLOCKNAT_BPF_MAP(lease_slots, BPF_MAP_TYPE_ARRAY, LeaseSlot, 1, BPF_F_MMAPABLE);

namespace {

/// The `pkt_type` of a frame that is addressed to the receiving interface.
constexpr uint32_t kPacketHost = 0;

const LeaseSlot* find_slot(BigEndian<uint32_t> address, BigEndian<uint16_t> port) {
  const AddressEntry* entry = find_element(addresses, address.raw);
  if (entry == nullptr || !entry->has_slot(port.get())) {
    return nullptr;
  }
  return find_element(lease_slots, entry->get_slot_index(port.get()));
}

/// Returns false for a destination that the daemon hairpins or refuses.
bool is_external_destination(const BorderSettings& settings, BigEndian<uint32_t> address) {
  return is_public_unicast(address.get()) && (!settings.cluster_prefixes.contains(address.get()) ||
                                              find_element(addresses, address.raw) == nullptr);
}

/// Returns true if the packet's block is leased under the frame's lease ID to its sender (S5).
bool is_sent_by_holder(const TunnelHeaders& outer, const PacketHeaders& packet) {
  const LeaseSlot* slot = find_slot(packet.ip.source, packet.udp.source_port);
  const TunnelRoute* host = find_element(hosts, outer.data.get_host_id());
  return slot != nullptr && slot->lease_id == outer.data.get_lease_id() &&
         slot->host_id == outer.data.get_host_id() && host != nullptr &&
         host->address.raw == outer.ip.source.raw;
}

int forward_outbound(__sk_buff& buffer, const BorderSettings& settings,
                     const TunnelHeaders& outer) {
  PacketHeaders* packet = find_plain_packet(buffer, kInnerPacketOffset);
  if (packet == nullptr || !is_sent_by_holder(outer, *packet) ||
      !is_external_destination(settings, packet->ip.destination)) {
    return kContinue;
  }
  const NextHop& uplink =
      settings.uplinks[hash_packet(packet->ip, packet->udp) * kUplinkCount >> 16U];
  const bool needs_routing = settings.routed_prefixes.contains(packet->ip.destination.get()) ||
                             get_wire_size(buffer, kInnerPacketOffset, packet->ip) > uplink.mtu;
  count_packet(&Counters::outbound, packet->ip.total_length.get());
  if (needs_routing) {
    return decapsulate(buffer) ? redirect_packet(settings.tun_interface_index, BPF_F_INGRESS)
                               : kDrop;
  }
  finish_forwarding(packet->ip);
  return decapsulate(buffer) ? send_to_next_hop(buffer, uplink) : kDrop;
}

int forward_inbound(__sk_buff& buffer, const BorderSettings& settings) {
  if (may_have_inner_partial_checksum(buffer)) {
    return kContinue;
  }
  PacketHeaders* packet = find_plain_packet(buffer, kEthernetHeaderSize);
  if (packet == nullptr || !is_public_unicast(packet->ip.source.get())) {
    return kContinue;
  }
  const volatile LeaseSlot* slot = find_slot(packet->ip.destination, packet->udp.destination_port);
  if (slot == nullptr) {
    return kContinue;
  }
  const tunnel::DataHeader data = tunnel::make_data_header(slot->host_id, slot->lease_id);
  const TunnelRoute* host = find_element(hosts, data.get_host_id());
  if (host == nullptr ||
      !can_encapsulate(packet->ip, get_wire_size(buffer, kEthernetHeaderSize, packet->ip), *host)) {
    return kContinue;
  }
  const uint32_t length = packet->ip.total_length.get();
  count_packet(&Counters::inbound, length);
  finish_forwarding(packet->ip);
  return encapsulate(buffer, length, settings.underlay_address, *host,
                     hash_packet(packet->ip, packet->udp), data)
             ? send_to_next_hop(buffer, host->next_hop)
             : kDrop;
}

}  // namespace

/// Runs on the packets that arrive from the underlay or the router.
BLOCKNAT_TC_PROGRAM int forward_packet(__sk_buff* context) {
  __sk_buff& buffer = *context;
  const BorderSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr || settings->is_forwarding == 0 || buffer.pkt_type != kPacketHost ||
      !prepare_ipv4_frame(buffer, kInnerPacketOffset + sizeof(PacketHeaders))) {
    return kContinue;
  }
  const TunnelHeaders* outer =
      find_tunnel_headers(buffer, settings->underlay_address, settings->underlay_port);
  return outer != nullptr ? forward_outbound(buffer, *settings, *outer)
                          : forward_inbound(buffer, *settings);
}
