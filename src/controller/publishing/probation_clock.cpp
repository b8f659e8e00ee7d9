#include "controller/publishing/probation_clock.h"

#include "state/features.h"

namespace blocknat::controller {

void ProbationClock::apply_changes(const StateChanges& changes) {
  if (changes.reloaded) {
    load_time_.reset();
    free_times_.clear();
  }
  for (const BlockChange& change : changes.blocks) {
    if (change.previous_state == BlockState::Quarantined && change.state == BlockState::Free) {
      free_times_[change.key.address].reset();
      has_empty_time_ = true;
    }
  }
}

void ProbationClock::advance_time(MonotonicTime current_time) {
  current_time_ = current_time;
  load_time_ = load_time_.value_or(current_time);
  if (std::exchange(has_empty_time_, false)) {
    for (auto& [address, free_time] : free_times_) {
      free_time = free_time.value_or(current_time);
    }
  }
}

Duration ProbationClock::compute_probation(const ClusterState& state,
                                           const AddressBlocks& blocks) const {
  const Duration listening_duration = state.get_leases().get_probation_duration(blocks.address);
  if (!has_feature(state.get_enabled_features(), Feature::EarlyReclaim)) {
    return listening_duration;
  }
  const auto entry = free_times_.find(blocks.address);
  const std::optional<MonotonicTime> free_time =
      entry == free_times_.end() ? load_time_ : entry->second;
  return std::max(listening_duration, blocks.get_skipped_quarantine() -
                                          (current_time_ - free_time.value_or(current_time_)));
}

}  // namespace blocknat::controller
