// The methods of Vm that translate or answer the packets for its ports.

#include "agent/flow/identification.h"
#include "agent/nat/error_replies.h"
#include "agent/nat/packet_rewrite.h"
#include "agent/nat/request_digest.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kInbound = flow::Direction::Inbound;
constexpr std::uint32_t kRemoteErrorsPerSecond = 1000;

}  // namespace

bool Vm::translate_inbound(Packet& packet, const ParsedPacket& parsed) {
  flow::Context context = tables_.make_context();
  read_packet<kInbound>(context, packet, parsed);
  const flow::PacketCheck check =
      flow::check_router_limits(LinearPacket(packet), host_.options.vm_mtu);
  if (exceeds_router_limit(check) && flow::find_flow<kInbound>(context, get_state()) &&
      flow::is_forwarding(context.flow.control.state)) [[unlikely]] {
    IcmpErrorFields error = count_router_error(host_, check, host_.options.vm_mtu);
    error.source = parsed.destination.address;
    if (acquire_remote_error_token()) {
      send_error_to_remote(host_.sink, packet, error);
    }
    return true;
  }
  switch (flow::track_packet<kInbound>(context, get_state())) {
    [[likely]] case flow::Verdict::Forward:
      rewrite_packet<kInbound>(context.flow, packet, parsed, host_.options.tunnel_mtu);
      finish_inbound(context.flow, packet);
      break;
    case flow::Verdict::NoFlow:
    case flow::Verdict::LeaseMismatch:
      return false;
    case flow::Verdict::Held:
      if (translate_verified_reply(context, packet, parsed)) {
        break;
      }
      host_.count_drop(DropReason::HeldTuple);
      // A peer that keeps sending would keep the block. A SYN is never answered (RFC 5382, REQ-4).
      if (!flow::is_initial_syn(context.segment.flags) && acquire_remote_error_token()) {
        reject_remote_packet(host_.sink, packet, parsed);
      }
      break;
    case flow::Verdict::StaleConnection:
      if (!avoid_collision(context)) {
        if (flow::may_see_stale_segment(context.flow.control)) {
          rewrite_packet<kInbound>(context.flow, packet, parsed, host_.options.tunnel_mtu);
          finish_inbound(context.flow, packet);
          break;
        }
        record_stale_peer(context, packet, parsed);
      }
      [[fallthrough]];
    case flow::Verdict::OutOfWindow:
      host_.count_drop(DropReason::TcpOutOfWindow);
      break;
    case flow::Verdict::Expired:
    case flow::Verdict::Contended:
      host_.count_drop(DropReason::FlowContended);
      break;
  }
  return true;
}

bool Vm::translate_verified_reply(flow::Context& context, Packet& packet,
                                  const ParsedPacket& parsed) {
  const std::optional<std::uint64_t> digest =
      compute_request_digest(kInbound, packet.get_bytes(), parsed, get_state().hash_seed);
  if (!digest || !verified_flows_.record_reply(context, *digest)) {
    record_held_packet(context);
    return false;
  }
  if (flow::check_router_limits(LinearPacket(packet), host_.options.vm_mtu) ==
      flow::PacketCheck::TtlExpired) {
    host_.count_drop(DropReason::TtlExpired);
  } else {
    rewrite_packet<kInbound>(context.flow, packet, parsed, host_.options.tunnel_mtu);
    finish_inbound(context.flow, packet);
  }
  return true;
}

/// Ends the opening flow, so that the VM's repeated SYN gets another port.
bool Vm::avoid_collision(flow::Context& context) {
  const auto [may_be_live, live_flow] =
      collision_detector_.find_connection(context, host_.current_time);
  flow::Control control = context.flow.control;
  const FlowState old_state = control.state;
  control.state = FlowState::Held;
  control.time_ms = context.get_time_ms();
  if (may_be_live && old_state == FlowState::Opening &&
      flow::commit_control(context, *flow::find_record(context, context.slot), control)) {
    flow::record_transition(context, get_state(), old_state, FlowEvent::Reset);
    // The next ports in turn are probably the other destination's too.
    flow::store_shared(flow::find_destination_group(context, get_state())->cursor, 0);
    request_syn_retransmission(host_.sink, config_.port_handle, context.flow);
    if (live_flow) {
      planner_.record_collision();
      request_evaluation();
    }
  }
  // The load balancer may attribute the server's segments to the SYN until it sees the VM's next.
  if (live_flow && live_flow->control.state == FlowState::Established &&
      live_flow->control.guest_epoch == get_state().guest_epoch) {
    request_acknowledgment(host_.sink, config_.port_handle, *live_flow);
  }
  return may_be_live;
}

