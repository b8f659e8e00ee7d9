#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>

#include "base/time.h"

namespace blocknat::agent {

/// Decides when unanswered first packets are sent again after a border has failed. A VM would wait
/// 1 s to repeat a SYN, and 5 s for a DNS query.
///
/// The first round follows the router's withdrawal of the border at the recommended BFD interval.
/// The second covers a slower router; Linux answers a repeated SYN only once in 500 ms. No packet
/// is in two first or two second rounds, so false alarms need no budget: a packet is repeated at
/// most twice, and never without a failure.
class RepeatSchedule {
 public:
  static constexpr std::array<Duration, 2> kRoundDelays{80ms, 600ms};
  /// Covers the time to detect the failure, and the round trip of a reply that it has cost.
  static constexpr Duration kLookback = 500ms;
  /// A younger packet's answer is probably still on its way.
  static constexpr std::array<Duration, 2> kMinAges{10ms, 150ms};
  static constexpr std::size_t kMaxPacketsPerRound = 4096;
  static constexpr Duration kMinFailureInterval = 80ms;

  /// The packets that were sent between these times.
  struct Round {
    MonotonicTime first_send_time;
    MonotonicTime last_send_time;
  };

  /// Postpones a failure that closely follows another, so that a burst shares its rounds.
  void record_failure(MonotonicTime current_time) {
    if (current_time > last_failure_time_) {
      last_failure_time_ = std::max(current_time, last_failure_time_ + kMinFailureInterval);
      pending_rounds_[0].push_back({last_failure_time_ + kRoundDelays[0], current_time});
    }
  }

  /// Returns a round that is due, if any.
  std::optional<Round> take_round(MonotonicTime current_time) {
    if (current_time < get_next_deadline()) [[likely]] {
      return std::nullopt;
    }
    const std::size_t index = current_time >= get_deadline(0) ? 0 : 1;
    const MonotonicTime failure_time = pending_rounds_[index].front().failure_time;
    pending_rounds_[index].pop_front();
    if (index == 0) {
      pending_rounds_[1].push_back(
          {current_time + kRoundDelays[1] - kRoundDelays[0], failure_time});
    }
    // After a stall, the VMs have repeated the older packets themselves.
    const Round round{
        std::max({failure_time - kLookback, current_time - kLookback - kRoundDelays.back(),
                  last_send_times_[index] + Duration(1)}),
        current_time - kMinAges[index]};
    last_send_times_[index] = round.last_send_time;
    return round;
  }

  MonotonicTime get_next_deadline() const { return std::min(get_deadline(0), get_deadline(1)); }

 private:
  struct PendingRound {
    MonotonicTime deadline;
    MonotonicTime failure_time;
  };

  MonotonicTime get_deadline(std::size_t index) const {
    return pending_rounds_[index].empty() ? kNoDeadline : pending_rounds_[index].front().deadline;
  }

  MonotonicTime last_failure_time_ = MonotonicTime::min();
  /// These two are indexed like kRoundDelays.
  std::array<std::deque<PendingRound>, 2> pending_rounds_;
  std::array<MonotonicTime, 2> last_send_times_{MonotonicTime::min(), MonotonicTime::min()};
};

}  // namespace blocknat::agent
