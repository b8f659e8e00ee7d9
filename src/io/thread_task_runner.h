#pragma once

#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "base/task_runner.h"
#include "io/event_loop.h"

namespace blocknat {

/// Runs a task on the calling thread, and its parallel parts on new ones.
class ParallelRunner : public TaskRunner {
 public:
  void run_in_parallel(std::size_t part_count,
                       const std::function<void(std::size_t)>& run_part) override;
};

/// Runs each task on a new thread, so that none waits for another. Tasks are rare, and take far
/// longer than the start of a thread. The destructor waits for those that run.
class ThreadTaskRunner final : public ParallelRunner {
 public:
  /// `on_completion` runs on `loop` after each task.
  ThreadTaskRunner(EventLoop& loop, std::function<void()> on_completion)
      : loop_(loop), on_completion_(std::move(on_completion)) {}

  void start_task(std::function<void()> task) override;

 private:
  EventLoop& loop_;
  std::function<void()> on_completion_;
  /// A completion that is posted during the destructor finds this expired.
  std::shared_ptr<std::list<std::jthread>> threads_ = std::make_shared<std::list<std::jthread>>();
};

}  // namespace blocknat