/// The reset clears the peer's earlier connection. If the peer ignores it (RFC 1337), the VM's next
/// SYN is shifted past that connection.
void Vm::record_stale_peer(flow::Context& context, const Packet& packet,
                           const ParsedPacket& parsed) {
  if (!acquire_remote_error_token()) {
    return;
  }
  reject_remote_packet(host_.sink, packet, parsed);
  flow::Control control = context.flow.control;
  if (control.state != FlowState::Opening || (control.flags & flow::kHasStalePeer) ||
      context.segment.end != context.segment.sequence) {
    return;
  }
  const std::uint8_t* const header = packet.data + parsed.ip_header_length;
  const TcpOptions options = read_tcp_options(
      header, find_tcp_options(header, view_header<TcpHeader>(header).get_header_length()));
  flow::Flow& record = *flow::find_record(context, context.slot);
  control.flags |= flow::kHasStalePeer;
  if (flow::commit_control(context, record, control)) {
    flow::store_shared(record.vm_timestamp, options.echoed_timestamp >> 16);
    flow::replace_shared(record.remote_end, 0U, context.segment.acknowledgment);
    request_syn_retransmission(host_.sink, config_.port_handle, context.flow);
  }
}

/// An ICMP error neither refreshes nor ends its flow (RFC 5508, REQ-6).
bool Vm::translate_inbound_error(Packet& packet, const ParsedPacket& parsed,
                                 const ParsedPacket& quoted) {
  // The quoted packet travelled in the opposite direction.
  flow::Context context = tables_.make_context();
  context.key = make_key(flow::Direction::Outbound, quoted);
  const flow::Flow& flow = context.flow;
  if (quoted.kind == PacketKind::EchoReply || !flow::find_flow<kInbound>(context, get_state()) ||
      !flow::is_open(flow.control.state) || flow.control.guest_epoch != get_state().guest_epoch ||
      flow.lease_id != packet.lease_id.get_value()) {
    return false;
  }
  if (quoted.kind == PacketKind::Tcp &&
      !flow::is_sequence_outstanding(flow::unpack_connection(flow),
                                     read_quoted_sequence(packet.data, parsed, quoted))) {
    host_.count_drop(DropReason::TcpOutOfWindow);
  } else if (view_header<Ipv4Header>(packet.data).ttl <= 1) {
    host_.count_drop(DropReason::TtlExpired);
  } else {
    auto& quoted_ip =
        view_header<Ipv4Header>(packet.data + parsed.ip_header_length + sizeof(IcmpHeader));
    if (flow::needs_identification(quoted_ip) || quoted_ip.is_fragment()) {
      rewrite_identification(quoted_ip, flow::find_original_identification(
                                            flow, get_state(), quoted_ip.identification.get()));
    }
    rewrite_icmp_error(packet.get_bytes(), parsed, quoted, EndpointRole::Destination,
                       get_translated_endpoint(kInbound, flow), -flow::get_tcp_shift(flow));
    finish_inbound(context.flow, packet);
  }
  return true;
}

void Vm::finish_inbound(const flow::Flow& flow, Packet& packet) {
  if (!has_guest_) [[unlikely]] {
    host_.count_drop(DropReason::UnknownVm);
    return;
  }
  if (!admit_packet<kInbound>(host_, flow, packet)) [[unlikely]] {
    return;
  }
  packet.should_forward = packet.length <= host_.options.vm_mtu ||
                          view_header<Ipv4Header>(packet.data).has_dont_fragment();
  if (!packet.should_forward) {
    packet.was_fragmented = true;
    fragment_packet(packet.get_bytes(), host_.options.vm_mtu,
                    [&](auto fragment) { host_.sink.send_to_vm(packet.port_handle, fragment); });
  }
}

bool Vm::acquire_remote_error_token() {
  return remote_error_limiter_.try_consume_token(
      host_.current_time, TokenRate::from_tokens_per_second(kRemoteErrorsPerSecond));
}

}  // namespace blocknat::nat
