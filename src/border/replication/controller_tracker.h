#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/time.h"
#include "protocol/control.pb.h"
#include "state/revision.h"

namespace blocknat::border {

/// What a border knows about the controllers from the headers of their updates.
class ControllerTracker {
 public:
  explicit ControllerTracker(std::uint64_t boot_id) : boot_id_(boot_id) {}

  /// `applied` is the border's revision before it applies `update`.
  void record_update(const proto::BorderUpdate& update, const Revision& applied,
                     MonotonicTime current_time);

  /// Returns whether a controller that is not behind this border was heard recently.
  bool has_controller(MonotonicTime current_time) const;
  /// Returns the newest head that was announced recently, or the zero revision.
  Revision get_announced_head(MonotonicTime current_time) const;
  /// See CatchUpEvidence::confirmed_head.
  const std::optional<Revision>& get_confirmed_head() const { return confirmed_head_; }
  /// See BorderUpdate.awaits_durability.
  bool is_durability_awaited(MonotonicTime current_time) const {
    return current_time < durability_awaited_until_;
  }
  /// Returns, once, the last BorderUpdate.requested_entries_after.
  std::optional<Revision> take_entry_request() { return std::exchange(entry_request_, {}); }
  /// Returns whether the last entry request allows a snapshot, and none was sent recently.
  bool take_snapshot_request(MonotonicTime current_time);

 private:
  std::uint64_t boot_id_;
  std::optional<Revision> confirmed_head_;
  std::optional<Revision> entry_request_;
  bool is_snapshot_requested_ = false;
  MonotonicTime next_snapshot_time_ = MonotonicTime::min();
  Revision newest_head_;
  MonotonicTime newest_head_time_;
  std::optional<MonotonicTime> last_controller_time_;
  MonotonicTime durability_awaited_until_;
};

}  // namespace blocknat::border
