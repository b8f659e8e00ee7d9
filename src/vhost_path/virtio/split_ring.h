#pragma once

#include <array>

#include "vhost_path/nic/nic.h"
#include "vhost_path/virtio/guest_memory.h"

namespace blocknat::vhost_path {

struct RingConfig {
  /// A power of two, or 0 until the front end has set it.
  std::uint16_t size = 0;
  /// These three are the front end's addresses.
  std::uint64_t descriptors_address = 0;
  std::uint64_t used_address = 0;
  std::uint64_t available_address = 0;
  /// The guest's address of the used ring, for the dirty log.
  std::uint64_t log_address = 0;
  /// The eventfd that interrupts the guest, or -1.
  int call_descriptor = -1;
};

/// Copies frames out of and into one split virtqueue (virtio 1.2, section 2.7). Each value in the
/// guest's memory is read once, and checked before it is used. Not thread-safe.
class SplitRing {
 public:
  /// `memory` must not change until the next call of either. The ring stays detached unless it lies
  /// inside `memory`. A detached ring receives nothing, and drops every frame.
  void attach_ring(const GuestMemory& memory, const RingConfig& config, std::uint64_t features);
  void detach_ring() { memory_ = nullptr; }
  bool is_attached() const { return memory_ != nullptr; }

  std::uint16_t get_position() const { return position_; }
  void set_position(std::uint16_t position) { position_ = position; }
  /// Selects whether the guest kicks the ring for its next buffer.
  void set_kicks_enabled(bool is_enabled);
  /// Like Nic::receive_frames. An invalid or oversized descriptor chain yields an empty frame.
  std::size_t receive_frames(std::span<Frame> frames, PacketArena& arena);
  /// Like Nic::send_frames.
  std::size_t send_frames(std::span<const Frame> frames);

 private:
  /// A range of the guest's memory.
  struct Buffer {
    std::uint64_t guest_address;
    std::uint8_t* data;
    std::size_t size;
  };
  /// The buffers of one frame.
  struct BufferList {
    /// The limit on a frame's descriptors and buffers.
    static constexpr std::size_t kCapacity = 256;

    std::span<const Buffer> get_buffers() const { return std::span(buffers).first(buffer_count); }

    std::array<Buffer, kCapacity> buffers;
    std::size_t buffer_count = 0;
    std::size_t descriptor_count = 0;
    std::size_t byte_count = 0;
  };

  bool has_feature(std::uint64_t feature) const { return (features_ & feature) != 0; }
  std::uint16_t count_available_chains() const;
  /// `offset` counts from `position_`.
  std::uint16_t load_head_index(std::size_t offset) const;
  /// Returns the position in the used ring, in bytes.
  std::size_t get_used_entry_offset(std::size_t offset) const;
  template <bool IsWritten>
  void prefetch_buffers(std::size_t chain_count) const;
  /// Appends a chain's buffers until `list` has `max_byte_count`. Returns false if it is invalid.
  bool read_chain(std::uint16_t head_index, std::size_t max_byte_count, BufferList& list) const;
  /// Returns the number of chains that the frame has filled, or 0 if it was dropped.
  std::uint16_t send_frame(std::span<const Frame> parts, std::uint16_t available_count);
  void write_used_entry(std::size_t offset, std::uint16_t head_index, std::size_t byte_count);
  void write_used_word(std::size_t word_index, std::uint16_t value);
  void mark_dirty(std::uint64_t guest_address, std::size_t size) const;
  void publish_used_entries(std::uint16_t previous_position);

  /// Null while the ring is detached.
  const GuestMemory* memory_ = nullptr;
  const std::uint8_t* descriptors_ = nullptr;
  const std::uint8_t* available_ = nullptr;
  std::uint8_t* used_ = nullptr;
  std::uint64_t features_ = 0;
  std::size_t header_size_ = 0;
  /// In both the available and the used ring, because chains are returned in order.
  std::uint16_t position_ = 0;
  bool are_kicks_enabled_ = true;
  /// A previous process may have exited before it signaled its last entries.
  bool has_signaled_guest_ = false;
  RingConfig config_;
};

}  // namespace blocknat::vhost_path
