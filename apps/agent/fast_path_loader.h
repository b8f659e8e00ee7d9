#pragma once

#include <functional>
#include <future>

#include "fastpath/agent/agent_fast_path.h"
#include "fastpath/mode.h"
#include "io/event_loop.h"

namespace blocknat::agent {

/// Owns the fast path. Verifying its programs and detaching them from each interface take hundreds
/// of milliseconds, so around a live handover both run on another thread while the daemon forwards
/// in user space.
///
/// The kernel allocates a flow table whole, so the table grows by loading another fast path.
class FastPathLoader {
 public:
  /// The `flow_capacity` of a table that starts small and grows. Any other value is fixed.
  static constexpr std::uint32_t kAutomaticCapacity = 0;

  /// `on_change` receives a new fast path, or null just before the current one is destroyed.
  FastPathLoader(EventLoop& loop, fastpath::Mode mode,
                 const fastpath::AgentFastPathOptions& options,
                 std::function<void(fastpath::AgentFastPath*)> on_change);

  /// These three require that the loader is not busy.
  Status load();
  void load_in_background();
  void unload_in_background();

  /// Makes an automatic table fit `flow_count`: the loaded one in the background, or the next one.
  /// Does nothing while the loader is busy.
  void reserve_flows(std::size_t flow_count);

  bool is_busy() const { return operation_.valid(); }
  /// Returns null while all packets are forwarded in user space.
  fastpath::AgentFastPath* get_fast_path() const { return fast_path_.get(); }

 private:
  using LoadResult = Result<std::unique_ptr<fastpath::AgentFastPath>>;

  LoadResult create_fast_path() const;
  Status adopt_result(LoadResult result);
  void replace_fast_path(LoadResult replacement);
  /// `on_result` runs on the event loop.
  void await_operation(std::future<LoadResult> operation,
                       std::function<void(LoadResult)> on_result);
  /// Destroys the fast path in the background, and then adopts `successor`, which may be null.
  void retire_fast_path(LoadResult successor);
  void adopt_or_log_result(LoadResult result);
  void poll_operation();

  fastpath::Mode mode_;
  fastpath::AgentFastPathOptions options_;
  bool can_grow_;
  std::function<void(fastpath::AgentFastPath*)> on_change_;
  std::unique_ptr<fastpath::AgentFastPath> fast_path_;
  std::future<LoadResult> operation_;
  std::function<void(LoadResult)> on_result_;
  Timer poll_timer_;
};

}  // namespace blocknat::agent
