#pragma once

// Ports that the allocator reserves in advance, so that the offload can open flows by itself. See
// journal/kernel-flow-opening.md.

#include <tl/expected.hpp>

#include "agent/nat/translator_state.h"

namespace blocknat::nat {

/// Like create_flow, and reserves ports for the VM's next flows. If the offload has opened the flow
/// meanwhile, returns that one. Reserved ports never cause a refusal.
tl::expected<std::uint32_t, RefusalReason> create_flow_with_offload(TranslatorState& state,
                                                                    VmIndex vm_index,
                                                                    const ParsedPacket& parsed);

/// Adds the flows that the offload has opened to the flow table.
void adopt_opened_flows(TranslatorState& state);

/// Frees every unused reserved port. Afterwards the flow table has every flow of the offload. Like
/// expire_reservations, it does nothing without an offload.
void cancel_reservations(TranslatorState& state);

/// Like cancel_reservations, for one destination. Returns false if it had none.
bool cancel_reservations_toward(TranslatorState& state, const DestinationKey& key);

/// Cancels the reservations that have expired, or that would not be made now.
void expire_reservations(TranslatorState& state);

}  // namespace blocknat::nat
