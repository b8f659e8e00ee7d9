// The methods of Vm that translate or answer the guest's packets.

#include "agent/nat/error_replies.h"
#include "agent/nat/flow_prefetch.h"
#include "agent/nat/packet_rewrite.h"
#include "agent/nat/request_digest.h"
#include "packet/checksum.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kOutbound = flow::Direction::Outbound;
/// The source of ICMP errors from a translator that has no address of its own (RFC 7600).
constexpr Ipv4Address kDummyAddress{192, 0, 0, 8};
/// Bounds the races with kernel programs that open a flow for the same socket.
constexpr int kMaxOpenAttempts = 8;

}  // namespace

/// The flow::FlowAccessor of one packet.
struct Vm::OutboundFlows {
  flow::Verdict track_packet() const {
    return flow::track_packet<kOutbound>(context, vm.get_state());
  }
  flow::OpenResult open_flow() const { return vm.open_flow(context, packet, parsed); }
  static bool can_defer_packet() { return true; }

  Vm& vm;
  flow::Context& context;
  const Packet& packet;
  const ParsedPacket& parsed;
};

bool Vm::translate_outbound(Packet& packet, const ParsedPacket& parsed, const PortHint* hint) {
  // process_outbound drops the other fragments.
  if (parsed.is_fragment && flow::owns_address(get_state(), parsed.source.address.get_value()))
      [[unlikely]] {
    translate_outbound_fragment(packet);
    return false;
  }
  const Outcome outcome = process_outbound(packet, parsed, hint);
  if (outcome == Outcome::NeedsPort || outcome == Outcome::NeedsSpace) [[unlikely]] {
    queue_packet(packet, parsed, outcome == Outcome::NeedsSpace);
  }
  return outcome == Outcome::Opened;
}

Vm::Outcome Vm::process_outbound(Packet& packet, const ParsedPacket& parsed, const PortHint* hint) {
  flow::Context context = tables_.make_context();
  context.key = make_key(kOutbound, parsed);
  const flow::PacketCheck check = flow::check_outbound_packet(
      LinearPacket(packet), context, get_state(), host_.options.tunnel_mtu);
  if (check != flow::PacketCheck::Passed || parsed.protocol == IpProtocol::Icmp) [[unlikely]] {
    if (handle_special_packet(packet, parsed, check)) {
      return Outcome::Handled;
    }
  }
  read_packet<kOutbound>(context, packet, parsed);
  context.random_bits =
      hint != nullptr ? hint->random_bits : static_cast<std::uint32_t>(host_.random());
  context.first_probe = hint != nullptr ? hint->first_probe : 0;
  flow::FlowDecision decision = flow::FlowDecision::Contended;
  for (int attempt = 0; attempt < kMaxOpenAttempts && decision == flow::FlowDecision::Contended;
       ++attempt) {
    decision = flow::resolve_outbound_flow(OutboundFlows{*this, context, packet, parsed}, context,
                                           get_state());
  }
  switch (decision) {
    [[likely]] case flow::FlowDecision::Forward:
    case flow::FlowDecision::Opened:
      rewrite_packet<kOutbound>(context.flow, packet, parsed, host_.options.tunnel_mtu);
      finish_outbound(context, packet);
      return decision == flow::FlowDecision::Opened ? Outcome::Opened : Outcome::Handled;
    case flow::FlowDecision::NeedsPort:
      return Outcome::NeedsPort;
    case flow::FlowDecision::NeedsSpace:
      return Outcome::NeedsSpace;
    case flow::FlowDecision::StraySegment:
      host_.count_drop(DropReason::NoFlow);
      [[fallthrough]];
    case flow::FlowDecision::Refused:
      reject_vm_packet(host_.sink, config_.port_handle, packet.get_bytes(), parsed);
      break;
    case flow::FlowDecision::StrayPacket:
      host_.count_drop(DropReason::NoFlow);
      break;
    case flow::FlowDecision::Contended:
    case flow::FlowDecision::Mismatch:
      host_.count_drop(DropReason::FlowContended);
      break;
  }
  return Outcome::Handled;
}

