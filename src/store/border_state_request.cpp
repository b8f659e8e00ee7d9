#include "store/border_state_request.h"

#include <tuple>

namespace blocknat::store {
namespace {

/// Borders and controllers connect to a controller that has just started within this time.
constexpr Duration kConnectionDelay = 3s;
constexpr Duration kSnapshotTimeout = 30s;

bool is_before(const LogHead& first, const LogHead& second) {
  return std::tie(first.epoch, first.sequence) < std::tie(second.epoch, second.sequence);
}

}  // namespace

Result<std::shared_ptr<const RestoredLog>> BorderStateRequest::poll_state(
    std::span<const BorderRecoveryReport> recovery_reports, MonotonicTime current_time) {
  // The selection never moves to an older state, also not while its border is silent.
  for (const BorderRecoveryReport& border : recovery_reports) {
    if (border.has_full_state && border.applied_revision.sequence != 0 &&
        is_before(revision_, border.applied_revision)) {
      boot_id_ = border.boot_id;
      revision_ = border.applied_revision;
    }
  }
  if (current_time - start_time_ < kConnectionDelay) {
    return nullptr;
  }
  if (boot_id_ == 0) {
    return make_error(
        "no reachable controller has a log, and no reachable border has the whole state; start "
        "one that has, or restore a backup");
  }
  for (const BorderRecoveryReport& border : recovery_reports) {
    if (border.snapshot && !is_before(border.snapshot->contents.head, revision_)) {
      return border.snapshot;
    }
  }
  if (current_time - start_time_ >= kSnapshotTimeout) {
    return make_error(
        "no reachable controller has a log, and the border with the newest state has not sent it; "
        "repeat the request, or restore a backup");
  }
  return nullptr;
}

void BorderStateRequest::add_snapshot_request(StoreStatus& status) const {
  if (boot_id_ != 0) {
    // A border sends its snapshot only if it has no entries to send.
    status.requested_entries_after = revision_;
    status.snapshot_boot_id = boot_id_;
  }
}

}  // namespace blocknat::store
