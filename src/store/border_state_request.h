#pragma once

#include <memory>
#include <span>

#include "store/cold_start.h"

namespace blocknat::store {

/// Gets the newest complete state among the borders, for a forced cold start that has no log.
class BorderStateRequest {
 public:
  explicit BorderStateRequest(MonotonicTime start_time) : start_time_(start_time) {}

  /// `recovery_reports` are the reachable borders. Returns the state, or null while it is awaited.
  Result<std::shared_ptr<const RestoredLog>> poll_state(
      std::span<const BorderRecoveryReport> recovery_reports, MonotonicTime current_time);
  /// Adds the request for the selected border's snapshot to `status`.
  void add_snapshot_request(StoreStatus& status) const;

 private:
  MonotonicTime start_time_;
  /// Of the selected border, or 0.
  std::uint64_t boot_id_ = 0;
  LogHead revision_;
};

}  // namespace blocknat::store
