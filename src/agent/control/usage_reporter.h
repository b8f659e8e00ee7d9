#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agent/control/host_components.h"
#include "agent/control/refusal_summary.h"
#include "agent/nat/status.h"
#include "protocol/control.pb.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::agent {

/// Returns the VMs that could not be attached, then the others by refusals and by ports in use.
std::vector<proto::VmUsage> list_vm_usage(const HostComponents& host, MonotonicTime current_time);

/// Builds the statistics of one host's reports.
class UsageReporter {
 public:
  /// Controllers decode statistics when they are scraped, so this exceeds a scrape interval.
  static constexpr Duration kFinalCounterRetention = 5min;

  /// Keeps the final counters of the VMs that `config` lacks, and returns whether there are any.
  /// Call it before `config` is applied.
  bool record_removed_vms(const HostComponents& host, const proto::HostConfig& config,
                          MonotonicTime current_time);
  /// The encoding of the result is not empty, and takes at most kMaxStatisticsBytes.
  proto::HostUsage summarize_usage(const HostComponents& host, MonotonicTime current_time);
  /// Returns true if the last summary says that the host lacks a border, and one has answered
  /// since.
  bool has_regained_border(const HostComponents& host) const;

 private:
  struct RemovedVm {
    nat::VmStatus status;
    MonotonicTime expiry_time;
  };

  void update_borderless_count(const BorderMonitor& borders);

  std::map<VmId, RemovedVm> removed_vms_;
  RefusalSummary refusal_summary_;
  /// The consecutive summaries without a forwarding border, and without a reply between them.
  int borderless_count_ = 0;
  /// BorderMonitor::get_last_reply_time as of the last summary.
  std::optional<MonotonicTime> last_reply_time_;
};

}  // namespace blocknat::agent
