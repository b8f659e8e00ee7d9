#include "vhost_path/virtio/split_ring.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <atomic>

#include "vhost_path/virtio/features.h"

namespace blocknat::vhost_path {
namespace {

/// The guest chooses the alignment of these three types.
struct __attribute__((packed, may_alias)) Descriptor {
  static constexpr std::uint16_t kHasNext = 1;
  static constexpr std::uint16_t kIsIndirect = 4;

  std::uint64_t address;
  std::uint32_t length;
  std::uint16_t flags;
  std::uint16_t next_index;
};
struct __attribute__((packed, may_alias)) UsedEntry {
  std::uint32_t head_index;
  std::uint32_t byte_count;
};
/// A legacy device without mergeable buffers omits `chain_count`.
struct __attribute__((packed, may_alias)) NetworkHeader {
  OffloadHeader offload;
  std::uint16_t chain_count = 0;
};

/// Indexes of 16-bit words in the available and the used ring. An event index follows the entries.
constexpr std::size_t kFlagsWord = 0;
constexpr std::size_t kPositionWord = 1;
constexpr std::size_t kFirstEntryWord = 2;
constexpr std::size_t kWordSize = sizeof(std::uint16_t);
constexpr std::uint16_t kNoSignalFlag = 1;

static_assert(sizeof(NetworkHeader) <= kFrameHeadroom);

std::uint16_t load_word(const void* ring, std::size_t word_index) {
  return __atomic_load_n(static_cast<const std::uint16_t*>(ring) + word_index, __ATOMIC_ACQUIRE);
}

Descriptor load_descriptor(const void* table, std::size_t index) {
  const volatile Descriptor& shared = static_cast<const Descriptor*>(table)[index];
  return {shared.address, shared.length, shared.flags, shared.next_index};
}

bool is_accepted(const OffloadHeader& header, Offloads offloads) {
  switch (header.segmentation) {
    case OffloadHeader::kSegmentNone:
      return offloads.has_checksum;
    case OffloadHeader::kSegmentTcp:
      return offloads.has_tcp_segmentation;
    case OffloadHeader::kSegmentTcpOverIpv6:
      return offloads.has_tcp_segmentation_over_ipv6;
    default:
      return false;
  }
}

}  // namespace

void SplitRing::attach_ring(const GuestMemory& memory, const RingConfig& config,
                            std::uint64_t features) {
  config_ = config;
  features_ = features;
  const std::size_t fixed_size =
      (kFirstEntryWord + (has_feature(kEventIndexFeature) ? 1 : 0)) * kWordSize;
  descriptors_ =
      memory.translate_frontend_range(config.descriptors_address, config.size * sizeof(Descriptor));
  available_ = memory.translate_frontend_range(config.available_address,
                                               fixed_size + config.size * kWordSize);
  used_ = memory.translate_frontend_range(config.used_address,
                                          fixed_size + config.size * sizeof(UsedEntry));
  const auto is_usable = [](const void* start) {
    return start != nullptr && reinterpret_cast<std::uintptr_t>(start) % kWordSize == 0;
  };
  const bool is_valid =
      config.size != 0 && is_usable(descriptors_) && is_usable(available_) && is_usable(used_);
  memory_ = is_valid ? &memory : nullptr;
  header_size_ = has_feature(kVersion1Feature | kMergeableBuffersFeature) ? sizeof(NetworkHeader)
                                                                          : sizeof(OffloadHeader);
  has_signaled_guest_ = false;
  set_kicks_enabled(are_kicks_enabled_);
}

void SplitRing::set_kicks_enabled(bool is_enabled) {
  are_kicks_enabled_ = is_enabled;
  if (!is_attached()) {
    return;
  }
  const GuestMemory::AccessGuard guard(*memory_);
  if (!has_feature(kEventIndexFeature)) {
    write_used_word(kFlagsWord, is_enabled ? 0 : kNoSignalFlag);
  } else if (is_enabled) {
    write_used_word(kFirstEntryWord + config_.size * sizeof(UsedEntry) / kWordSize, position_);
  }
}

std::uint16_t SplitRing::count_available_chains() const {
  const std::uint16_t count = load_word(available_, kPositionWord) - position_;
  return count <= config_.size ? count : 0;
}

std::uint16_t SplitRing::load_head_index(std::size_t offset) const {
  return load_word(available_, kFirstEntryWord + ((position_ + offset) & (config_.size - 1U)));
}

std::size_t SplitRing::get_used_entry_offset(std::size_t offset) const {
  return kFirstEntryWord * kWordSize +
         ((position_ + offset) & (config_.size - 1U)) * sizeof(UsedEntry);
}

template <bool IsWritten>
void SplitRing::prefetch_buffers(std::size_t chain_count) const {
  constexpr std::size_t kEntriesPerLine = kCacheLineSize / sizeof(UsedEntry);
  for (std::size_t offset = 0; offset < chain_count + kEntriesPerLine; offset += kEntriesPerLine) {
    __builtin_prefetch(used_ + get_used_entry_offset(offset), 1);
  }
  for (std::size_t offset = 0; offset < chain_count; ++offset) {
    const Descriptor head =
        load_descriptor(descriptors_, load_head_index(offset) & (config_.size - 1U));
    if (const std::uint8_t* data = memory_->translate_guest_range(head.address, 1).data()) {
      __builtin_prefetch(data, IsWritten);
      __builtin_prefetch(data + kCacheLineSize, IsWritten);
    }
  }
}

bool SplitRing::read_chain(std::uint16_t head_index, std::size_t max_byte_count,
                           BufferList& list) const {
  const void* table = descriptors_;
  std::size_t table_size = config_.size;
  for (std::size_t index = head_index;
       index < table_size && list.descriptor_count++ < BufferList::kCapacity;) {
    const Descriptor descriptor = load_descriptor(table, index);
    if ((descriptor.flags & Descriptor::kIsIndirect) != 0) {
      const std::span bytes = memory_->translate_guest_range(descriptor.address, descriptor.length);
      table = bytes.data();
      table_size = bytes.size() / sizeof(Descriptor);
      index = 0;
      continue;
    }
    const std::size_t size =
        std::min<std::size_t>(descriptor.length, max_byte_count - list.byte_count);
    for (std::size_t offset = 0; offset < size;) {
      const std::uint64_t address = descriptor.address + offset;
      const std::span bytes = memory_->translate_guest_range(address, size - offset);
      if (bytes.empty() || list.buffer_count == BufferList::kCapacity) {
        return false;
      }
      list.buffers[list.buffer_count++] = {address, bytes.data(), bytes.size()};
      offset += bytes.size();
    }
    list.byte_count += size;
    if ((descriptor.flags & Descriptor::kHasNext) == 0 || list.byte_count == max_byte_count) {
      return true;
    }
    index = descriptor.next_index;
  }
  return false;
}

std::size_t SplitRing::receive_frames(std::span<Frame> frames, PacketArena& arena) {
  if (!is_attached()) {
    return 0;
  }
  const GuestMemory::AccessGuard guard(*memory_);
  const std::size_t count = std::min<std::size_t>(count_available_chains(), frames.size());
  if (count == 0) {
    return 0;
  }
  prefetch_buffers</*IsWritten=*/false>(count);
  const std::size_t max_byte_count = header_size_ + kMaxFrameSize;
  std::size_t offset = 0;
  for (; offset < count && has_frame_space(arena); ++offset) {
    Frame& frame = frames[offset] = {.data = get_next_frame_data(arena)};
    const std::uint16_t head_index = load_head_index(offset);
    write_used_entry(offset, head_index, 0);
    BufferList list;
    if (!read_chain(head_index, max_byte_count, list) || list.byte_count < header_size_ ||
        list.byte_count == max_byte_count) [[unlikely]] {
      continue;
    }
    std::uint8_t* const header = frame.data - header_size_;
    for (std::uint8_t* destination = header; const Buffer& buffer : list.get_buffers()) {
      destination = std::copy_n(buffer.data, buffer.size, destination);
    }
    frame.size = list.byte_count - header_size_;
    if (has_feature(kChecksumFeature)) {
      std::memcpy(&frame.offload, header, sizeof frame.offload);
      frame.offload.flags &= OffloadHeader::kNeedsChecksum;
    }
    allocate_frame(arena, frame.size);
  }
  publish_used_entries(std::exchange(position_, position_ + offset));
  return offset;
}

std::size_t SplitRing::send_frames(std::span<const Frame> frames) {
  if (!is_attached()) {
    return count_frames(frames);
  }
  const GuestMemory::AccessGuard guard(*memory_);
  const std::uint16_t previous_position = position_;
  std::uint16_t available_count = count_available_chains();
  prefetch_buffers</*IsWritten=*/true>(
      std::min<std::size_t>({available_count, frames.size(), kMaxBurstSize}));
  std::size_t drop_count = 0;
  while (!frames.empty()) {
    const std::uint16_t chain_count = send_frame(take_frame(frames), available_count);
    drop_count += chain_count == 0 ? 1 : 0;
    position_ += chain_count;
    available_count -= chain_count;
  }
  if (position_ != previous_position) {
    publish_used_entries(previous_position);
  }
  return drop_count;
}

std::uint16_t SplitRing::send_frame(std::span<const Frame> parts, std::uint16_t available_count) {
  NetworkHeader header;
  if ((parts.front().offload.flags & OffloadHeader::kNeedsChecksum) != 0) {
    header.offload = parts.front().offload;
    header.offload.flags = OffloadHeader::kNeedsChecksum;
    if (!is_accepted(header.offload, get_guest_offloads(features_))) {
      return 0;
    }
  }
  std::size_t byte_count = header_size_;
  for (const Frame& part : parts) {
    byte_count += part.size;
  }
  const std::uint16_t max_chain_count = has_feature(kMergeableBuffersFeature)
                                            ? available_count
                                            : std::min<std::uint16_t>(available_count, 1);
  BufferList list;
  for (; list.byte_count < byte_count; ++header.chain_count) {
    if (header.chain_count == max_chain_count) {
      return 0;
    }
    const std::uint16_t head_index = load_head_index(header.chain_count);
    const std::size_t previous_byte_count = list.byte_count;
    if (!read_chain(head_index, byte_count, list)) {
      return 0;
    }
    write_used_entry(header.chain_count, head_index, list.byte_count - previous_byte_count);
  }
  // The buffers hold exactly `byte_count` bytes.
  std::span<const std::uint8_t> source(reinterpret_cast<std::uint8_t*>(&header), header_size_);
  auto next_part = parts.begin();
  for (const Buffer& buffer : list.get_buffers()) {
    for (std::size_t offset = 0; offset < buffer.size;) {
      while (source.empty()) {
        source = next_part++->get_bytes();
      }
      const std::size_t size = std::min(source.size(), buffer.size - offset);
      std::memcpy(buffer.data + offset, source.data(), size);
      source = source.subspan(size);
      offset += size;
    }
    mark_dirty(buffer.guest_address, buffer.size);
  }
  return header.chain_count;
}

void SplitRing::write_used_entry(std::size_t offset, std::uint16_t head_index,
                                 std::size_t byte_count) {
  const UsedEntry entry{head_index, static_cast<std::uint32_t>(byte_count)};
  const std::size_t byte_offset = get_used_entry_offset(offset);
  std::memcpy(used_ + byte_offset, &entry, sizeof entry);
  mark_dirty(config_.log_address + byte_offset, sizeof entry);
}

void SplitRing::write_used_word(std::size_t word_index, std::uint16_t value) {
  __atomic_store_n(reinterpret_cast<std::uint16_t*>(used_) + word_index, value, __ATOMIC_RELEASE);
  mark_dirty(config_.log_address + word_index * kWordSize, kWordSize);
}

void SplitRing::mark_dirty(std::uint64_t guest_address, std::size_t size) const {
  if (has_feature(kDirtyLogFeature)) [[unlikely]] {
    memory_->mark_dirty(guest_address, size);
  }
}

void SplitRing::publish_used_entries(std::uint16_t previous_position) {
  write_used_word(kPositionWord, position_);
  // The guest enables signals, and then reads the position.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  bool needs_signal = !std::exchange(has_signaled_guest_, true);
  if (has_feature(kEventIndexFeature)) {
    const std::uint16_t event_offset =
        load_word(available_, kFirstEntryWord + config_.size) - previous_position;
    needs_signal |= event_offset < static_cast<std::uint16_t>(position_ - previous_position);
  } else {
    needs_signal |= (load_word(available_, kFlagsWord) & kNoSignalFlag) == 0;
  }
  if (needs_signal && config_.call_descriptor >= 0) {
    eventfd_write(config_.call_descriptor, 1);
  }
}

}  // namespace blocknat::vhost_path
