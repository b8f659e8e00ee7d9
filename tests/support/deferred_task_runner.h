#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "base/task_runner.h"

namespace blocknat {

/// Keeps tasks until the test runs them, as if the state were very large.
class DeferredTaskRunner final : public TaskRunner {
 public:
  void start_task(std::function<void()> task) override { tasks_.push_back(std::move(task)); }

  std::size_t get_task_count() const { return tasks_.size(); }
  void run_tasks() {
    for (const std::function<void()>& task : std::exchange(tasks_, {})) {
      task();
    }
  }

 private:
  std::vector<std::function<void()>> tasks_;
};

}  // namespace blocknat
