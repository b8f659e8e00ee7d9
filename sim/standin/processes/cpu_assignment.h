#pragma once

#include <vector>

#include "sim/standin/processes/layout.h"

namespace blocknat::sim {

/// Returns the CPUs on which this process may run.
std::vector<int> list_allowed_cpus();

/// Divides `settings.pinned_cpus`, if any, among the processes of `layout`: one for each worker,
/// an eighth for the control plane, and the rest for borders and agents.
[[nodiscard]] Status assign_cpus(const RunSettings& settings, Layout& layout);

}  // namespace blocknat::sim
