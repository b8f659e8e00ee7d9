#include "border/replication/controller_tracker.h"

namespace blocknat::border {
namespace {

constexpr Duration kControllerTimeout = 250ms;
/// A snapshot in transit delays the heartbeats behind it.
constexpr Duration kNewestHeadTimeout = 1s;
constexpr Duration kSnapshotInterval = 3s;

}  // namespace

void ControllerTracker::record_update(const proto::BorderUpdate& update, const Revision& applied,
                                      MonotonicTime current_time) {
  const Revision head = from_proto(update.head());
  if (!head.is_before(applied) && head != Revision()) {
    last_controller_time_ = current_time;
  }
  if (!head.is_before(newest_head_) || current_time - newest_head_time_ >= kNewestHeadTimeout) {
    newest_head_ = head;
    newest_head_time_ = current_time;
  }
  if (!confirmed_head_ && update.confirmed_boot_id() == boot_id_) {
    confirmed_head_ = from_proto(update.confirmed_head());
  }
  if (update.has_requested_entries_after()) {
    entry_request_ = from_proto(update.requested_entries_after());
    is_snapshot_requested_ = update.snapshot_boot_id() == boot_id_;
  }
  if (update.awaits_durability()) {
    durability_awaited_until_ = current_time + kControllerTimeout;
  }
}

bool ControllerTracker::take_snapshot_request(MonotonicTime current_time) {
  if (!is_snapshot_requested_ || current_time < next_snapshot_time_) {
    return false;
  }
  next_snapshot_time_ = current_time + kSnapshotInterval;
  return true;
}

bool ControllerTracker::has_controller(MonotonicTime current_time) const {
  return last_controller_time_ && current_time - *last_controller_time_ < kControllerTimeout;
}

Revision ControllerTracker::get_announced_head(MonotonicTime current_time) const {
  return current_time - newest_head_time_ < kNewestHeadTimeout ? newest_head_ : Revision();
}

}  // namespace blocknat::border
