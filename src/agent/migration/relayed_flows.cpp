#include "agent/migration/relayed_flows.h"

#include "agent/flow/tracking.h"
#include "agent/nat/packet_rewrite.h"

namespace blocknat::migration {
namespace {

constexpr flow::Direction kInbound = flow::Direction::Inbound;
constexpr flow::Direction kOutbound = flow::Direction::Outbound;
/// About 20 MiB. Beyond it, every further UDP or ICMP flow counts as a stream.
constexpr std::size_t kMaxFlowCount = 200'000;
constexpr Duration kRemovalInterval = 10s;
/// More would stall the agent.
constexpr std::size_t kMaxResetCount = 65536;

/// Keeps the sequence numbers that reset_remote_endpoint needs.
template <flow::Direction PacketDirection>
void track_segment(flow::Flow& flow, const TcpSegment& segment) {
  if constexpr (PacketDirection == kInbound) {
    flow.remote_acknowledgment = segment.acknowledgment;
  } else if (flow.control.state == flow::FlowState::Opening || (segment.flags & kTcpSyn) != 0 ||
             static_cast<std::int32_t>(segment.end - flow.vm_end) >= 0) {
    flow.vm_end = segment.end;
    flow.remote_end = segment.acknowledgment;
    if ((segment.flags & (kTcpFin | kTcpRst)) != 0) {
      flow.control.state = flow::FlowState::Closed;
    } else if (flow.control.state == flow::FlowState::Opening || (segment.flags & kTcpSyn) != 0) {
      flow.control.state = flow::FlowState::Established;
    }
  }
}

}  // namespace

std::size_t RelayedFlows::KeyHasher::operator()(const flow::Key& key) const {
  return combine_hashes(std::uint64_t{key.local_address} << 32 | key.remote_address,
                        std::uint64_t{key.local_port} << 24 | std::uint64_t{key.remote_port} << 8 |
                            static_cast<std::uint8_t>(key.protocol));
}

template <flow::Direction PacketDirection>
void RelayedFlows::track_packet(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  const nat::Vm* const vm = translator_.find_vm(vm_id_);
  ParsedPacket parsed;
  if (vm == nullptr || parse_packet(packet, parsed) != ParseStatus::Ok ||
      parsed.kind == PacketKind::IcmpError || parsed.kind == PacketKind::LaterFragment) {
    return;
  }
  flow::Context context = vm->get_tables().make_context();
  context.lease_id = lease_id.get_value();
  nat::read_packet<PacketDirection>(context, packet.data(), parsed);
  if (translator_.get_current_time() >= next_removal_time_) {
    remove_idle_flows(*vm, context.get_time_ms());
  }
  flow::Flow* const flow = find_or_add_flow<PacketDirection>(*vm, context);
  if (flow == nullptr) {
    return;
  }
  flow::Control control = flow::refresh_control(flow->control, context.get_time_ms());
  if (parsed.protocol == IpProtocol::Tcp) {
    flow->control = control;
    track_segment<PacketDirection>(*flow, context.segment);
    return;
  }
  context.flow = *flow;
  flow::track_datagram<PacketDirection>(context, control);
  if ((control.flags & flow::kHasStream) != 0) {
    hold_stream(*vm, context.key);
    control.flags &= ~flow::kHasStream;
  }
  *flow = context.flow;
  flow->control = control;
}

template void RelayedFlows::track_packet<kInbound>(LeaseId, std::span<const std::uint8_t>);
template void RelayedFlows::track_packet<kOutbound>(LeaseId, std::span<const std::uint8_t>);

template <flow::Direction PacketDirection>
flow::Flow* RelayedFlows::find_or_add_flow(const nat::Vm& vm, flow::Context& context) {
  const flow::Key& key = context.key;
  if (const auto entry = flows_.find(key); entry != flows_.end()) {
    return &entry->second;
  }
  // A flow from before the seal continues with its evidence.
  const bool is_datagram = key.protocol != IpProtocol::Tcp;
  const bool has_record = is_datagram &&
                          flow::find_flow<kInbound>(context, vm.get_tables().get_state()) &&
                          flow::is_forwarding(context.flow.control.state);
  if (PacketDirection == kInbound && !has_record) {
    return nullptr;
  }
  if (flows_.size() >= kMaxFlowCount) {
    if (is_datagram) {
      hold_stream(vm, key);
    }
    return nullptr;
  }
  flow::Flow& flow = flows_[key];
  if (has_record) {
    return &(flow = context.flow);
  }
  flow::set_public_key(flow, key);
  flow.lease_id = context.lease_id;
  flow.control = {.time_ms = context.get_time_ms(),
                  .flags = flow::detect_quic(key, context.query_id),
                  .state = flow::FlowState::Opening};
  if (is_datagram) {
    flow::set_start_time_ms(flow, flow.control.time_ms);
  }
  return &flow;
}

void RelayedFlows::remove_idle_flows(const nat::Vm& vm, std::uint32_t time_ms) {
  next_removal_time_ = translator_.get_current_time() + kRemovalInterval;
  const flow::VmState& state = vm.get_tables().get_state();
  boost::unordered::erase_if(flows_, [&](auto& entry) {
    auto& [key, flow] = entry;
    if (flow.control.get_age_ms(time_ms) <=
        state.timeouts.get_idle_timeout_ms(key.protocol, flow.control.state)) {
      return false;
    }
    if (key.protocol != IpProtocol::Tcp &&
        flow::may_have_stream(flow, /*is_ending=*/true, time_ms)) {
      hold_stream(vm, key);
    }
    return true;
  });
}

void RelayedFlows::end_flows(const HostView& view) {
  const nat::Vm* const vm = translator_.find_vm(vm_id_);
  std::size_t reset_count = 0;
  for (auto& [key, flow] : std::exchange(flows_, {})) {
    if (vm == nullptr || !view.get_leases().contains(LeaseId(flow.lease_id))) {
      continue;
    }
    if (key.protocol != IpProtocol::Tcp) {
      // The destination may have failed at the flow's last packet.
      if (flow::may_have_stream(flow, /*is_ending=*/true, flow.control.time_ms)) {
        hold_stream(*vm, key);
      }
    } else if (flow.control.state == flow::FlowState::Established &&
               reset_count++ < kMaxResetCount) {
      translator_.reset_remote_endpoint(flow);
    }
  }
}

void RelayedFlows::hold_stream(const nat::Vm& vm, const flow::Key& key) {
  translator_.hold_stream(key, vm.get_tables().get_state());
}

}  // namespace blocknat::migration
