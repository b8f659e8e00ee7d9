#include "agent/nat/tables/hold_queue.h"

namespace blocknat::nat {

HoldQueue::Segment& HoldQueue::find_open_segment(std::int64_t tick) {
  std::uint32_t& first_index = first_segments_.try_emplace(tick, kNoIndex).first->second;
  if (first_index == kNoIndex ||
      segments_[first_index].hold_count == segments_[first_index].holds.size()) {
    const std::uint32_t index = segments_.allocate_index();
    segments_[index].next_index = first_index;
    segments_[index].hold_count = 0;
    first_index = index;
    prefetch_object(segments_[segments_.get_next_index()]);
  }
  return segments_[first_index];
}

void HoldQueue::take_due_holds(std::int64_t tick, HoldGroup& holds) {
  const auto entry = first_segments_.find(tick);
  if (entry == first_segments_.end()) {
    return;
  }
  open_segments_ = {};
  std::uint32_t& first_index = entry->second;
  while (first_index != kNoIndex &&
         holds.size() + segments_[first_index].hold_count <= HoldGroup::capacity()) {
    const Segment& segment = segments_[first_index];
    if (segment.next_index != kNoIndex) {
      prefetch_object(segments_[segment.next_index]);
    }
    holds.insert(holds.end(), segment.get_holds().begin(), segment.get_holds().end());
    segments_.free_index(std::exchange(first_index, segment.next_index));
  }
  if (first_index == kNoIndex) {
    first_segments_.erase(entry);
  }
}

}  // namespace blocknat::nat
