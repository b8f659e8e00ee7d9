#pragma once

#include <memory>
#include <string>
#include <utility>

#include "base/result.h"
#include "io/backlog_timer.h"
#include "io/device/device_port.h"

namespace blocknat {

/// A TUN device. Packets other than IPv4 are ignored.
class TunPort final : public DevicePort {
 public:
  /// Attaches to the device `name`, which is created in state down if it does not exist. With
  /// `is_multi_queue`, each call adds a queue; an existing device must have the same mode.
  static Result<std::unique_ptr<TunPort>> open(const std::string& name, bool is_multi_queue);

  explicit TunPort(FileDescriptor descriptor) : DevicePort(std::move(descriptor)) {}

  /// When the backlog expires, this empties the queue: it returns a short one whole, and discards
  /// the rest of a long one.
  std::span<const std::span<std::uint8_t>> receive_packets() override;
  /// Returns the number of frames that receive_packets has discarded since the previous call.
  std::size_t take_expired_count() { return std::exchange(expired_count_, 0); }
  /// Returns whether the last reception left frames in the queue.
  bool has_queued_frames() const { return has_queued_frames_; }
  /// Returns whether the last reception found thousands of frames in a backlog that does not end.
  bool is_congested() const { return is_congested_; }

 private:
  bool accept_frame(std::span<const std::uint8_t> frame) override;

  BacklogTimer backlog_timer_;
  /// Frames read since `backlog_timer_` started.
  std::size_t timed_frame_count_ = 0;
  std::size_t expired_count_ = 0;
  bool is_congested_ = false;
  bool has_queued_frames_ = false;
  MonotonicTime large_batch_end_time_;
};

}  // namespace blocknat
