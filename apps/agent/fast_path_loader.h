#pragma once

#include <functional>
#include <future>

#include "agent/nat/status.h"
#include "fastpath/agent/agent_fast_path.h"
#include "fastpath/mode.h"
#include "io/event_loop.h"

namespace blocknat::agent {

/// Owns the fast path. Verifying its programs and detaching them from each interface take hundreds
/// of milliseconds, so around a live handover both run on another thread while the daemon forwards
/// in user space.
///
/// The kernel allocates a flow table whole, so the table grows by loading the programs again.
class FastPathLoader {
 public:
  /// The `flow_capacity` of a table that starts small and grows. Any other value is fixed.
  static constexpr std::uint32_t kAutomaticCapacity = 0;

  struct Handlers {
    /// Receives a new fast path, or null just before the current one is destroyed.
    std::function<void(fastpath::AgentFastPath*)> on_change;
    /// Must pass its argument to nat::Translator::rebuild_offload.
    std::function<void(const std::function<void()>&)> on_growth;
  };

  FastPathLoader(EventLoop& loop, fastpath::Mode mode,
                 const fastpath::AgentFastPathOptions& options, Handlers handlers);

  /// These three require that the loader is not busy.
  Status load();
  void load_in_background();
  void unload_in_background();

  /// Makes an automatic table fit the flows and holds of `counters`: the loaded one in the
  /// background, or the next one. Does nothing while the loader is busy.
  void fit_table(const nat::TranslatorCounters& counters);

  bool is_busy() const { return operation_.valid(); }
  /// Returns null while all packets are forwarded in user space.
  fastpath::AgentFastPath* get_fast_path() const { return fast_path_.get(); }

 private:
  using LoadResult = Result<std::unique_ptr<fastpath::AgentFastPath>>;

  LoadResult create_fast_path() const;
  Status adopt_result(LoadResult result);
  std::size_t count_required_entries(const nat::TranslatorCounters& counters) const;
  void adopt_table(const Result<fastpath::BpfObject>& table);
  /// Calls `operation` on another thread, and then `on_result` with its result on the event loop.
  template <typename Operation, typename Handler>
  void run_in_background(Operation operation, Handler on_result);
  void poll_operation();

  fastpath::Mode mode_;
  fastpath::AgentFastPathOptions options_;
  bool can_grow_;
  Handlers handlers_;
  std::unique_ptr<fastpath::AgentFastPath> fast_path_;
  std::future<void> operation_;
  std::function<void()> on_completion_;
  Timer poll_timer_;
};

}  // namespace blocknat::agent
