// The agent's tc programs. They forward the packets of flows that the daemon has installed, and
// hand every other packet, unchanged, to the daemon.

#include "fastpath/bpf/flow_tracking.h"

using namespace blocknat;
using namespace blocknat::fastpath;

BLOCKNAT_BPF_MAP(settings_map, BPF_MAP_TYPE_ARRAY, AgentSettings, 1, BPF_F_MMAPABLE);
// The daemon sets it to 1 after it has read the ring, and the next frame then wakes it.
BLOCKNAT_BPF_MAP(wakeup_request, BPF_MAP_TYPE_ARRAY, uint64_t, 1, BPF_F_MMAPABLE);
// Keyed by underlay address.
BLOCKNAT_BPF_MAP(borders, BPF_MAP_TYPE_HASH, bool, 1024, 0);
// From interface index to index in `vm_ports`.
BLOCKNAT_BPF_MAP(port_indexes, BPF_MAP_TYPE_HASH, uint16_t, kMaxVmPortCount, 0);

namespace {

constexpr uint32_t kTransportOffset = kEthernetHeaderSize + sizeof(Ipv4Header);

/// A ring record has a constant size. This one fits a SYN or a DNS query.
constexpr uint32_t kSmallFrameSize = 168;

/// A TCP header on the stack. The mask proves each index to the verifier.
struct TcpHeaderCopy {
  uint8_t bytes[64];

  uint8_t operator[](uint64_t index) const { return bytes[make_opaque(index) % sizeof bytes]; }
};

/// Updates the transport checksum for a changed field. Only the kernel knows whether that checksum
/// is complete or left to a device.
template <typename Field>
bool update_checksum(__sk_buff& buffer, IpProtocol protocol, Field old_value, Field new_value,
                     uint64_t flags = 0) {
  const bool is_tcp = protocol == IpProtocol::Tcp;
  const uint32_t offset = kTransportOffset + (is_tcp ? __builtin_offsetof(TcpHeader, checksum)
                                                     : __builtin_offsetof(UdpHeader, checksum));
  return call_helper<BPF_FUNC_l4_csum_replace>(
             &buffer, offset, uint64_t{old_value}, uint64_t{new_value},
             flags | (is_tcp ? 0 : BPF_F_MARK_MANGLED_0) | sizeof(Field)) == 0;
}

/// Replaces the VM's side of the packet's addresses and ports.
template <Direction PacketDirection>
bool rewrite_packet(__sk_buff& buffer, const FlowLookup& lookup) {
  constexpr bool kIsOutbound = PacketDirection == Direction::Outbound;
  auto* packet = find_header<PacketHeaders>(buffer, kEthernetHeaderSize,
                                            sizeof(Ipv4Header) + sizeof(UdpHeader));
  if (packet == nullptr) {
    return false;
  }
  Ipv4Header& ip = packet->ip;
  (kIsOutbound ? ip.source : ip.destination).raw = lookup.translated_address;
  (kIsOutbound ? packet->udp.source_port : packet->udp.destination_port).raw =
      lookup.translated_port;
  if (kIsOutbound && !ip.has_dont_fragment() && ip.total_length.get() > kMaxUnfragmentedLength) {
    // Hosts share the source address, so the ID of a packet that may be fragmented is a port of its
    // block.
    ip.identification.set(convert_byte_order(lookup.translated_port) ^
                          (ip.identification.get() & (lookup.vm.block_size - 1)));
  }
  finish_forwarding(ip);
  const FlowKey& key = lookup.key;
  return update_checksum(buffer, key.protocol, key.local_address, lookup.translated_address,
                         BPF_F_PSEUDO_HDR) &&
         update_checksum(buffer, key.protocol, key.local_port, lookup.translated_port);
}

/// Reads the options of an inbound SYN-ACK. Returns false if an MSS option is not the first option,
/// where every common stack puts it and clamp_segment_size looks for it.
bool read_handshake_options(__sk_buff& buffer, uint8_t& window_scale) {
  const auto* packet = find_header<PacketHeaders>(buffer, kInnerPacketOffset);
  if (packet == nullptr || !packet->is_tcp() || (packet->tcp.flags & kTcpSyn) == 0) {
    return true;
  }
  TcpHeaderCopy header{};
  const uint64_t header_length = make_opaque(packet->tcp.get_header_length());
  if (header_length < sizeof(TcpHeader) ||
      call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kInnerPacketOffset + sizeof(Ipv4Header),
                                           &header, header_length) != 0) {
    return false;
  }
  bool is_supported = true;
  window_scale = parse_syn_options(header, header_length, [&](uint32_t value_offset) {
    is_supported &= value_offset == sizeof(TcpHeader) + 2;
  });
  return is_supported;
}

