// The agent's tc programs. They open, track and translate the flows of TCP and UDP in the VMs'
// tables, also while no daemon runs. Every other packet goes to the daemon unchanged.

#include "agent/flow/port_search.h"
#include "fastpath/bpf/border_failover.h"
#include "fastpath/bpf/bridge_port.h"
#include "fastpath/bpf/control_frames.h"
#include "fastpath/bpf/guest_checksum.h"
#include "fastpath/bpf/host_watch.h"
#include "fastpath/bpf/packet_order.h"
#include "fastpath/bpf/packet_rewrite.h"
#include "fastpath/bpf/replies.h"

using namespace blocknat;
using namespace blocknat::fastpath;

BLOCKNAT_SHARED_MAP(settings_map, uint32_t, AgentSettings);
// Keyed by underlay address.
BLOCKNAT_SHARED_MAP(borders, uint32_t, bool);
// Keyed by public address, in host byte order.
BLOCKNAT_SHARED_MAP(direct_addresses, uint32_t, bool);
BLOCKNAT_SHARED_MAP(vm_ports, uint32_t, VmPort);
// From interface index to VM index.
BLOCKNAT_SHARED_MAP(interface_owners, uint32_t, uint32_t);
BLOCKNAT_SHARED_MAP(lease_owners, uint64_t, LeaseOwners);
BLOCKNAT_SHARED_MAP(guest_watches, uint32_t, GuestWatch);
BLOCKNAT_SHARED_MAP(host_watch, uint32_t, HostWatch);

namespace {

int pass_to_daemon(SlowPathReason reason) {
  if (ProgramCounters* totals = find_element(program_counters, 0)) {
    ++totals->slow_path_packets[static_cast<uint32_t>(reason)];
  }
  return kContinue;
}

int drop_packet() {
  increment_counter(&ProgramCounters::dropped_packets);
  return kDrop;
}

uint64_t read_clock() {
  return call_helper<BPF_FUNC_ktime_get_ns, uint64_t>();
}

bool is_border(const AgentSettings& settings, BigEndian<uint32_t> address) {
  return (address.raw != 0 &&
          settings.border_cache[get_border_cache_index(address)].raw == address.raw) ||
         find_element(borders, address.raw) != nullptr;
}

/// Returns false if another guest may be behind the port's interface index (P1), or if the port's
/// path may bypass a rule of the host.
bool has_watched_guest(const VmPort& port, uint32_t vm_index) {
  if (port.watch_index == 0) {
    return true;
  }
  const GuestWatch* watch = find_element(guest_watches, port.watch_index);
  const HostWatch* host = find_element(host_watch, 0);
  return watch != nullptr && flow::load_shared(watch->device_id) == port.device_id &&
         host != nullptr &&
         may_forward(*host, make_opaque(vm_index), make_opaque(port.watch_index));
}

/// Returns the port at `vm_index`, after copying it to `state`, or null unless it is enabled.
const VmPort* load_port(uint32_t vm_index, PacketState& state) {
  state.context.vm_index = vm_index;
  const VmPort* port = find_element(vm_ports, state.context.vm_index);
  if (port == nullptr) {
    return nullptr;
  }
  state.port_version = flow::load_shared(port->version);
  state.interface = port->interface;
  return state.port_version % 2 != 0 && port->has_other_guest == 0 &&
                 has_watched_guest(*port, vm_index)
             ? port
             : nullptr;
}

/// Returns null unless the VmState with the port's index belongs to the port's VM.
flow::VmState* find_attached_vm(const VmPort& port, const PacketState& state) {
  flow::VmState* vm = flow::find_vm_state(state.context);
  return vm != nullptr && vm->is_attached && vm->vm_id == port.vm_id ? vm : nullptr;
}

/// Returns false if the guest may have changed since load_port, so that the flow that was used may
/// be another guest's (P1).
bool is_port_unchanged(const VmPort& port, const PacketState& state) {
  return flow::load_shared(port.version) == state.port_version;
}

/// Handles a packet that is tracked but not rewritten, after is_port_unchanged has failed. A reload
/// changes the port too, so the daemon decides. It tracks the packet again, as a duplicate, which
/// would miscount a DNS query or answer.
int handle_changed_port(const PacketState& state) {
  return state.context.key.is_dns() ? drop_packet() : pass_to_daemon(SlowPathReason::FlowMismatch);
}

/// Fills in the inputs of the flow code. Returns false unless find_transport_packet accepts the
/// packet.
template <Direction PacketDirection>
bool read_packet(__sk_buff& buffer, PacketState& state) {
  constexpr uint32_t kOffset = kPacketOffset<PacketDirection>;
  const PacketHeaders* packet =
      find_transport_packet(buffer, kOffset, PacketDirection == Direction::Outbound);
  if (packet == nullptr) {
    return false;
  }
  const Ipv4Header& ip = packet->ip;
  const UdpHeader& ports = packet->udp;
  flow::Context& context = state.context;
  context.key = PacketDirection == Direction::Outbound
                    ? flow::Key{ip.source.get(), ip.destination.get(), ports.source_port.get(),
                                ports.destination_port.get(), ip.protocol}
                    : flow::Key{ip.destination.get(), ip.source.get(), ports.destination_port.get(),
                                ports.source_port.get(), ip.protocol};
  context.time_ns = read_clock();
  context.segment = {};
  context.options = {};
  state.length = ip.total_length.get();
  state.ttl = ip.ttl;
  state.has_dont_fragment = ip.has_dont_fragment();
  state.transport_header_length = sizeof(UdpHeader);
  state.has_tcp_header = false;
  context.query_id = 0;
  if (context.key.is_dns() && state.length >= kMinPacketSize + sizeof context.query_id) {
    return call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kOffset + kMinPacketSize,
                                                &context.query_id, sizeof context.query_id) == 0;
  }
  packet = ip.protocol == IpProtocol::Tcp ? find_header<PacketHeaders>(buffer, kOffset) : nullptr;
  if (packet == nullptr) {
    return true;
  }
  context.segment = read_tcp_segment(packet->tcp, state.length - sizeof(Ipv4Header));
  state.transport_header_length = packet->tcp.get_header_length();
  return !flow::needs_tcp_options(context.segment.flags) ||
         load_tcp_header(&buffer, kOffset + sizeof(Ipv4Header)) != 0;
}

