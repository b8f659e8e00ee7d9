#pragma once

#include <span>

#include "base/result.h"

namespace blocknat {

/// Selects the CPUs for the threads of this process that carry no packets, so that they do not
/// preempt a packet thread on its pinned CPU. Call it before any thread starts. It fails if the
/// process may use none of `cpus`, and does nothing if `cpus` is empty.
Status set_background_cpus(std::span<const unsigned> cpus);

/// Moves the calling thread, and the threads that it starts later, to the selected CPUs, if any.
void move_to_background_cpus();

}  // namespace blocknat
