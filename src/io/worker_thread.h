#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "io/background_cpus.h"
#include "io/event_loop.h"

namespace blocknat {

/// Runs slow jobs in order on its own thread, so that they do not delay heartbeats and grants.
/// The destructor finishes the queued jobs and discards their results.
class WorkerThread {
 public:
  explicit WorkerThread(EventLoop& owner_loop) : owner_loop_(owner_loop) {}
  WorkerThread(const WorkerThread&) = delete;
  WorkerThread& operator=(const WorkerThread&) = delete;
  ~WorkerThread() {
    loop_.post([this] { loop_.stop(); });
  }

  /// Runs `job` on the worker, and then `handle_result` with its result on the owner's loop.
  template <typename Job, typename ResultHandler>
  void submit_job(Job job, ResultHandler handle_result) {
    ++*pending_count_;
    loop_.post([this, counter = std::weak_ptr(pending_count_), job = std::move(job),
                handle_result = std::move(handle_result)]() mutable {
      owner_loop_.post(
          [counter, result = job(), handle_result = std::move(handle_result)]() mutable {
            if (const auto pending_count = counter.lock()) {
              --*pending_count;
              handle_result(std::move(result));
            }
          });
    });
  }

  std::size_t get_pending_count() const { return *pending_count_; }

 private:
  EventLoop& owner_loop_;
  std::shared_ptr<std::size_t> pending_count_ = std::make_shared<std::size_t>(0);
  EventLoop loop_;
  std::jthread thread_{[this] {
    move_to_background_cpus();
    loop_.run();
  }};
};

}  // namespace blocknat