template <Direction PacketDirection>
void count_forwarded_packet(const __sk_buff& buffer, const PacketState& state, flow::VmState& vm) {
  const uint32_t segment_count = static_cast<const volatile __sk_buff&>(buffer).gso_segs;
  count_packet(PacketDirection == Direction::Outbound ? &Counters::outbound : &Counters::inbound,
               state.length);
  flow::count_traffic(vm, PacketDirection, call_helper<BPF_FUNC_get_smp_processor_id, uint32_t>(),
                      segment_count + (segment_count == 0 ? 1 : 0), state.length);
}

/// On older kernels, a redirection to the peer leaves a frame of the VM marked as for another host.
int send_to_vm(__sk_buff& buffer, const VmInterface& vm, bool may_redirect_to_peer = true) {
  if (!set_ethernet_addresses(buffer, vm.ethernet)) {
    return drop_packet();
  }
  if (vm.delivery == Delivery::ReceiveOnPeer && may_redirect_to_peer) {
    return call_helper<BPF_FUNC_redirect_peer, int>(vm.interface_index, uint64_t{0});
  }
  return redirect_packet(vm.interface_index, vm.delivery == Delivery::Receive ? BPF_F_INGRESS : 0);
}

int refuse_packet(__sk_buff& buffer, const PacketState& state) {
  return replace_with_refusal(&buffer, state.context.key.protocol == IpProtocol::Tcp ? 1 : 0) != 0
             ? send_to_vm(buffer, state.interface, /*may_redirect_to_peer=*/false)
             : drop_packet();
}

}  // namespace

