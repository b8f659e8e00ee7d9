#pragma once

#include <memory>

#include "base/wall_time.h"
#include "controller/allocation/address_reconciler.h"
#include "controller/allocation/address_scaler.h"
#include "controller/fencing/override_planner.h"
#include "controller/fencing/revoker.h"
#include "controller/interface/controller_options.h"
#include "controller/leader/batch_pacer.h"
#include "controller/leader/command_executor.h"
#include "controller/leader/host_request_queue.h"
#include "controller/leader/long_hold_planner.h"
#include "controller/leader/move_planner.h"
#include "controller/log/history_monitor.h"

namespace blocknat::controller {

/// One term of leadership, from the attempt to append a takeover record until the first entry by
/// anyone else. The head compare (S1) is all that makes a term exclusive.
class Leader {
 public:
  struct Dependencies {
    const ControllerOptions& options;
    ClusterView view;
    const LogLoader& loader;
    const HistoryMonitor& history;
    const OverridePlanner& override_planner;
    LogReplica& log;
    store::LogStore& store;
    ControllerOutput& output;
    Random& random;
    ConfigCheck has_current_config;
  };

  explicit Leader(const Dependencies& dependencies);
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  /// Returns a random nonzero value that identifies the term.
  std::uint64_t get_term() const { return term_; }
  std::uint64_t get_epoch() const { return epoch_; }
  /// Returns whether the takeover record is committed.
  bool is_established() const { return revoker_ != nullptr; }
  LogWriter& get_writer() { return writer_; }
  CommandExecutor& get_commands() { return commands_; }
  /// Returns null until the term is established.
  Revoker* find_revoker() const { return revoker_.get(); }

  void add_host_request(proto::HostRequest request, MonotonicTime current_time);
  /// Appends the next entry, if none is in flight and there is anything to commit.
  void append_next_entry(WallTime wall_time, MonotonicTime current_time);
  /// Must follow each LogWriter::Outcome::Committed.
  void handle_commit(MonotonicTime current_time);
  /// Returns when queued requests are due. Other work needs only a call per kTickInterval.
  MonotonicTime get_next_deadline() const;

 private:
  void stage_takeover(std::uint64_t enabled_features);
  void plan_takeover(MonotonicTime current_time);
  void plan_features();
  /// Returns whether an entry must be appended.
  bool plan_entry(WallTime wall_time, MonotonicTime current_time);
  void plan_history_loss();
  void plan_new_assignments(MonotonicTime current_time);
  /// Stages the records for as many requests as fit one entry, in arrival order.
  void plan_host_requests(WallTime wall_time, MonotonicTime current_time);

  Dependencies dependencies_;
  std::uint64_t term_;
  std::uint64_t epoch_;
  LogWriter writer_;
  EntryBuilder builder_;
  AddressReconciler addresses_;
  AddressScaler address_scaler_{builder_};
  LongHoldPlanner long_holds_{builder_};
  MovePlanner moves_{dependencies_.view, builder_, dependencies_.output};
  HostRequestQueue host_requests_;
  /// The highest in `host_requests_`.
  RequestPriority queued_priority_ = RequestPriority::AheadOfNeed;
  /// The last entry had no space for some of `host_requests_`.
  bool has_backlog_ = false;
  bool is_clock_contradicted_ = false;
  CommandExecutor commands_;
  std::unique_ptr<Revoker> revoker_;
  BatchPacer pacer_;
  MonotonicTime maintenance_time_ = MonotonicTime::min();
};

}  // namespace blocknat::controller
