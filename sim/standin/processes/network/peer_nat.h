#pragma once

#include "sim/standin/processes/network/run_network.h"

namespace blocknat::sim {

/// Makes the kernel forward the VMs' packets as `context.settings.nat` says, on the same devices
/// that blocknat would use. Requires one machine and one border.
[[nodiscard]] Status configure_peer_nat(const RunContext& context, const RunNetwork& network);

}  // namespace blocknat::sim
