// The methods of Vm that decide whether a first packet waits for a port, or is refused.

#include "agent/nat/error_replies.h"
#include "agent/nat/vm.h"

namespace blocknat::nat {

bool Vm::permit_eviction(IpProtocol protocol) {
  const bool was_permitted = get_state().may_evict_idle_flows;
  is_out_of_ports_ |= protocol != IpProtocol::Tcp && has_guest_;
  update_eviction_flag();
  return get_state().may_evict_idle_flows != was_permitted;
}

void Vm::refuse_packet(std::span<const std::uint8_t> packet, const ParsedPacket& parsed,
                       RefusalReason reason) {
  flow::Context context = tables_.make_context();
  context.key = make_key(flow::Direction::Outbound, parsed);
  flow::count_refusal(context, get_state(), reason);
  reject_vm_packet(host_.sink, config_.port_handle, packet, parsed);
}

void Vm::queue_packet(const Packet& packet, const ParsedPacket& parsed, bool needs_space) {
  if (RulePool* const pool = find_rule_pool(parsed); pool != nullptr && !needs_space) {
    pool->record_shortage(parsed.protocol);
  } else if (!needs_space) {
    planner_.record_shortage(parsed.protocol, host_.current_time);
  }
  request_evaluation();
  if (!pending_packets_.add_packet(packet, parsed, needs_space)) {
    permit_eviction(parsed.protocol);
    refuse_packet(packet.get_bytes(), parsed, RefusalReason::PendingQueueFull);
  }
}

void Vm::flush_pending_packets() {
  pending_packets_.expire_packets();
  process_pending_packets(true);
}

void Vm::process_pending_packets(bool should_retry) {
  pending_packets_.remove_packets([&](PendingPacket& pending) {
    Outcome outcome = pending.needs_space ? Outcome::NeedsSpace : Outcome::NeedsPort;
    const auto retry_packet = [&] {
      Packet packet = make_packet(pending.bytes);
      outcome = process_outbound(packet, pending.parsed);
      if (packet.should_forward) {
        host_.sink.send_to_border(packet.lease_id, pending.bytes);
      }
    };
    // A later packet of the socket may have opened the flow, which a refusal would end.
    if (should_retry || (find_refusal_reason(pending) && has_flow(pending.parsed))) {
      retry_packet();
    }
    if (outcome == Outcome::NeedsPort && find_refusal_reason(pending) &&
        permit_eviction(pending.parsed.protocol)) {
      should_retry = true;
      retry_packet();
    }
    if (outcome == Outcome::NeedsPort || outcome == Outcome::NeedsSpace) {
      pending.needs_space = outcome == Outcome::NeedsSpace;
      const std::optional<RefusalReason> reason = find_refusal_reason(pending);
      if (!reason) {
        return false;
      }
      const bool is_held =
          *reason == RefusalReason::PoolExhausted && is_held_destination(pending.parsed);
      refuse_packet(pending.bytes, pending.parsed, is_held ? RefusalReason::StreamHold : *reason);
    }
    return true;
  });
}

bool Vm::has_flow(const ParsedPacket& parsed) const {
  flow::Context context = tables_.make_context();
  context.key = make_key(flow::Direction::Outbound, parsed);
  return flow::find_flow<flow::Direction::Outbound>(context, get_state());
}

std::optional<RefusalReason> Vm::find_refusal_reason(const PendingPacket& pending) const {
  if (!has_guest_ || host_.current_time >= pending.deadline) {
    return pending.needs_space ? RefusalReason::FlowTableFull : RefusalReason::GrantTimeout;
  }
  const std::uint32_t active_count = ports_.get_active_count();
  if (pending.needs_space || tables_.is_creating()) {
    return std::nullopt;
  }
  if (const RulePool* const pool = find_rule_pool(pending.parsed)) {
    return pool->find_refusal_reason(pending.parsed.protocol, gateway_);
  }
  if (gateway_.max_ports_per_vm != 0 &&
      flow::get_port_count(get_state(), pending.parsed.protocol) >=
          std::uint64_t{gateway_.max_ports_per_vm} + count_unavailable_ports()) {
    return RefusalReason::VmPortLimit;
  }
  const bool is_datagram = pending.parsed.protocol != IpProtocol::Tcp;
  const std::uint32_t usable_count = active_count - is_datagram * ports_.get_probation_count();
  if (ports_.get_open_count() < std::min(usable_count, get_block_limit())) {
    return std::nullopt;
  }
  if (is_datagram && ports_.get_probation_count() != 0 &&
      (pool_status_.lacks_ready_blocks || (usable_count == 0 && pool_status_.is_grant_denied))) {
    return RefusalReason::BlockProbation;
  }
  if (!host_.is_control_plane_reachable) {
    return RefusalReason::ControlPlaneDown;
  }
  if (pool_status_.is_grant_denied || active_count >= get_block_limit()) {
    return RefusalReason::PoolExhausted;
  }
  return std::nullopt;
}

}  // namespace blocknat::nat
