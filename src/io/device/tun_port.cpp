#include "io/device/tun_port.h"

#include "io/clock.h"
#include "io/device/interfaces.h"

namespace blocknat {
namespace {

/// Large batches continue for this long, so that renewed congestion is found before an overflow.
constexpr Duration kCongestionMemory = 1s;

}  // namespace

Result<std::unique_ptr<TunPort>> TunPort::open(const std::string& name, bool is_multi_queue) {
  BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_tun_device(name, is_multi_queue));
  return std::make_unique<TunPort>(std::move(descriptor));
}

std::span<const std::span<std::uint8_t>> TunPort::receive_packets() {
  const MonotonicTime current_time = get_monotonic_time();
  const bool has_expired = backlog_timer_.has_expired(current_time);
  // After a queue's capacity of frames, none that is older than the timer remains.
  const bool has_turned_over = timed_frame_count_ >= kMaxQueueLength;
  const bool reads_large_batch =
      has_expired || has_turned_over || current_time < large_batch_end_time_;
  const auto packets = receive_batches(reads_large_batch ? kMaxBatchCount : 1);
  has_queued_frames_ = has_backlog();
  is_congested_ = reads_large_batch && has_queued_frames_;
  if (is_congested_) {
    large_batch_end_time_ = current_time + kCongestionMemory;
  }
  if (has_expired && has_queued_frames_) {
    expired_count_ += discard_queued();
  }
  const bool continues_timer = has_queued_frames_ && !has_expired && !has_turned_over;
  timed_frame_count_ = continues_timer && backlog_timer_.has_backlog()
                           ? timed_frame_count_ + get_batch_frame_count()
                           : 0;
  backlog_timer_.record_batch(continues_timer, current_time);
  return packets;
}

bool TunPort::accept_frame(std::span<const std::uint8_t> frame) {
  return !frame.empty() && frame[0] >> 4U == 4;
}

}  // namespace blocknat
