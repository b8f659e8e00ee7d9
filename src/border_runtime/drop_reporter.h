#pragma once

#include <memory>
#include <span>

#include "border_runtime/worker.h"
#include "protocol/border_health.pb.h"

namespace blocknat::border {

/// Adds a border's recent drops to its reports, for the diagnosis of VMs.
class DropReporter {
 public:
  void add_drops(std::span<const std::unique_ptr<Worker>> workers, SharedState& shared_state,
                 MonotonicTime current_time, proto::BorderHealth& health);

 private:
  std::uint64_t overload_drop_count_ = 0;
  MonotonicTime overload_end_time_ = MonotonicTime::min();
};

}  // namespace blocknat::border
