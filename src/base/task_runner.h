#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/result.h"

namespace blocknat {

/// The number of parts into which work on a whole state is split for TaskRunner::run_in_parallel.
inline constexpr std::size_t kParallelPartCount = 4;

/// Returns the half-open range of part `part_index` of kParallelPartCount among `item_count` items.
constexpr std::pair<std::size_t, std::size_t> get_part_range(std::size_t item_count,
                                                             std::size_t part_index) {
  return {item_count * part_index / kParallelPartCount,
          item_count * (part_index + 1) / kParallelPartCount};
}

/// Runs the computations of a core whose cost grows with the state. A daemon overrides the virtual
/// methods with threads. This class runs everything at once on the calling thread.
class TaskRunner {
 public:
  static TaskRunner& get_inline_runner() {
    static TaskRunner runner;
    return runner;
  }

  virtual ~TaskRunner() = default;

  /// Runs and destroys `task`, at any later time and on any thread. If that is after this call, the
  /// runner then calls the core's handle_timeout. `task` must own its inputs, apart from the
  /// runner.
  virtual void start_task(std::function<void()> task) { std::exchange(task, {})(); }

  /// Returns once `run_part` has run with each index below `part_count`, in any order or
  /// concurrently. Thread-safe.
  virtual void run_in_parallel(std::size_t part_count,
                               const std::function<void(std::size_t)>& run_part) {
    for (std::size_t part_index = 0; part_index < part_count; ++part_index) {
      run_part(part_index);
    }
  }

  /// Like run_in_parallel. Returns the error of the first part that has one.
  Status run_fallible_parts(std::size_t part_count,
                            const std::function<Status(std::size_t)>& run_part) {
    std::vector<Status> statuses(part_count);
    run_in_parallel(part_count, [&](std::size_t index) { statuses[index] = run_part(index); });
    for (const Status& status : statuses) {
      BLOCKNAT_RETURN_IF_ERROR(status);
    }
    return {};
  }

  /// Destroys `value` in a task.
  template <typename Value>
  void discard_value(Value value) {
    start_task([discarded = std::make_shared<Value>(std::move(value))] {});
  }
};

/// The result of a task, for which a core polls. Replacing the object abandons the task.
template <typename Value>
class BackgroundTask {
 public:
  BackgroundTask() = default;
  BackgroundTask(TaskRunner& runner, std::function<Value()> compute_value)
      : slot_(std::make_shared<Slot>()) {
    runner.start_task([slot = slot_, compute_value = std::move(compute_value)] {
      slot->value = compute_value();
      slot->is_complete.store(true, std::memory_order_release);
    });
  }

  /// True from the start until take_result has returned the result.
  bool is_pending() const { return slot_ != nullptr; }

  std::optional<Value> take_result() {
    if (slot_ == nullptr || !slot_->is_complete.load(std::memory_order_acquire)) {
      return std::nullopt;
    }
    return std::move(std::exchange(slot_, nullptr)->value);
  }

 private:
  struct Slot {
    std::optional<Value> value;
    std::atomic<bool> is_complete = false;
  };

  std::shared_ptr<Slot> slot_;
};

}  // namespace blocknat
