#pragma once

#include <cstdint>
#include <deque>

namespace blocknat::border {

/// Detects packet loss from the gaps in the answers to numbered probes. A late answer is not lost,
/// so a busy machine causes no alarm. Consecutive losses count once, and an outage not at all.
/// journal/decisions/failing-borders.md has the detection times and false alarm rates of these
/// thresholds.
class LossDetector {
 public:
  static constexpr std::uint64_t kWindowSize = 1000;
  static constexpr std::size_t kLossyGapCount = 8;
  static constexpr std::size_t kCleanGapCount = 1;
  static constexpr std::uint64_t kMinOutageLength = 16;

  /// Returns the sequence of the next probe. The first is 1.
  std::uint64_t take_sequence() { return ++last_sent_sequence_; }
  /// Returns false for a sequence that has not been sent.
  bool record_answer(std::uint64_t sequence);
  /// Forgets the losses so far.
  void reset_window();

  std::uint64_t get_last_sent_sequence() const { return last_sent_sequence_; }
  std::uint64_t get_last_answered_sequence() const { return last_answered_sequence_; }
  bool is_lossy() const { return gaps_.size() >= kLossyGapCount; }
  bool is_clean() const { return gaps_.size() <= kCleanGapCount; }
  bool has_full_window() const { return answer_count_ >= kWindowSize; }

 private:
  struct Gap {
    std::uint64_t first_sequence;
    std::uint64_t last_sequence;
    /// The value of `answer_count_` when the gap was found.
    std::uint64_t answer_index;
  };

  std::uint64_t last_sent_sequence_ = 0;
  std::uint64_t last_answered_sequence_ = 0;
  std::uint64_t answer_count_ = 0;
  /// Those within the last kWindowSize answers, oldest first.
  std::deque<Gap> gaps_;
};

}  // namespace blocknat::border
