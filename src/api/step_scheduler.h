#pragma once

#include <deque>
#include <functional>
#include <string>

#include "controller/interface/control_plane.h"
#include "io/clock.h"
#include "io/event_loop.h"
#include "state/resources/resource_kind.h"

namespace blocknat::api {

/// Runs work that grows with the state in short steps, between which the loop serves heartbeats and
/// grants. Concurrent jobs take turns, so their steps do not add up.
class StepScheduler {
 public:
  /// Works until `deadline`, and returns whether the job is complete.
  using Job = std::function<bool(MonotonicTime deadline)>;

  StepScheduler(EventLoop& loop, const controller::ControlPlane& control_plane)
      : control_plane_(control_plane), timer_(loop, [this] { run_next_step(); }) {}

  /// The first step runs within this call.
  void start_job(Job job);

  /// Calls `visit` with each resource whose name follows `last_name`, until it returns false, and
  /// then calls `finish`. Each step reads the state of its own time. Neither function may throw.
  template <typename Resource>
  void visit_resources(std::string last_name, std::function<bool(const Resource&)> visit,
                       std::function<void()> finish) {
    start_job([this, last_name = std::move(last_name), visit = std::move(visit),
               finish = std::move(finish)](MonotonicTime deadline) mutable {
      const auto& table =
          ResourceTraits<Resource>::get_table(control_plane_.get_state().get_resources());
      for (auto resource = table.upper_bound(last_name);
           resource != table.end() && visit(*resource); ++resource) {
        if (get_monotonic_time() >= deadline) {
          last_name = resource->name();
          return false;
        }
      }
      finish();
      return true;
    });
  }

 private:
  void run_next_step();

  const controller::ControlPlane& control_plane_;
  std::deque<Job> jobs_;
  Timer timer_;
};

}  // namespace blocknat::api
