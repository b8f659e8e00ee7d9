#include "border/paths/loss_detector.h"

namespace blocknat::border {

bool LossDetector::record_answer(std::uint64_t sequence) {
  if (sequence == 0 || sequence > last_sent_sequence_) {
    return false;
  }
  if (sequence <= last_answered_sequence_) {
    // The probe was overtaken, not lost.
    std::erase_if(gaps_, [=](const Gap& gap) {
      return gap.first_sequence <= sequence && sequence <= gap.last_sequence;
    });
    return true;
  }
  const std::uint64_t lost_count = sequence - last_answered_sequence_ - 1;
  if (lost_count != 0 && lost_count < kMinOutageLength && answer_count_ != 0) {
    gaps_.push_back({last_answered_sequence_ + 1, sequence - 1, answer_count_});
  }
  last_answered_sequence_ = sequence;
  ++answer_count_;
  while (!gaps_.empty() && gaps_.front().answer_index + kWindowSize < answer_count_) {
    gaps_.pop_front();
  }
  return true;
}

void LossDetector::reset_window() {
  gaps_.clear();
  answer_count_ = 0;
}

}  // namespace blocknat::border
