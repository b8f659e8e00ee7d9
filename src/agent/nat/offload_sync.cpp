#include "agent/nat/offload_sync.h"

#include <algorithm>

#include "agent/nat/flow_lifecycle.h"
#include "agent/nat/translator.h"
#include "agent/nat/types/offload.h"

namespace blocknat::nat {
namespace {

OffloadedFlow make_offloaded_flow(const TranslatorState& state, const Flow& flow) {
  const Vm& vm = state.vms[flow.vm_index];
  const Duration idle_time = flow.get_idle_ms(state.clock.get_elapsed_ms()) * 1ms;
  return {.protocol = flow.protocol,
          .private_endpoint = {vm.address, flow.private_port},
          .public_endpoint = flow.get_public_endpoint(),
          .remote = flow.get_remote(),
          .port_handle = vm.port_handle,
          .lease_id = flow.lease_id,
          .gateway = &state.get_pool(flow).config,
          .activity = {state.clock.get_current_time() - idle_time,
                       {flow.vm_tcp, flow.remote_tcp, flow.state, flow.reset_directions,
                        flow.has_window_scale}}};
}

void merge_activity(const TranslatorState& state, Flow& flow, const FlowActivity& activity) {
  const std::int64_t elapsed_ms = state.clock.get_elapsed_ms();
  const std::int64_t idle_ms = std::clamp<std::int64_t>(
      to_milliseconds(state.clock.get_current_time() - activity.last_activity_time), 0,
      flow.get_idle_ms(elapsed_ms));
  flow.last_activity_ms = static_cast<std::uint32_t>(elapsed_ms - idle_ms);
  const FlowProgress& progress = activity.progress;
  flow.vm_tcp = progress.vm_tcp;
  flow.remote_tcp = progress.remote_tcp;
  flow.reset_directions = progress.reset_directions;
  // Only close_flow may set state Closed, because it updates the counts.
  flow.state = progress.state == FlowState::Closed ? FlowState::Closing : progress.state;
}

}  // namespace

void install_offloaded_flow(TranslatorState& state, Flow& flow) {
  flow.is_offloaded = state.offload->install_flow(make_offloaded_flow(state, flow));
}

void read_offloaded_flow(const TranslatorState& state, Flow& flow) {
  merge_activity(state, flow, state.offload->read_flow(make_offloaded_flow(state, flow)));
}

void remove_offloaded_flow(TranslatorState& state, std::uint32_t flow_index) {
  Flow& flow = state.flows[flow_index];
  const FlowActivity activity = state.offload->remove_flow(make_offloaded_flow(state, flow));
  merge_activity(state, flow, activity);
  flow.is_offloaded = false;
  if (activity.progress.state == FlowState::Closed) {
    close_flow(state, flow_index,
               flow.reset_directions != 0 ? FlowEvent::Reset : FlowEvent::Closed);
  }
}

void Translator::reclaim_flow(IpProtocol protocol, Endpoint public_endpoint, Endpoint remote,
                              MonotonicTime current_time) {
  advance_time(state_, current_time);
  const std::uint32_t flow_index = state_.flows.find_flow(
      Direction::Inbound, make_inbound_key(protocol, public_endpoint, remote));
  if (flow_index != kNoIndex && state_.flows[flow_index].is_offloaded) {
    remove_offloaded_flow(state_, flow_index);
  }
}

}  // namespace blocknat::nat
