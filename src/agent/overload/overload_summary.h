#pragma once

#include <map>

#include "base/address.h"
#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::agent {

/// Remembers which nodes have caused a limit, so that the API can name them.
class OverloadSummary {
 public:
  static constexpr Duration kLifetime = 1min;
  static constexpr int kMaxVmCount = 5;
  static constexpr int kMaxBorderCount = 64;
  /// What add_summary adds to a message.
  static constexpr std::size_t kMaxEncodedSize = 16 + 24 * kMaxVmCount + 4 * kMaxBorderCount;

  void record_host_overload(MonotonicTime current_time) { host_time_ = current_time; }
  void record_border_overload(Ipv4Address border, MonotonicTime current_time);

  /// Sets `usage.overload` from the last kLifetime and from `usage.vms`.
  void add_summary(MonotonicTime current_time, proto::HostUsage& usage) const;

 private:
  MonotonicTime host_time_ = MonotonicTime::min();
  std::map<Ipv4Address, MonotonicTime> border_times_;
};

}  // namespace blocknat::agent
