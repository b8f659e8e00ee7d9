#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"

namespace blocknat::border {

/// A round of this many echoes is a sample of the hosts. A smaller one covers all, or only one.
inline constexpr std::uint32_t kEchoBurstSize = 16;

/// Estimates the share of the hosts that a border reaches from its last rounds of echoes. A late
/// answer counts toward the round in which it arrives.
///
/// A few samples from a third of the hosts show a majority every few seconds, and a border of a
/// zone that is cut off would then attract replies. So a minority ends only on significant
/// evidence.
class EchoWindow {
 public:
  void start_round(std::uint32_t echo_count) {
    std::shift_right(rounds_.begin(), rounds_.end(), 1);
    rounds_.front() = {.echo_count = echo_count};
    answered_hosts_.clear();
    minority_round_count_ = std::min(minority_round_count_ + 1, kLongRoundCount);
  }

  void record_answer(HostId host_id) {
    // A late answer must not make one host of a minority count twice.
    if (is_minority_) {
      if (std::ranges::count(answered_hosts_, host_id) != 0) {
        return;
      }
      answered_hosts_.push_back(host_id);
    }
    ++rounds_.front().answer_count;
  }

  /// Call it before the next round starts. Returns the estimate in percent, or 0 without echoes.
  std::uint32_t finish_round() {
    const std::uint32_t percent = get_answered_percent(kShortRoundCount);
    const bool has_majority =
        is_minority_ && is_sampled()
            ? percent >= kSignificantPercent || (minority_round_count_ == kLongRoundCount &&
                                                 get_answered_percent(kLongRoundCount) > 50)
            : percent > 50;
    if (has_majority) {
      is_minority_ = false;
      minority_round_count_ = 0;
    }
    is_minority_ |= minority_round_count_ >= kMinMinorityRoundCount;
    return needs_samples() ? std::min(percent, 49U) : percent;
  }

  /// Returns whether the next round must be a sample too.
  bool needs_samples() const { return is_minority_ && is_sampled(); }

  /// Returns the percentage of answered echoes in the last `round_count` rounds, the current one
  /// included; 0 if there were no echoes.
  std::uint32_t get_answered_percent(std::size_t round_count) const {
    Round total;
    for (const Round& round : std::span(rounds_).first(round_count)) {
      total.echo_count += round.echo_count;
      total.answer_count += round.answer_count;
    }
    return 100 * std::min(total.answer_count, total.echo_count) / std::max(total.echo_count, 1U);
  }

 private:
  static constexpr std::size_t kShortRoundCount = 3;
  static constexpr std::size_t kLongRoundCount = 32;
  /// The border withdraws after about this many rounds without a majority.
  static constexpr std::size_t kMinMinorityRoundCount = 4;
  static constexpr std::uint32_t kSignificantPercent = 75;

  struct Round {
    std::uint32_t echo_count = 0;
    std::uint32_t answer_count = 0;
  };

  /// A round omits the few hosts that have just had another echo.
  bool is_sampled() const { return rounds_.front().echo_count > kEchoBurstSize / 2; }

  /// Newest first.
  std::array<Round, kLongRoundCount> rounds_{};
  /// The rounds since the last majority, up to kLongRoundCount.
  std::size_t minority_round_count_ = 0;
  bool is_minority_ = true;
  /// In the current round, while `is_minority_`.
  std::vector<HostId> answered_hosts_;
};

}  // namespace blocknat::border
