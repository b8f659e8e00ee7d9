#include "io/thread_task_runner.h"

#include <pthread.h>

#include <vector>

#include "io/background_cpus.h"

namespace blocknat {

void ThreadTaskRunner::start_task(std::function<void()> task) {
  const auto position = threads_->emplace(threads_->end());
  const auto finish_task = [this, position, weak_threads = std::weak_ptr(threads_)] {
    if (const auto threads = weak_threads.lock()) {
      threads->erase(position);
      on_completion_();
    }
  };
  *position = std::jthread([&loop = loop_, task = std::move(task), finish_task]() mutable {
    pthread_setname_np(pthread_self(), "state-task");
    move_to_background_cpus();
    std::exchange(task, {})();
    loop.post(finish_task);
  });
}

void ParallelRunner::run_in_parallel(std::size_t part_count,
                                     const std::function<void(std::size_t)>& run_part) {
  std::vector<std::jthread> threads;
  for (std::size_t part_index = 1; part_index < part_count; ++part_index) {
    threads.emplace_back(std::cref(run_part), part_index);
  }
  if (part_count != 0) {
    run_part(0);
  }
}

}  // namespace blocknat
