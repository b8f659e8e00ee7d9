#pragma once

#include "agent/nat/translator_state.h"

namespace blocknat::nat {

/// Handles a bounded slice of the flow timers, holds and stray records that are due, so that
/// packets never wait for all of them. Sets ExpiryProgress::resume_time if more remain.
void run_expiry_slice(TranslatorState& state);

}  // namespace blocknat::nat
