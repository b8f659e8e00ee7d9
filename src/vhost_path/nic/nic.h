// The interface between the packet threads and the devices that they poll.
#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "io/device/offload.h"

namespace blocknat::vhost_path {

inline constexpr std::size_t kMaxBurstSize = 32;
/// An uplink's burst is divided among the guests, and each guest's part costs several cache misses
/// and often a signal.
inline constexpr std::size_t kMaxUplinkBurstSize = 512;
inline constexpr std::size_t kCacheLineSize = 64;
/// A received frame has this many writable bytes before it.
inline constexpr std::size_t kFrameHeadroom = 64;
/// Of a frame with segmentation offload.
inline constexpr std::size_t kMaxFrameSize = (64 << 10) + 128;

/// An Ethernet frame, or a part of one, in memory that no guest can reach.
struct Frame {
  std::span<std::uint8_t> get_bytes() const { return {data, size}; }

  std::uint8_t* data = nullptr;
  std::uint32_t size = 0;
  /// Of the first part, with offsets from the start of the frame.
  OffloadHeader offload;
  /// The next Frame is the next part. Received frames have one part.
  bool is_continued = false;
};

/// What a NIC accepts in Frame::offload. Segmentation implies `has_checksum`.
struct Offloads {
  bool has_checksum = false;
  bool has_tcp_segmentation = false;
  bool has_tcp_segmentation_over_ipv6 = false;

  bool operator==(const Offloads&) const = default;
};

/// Where a queue signals new frames: an edge-triggered event of an epoll instance.
struct QueueWatch {
  bool add_descriptor(int descriptor, std::uint32_t events = EPOLLIN) const {
    epoll_event event{.events = events | EPOLLET, .data = {.u64 = token}};
    return epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event) == 0;
  }
  void remove_descriptor(int descriptor) const {
    epoll_ctl(epoll_descriptor, EPOLL_CTL_DEL, descriptor, nullptr);
  }

  int epoll_descriptor = -1;
  std::uint64_t token = 0;
};

class FrameSink {
 public:
  virtual ~FrameSink() = default;

  /// Copies `frames` to the queue that `queue_hint` selects, and returns the number that were
  /// dropped. Any thread may call it.
  virtual std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) = 0;
  /// Hands over what the device has not yet accepted. Returns false if it must be called again.
  virtual bool flush_queue(std::size_t /*queue_hint*/) { return true; }
  virtual Offloads get_offloads() const { return {}; }
};

/// A device with one or more queues. Each queue has one receiving thread. No method blocks, apart
/// from the destructor.
class Nic : public FrameSink {
 public:
  virtual std::size_t get_queue_count() const { return 1; }
  /// Call it once for each queue. Returns false if the queue cannot signal, and must be polled.
  virtual bool watch_queue(std::size_t queue_index, QueueWatch watch) = 0;
  /// A frame that arrives after signals were enabled causes one.
  virtual void set_signals_enabled(std::size_t /*queue_index*/, bool /*is_enabled*/) {}

  /// Fills some of `frames`, which has at most kMaxUplinkBurstSize elements, and returns their
  /// number. Their bytes are in `arena`, for which has_frame_space must hold. Those of an uplink
  /// are instead valid until release_frames, which must precede the queue's next call.
  virtual std::size_t receive_frames(std::size_t queue_index, std::span<Frame> frames,
                                     PacketArena& arena) = 0;
  virtual void release_frames(std::size_t /*queue_index*/) {}

  /// Increases whenever frames may have been lost because a receive queue was full.
  virtual std::uint64_t query_loss_count() const { return 0; }
  /// Changes when a receive queue may have been attached to a ring that already holds frames.
  virtual std::uint64_t get_link_generation() const { return 0; }
};

inline bool has_frame_space(PacketArena& arena) {
  return arena.get_free_space().size() >= kFrameHeadroom + kMaxFrameSize;
}

/// Returns where the next frame of `arena` starts.
inline std::uint8_t* get_next_frame_data(PacketArena& arena) {
  return arena.get_free_space().data() + kFrameHeadroom;
}

/// Reserves the frame at get_next_frame_data, whose `size` is at most kMaxFrameSize.
inline void allocate_frame(PacketArena& arena, std::size_t size) {
  static_assert(kMaxFrameSize % kCacheLineSize == 0);
  arena.allocate(kFrameHeadroom + (size + kCacheLineSize - 1) / kCacheLineSize * kCacheLineSize);
}

/// Builds the Frame in place. The copy of a temporary one would wait for all earlier stores.
inline Frame& append_frame(std::vector<Frame>& frames, std::uint8_t* data, std::size_t size) {
  Frame& frame = frames.emplace_back();
  frame.data = data;
  frame.size = size;
  return frame;
}

/// Removes the parts of the first frame from the nonempty `frames`, and returns them.
inline std::span<const Frame> take_frame(std::span<const Frame>& frames) {
  std::size_t count = 1;
  while (frames[count - 1].is_continued) {
    ++count;
  }
  return std::exchange(frames, frames.subspan(count)).first(count);
}

/// Joins `parts` in `destination`. Returns their size, or 0 if they do not fit.
inline std::size_t copy_frame(std::span<const Frame> parts, std::span<std::uint8_t> destination) {
  std::size_t size = 0;
  for (const Frame& part : parts) {
    if (part.size > destination.size() - size) {
      return 0;
    }
    std::memcpy(destination.data() + size, part.data, part.size);
    size += part.size;
  }
  return size;
}

inline std::size_t count_frames(std::span<const Frame> frames) {
  return std::ranges::count(frames, false, &Frame::is_continued);
}

}  // namespace blocknat::vhost_path