bool clamp_segment_size(__sk_buff& buffer, uint16_t max_segment_size) {
  struct Handshake {
    PacketHeaders headers;
    uint8_t option_kind;
    uint8_t option_length;
    BigEndian<uint16_t> option_value;
  };
  auto* packet = find_header<Handshake>(buffer, kEthernetHeaderSize);
  if (packet == nullptr || !packet->headers.is_tcp() ||
      (packet->headers.tcp.flags & kTcpSyn) == 0 ||
      packet->headers.tcp.get_header_length() == sizeof(TcpHeader) ||
      packet->option_kind != kTcpOptionMaxSegmentSize || packet->option_length != 4 ||
      packet->option_value.get() <= max_segment_size) {
    return true;
  }
  const uint16_t old_value = packet->option_value.raw;
  packet->option_value.set(max_segment_size);
  return update_checksum(buffer, IpProtocol::Tcp, old_value, convert_byte_order(max_segment_size));
}

int deliver_packet(const VmInterface& vm) {
  if (vm.delivery == Delivery::ReceiveOnPeer) {
    return call_helper<BPF_FUNC_redirect_peer, int>(vm.interface_index, uint64_t{0});
  }
  return redirect_packet(vm.interface_index, vm.delivery == Delivery::Receive ? BPF_F_INGRESS : 0);
}

/// Returns false if the frame exceeds `Capacity` bytes or the ring is full.
template <uint32_t Capacity>
bool copy_to_ring(__sk_buff& buffer, uint64_t port_handle) {
  const uint64_t size = make_opaque(buffer.len);
  if (size > Capacity) {
    return false;
  }
  auto* upcall = call_helper<BPF_FUNC_ringbuf_reserve, FrameUpcall*>(
      &upcalls, sizeof(FrameUpcall) + Capacity, uint64_t{0});
  if (upcall == nullptr) {
    return false;
  }
  *upcall = {port_handle, size};
  if (size > 1) {
    call_helper<BPF_FUNC_skb_load_bytes>(&buffer, 0, upcall + 1, size);
  }
  uint64_t* request = find_element(wakeup_request, 0);
  const bool should_wake =
      request == nullptr || __atomic_exchange_n(request, 0, __ATOMIC_SEQ_CST) != 0;
  call_helper<BPF_FUNC_ringbuf_submit, void>(
      upcall, uint64_t{should_wake ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP});
  return true;
}

/// The ring costs no system call. When it is full, each VM's packets overflow into its own socket,
/// so one VM's flood does not drop another's.
int pass_to_daemon(__sk_buff& buffer) {
  const uint16_t* port_index = find_element(port_indexes, buffer.ifindex);
  const VmPort* port = port_index != nullptr ? find_element(vm_ports, *port_index) : nullptr;
  // The daemon learns the VM's MAC address from its socket.
  if (port == nullptr || buffer.gso_size != 0 ||
      is_same_mac_address(port->interface.ethernet.destination, {})) {
    return kContinue;
  }
  const uint64_t port_handle = port->port_handle;
  const bool is_copied = is_from_vm(buffer, port->interface) &&
                         (copy_to_ring<kSmallFrameSize>(buffer, port_handle) ||
                          copy_to_ring<kMaxUpcallFrameSize>(buffer, port_handle));
  return is_copied ? kConsumed : kContinue;
}

