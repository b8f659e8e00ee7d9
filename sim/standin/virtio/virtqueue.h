// The driver's side of the split virtqueues of a virtio-net device (virtio 1.2, section 2.7).
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "io/device/offload.h"
#include "io/file_descriptor.h"

namespace blocknat::sim {

/// One descriptor's memory. Without segmentation offload, a frame never needs more than one.
struct alignas(64) VirtioBuffer {
  static constexpr std::size_t kHeaderSize = 12;

  OffloadHeader offload;
  std::uint16_t buffer_count = 0;
  /// Starts with the Ethernet header. An odd number of cache lines spreads buffers over cache sets.
  std::array<std::uint8_t, 27 * 64 - kHeaderSize> frame;
};

/// What both directions share. One thread at a time may use the methods of a derived class.
class Virtqueue {
 public:
  /// The ring addresses of VHOST_USER_SET_VRING_ADDR.
  struct Addresses {
    std::uint64_t descriptors, used, available;
  };

  static std::size_t get_memory_size(std::uint16_t size);

  /// `memory` is zeroed and page-aligned, and has get_memory_size bytes. Its guest address equals
  /// its address in this process. `size` is a power of two.
  Virtqueue(std::uint8_t* memory, std::uint16_t size, const std::atomic<bool>& has_event_index);

  Addresses get_addresses() const;
  std::uint16_t get_size() const { return size_; }
  /// Returns the index from which a new back end continues.
  std::uint16_t load_used_index() const;
  int get_kick_descriptor() const { return kick_.get(); }
  /// The back end writes to this eventfd to interrupt the driver.
  int get_call_descriptor() const { return call_.get(); }
  void send_kick() const;

 protected:
  struct Descriptor {
    std::uint64_t address;
    std::uint32_t length;
    std::uint16_t flags;
    std::uint16_t next;
  };
  struct UsedElement {
    std::uint32_t id;
    std::uint32_t length;
  };

  void add_available(std::uint16_t id);
  /// Shows the added buffers to the back end, and returns true if it asks for a kick.
  bool publish_available();
  const UsedElement& get_used_element(std::uint16_t index) const;
  void set_interrupts_enabled(bool is_enabled);

  Descriptor* descriptors_;
  VirtioBuffer* buffers_;
  std::uint16_t next_used_index_ = 0;

 private:
  std::uint16_t size_;
  const std::atomic<bool>& has_event_index_;
  /// Both rings are flags, an index, the elements, and the other side's event index.
  std::uint16_t* available_;
  std::uint16_t* used_;
  std::uint16_t next_available_index_ = 0;
  std::uint16_t published_index_ = 0;
  FileDescriptor kick_;
  FileDescriptor call_;
};

/// Carries frames to the back end. Like a guest's queueing discipline, it holds what does not fit
/// the ring.
class TransmitQueue : public Virtqueue {
 public:
  TransmitQueue(std::uint8_t* memory, std::uint16_t size, const std::atomic<bool>& has_event_index);

  /// Returns a buffer for the caller to fill with `frame_size` bytes and an offload header.
  VirtioBuffer& add_frame(std::size_t frame_size);
  /// Publishes the added frames, and returns true if the caller must call send_kick.
  [[nodiscard]] bool flush_frames();
  /// If true, flush_frames must be called again later.
  bool has_backlog() const { return !backlog_.empty(); }

 private:
  static constexpr std::size_t kMaxBacklogSize = 8192;

  struct QueuedFrame {
    VirtioBuffer buffer;
    std::size_t frame_size;
  };

  bool has_free_buffer();
  VirtioBuffer& take_buffer(std::size_t frame_size);

  std::vector<std::uint16_t> free_ids_;
  std::deque<QueuedFrame> backlog_;
};

/// Carries frames from the back end.
class ReceiveQueue : public Virtqueue {
 public:
  ReceiveQueue(std::uint8_t* memory, std::uint16_t size, const std::atomic<bool>& has_event_index);

  /// Calls `visit(buffer, frame_size)` for the received frames, and returns their number.
  template <typename Visitor>
  std::size_t receive_frames(Visitor visit) {
    constexpr std::uint16_t kPrefetchDistance = 8;
    const std::uint16_t count = load_used_index() - next_used_index_;
    for (std::uint16_t remaining_count = count; remaining_count > 0; --remaining_count) {
      if (remaining_count > kPrefetchDistance) {
        const VirtioBuffer& later =
            get_buffer(get_used_element(next_used_index_ + kPrefetchDistance));
        __builtin_prefetch(&later);
        __builtin_prefetch(&later.frame[64]);
      }
      const UsedElement element = get_used_element(next_used_index_++);
      const std::size_t size =
          std::clamp<std::size_t>(element.length, VirtioBuffer::kHeaderSize, sizeof(VirtioBuffer));
      visit(get_buffer(element), size - VirtioBuffer::kHeaderSize);
      add_available(&get_buffer(element) - buffers_);
    }
    if (count != 0 && publish_available()) {
      send_kick();
    }
    return count;
  }

  /// Asks for one interrupt. Returns false if a frame has arrived, which may have caused none.
  bool enable_interrupt();
  /// Makes each interrupt an event with `tag`. Returns false on failure.
  bool watch_interrupts(int epoll_descriptor, std::uint64_t tag) const;
  void disable_interrupt() { set_interrupts_enabled(false); }

 private:
  VirtioBuffer& get_buffer(UsedElement element) { return buffers_[element.id & (get_size() - 1U)]; }
};

}  // namespace blocknat::sim