// The verifier checks each of these once.

BLOCKNAT_BPF_FUNCTION int track_outbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::track_packet<Direction::Outbound>(*context, *vm)
                                        : flow::Verdict::Contended);
}

BLOCKNAT_BPF_FUNCTION int track_inbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::track_packet<Direction::Inbound>(*context, *vm)
                                        : flow::Verdict::Contended);
}

BLOCKNAT_BPF_FUNCTION int open_outbound(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  return static_cast<int>(vm != nullptr ? flow::open_flow(*context, *vm)
                                        : flow::OpenResult::NeedsPort);
}

enum class StalePeerAction : uint8_t { Pass, Deliver, Reset };

/// Stands in for a dead daemon after track_inbound has returned StaleConnection, and returns a
/// StalePeerAction. The peer's connection is reset once, if it cannot be a live one of the VM.
/// Otherwise the flow is marked; after a failure, the answer to the VM's next SYN tries again.
BLOCKNAT_BPF_FUNCTION int choose_stale_peer_action(flow::Context* context) {
  const flow::VmState* vm = context != nullptr ? flow::find_vm_state(*context) : nullptr;
  flow::Flow* record = vm != nullptr ? flow::find_record(*context, context->slot) : nullptr;
  if (record == nullptr || context->flow.control.state != flow::FlowState::Opening) {
    return static_cast<int>(StalePeerAction::Pass);
  }
  flow::Control control = context->flow.control;
  const bool may_be_live = flow::load_shared(vm->may_share_ports);
  if (!may_be_live && flow::may_see_stale_segment(control)) {
    return static_cast<int>(StalePeerAction::Deliver);
  }
  const bool sends_reset = !may_be_live && (control.flags & flow::kHasResetStalePeer) == 0;
  control.flags |= sends_reset ? flow::kHasResetStalePeer : flow::kHasUnansweredStalePeer;
  return static_cast<int>(flow::commit_control(*context, *record, control) && sends_reset
                              ? StalePeerAction::Reset
                              : StalePeerAction::Pass);
}

/// Answers the TCP segment in a tunnel data frame with a reset. Returns the verdict.
BLOCKNAT_BPF_FUNCTION int reset_stale_peer(__sk_buff* buffer) {
  const AgentSettings* settings = find_element(settings_map, 0);
  const PacketState* state = find_element(packet_state, 0);
  if (settings == nullptr || state == nullptr) {
    return drop_packet();
  }
  const flow::Context& context = state->context;
  const uint32_t flow_hash = context.segment.acknowledgment;
  const TunnelRoute& route = select_border_route(*settings, flow_hash, context.time_ns);
  // A change of the length discards the NIC's sum of the frame, which the reset would invalidate.
  return route.next_hop.mtu != 0 && decapsulate(*buffer) &&
                 call_helper<BPF_FUNC_skb_change_tail>(
                     buffer, kEthernetHeaderSize + sizeof(ResetPacket) + 1, uint64_t{0}) == 0 &&
                 replace_with_refusal(buffer, 1) != 0 &&
                 encapsulate(*buffer, sizeof(ResetPacket), settings->underlay_address, route,
                             flow_hash,
                             tunnel::make_data_header(settings->host_id, context.lease_id))
             ? send_to_next_hop(*buffer, route.next_hop)
             : drop_packet();
}

namespace {

bool is_daemon_dead(const AgentSettings& settings, const PacketState& state) {
  return state.context.time_ns > settings.daemon_deadline_ns;
}

/// The flow::FlowAccessor of the program.
struct KernelFlows {
  __sk_buff& buffer;
  const AgentSettings& settings;
  PacketState& state;