bool Vm::handle_special_packet(Packet& packet, const ParsedPacket& parsed,
                               flow::PacketCheck check) {
  if (check == flow::PacketCheck::SpoofedSource) {
    flow::add_shared(get_state().spoofed_packets, 1);
    host_.count_drop(DropReason::SpoofedSource);
  } else if (parsed.kind == PacketKind::EchoRequest && config_.next_hop != Ipv4Address() &&
             parsed.destination.address == config_.next_hop) {
    answer_echo_request(host_, config_.port_handle, packet, parsed);
  } else if (exceeds_router_limit(check)) {
    const IcmpErrorFields error = count_router_error(host_, check, host_.options.tunnel_mtu);
    if (parsed.kind != PacketKind::IcmpError &&
        is_answerable(parsed.destination.address.get_value())) {
      send_error(packet, error);
    }
  } else if (parsed.kind == PacketKind::IcmpError) {
    translate_outbound_error(packet, parsed);
  } else if (parsed.kind == PacketKind::EchoReply) {
    host_.count_drop(DropReason::NoFlow);
  } else {
    return false;
  }
  return true;
}

flow::OpenResult Vm::open_flow(flow::Context& context, const Packet& packet,
                               const ParsedPacket& parsed) {
  const flow::VmState& state = get_state();
  if (parsed.kind == PacketKind::EchoRequest && verified_flows_.has_flow(context.key) &&
      !flow::is_destination_denied(state, context.key)) {
    const std::optional<std::uint64_t> digest =
        compute_request_digest(kOutbound, packet.get_bytes(), parsed, state.hash_seed);
    if (digest && verified_flows_.continue_echo(context, *digest)) {
      return flow::OpenResult::Opened;
    }
  }
  flow::OpenResult result = flow::OpenResult::Refused;
  if (flow::is_near_destination_limit(context, state) &&
      searcher_.is_at_port_limit(context, gateway_.max_ports_per_vm)) {
    context.refusal_reason = RefusalReason::VmPortLimit;
  } else if (RulePool* const pool = find_rule_pool(parsed)) {
    return open_reserved_flow(context, *pool);
  } else {
    result = flow::open_flow(context, state, true);
  }
  if (result == flow::OpenResult::NeedsPort) {
    result = flow::needs_mapping(state, context.key) ? open_mapped_flow(context, parsed)
                                                     : search_all_ports(context, parsed);
  }
  if (result == flow::OpenResult::NeedsPort && ports_.get_probation_count() != 0) {
    result = open_verified_flow(context, packet, parsed);
  }
  return result;
}

flow::OpenResult Vm::search_all_ports(flow::Context& context, const ParsedPacket& parsed) {
  if (find_refusal_reason({kNoDeadline, parsed})) {
    permit_eviction(parsed.protocol);
    lacks_port_for_mapping_ |= context.key.protocol == flow::kMappingProtocol;
  }
  return searcher_.search_all_ports(context, sweep_result_.foreign_count);
}

flow::OpenResult Vm::open_verified_flow(flow::Context& context, const Packet& packet,
                                        const ParsedPacket& parsed) {
  const std::optional<std::uint64_t> digest =
      compute_request_digest(kOutbound, packet.get_bytes(), parsed, get_state().hash_seed);
  if (!digest) {
    return flow::OpenResult::NeedsPort;
  }
  const flow::OpenResult result = verified_flows_.record_request(context, *digest);
  // A block without a probation would serve the VM's other UDP too, and without the agent.
  if (result == flow::OpenResult::Opened && !pool_status_.lacks_ready_blocks) {
    planner_.record_shortage(parsed.protocol, host_.current_time);
    request_evaluation();
  }
  return result;
}

