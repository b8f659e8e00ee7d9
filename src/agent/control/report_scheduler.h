#pragma once

#include <cstdint>

#include "base/time.h"

namespace blocknat::agent {

/// What a host awaits from the controllers.
struct RequestStatus {
  /// A report would request an incarnation, a grantable block or a release.
  bool has_request = false;
  /// The host has no incarnation, or has an urgent demand.
  bool is_urgent = false;
  /// See SessionMonitor::has_unanswered_request.
  bool has_unanswered_request = false;
  /// See DemandReporter::has_constrained_pool.
  bool has_constrained_pool = false;
  /// The host has no state yet, or has an unsatisfied demand, which may have been denied.
  bool awaits_update = false;
};

/// Decides when one host's reports, heartbeats and statistics are due.
class ReportScheduler {
 public:
  static constexpr Duration kHeartbeatInterval = 1s;
  static constexpr Duration kRequestRetryInterval = 100ms;
  /// For a request that is denied, or that the leader may delay for a batch.
  static constexpr Duration kSlowRetryInterval = 250ms;
  /// Bounds the report rate while demand changes with every batch of packets.
  static constexpr Duration kMinReportInterval = 1ms;
  static constexpr Duration kStatisticsInterval = 5s;

  /// `seed` spreads the heartbeats and statistics of different hosts. The first report is due.
  ReportScheduler(std::uint64_t seed, MonotonicTime current_time);

  /// Makes the next report due kMinReportInterval after the last one.
  void request_immediate_report() { report_interval_ = 0s; }
  /// Records a demand or release that no report has stated. Call update_interval afterward.
  void record_new_request() { has_unreported_request_ = true; }
  /// See AgentUpdate.report_spacing_ms. `spacing` is limited to kHeartbeatInterval.
  void set_report_spacing(Duration spacing);
  /// Reschedules the next report for `status`, unless it is an immediate one.
  void update_interval(const RequestStatus& status);
  void record_report(const RequestStatus& status, MonotonicTime current_time);
  MonotonicTime get_report_deadline() const;

  /// Schedules the next heartbeat, and requests a report unless a recent one serves as this one.
  /// Call it at or after get_heartbeat_deadline. `host_timeout` is zero if it is unknown.
  void record_heartbeat(Duration host_timeout, MonotonicTime current_time);
  MonotonicTime get_heartbeat_deadline() const { return next_heartbeat_time_; }

  /// Makes the next report include statistics.
  void request_statistics() { next_statistics_time_ = MonotonicTime::min(); }
  /// Returns whether a report sent at `current_time` must include statistics.
  bool are_statistics_due(MonotonicTime current_time) const {
    return current_time >= next_statistics_time_;
  }

 private:
  Duration compute_interval(const RequestStatus& status) const;

  /// The time from the last report to the next. Zero means an immediate report.
  Duration report_interval_{};
  Duration report_spacing_{};
  bool has_unreported_request_ = false;
  MonotonicTime last_report_time_ = MonotonicTime::min();
  MonotonicTime next_heartbeat_time_;
  MonotonicTime next_statistics_time_;
};

}  // namespace blocknat::agent
