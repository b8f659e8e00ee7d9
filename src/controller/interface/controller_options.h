#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "state/permit_rules.h"
#include "state/snapshot_transfer.h"

namespace blocknat::controller {

/// The period of heartbeats between controllers and of all timeout checks.
inline constexpr Duration kTickInterval = 50ms;

struct ControllerOptions {
  std::string name;
  /// All declared controllers, this one included, in the same order on each.
  std::vector<std::string> controller_names;
  /// Must be new for each process.
  std::uint64_t seed = 0;
  /// Empty: none.
  std::string zone;
  /// Whether ControllerOutput::run_fence_command may be called.
  bool has_fence_command = false;
  Duration permit_duration = kPermitDuration;
  std::size_t max_entries_per_checkpoint = 4000;
  std::size_t snapshot_chunk_bytes = kDefaultSnapshotChunkBytes;
  /// Must outlive the core.
  TaskRunner* task_runner = &TaskRunner::get_inline_runner();
};

}  // namespace blocknat::controller