void Vm::translate_outbound_error(Packet& packet, const ParsedPacket& parsed) {
  ParsedPacket quoted;
  if (const ParseStatus status = parse_quoted_packet(packet.get_bytes(), parsed, quoted);
      status != ParseStatus::Ok) {
    ++host_.counters.parse_failures[status];
    return;
  }
  // The quoted packet travelled in the opposite direction.
  flow::Context context = tables_.make_context();
  context.key = make_key(flow::Direction::Inbound, quoted);
  // A VM that routes an additional prefix reports errors from its own address.
  const bool is_from_vm = parsed.source.address == quoted.destination.address ||
                          parsed.source.address == config_.address;
  if (quoted.kind == PacketKind::EchoRequest || !is_from_vm ||
      !flow::find_flow<kOutbound>(context, get_state())) {
    host_.count_drop(DropReason::NoFlow);
    return;
  }
  rewrite_icmp_error(packet.get_bytes(), parsed, quoted, EndpointRole::Source,
                     get_translated_endpoint(kOutbound, context.flow),
                     flow::get_tcp_shift(context.flow));
  finish_outbound(context, packet);
}

void Vm::translate_outbound_fragment(const Packet& fragment) {
  std::vector<std::uint8_t> datagram = host_.reassemble_datagram(
      host_.outbound_fragments, config_.id.get_value() << 4 | get_state().guest_epoch, fragment);
  Packet packet = make_packet(datagram);
  if (ParsedPacket parsed;
      !datagram.empty() && host_.parse_packet(packet, parsed) == ParseStatus::Ok) {
    translate_outbound(packet, parsed);
  }
  if (packet.should_forward) {
    // The VM knows of a smaller path MTU. finish_outbound has counted a larger datagram.
    fragmented_count_ += packet.length <= host_.options.vm_mtu;
    host_.sink.send_to_border(packet.lease_id, packet.get_bytes());
  }
}

void Vm::finish_outbound(const flow::Context& context, Packet& packet) {
  if (!admit_packet<kOutbound>(host_, context.flow, packet)) [[unlikely]] {
    return;
  }
  const flow::IdentificationPlan plan =
      flow::plan_identification(LinearPacket(packet), get_state(), /*can_split_segments=*/true);
  if (plan == flow::IdentificationPlan::Keep) [[likely]] {
    return;
  }
  auto& ip = view_header<Ipv4Header>(packet.data);
  const flow::Identification identification =
      flow::choose_identification(context, get_state(), ip.identification.get());
  rewrite_identification(ip, identification.value);
  if (ip.protocol == IpProtocol::Tcp && planner_.record_fragmentable_segment()) {
    request_evaluation();
  }
  if (packet.length > std::min(host_.options.tunnel_mtu, host_.options.vm_mtu)) {
    ++fragmented_count_;
  }
  if (plan == flow::IdentificationPlan::ReplaceWithChecksum &&
      omits_udp_checksum(packet.get_bytes())) {
    fill_transport_checksum(packet.get_bytes());
  }
  if (packet.length > host_.options.tunnel_mtu) {
    packet.should_forward = false;
    LeaseId lease_id = packet.lease_id;
    fragment_packet(packet.get_bytes(), host_.options.tunnel_mtu, [&](auto fragment) {
      host_.sink.send_fragment_to_border(
          packet.lease_id, std::exchange(lease_id, LeaseId(identification.lease_id)), fragment);
    });
  }
}

void Vm::reject_protocol(const Packet& packet, const ParsedPacket& parsed) {
  if (flow::owns_address(get_state(), parsed.source.address.get_value()) && !parsed.is_fragment &&
      is_answerable(parsed.destination.address.get_value())) {
    send_error(packet, {.code = kIcmpProtocolUnreachable});
  }
}

void Vm::send_error(const Packet& packet, IcmpErrorFields fields) {
  fields.source = ports_.find_public_address().value_or(kDummyAddress);
  send_error_to_vm(host_.sink, config_.port_handle, packet.get_bytes(), fields);
}

}  // namespace blocknat::nat
