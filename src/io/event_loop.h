#pragma once

#include <functional>
#include <initializer_list>
#include <memory>

#include "base/time.h"

namespace boost::asio {
class io_context;
}

namespace blocknat {

/// Runs callbacks on the thread that calls run(). Only post() and stop() may be called from other
/// threads. Objects that take a loop must be destroyed before it; their callbacks are not invoked
/// after their destruction.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  /// Runs until stop() is called. It may be called again afterwards.
  void run();
  /// Like run(), but calls `pause_thread` whenever no callback is ready. The events of a pause
  /// share one wake-up, which costs more than a small message.
  void run_in_batches(const std::function<void()>& pause_thread);

  /// Runs until `predicate` is true or `timeout` has passed, and returns the predicate's value.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  /// Runs the callbacks that are ready, without blocking.
  void poll();
  void stop();
  void post(std::function<void()> callback);

  boost::asio::io_context& get_context() { return *context_; }

 private:
  std::unique_ptr<boost::asio::io_context> context_;
};

/// One-shot timer that can be armed repeatedly.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  /// Replaces the deadline; kNoDeadline disarms. Postponing a deadline costs no system call.
  void set_deadline(MonotonicTime deadline);
  void set_timeout(Duration timeout);
  void cancel() { set_deadline(kNoDeadline); }

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Invokes `callback` on every loop iteration in which `descriptor` is readable (level-triggered).
/// It does not own the descriptor, and must be destroyed before the descriptor is closed.
class ReadWatcher {
 public:
  ReadWatcher(EventLoop& loop, int descriptor, std::function<void()> callback);
  ReadWatcher(const ReadWatcher&) = delete;
  ReadWatcher& operator=(const ReadWatcher&) = delete;
  ~ReadWatcher();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// Invokes `callback` with the signal number whenever one of `signals` is delivered.
class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::initializer_list<int> signals,
                std::function<void(int)> callback);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace blocknat
