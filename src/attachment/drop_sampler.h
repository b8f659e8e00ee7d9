#pragma once

#include <utility>

#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::attachment {

/// Dates the drops of a counter that has no times: each gets that of the next sample.
class DropSampler {
 public:
  /// Ignores the drops up to `total`, which an earlier process has seen.
  void set_baseline(std::uint64_t total) { total_ = total; }

  /// `total` decreases when its source is replaced.
  void sample_counter(std::uint64_t total, MonotonicTime current_time) {
    if (const std::uint64_t previous = std::exchange(total_, total); total > previous) {
      count_ += total - previous;
      last_time_ = current_time;
    }
  }

  /// Does nothing unless a drop is younger than kMaxAge, which keeps the reports small.
  void add_record(const char* reason, MonotonicTime current_time, proto::VmUsage& usage) const {
    if (count_ != 0 && current_time - last_time_ < kMaxAge) {
      proto::DropRecord& record = (*usage.mutable_drops())[reason];
      record.set_count(count_);
      record.set_last_age_ms(to_milliseconds(current_time - last_time_));
    }
  }

 private:
  static constexpr Duration kMaxAge = 5min;

  std::uint64_t total_ = 0;
  std::uint64_t count_ = 0;
  MonotonicTime last_time_;
};

}  // namespace blocknat::attachment