  [[gnu::nodebug]] flow::Verdict track_packet() const {
    return static_cast<flow::Verdict>(track_outbound(&state.context));
  }
  [[gnu::nodebug]] flow::OpenResult open_flow() const {
    flow::Context& context = state.context;
    if (flow::has_quic_port(context.key) &&
        state.length >= kMinPacketSize + sizeof context.query_id) {
      call_helper<BPF_FUNC_skb_load_bytes>(&buffer, kEthernetHeaderSize + kMinPacketSize,
                                           &context.query_id, sizeof context.query_id);
    }
    return static_cast<flow::OpenResult>(open_outbound(&context));
  }
  [[gnu::nodebug]] bool can_defer_packet() const { return !is_daemon_dead(settings, state); }
};

/// The daemon fragments the packet, or drops and answers it.
int handle_failed_check(flow::PacketCheck check) {
  if (check == flow::PacketCheck::SpoofedSource) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  return check == flow::PacketCheck::TtlExpired ? pass_to_daemon(SlowPathReason::PacketType)
                                                : pass_to_daemon(SlowPathReason::PacketSize);
}

/// Handles an outbound packet whose `decision` is neither Forward nor Opened.
int handle_missing_flow(__sk_buff& buffer, const AgentSettings& settings, const PacketState& state,
                        flow::FlowDecision decision) {
  using enum flow::FlowDecision;
  if (decision == Refused || (decision == StraySegment && is_daemon_dead(settings, state))) {
    return refuse_packet(buffer, state);
  }
  if (decision == StraySegment || decision == StrayPacket) {
    return pass_to_daemon(SlowPathReason::NoFlow);
  }
  if (decision == NeedsPort) {
    return pass_to_daemon(SlowPathReason::NeedsPort);
  }
  return decision == NeedsSpace ? pass_to_daemon(SlowPathReason::NeedsSpace)
                                : pass_to_daemon(SlowPathReason::FlowMismatch);
}

/// Returns null unless the translated packet may go straight to the fabric (S12).
const NextHop* find_direct_route(const __sk_buff& buffer, const AgentSettings& settings,
                                 const PacketState& state, uint32_t flow_hash) {
  const uint64_t deadline_ns = flow::load_shared(settings.egress_deadline_ns);
  if (deadline_ns == 0) {
    return nullptr;
  }
  const NextHop& next_hop = settings.fabric_routes[make_opaque(flow_hash) % kFabricRouteCount];
  const bool is_direct =
      flow::get_wire_size(BufferPacket{buffer, state}) <= next_hop.mtu &&
      find_element(direct_addresses, state.context.flow.public_address) != nullptr &&
      call_helper<BPF_FUNC_ktime_get_boot_ns, uint64_t>() < deadline_ns;
  return is_direct ? &next_hop : nullptr;
}

/// Returns true if a UDP packet with segmentation offload could go straight to the fabric. It never
/// takes the tunnel, where a border behind virtual devices would receive it unsplit.
bool can_send_udp_segments(const __sk_buff& buffer, const AgentSettings& settings,
                           const PacketState& state) {
  // The device numbers the segments itself, and each DNS query must be counted.
  return settings.egress_deadline_ns != 0 && state.has_dont_fragment &&
         !state.context.key.is_dns() && has_pseudo_header_sum(buffer, kEthernetHeaderSize);
}

/// Returns false if only the daemon can make the packet safe to fragment.
bool prepare_for_fragmentation(__sk_buff& buffer, const AgentSettings& settings, PacketState& state,
                               const flow::VmState& vm) {
  using enum flow::IdentificationPlan;
  const flow::IdentificationPlan plan = flow::plan_identification(
      BufferPacket{buffer, state}, vm, /*can_split_segments=*/!is_daemon_dead(settings, state));
  if (plan == ReplaceWithChecksum) {
    return add_missing_udp_checksum(&buffer, state.length) != 0;
  }
  return plan == SetDontFragment ? set_dont_fragment(buffer, state) : plan != SplitSegments;
}

/// Leaves an outbound packet to the daemon, and diverts its flow if it has segmentation offload.
int divert_to_daemon(const __sk_buff& buffer, const PacketState& state) {
  const auto* packet = find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  if (packet != nullptr && get_segment_size(buffer) != 0) {
    divert_flow(compute_diversion_key(*packet, state.context.vm_index), state.context.time_ns);
  }
  return pass_to_daemon(SlowPathReason::PacketType);
}

/// Returns true if the packet could overtake one that divert_to_daemon has left to a live daemon.
bool must_follow_diverted_packet(const __sk_buff& buffer, const AgentSettings& settings,
                                 const PacketState& state) {
  const flow::Context& context = state.context;
  const auto* packet = find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  // TCP with DF is never diverted, and saves the lookup.
  return packet != nullptr && (!packet->is_tcp() || !packet->ip.has_dont_fragment()) &&
         !is_daemon_dead(settings, state) &&
         is_flow_diverted(compute_diversion_key(*packet, context.vm_index), context.time_ns) != 0;
}

/// Handles an IPv4 frame from the port's guest to its gateway. Only UDP segments and the packets of
/// a changed port, which may be tracked twice, are left to the daemon after a change of their flow.
int handle_vm_packet(__sk_buff& buffer, AgentSettings& settings, const VmPort& port,
                     PacketState& state) {
  flow::Context& context = state.context;
  const PacketHeaders* packet =
      find_header<PacketHeaders>(buffer, kEthernetHeaderSize, kMinPacketSize);
  if (packet == nullptr) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  const uint32_t flow_hash = hash_packet(packet->ip, packet->udp);
  if (!read_packet<Direction::Outbound>(buffer, state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  const bool has_udp_segments = flow::has_udp_segments(BufferPacket{buffer, state});
  if (has_udp_segments && !can_send_udp_segments(buffer, settings, state)) {
    return divert_to_daemon(buffer, state);
  }
  flow::VmState* vm = find_attached_vm(port, state);
  if (vm == nullptr) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  const TunnelRoute& route = select_border_route(settings, flow_hash, context.time_ns);
  if (route.next_hop.mtu <= sizeof(TunnelHeaders)) {
    return pass_to_daemon(SlowPathReason::NoRoute);
  }
  if (const flow::PacketCheck check = flow::check_outbound_packet(
          BufferPacket{buffer, state}, context, *vm, route.next_hop.mtu - sizeof(TunnelHeaders));
      check != flow::PacketCheck::Passed) {
    return handle_failed_check(check);
  }
  if (state.length > kMaxIpv4PacketLength - sizeof(TunnelHeaders)) {
    return pass_to_daemon(SlowPathReason::PacketSize);
  }
  const GuestChecksum checksum = secure_guest_checksum(buffer, context.key.protocol, state.length);
  if (checksum != GuestChecksum::Safe) {
    return checksum == GuestChecksum::Unknown ? pass_to_daemon(SlowPathReason::ChecksumOffload)
                                              : drop_packet();
  }
  if (!prepare_for_fragmentation(buffer, settings, state, *vm)) {
    return divert_to_daemon(buffer, state);
  }
  // UDP segments must reach the check of their route, which may renew the diversion.
  if (!has_udp_segments && must_follow_diverted_packet(buffer, settings, state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
  if (context.key.protocol != IpProtocol::Tcp || (context.segment.flags & kTcpSyn) != 0) {
    context.random_bits = call_helper<BPF_FUNC_get_prandom_u32, uint32_t>();
  }
  const flow::FlowDecision decision =
      flow::resolve_outbound_flow(KernelFlows{buffer, settings, state}, context, *vm);
  if (decision == flow::FlowDecision::Opened) {
    increment_counter(&ProgramCounters::opened_flows);
  } else if (decision != flow::FlowDecision::Forward) {
    return handle_missing_flow(buffer, settings, state, decision);
  }
  const NextHop* next_hop = find_direct_route(buffer, settings, state, flow_hash);
  // The segments of a guest's own tunnel have further headers, and only its MTU bounds them.
  if (has_udp_segments &&
      (next_hop == nullptr || next_hop->mtu < state.interface.max_packet_size)) {
    return divert_to_daemon(buffer, state);
  }
  if (!is_port_unchanged(port, state)) {
    return handle_changed_port(state);
  }
  if (!rewrite_packet<Direction::Outbound>(buffer, state, settings.max_segment_size)) {
    return drop_packet();
  }
  if (agent::is_repeatable_packet(context.key.protocol, state.length, context.key.remote_port,
                                  context.segment.flags, state.transport_header_length)) {
    record_first_packet(buffer, settings, kEthernetHeaderSize, state.length, context.flow.lease_id,
                        context.time_ns);
  }
  if (next_hop != nullptr) {
    increment_counter(&ProgramCounters::direct_packets);
  } else if (!encapsulate(buffer, state.length, settings.underlay_address, route, flow_hash,
                          tunnel::make_data_header(settings.host_id, context.flow.lease_id))) {
    return drop_packet();
  }
  count_forwarded_packet<Direction::Outbound>(buffer, state, *vm);
  return send_to_next_hop(buffer, next_hop != nullptr ? *next_hop : route.next_hop);
}

/// Another station has sent a frame to the gateway from `address`. If that is the VM's, a guest has
/// replaced the VM's on its device, and must get no reply, even if no daemon ends the flows (P1).
void record_other_station(const VmPort& port, const PacketState& state,
                          BigEndian<uint32_t> address) {
  const flow::VmState* vm = find_attached_vm(port, state);
  if (vm != nullptr && address.get() == vm->address) {
    flow::store_shared(const_cast<VmPort&>(port).has_other_guest, 1);
  }
}

/// Answers the guest's request for its gateway if the daemon is dead.
int handle_arp_frame(__sk_buff& buffer, const AgentSettings& settings, const VmPort& port,
                     const PacketState& state) {
  alignas(8) ArpMessage request{};
  if (!load_gateway_request(buffer, state.interface, request)) {
    return kContinue;
  }
  if (!is_same_mac_address(request.sender_mac_address, state.interface.ethernet.destination)) {
    record_other_station(port, state, request.sender_address);
    return kContinue;
  }
  return read_clock() > settings.daemon_deadline_ns &&
                 replace_with_arp_reply(buffer, state.interface, request)
             ? send_to_vm(buffer, state.interface, /*may_redirect_to_peer=*/false)
             : kContinue;
}

int handle_vm_frame(__sk_buff& buffer, const VmPort& port, PacketState& state) {
  AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr) {
    return kContinue;
  }
  if (!prepare_ipv4_frame(buffer, kEthernetHeaderSize + sizeof(PacketHeaders))) {
    return handle_arp_frame(buffer, *settings, port, state);
  }
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  if (ethernet == nullptr ||
      !is_same_mac_address(ethernet->destination, state.interface.ethernet.source) ||
      (port.may_take_every_frame == 0 && !is_declined_by_socket(buffer))) {
    return kContinue;
  }
  if (!is_same_mac_address(ethernet->source, state.interface.ethernet.destination)) {
    if (const auto* ip = find_header<Ipv4Header>(buffer, kEthernetHeaderSize)) {
      record_other_station(port, state, ip->source);
    }
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  return handle_vm_packet(buffer, *settings, port, state);
}

/// Handles a frame for a port that is disabled. If the daemon is dead and has learned no MAC
/// address, only it could identify the guest, so the sender gets an ARP reply or a refusal (P5).
int refuse_unknown_guest(__sk_buff& buffer, uint32_t vm_index, PacketState& state) {
  const AgentSettings* settings = find_element(settings_map, 0);
  const VmPort* port = find_element(vm_ports, vm_index);
  VmInterface& interface = state.interface;
  if (settings == nullptr || port == nullptr || interface.interface_index != buffer.ifindex ||
      !is_same_mac_address(interface.ethernet.destination, {}) || port->watch_index == 0 ||
      !has_watched_guest(*port, vm_index) || read_clock() <= settings->daemon_deadline_ns) {
    return kContinue;
  }
  const bool is_ipv4 = prepare_ipv4_frame(buffer, kEthernetHeaderSize + sizeof(PacketHeaders));
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  // A bridge would send a reply to a group address to all of its ports.
  if (ethernet == nullptr || (ethernet->source[0] & convert_byte_order(uint16_t{0x0100})) != 0) {
    return kContinue;
  }
  __builtin_memcpy(&interface.ethernet.destination, &ethernet->source, sizeof(MacWords));
  if (!is_ipv4) {
    return handle_arp_frame(buffer, *settings, *port, state);
  }
  if (!is_same_mac_address(ethernet->destination, interface.ethernet.source) ||
      !read_packet<Direction::Outbound>(buffer, state) ||
      !is_public_unicast(state.context.key.remote_address)) {
    return kContinue;
  }
  if (flow::VmState* vm = find_attached_vm(*port, state)) {
    flow::count_refusal(state.context, *vm, flow::RefusalReason::AgentDown);
  }
  return refuse_packet(buffer, state);
}

/// The result of handle_reply if the VM has no flow for the packet. It is no verdict of a tc
/// program.
constexpr int kNoFlow = -3;

/// Handles a tunnel data frame for one owner of its lease.
int handle_reply(__sk_buff& buffer, const AgentSettings& settings, uint32_t vm_index,
                 PacketState& state) {
  const VmPort* port = load_port(vm_index, state);
  flow::VmState* vm = port != nullptr ? find_attached_vm(*port, state) : nullptr;
  if (vm == nullptr) {
    return kNoFlow;
  }
  if (const uint64_t deadline_ns = flow::load_shared(port->reply_deadline_ns);
      deadline_ns != 0 && state.context.time_ns >= deadline_ns) {
    return kNoFlow;
  }
  if (const flow::PacketCheck check =
          flow::check_router_limits(BufferPacket{buffer, state}, state.interface.max_packet_size);
      check != flow::PacketCheck::Passed) {
    return handle_failed_check(check);
  }
  if (const auto verdict = static_cast<flow::Verdict>(track_inbound(&state.context));
      verdict != flow::Verdict::Forward) {
    if (verdict == flow::Verdict::NoFlow) {
      return kNoFlow;
    }
    const auto action = verdict == flow::Verdict::StaleConnection && is_daemon_dead(settings, state)
                            ? static_cast<StalePeerAction>(choose_stale_peer_action(&state.context))
                            : StalePeerAction::Pass;
    if (action != StalePeerAction::Deliver) {
      return action == StalePeerAction::Reset ? reset_stale_peer(&buffer)
                                              : pass_to_daemon(SlowPathReason::FlowMismatch);
    }
  }
  if (!is_port_unchanged(*port, state)) {
    return handle_changed_port(state);
  }
  if (!rewrite_packet<Direction::Inbound>(buffer, state, settings.max_segment_size) ||
      !decapsulate(buffer)) {
    return drop_packet();
  }
  count_forwarded_packet<Direction::Inbound>(buffer, state, *vm);
  return send_to_vm(buffer, state.interface);
}

/// Handles a packet from the underlay that is no single data frame.
int handle_control_datagram(__sk_buff& buffer, AgentSettings& settings) {
  ControlDatagram* datagram = find_control_datagram(buffer, settings);
  if (datagram == nullptr || !is_border(settings, datagram->ip.source)) {
    return kContinue;
  }
  if (datagram->control.kind == tunnel::FrameKind::BorderNotice) {
    apply_border_notice(settings, datagram->control, read_clock());
    return kContinue;
  }
  return is_kernel_echo(*datagram) ? return_to_sender(buffer, *datagram) : kContinue;
}

/// See get_gateway_mac_address.
bool has_gateway_prefix(const MacWords& mac_address) {
  return mac_address[0] == convert_byte_order(uint16_t{0x0262});
}

/// Returns a frame for the gateway to the socket that has declined it. Without `interface` the
/// gateway is unknown, so a frame for any gateway goes to both the socket and the bridge.
int return_declined_frame(__sk_buff& buffer, const VmInterface* interface) {
  if (!is_declined_by_socket(buffer)) {
    return kContinue;
  }
  const auto* ethernet = find_header<EthernetAddresses>(buffer, 0);
  const bool is_for_bridge =
      ethernet != nullptr &&
      (interface != nullptr
           ? !is_same_mac_address(ethernet->destination, interface->ethernet.source)
           : !has_gateway_prefix(ethernet->destination));
  return is_for_bridge ? kContinue : recirculate_frame(buffer);
}

}  // namespace

BLOCKNAT_BPF_FUNCTION int handle_disabled_port(__sk_buff* context) {
  PacketState* state = find_element(packet_state, 0);
  const uint32_t* vm_index = find_element(interface_owners, context->ifindex);
  return state != nullptr && vm_index != nullptr ? refuse_unknown_guest(*context, *vm_index, *state)
                                                 : kContinue;
}

/// The filter of the daemon's socket on a bridge port. Returns the number of bytes to accept.
extern "C" [[gnu::section("socket")]] uint32_t filter_bridge_port(__sk_buff* context) {
  if (context->protocol == convert_byte_order(uint16_t{ETH_P_ARP}) || is_recirculated(*context)) {
    return UINT32_MAX;
  }
  if (context->protocol == convert_byte_order(uint16_t{ETH_P_IP})) {
    set_declining_interface(context->ifindex);
  }
  return 0;
}

/// Runs on the packets that a VM sends.
BLOCKNAT_TC_PROGRAM int forward_outbound(__sk_buff* context) {
  __sk_buff& buffer = *context;
  PacketState* state = find_element(packet_state, 0);
  if (state == nullptr) {
    return kContinue;
  }
  const uint32_t* vm_index = find_element(interface_owners, buffer.ifindex);
  const VmPort* port = vm_index != nullptr ? load_port(*vm_index, *state) : nullptr;
  const bool has_port = port != nullptr && state->interface.interface_index == buffer.ifindex;
  if (is_recirculated(buffer)) {
    static_cast<volatile __sk_buff&>(buffer).mark = 0;
    return has_port ? kConsumed : kContinue;
  }
  int verdict = has_port ? handle_vm_frame(buffer, *port, *state) : handle_disabled_port(context);
  if (verdict == kContinue) {
    verdict = return_declined_frame(buffer, has_port ? &state->interface : nullptr);
  }
  set_declining_interface(0);
  return verdict;
}

/// Runs on the packets that arrive from the underlay.
BLOCKNAT_TC_PROGRAM int forward_inbound(__sk_buff* context) {
  __sk_buff& buffer = *context;
  AgentSettings* settings = find_element(settings_map, 0);
  if (settings == nullptr ||
      !prepare_ipv4_frame(buffer, kInnerPacketOffset + sizeof(PacketHeaders))) {
    return kContinue;
  }
  const TunnelHeaders* outer =
      find_tunnel_headers(buffer, settings->underlay_address, settings->underlay_port);
  PacketState* state = outer != nullptr ? find_element(packet_state, 0) : nullptr;
  if (state == nullptr) {
    return handle_control_datagram(buffer, *settings);
  }
  state->context.lease_id = outer->data.get_lease_id();
  const LeaseOwners* owners = find_element(lease_owners, state->context.lease_id);
  if (owners == nullptr || outer->data.get_host_id() != settings->host_id ||
      !is_border(*settings, outer->ip.source)) {
    return pass_to_daemon(SlowPathReason::UnknownSender);
  }
  if (!read_packet<Direction::Inbound>(buffer, *state)) {
    return pass_to_daemon(SlowPathReason::PacketType);
  }
#pragma nounroll
  for (const uint16_t& vm_index : owners->vm_indexes) {
    if (vm_index == 0) {
      break;
    }
    if (const int verdict = handle_reply(buffer, *settings, vm_index, *state); verdict != kNoFlow) {
      return verdict;
    }
  }
  return pass_to_daemon(SlowPathReason::NoFlow);
}
