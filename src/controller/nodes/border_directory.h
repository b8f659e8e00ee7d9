#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "controller/interface/controller_output.h"
#include "controller/log/log_replica.h"

namespace blocknat::controller {

/// A border that has been silent for this long is no longer heard.
inline constexpr Duration kBorderSilenceTimeout = 1500ms;
/// Liveness reports are 500 ms apart, so a longer interval means that one was lost or is late.
inline constexpr Duration kMaxLivenessInterval = 750ms;

struct BorderRecord {
  /// 0 while the border is not connected.
  SessionId session_id = 0;
  MonotonicTime report_time;
  /// The last report, without its `liveness`.
  proto::BorderReport report;
  std::vector<std::uint32_t> heard_border_ids;
  std::optional<MonotonicTime> liveness_time;
  /// The start of the current uninterrupted series of liveness reports.
  MonotonicTime liveness_start_time;
  /// The time of the last liveness report that followed a missing one.
  MonotonicTime liveness_gap_end_time;

  bool is_heard(MonotonicTime current_time) const {
    return current_time - report_time < kBorderSilenceTimeout;
  }
  bool runs_at_other_address(const proto::Border& border) const {
    return report.underlay_address() != 0 && report.underlay_address() != border.underlay_address();
  }
  bool has_recent_liveness(MonotonicTime current_time) const {
    return liveness_time && current_time - *liveness_time < kBorderSilenceTimeout;
  }
  /// A report names only the hosts heard since the previous one, so a lost report hides some.
  bool has_liveness_gap(Duration period, MonotonicTime current_time) const {
    return !liveness_time || current_time - *liveness_time > kMaxLivenessInterval ||
           current_time - liveness_gap_end_time < period;
  }
};

/// The last report of each border, by certificate name.
class BorderDirectory {
 public:
  using RecordMap = std::map<std::string, BorderRecord>;

  /// Returns the updated record, or null if the report is stale or there are too many borders.
  const BorderRecord* record_report(SessionId session_id, const std::string& name,
                                    const proto::BorderReport& report, MonotonicTime current_time);
  void handle_session_closed(SessionId session_id);
  /// Removes the borders that are silent, undeclared and not members.
  void remove_departed_borders(const ClusterState& state, MonotonicTime current_time);

  const RecordMap& get_records() const { return records_; }
  const BorderRecord* find_record(const std::string& name) const;
  /// Returns null unless this controller currently hears the border.
  const BorderRecord* find_heard_record(const std::string& name, MonotonicTime current_time) const;
  bool is_heard_by_other_border(const proto::Border& border, MonotonicTime current_time) const;

 private:
  RecordMap records_;
};

/// Returns the age of the first committed entry that the border has not applied, or zero.
Duration get_border_lag(const LogReplica& log, const BorderRecord& border,
                        MonotonicTime current_time);

}  // namespace blocknat::controller
