#include "border/paths/uplink_monitor.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace blocknat::border {

void UplinkMonitor::record_counts(std::uint64_t received_count, std::uint64_t sent_count,
                                  MonotonicTime current_time) {
  start_time_ = std::min(start_time_, current_time);
  const MonotonicTime previous_time = std::exchange(sample_time_, current_time);
  record_sent_count(sent_count, previous_time);
  if (std::exchange(received_count_, received_count) != received_count) {
    // After a pause or restart, the kernel program's last packet may be much older than this call.
    if (current_time < previous_time + kSteadyDuration) {
      local_reception_time_ = current_time;
    }
    record_reception(current_time, sent_count);
  } else if (peer_reception_time_ > last_reception_time_ && peer_reception_time_ >= start_time_) {
    const auto entry = earlier_sent_counts_.lower_bound(peer_reception_time_);
    record_reception(peer_reception_time_,
                     entry != earlier_sent_counts_.end() ? entry->second : sent_count);
  }
  is_idle_ = current_time >= last_reception_time_ + tunnel::ProbeReply::kUplinkIdleDelay;
  expects_outage_ =
      current_time >= last_reception_time_ + kSteadyDuration &&
      sent_count + unanswered_direct_count_ >= answered_count_ + kMinUnansweredCount &&
      has_had_steady_traffic(current_time);
  suspects_outage_ = is_idle_ && expects_outage_;
}

void UplinkMonitor::record_sent_count(std::uint64_t sent_count, MonotonicTime previous_time) {
  if (sent_count != sent_count_) {
    earlier_sent_counts_.try_emplace(previous_time, std::exchange(sent_count_, sent_count));
  }
  while (earlier_sent_counts_.size() > 1 &&
         std::next(earlier_sent_counts_.begin())->second + kMinUnansweredCount <= sent_count) {
    earlier_sent_counts_.erase(earlier_sent_counts_.begin());
  }
}

void UplinkMonitor::record_reception(MonotonicTime reception_time, std::uint64_t sent_count) {
  if (reception_time >= last_reception_time_ + kSteadyDuration) {
    first_reception_time_ = reception_time;
  }
  if (reception_time >= first_reception_time_ + kSteadyDuration) {
    assume_steady_traffic(reception_time);
  } else if (is_idle_ && !suspects_outage_ && last_reception_time_ != MonotonicTime::min()) {
    // Only a burst that ends an ordinary pause does this: neither a flap of a failing link, nor the
    // first reception after a restart.
    steady_time_ = MonotonicTime::min();
    has_history_ = true;
  }
  last_reception_time_ = reception_time;
  answered_count_ = sent_count;
  unanswered_direct_count_ = 0;
}

tunnel::UplinkHistory UplinkMonitor::get_history(MonotonicTime current_time) const {
  using enum tunnel::UplinkHistory;
  if (!has_history_) {
    return Unknown;
  }
  if (!has_had_steady_traffic(current_time)) {
    return NoSteadyTraffic;
  }
  return expects_outage_ ? Outage : SteadyTraffic;
}

void UplinkMonitor::restore_history(tunnel::UplinkHistory history, MonotonicTime current_time) {
  using enum tunnel::UplinkHistory;
  if (has_history_ || (history != SteadyTraffic && history != Outage)) {
    return;
  }
  assume_steady_traffic(current_time);
  if (history == Outage && last_reception_time_ == MonotonicTime::min()) {
    assume_outage();
  }
}

void UplinkMonitor::record_direct_count(std::uint64_t direct_count) {
  const std::uint64_t new_count = direct_count - std::exchange(direct_count_, direct_count);
  unanswered_direct_count_ += is_idle_ ? new_count : 0;
}

}  // namespace blocknat::border
