#pragma once

// Moves flow state between the flow table and the FlowOffload.

#include "agent/nat/translator_state.h"

namespace blocknat::nat {

/// Starts to use `backend`, which has no flows.
void attach_offload(TranslatorState& state, FlowOffload& backend);

OffloadedFlow make_offloaded_flow(const TranslatorState& state, const Flow& flow);

/// Offers the flow to the offload if it is live.
void install_offloaded_flow(TranslatorState& state, std::uint32_t flow_index);

/// Returns the offloaded flow with its current activity.
Flow read_offloaded_flow(const TranslatorState& state, std::uint32_t flow_index);

/// Takes the offloaded flow back, with its activity. Closes it if it has ended meanwhile.
void remove_offloaded_flow(TranslatorState& state, std::uint32_t flow_index);

inline Exclusion make_exclusion(const TranslatorState& state, const Flow& flow) {
  return {flow.protocol, {state.vms[flow.vm_index].address, flow.private_port}, flow.get_remote()};
}

// The rest does nothing without an offload.

/// Prefetches what reading, removing and erasing the flow touch in the offload.
inline void prefetch_offloaded_flow(const TranslatorState& state, std::uint32_t flow_index) {
  if (state.offload != nullptr) [[unlikely]] {
    const Flow& flow = state.flows[flow_index];
    state.offload->backend.prefetch_flow(
        make_exclusion(state, flow), flow.get_public_endpoint(),
        flow.is_offloaded ? state.offload->handles[flow_index] : kNoOffloadHandle);
  }
}

inline void prefetch_destination_exclusion(const TranslatorState& state, IpProtocol protocol,
                                           Endpoint remote) {
  if (state.offload != nullptr) [[unlikely]] {
    state.offload->backend.prefetch_flow({protocol, {}, remote}, {}, kNoOffloadHandle);
  }
}

/// Each entry of the flow table has one exclusion.
inline void add_flow_exclusion(TranslatorState& state, const Flow& flow) {
  if (state.offload != nullptr) [[unlikely]] {
    state.offload->backend.add_exclusion(make_exclusion(state, flow));
  }
}
inline void remove_flow_exclusion(TranslatorState& state, const Flow& flow) {
  if (state.offload != nullptr) [[unlikely]] {
    state.offload->backend.remove_exclusion(make_exclusion(state, flow));
  }
}

/// Each entry of the destination table and of the stray table has one exclusion.
inline void add_destination_exclusion(TranslatorState& state, IpProtocol protocol,
                                      Endpoint remote) {
  if (state.offload != nullptr) [[unlikely]] {
    state.offload->backend.add_exclusion({protocol, {}, remote});
  }
}
inline void remove_destination_exclusion(TranslatorState& state, IpProtocol protocol,
                                         Endpoint remote) {
  if (state.offload != nullptr) [[unlikely]] {
    state.offload->backend.remove_exclusion({protocol, {}, remote});
  }
}

}  // namespace blocknat::nat
