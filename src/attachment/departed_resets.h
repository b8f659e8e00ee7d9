#pragma once

#include <algorithm>
#include <deque>

#include "base/ids.h"
#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::attachment {

/// Keeps the resets of the attachments that have ended, until a controller has asked for them. It
/// performs no I/O.
class DepartedResets {
 public:
  static constexpr Duration kRetention = 10min;
  /// Of all attachments. Past it, the oldest are dropped.
  static constexpr int kMaxResetCount = 1 << 18;

  void add_resets(VmId vm_id, const proto::GuestResets& resets, MonotonicTime current_time) {
    if (!resets.resets().empty()) {
      entries_.push_back({vm_id, resets, current_time + kRetention});
      reset_count_ += resets.resets_size();
    }
    while (!entries_.empty() &&
           (reset_count_ > kMaxResetCount || entries_.front().expiry_time <= current_time)) {
      reset_count_ -= entries_.front().resets.resets_size();
      entries_.pop_front();
    }
  }

  /// The result is empty for an unknown attachment.
  const proto::GuestResets& get_resets(VmId vm_id) const {
    const auto entry = std::ranges::find(entries_, vm_id, &Entry::vm_id);
    return entry != entries_.end() ? entry->resets : proto::GuestResets::default_instance();
  }

 private:
  struct Entry {
    VmId vm_id;
    proto::GuestResets resets;
    MonotonicTime expiry_time;
  };

  std::deque<Entry> entries_;
  int reset_count_ = 0;
};

}  // namespace blocknat::attachment