int handle_vm_frame(__sk_buff& buffer) {
  const AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr ||
      !prepare_ipv4_frame(buffer, kEthernetHeaderSize + sizeof(PacketHeaders)) ||
      has_inner_partial_checksum(buffer)) {
    return kContinue;
  }
  const PacketHeaders* packet = find_plain_packet(buffer, kEthernetHeaderSize);
  if (packet == nullptr) {
    return kContinue;
  }
  FlowLookup lookup{};
  lookup.key = {packet->ip.source.raw,
                packet->ip.destination.raw,
                packet->udp.source_port.raw,
                packet->udp.destination_port.raw,
                buffer.ifindex,
                packet->ip.protocol};
  lookup.hash = hash_flow(lookup.key, *settings);
  const TunnelRoute& route = settings->routes[lookup.hash.tag >> 31U];
  const uint32_t length = packet->ip.total_length.get();
  if (!can_encapsulate(packet->ip, get_wire_size(buffer, kEthernetHeaderSize, packet->ip), route) ||
      !match_flow<Direction::Outbound>(buffer, lookup)) {
    return pass_to_daemon(buffer);
  }
  if (!rewrite_packet<Direction::Outbound>(buffer, lookup) ||
      !encapsulate(buffer, length, settings->underlay_address, route, lookup.hash.bucket_index,
                   tunnel::make_data_header(settings->host_id, lookup.lease_id))) {
    return kDrop;
  }
  count_packet(&Counters::outbound, length);
  return send_to_next_hop(buffer, route.next_hop);
}

/// The daemon's socket on a bridge port sees each frame before this program does. Its filter
/// accepts only marked frames, so a frame for the daemon is marked and received a second time.
int recirculate_gateway_frame(__sk_buff& buffer) {
  const uint16_t* port_index = find_element(port_indexes, buffer.ifindex);
  const VmPort* port = port_index != nullptr ? find_element(vm_ports, *port_index) : nullptr;
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  if (port == nullptr || !port->is_bridge_port || ethernet == nullptr ||
      buffer.protocol != convert_byte_order(uint16_t{ETH_P_IP}) ||
      !is_same_mac_address(ethernet->destination, port->interface.ethernet.source)) {
    return kContinue;
  }
  buffer.mark = kRecirculatedMark;
  return redirect_packet(buffer.ifindex, BPF_F_INGRESS);
}

}  // namespace

/// Runs on the packets that a VM sends.
BLOCKNAT_TC_PROGRAM int forward_outbound(__sk_buff* context) {
  if (context->mark == kRecirculatedMark) {
    return kConsumed;
  }
  const int verdict = handle_vm_frame(*context);
  return verdict == kContinue ? recirculate_gateway_frame(*context) : verdict;
}

/// Runs on the packets that arrive from the underlay.
BLOCKNAT_TC_PROGRAM int forward_inbound(__sk_buff* context) {
  __sk_buff& buffer = *context;
  const AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr ||
      !prepare_ipv4_frame(buffer, kInnerPacketOffset + sizeof(PacketHeaders))) {
    return kContinue;
  }
  const TunnelHeaders* outer =
      find_tunnel_headers(buffer, settings->underlay_address, settings->underlay_port);
  if (outer == nullptr || outer->data.get_host_id() != settings->host_id ||
      find_element(borders, outer->ip.source.raw) == nullptr) {
    return kContinue;
  }
  const PacketHeaders* packet = find_plain_packet(buffer, kInnerPacketOffset);
  if (packet == nullptr) {
    return kContinue;
  }
  FlowLookup lookup{};
  lookup.key = {packet->ip.destination.raw,
                packet->ip.source.raw,
                packet->udp.destination_port.raw,
                packet->udp.source_port.raw,
                0,
                packet->ip.protocol};
  lookup.hash = hash_flow(lookup.key, *settings);
  lookup.wire_size = get_wire_size(buffer, kInnerPacketOffset, packet->ip);
  lookup.lease_id = outer->data.get_lease_id();
  const uint32_t length = packet->ip.total_length.get();
  if (!read_handshake_options(buffer, lookup.window_scale) ||
      !match_flow<Direction::Inbound>(buffer, lookup)) {
    return kContinue;
  }
  if (!decapsulate(buffer) || !clamp_segment_size(buffer, settings->max_segment_size) ||
      !rewrite_packet<Direction::Inbound>(buffer, lookup) ||
      !set_ethernet_addresses(buffer, lookup.vm.ethernet)) {
    return kDrop;
  }
  count_packet(&Counters::inbound, length);
  return deliver_packet(lookup.vm);
}
