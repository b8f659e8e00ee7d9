#pragma once

#include <mutex>

#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

/// A frame with all of its parts.
struct StoredFrame {
  std::vector<std::uint8_t> bytes;
  OffloadHeader offload;
};

/// Copies `stored` to `arena`, as a NIC that receives it would.
inline Frame place_frame(const StoredFrame& stored, PacketArena& arena) {
  const Frame frame{get_next_frame_data(arena), static_cast<std::uint32_t>(stored.bytes.size()),
                    stored.offload};
  std::ranges::copy(stored.bytes, frame.data);
  allocate_frame(arena, frame.size);
  return frame;
}

/// Keeps the frames that are sent to it. Thread-safe.
class RecordingSink final : public FrameSink {
 public:
  std::size_t send_frames(std::size_t /*queue_hint*/, std::span<const Frame> frames) override {
    const std::scoped_lock lock(mutex_);
    while (!frames.empty()) {
      StoredFrame& stored = frames_.emplace_back(StoredFrame{.offload = frames.front().offload});
      for (const Frame& part : take_frame(frames)) {
        stored.bytes.insert(stored.bytes.end(), part.data, part.data + part.size);
      }
    }
    return 0;
  }
  Offloads get_offloads() const override { return offloads; }

  std::vector<StoredFrame> take_frames() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(frames_, {});
  }

  Offloads offloads;

 private:
  std::mutex mutex_;
  std::vector<StoredFrame> frames_;
};

}  // namespace blocknat::vhost_path
