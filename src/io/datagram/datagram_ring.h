#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"

namespace blocknat {

/// Names a ring to another process of the same user on the same machine.
struct RingHandle {
  /// Random, and also stored in the ring, so that no other machine or user can name it.
  std::uint64_t nonce = 0;
  std::int64_t segment_id = -1;

  bool operator==(const RingHandle&) const = default;
};

/// One end of a queue of datagrams in shared memory, with one writer and one reader. The kernel
/// frees the memory when both ends are gone, also after a crash.
class DatagramRing {
 public:
  static constexpr std::size_t kSlotCount = 2048;

  /// Returns the writer's end, or nothing if the system refuses shared memory.
  static std::optional<DatagramRing> create();
  /// Returns the reader's end, or nothing if `handle` names no ring of this user on this machine.
  static std::optional<DatagramRing> attach(RingHandle handle);

  RingHandle get_handle() const { return handle_; }
  /// Returns whether a reader has ever attached.
  bool was_attached() const;
  /// Asks the kernel whether both ends exist.
  bool has_peer() const;
  /// Returns when the oldest unread datagram was written, or kNoDeadline if there is none.
  MonotonicTime get_oldest_time() const;

  /// Returns false if the ring is full. `bytes` has at most kMaxDatagramSize elements.
  bool write_datagram(std::span<const std::uint8_t> bytes, MonotonicTime current_time);
  /// Removes the oldest datagram of a non-empty ring, copies as much of it as fits to `buffer`, and
  /// returns the copy.
  std::span<std::uint8_t> read_datagram(std::span<std::uint8_t> buffer);

  /// The reader sets this flag and then checks the ring once more before it blocks. The writer
  /// tests it after a write, and wakes the reader if it is set.
  void set_reader_waiting(bool is_waiting);
  bool is_reader_waiting() const;

 private:
  struct Layout;
  struct Detacher {
    void operator()(Layout* layout) const;
  };

  DatagramRing(Layout* layout, RingHandle handle) : layout_(layout), handle_(handle) {}
  static std::optional<DatagramRing> map_segment(RingHandle handle);

  std::unique_ptr<Layout, Detacher> layout_;
  RingHandle handle_;
  /// A stack, so that the writer reuses the few buffers that are in the cache.
  std::vector<std::uint16_t> free_buffers_;
  std::uint64_t reclaimed_count_ = 0;
};

}  // namespace blocknat
