// CMakeLists.txt makes the compiler inline all of the flow code here, so that each function's
// flow::Context stays in registers.

#include "agent/nat/short_path.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kOutbound = flow::Direction::Outbound;

/// The flow::FlowAccessor that opens a new flow as a kernel program would, or leaves the packet to
/// the general path.
struct NewFlows {
  flow::Verdict track_packet() const {
    return flow::search_private_index(&context, context.tables.current_table) == flow::kNoSlot
               ? flow::Verdict::NoFlow
               : flow::Verdict::Contended;
  }
  flow::OpenResult open_flow() const {
    return flow::open_flow(context, *context.view->state) == flow::OpenResult::Opened
               ? flow::OpenResult::Opened
               : flow::OpenResult::Contended;
  }
  static bool can_defer_packet() { return true; }

  flow::Context& context;
};

/// The constant `Protocol` removes the code of the others.
template <flow::Direction PacketDirection, IpProtocol Protocol>
flow::Context make_context(const HostServices& host, const Vm& vm, const Packet& packet,
                           ParsedPacket& parsed) {
  parsed.protocol = Protocol;
  flow::Context context{.view = &vm.get_tables().get_view(), .time_ns = host.get_time_ns()};
  read_packet<PacketDirection>(context, packet, parsed);
  return context;
}

template <IpProtocol Protocol>
[[gnu::noinline]] bool open_flow(HostServices& host, const Vm& vm, const PortHint& hint,
                                 Packet& packet, const ParsedPacket& parsed_packet) {
  ParsedPacket parsed = parsed_packet;
  flow::Context context = make_context<kOutbound, Protocol>(host, vm, packet, parsed);
  context.random_bits = hint.random_bits;
  context.first_probe = hint.first_probe;
  flow::VmState& state = vm.get_tables().get_state();
  context.has_hash_seed = true;
  context.hash_seed = state.hash_seed;
  context.tables = state.tables;
  context.tables.previous_bucket_count = 0;
  if (flow::resolve_outbound_flow(NewFlows{context}, context, state) !=
      flow::FlowDecision::Opened) {
    return false;
  }
  forward_packet<kOutbound>(host, vm, context.flow, packet, parsed);
  return true;
}

}  // namespace

template <flow::Direction PacketDirection, IpProtocol Protocol>
bool translate_known_packet(HostServices& host, const Vm& vm, flow::Flow& record, Packet& packet,
                            const ParsedPacket& parsed_packet) {
  ParsedPacket parsed = parsed_packet;
  flow::Context context = make_context<PacketDirection, Protocol>(host, vm, packet, parsed);
  if (!flow::track_known_packet<PacketDirection>(context, vm.get_tables().get_state(), record,
                                                 Protocol == IpProtocol::Tcp)) {
    return false;
  }
  forward_packet<PacketDirection>(host, vm, context.flow, packet, parsed);
  return true;
}

template bool translate_known_packet<kOutbound, IpProtocol::Tcp>(HostServices&, const Vm&,
                                                                 flow::Flow&, Packet&,
                                                                 const ParsedPacket&);
template bool translate_known_packet<kOutbound, IpProtocol::Udp>(HostServices&, const Vm&,
                                                                 flow::Flow&, Packet&,
                                                                 const ParsedPacket&);
template bool translate_known_packet<flow::Direction::Inbound, IpProtocol::Tcp>(
    HostServices&, const Vm&, flow::Flow&, Packet&, const ParsedPacket&);
template bool translate_known_packet<flow::Direction::Inbound, IpProtocol::Udp>(
    HostServices&, const Vm&, flow::Flow&, Packet&, const ParsedPacket&);

bool try_short_open(HostServices& host, const Vm& vm, const PortHint& hint, Packet& packet,
                    const ParsedPacket& parsed) {
  const flow::TableView& view = vm.get_tables().get_view();
  // A second admission would take a second token of the VM's limits.
  if (view.limits != nullptr || !is_plain_packet<kOutbound>(host, vm, packet, parsed)) {
    return false;
  }
  return parsed.kind == PacketKind::Tcp
             ? open_flow<IpProtocol::Tcp>(host, vm, hint, packet, parsed)
             : parsed.kind == PacketKind::Udp &&
                   open_flow<IpProtocol::Udp>(host, vm, hint, packet, parsed);
}

}  // namespace blocknat::nat
