#pragma once

#include <span>

#include "agent/flow/layout.h"

namespace blocknat::nat {

/// Makes the first flow::kMaxDeniedDestinations of `rules` those of `state`. Kernel programs read
/// the table meanwhile, so a rule that it already has keeps its index, and is never missed.
void publish_rules(std::span<const flow::DeniedDestination> rules, flow::VmState& state);

}  // namespace blocknat::nat
