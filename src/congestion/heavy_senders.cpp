#include "congestion/heavy_senders.h"

#include <algorithm>
#include <cmath>

namespace blocknat::congestion {

bool HeavySenders::record_packet(std::uint64_t sender, MonotonicTime current_time) {
  if (current_time >= decay_time_ + kHalfLife) {
    decay_counts(current_time);
  }
  const bool is_heavy = count_packet(sender);
  ++packet_count_;
  light_count_ += is_heavy ? 0 : 1;
  return is_heavy;
}

bool HeavySenders::count_packet(std::uint64_t sender) {
  if (counts_.size() == kMaxSenderCount && !counts_.contains(sender)) {
    return false;
  }
  const std::uint64_t count = ++counts_[sender];
  ++count_sum_;
  count_square_sum_ += 2 * count - 1;
  return count > kMaxLightCount && 4 * count * count_sum_ > count_square_sum_;
}

void HeavySenders::decay_counts(MonotonicTime current_time) {
  const auto shift = std::min<std::int64_t>((current_time - decay_time_) / kHalfLife, 31);
  decay_time_ = current_time;
  packet_count_ = std::ldexp(packet_count_, -static_cast<int>(shift));
  light_count_ = std::ldexp(light_count_, -static_cast<int>(shift));
  count_sum_ = count_square_sum_ = 0;
  for (auto& [sender, count] : counts_) {
    count >>= shift;
    count_sum_ += count;
    count_square_sum_ += std::uint64_t{count} * count;
  }
  erase_if(counts_, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace blocknat::congestion
