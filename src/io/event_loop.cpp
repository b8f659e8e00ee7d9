#include "io/event_loop.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "io/clock.h"

namespace blocknat {

namespace asio = boost::asio;
using boost::system::error_code;

EventLoop::EventLoop() : context_(std::make_unique<asio::io_context>(1)) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  const auto work = asio::make_work_guard(*context_);
  context_->restart();
  context_->run();
}

void EventLoop::run_in_batches(const std::function<void()>& pause_thread) {
  const auto work = asio::make_work_guard(*context_);
  context_->restart();
  while (context_->run_one() != 0) {
    context_->poll();
    pause_thread();
  }
}

bool EventLoop::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const auto work = asio::make_work_guard(*context_);
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  while (!predicate()) {
    const MonotonicTime current_time = get_monotonic_time();
    if (current_time >= deadline) {
      return false;
    }
    context_->restart();
    context_->run_one_until(std::min(deadline, current_time + 10ms));
  }
  return true;
}

void EventLoop::poll() {
  context_->restart();
  context_->poll();
}

void EventLoop::stop() {
  // Posted, so that a stop() that precedes run() on another thread is not lost.
  post([this] { context_->stop(); });
}

void EventLoop::post(std::function<void()> callback) {
  asio::post(*context_, std::move(callback));
}

struct Timer::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, std::function<void()> on_expiry)
      : timer(loop.get_context()), callback(std::move(on_expiry)) {}

  void arm_if_earlier() {
    if (deadline >= armed_deadline) {
      return;
    }
    armed_deadline = deadline;
    timer.expires_at(deadline);
    timer.async_wait([weak = weak_from_this()](error_code error) {
      if (const auto state = weak.lock(); state && !error) {
        state->handle_expiry();
      }
    });
  }

  void handle_expiry() {
    armed_deadline = kNoDeadline;
    if (deadline > get_monotonic_time()) {
      arm_if_earlier();
      return;
    }
    deadline = kNoDeadline;
    callback();
  }

  asio::steady_timer timer;
  std::function<void()> callback;
  MonotonicTime deadline = kNoDeadline;
  MonotonicTime armed_deadline = kNoDeadline;
};

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : state_(std::make_shared<State>(loop, std::move(callback))) {}

void Timer::set_deadline(MonotonicTime deadline) {
  state_->deadline = deadline;
  state_->arm_if_earlier();
}

void Timer::set_timeout(Duration timeout) {
  set_deadline(get_monotonic_time() + timeout);
}

struct ReadWatcher::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, int descriptor, std::function<void()> on_readable)
      : stream(loop.get_context(), descriptor), callback(std::move(on_readable)) {}

  // Each async_wait re-registers the descriptor with epoll, which reports existing readiness.
  void wait_until_readable() {
    stream.async_wait(asio::posix::stream_descriptor::wait_read,
                      [weak = weak_from_this()](error_code error) {
                        if (const auto state = weak.lock(); state && !error) {
                          state->callback();
                          state->wait_until_readable();
                        }
                      });
  }

  asio::posix::stream_descriptor stream;
  std::function<void()> callback;
};

ReadWatcher::ReadWatcher(EventLoop& loop, int descriptor, std::function<void()> callback)
    : state_(std::make_shared<State>(loop, descriptor, std::move(callback))) {
  state_->wait_until_readable();
}

ReadWatcher::~ReadWatcher() {
  state_->stream.release();
}

struct SignalWatcher::State : std::enable_shared_from_this<State> {
  State(EventLoop& loop, std::function<void(int)> on_signal)
      : signals(loop.get_context()), callback(std::move(on_signal)) {}

  void wait_for_signal() {
    signals.async_wait([weak = weak_from_this()](error_code error, int signal_number) {
      if (const auto state = weak.lock(); state && !error) {
        state->wait_for_signal();
        state->callback(signal_number);
      }
    });
  }

  asio::signal_set signals;
  std::function<void(int)> callback;
};

SignalWatcher::SignalWatcher(EventLoop& loop, std::initializer_list<int> signals,
                             std::function<void(int)> callback)
    : state_(std::make_shared<State>(loop, std::move(callback))) {
  for (const int signal_number : signals) {
    state_->signals.add(signal_number);
  }
  state_->wait_for_signal();
}

}  // namespace blocknat
