#include "sim/standin/virtio/virtqueue.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

namespace blocknat::sim {
namespace {

constexpr std::size_t kPageSize = 4096;
constexpr std::uint16_t kDeviceWritesFlag = 2;
/// The meaning of this flag is "no interrupt" in the available ring, "no kick" in the used ring.
constexpr std::uint16_t kNoNotificationFlag = 1;
// Offsets into both rings, in 16-bit words.
constexpr std::size_t kFlagsOffset = 0;
constexpr std::size_t kIndexOffset = 1;
constexpr std::size_t kElementsOffset = 2;

/// The space of the descriptor table, and also of each ring.
std::size_t get_table_size(std::uint16_t size) {
  return (std::size_t{size} * 16 + kPageSize - 1) / kPageSize * kPageSize;
}

std::uint16_t load_word(std::uint16_t& word) {
  return std::atomic_ref(word).load(std::memory_order_acquire);
}

void store_word(std::uint16_t& word, std::uint16_t value) {
  std::atomic_ref(word).store(value, std::memory_order_release);
}

}  // namespace

std::size_t Virtqueue::get_memory_size(std::uint16_t size) {
  return 3 * get_table_size(size) +
         (size * sizeof(VirtioBuffer) + kPageSize - 1) / kPageSize * kPageSize;
}

Virtqueue::Virtqueue(std::uint8_t* memory, std::uint16_t size,
                     const std::atomic<bool>& has_event_index)
    : descriptors_(reinterpret_cast<Descriptor*>(memory)),
      buffers_(reinterpret_cast<VirtioBuffer*>(memory + 3 * get_table_size(size))),
      size_(size),
      has_event_index_(has_event_index),
      available_(reinterpret_cast<std::uint16_t*>(memory + get_table_size(size))),
      used_(reinterpret_cast<std::uint16_t*>(memory + 2 * get_table_size(size))),
      kick_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      call_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  for (std::size_t id = 0; id < size; ++id) {
    descriptors_[id].address = reinterpret_cast<std::uintptr_t>(&buffers_[id]);
  }
}

Virtqueue::Addresses Virtqueue::get_addresses() const {
  return {.descriptors = reinterpret_cast<std::uintptr_t>(descriptors_),
          .used = reinterpret_cast<std::uintptr_t>(used_),
          .available = reinterpret_cast<std::uintptr_t>(available_)};
}

std::uint16_t Virtqueue::load_used_index() const {
  return load_word(used_[kIndexOffset]);
}

void Virtqueue::send_kick() const {
  eventfd_write(kick_.get(), 1);
}

void Virtqueue::add_available(std::uint16_t id) {
  available_[kElementsOffset + (next_available_index_++ & (size_ - 1U))] = id;
}

bool Virtqueue::publish_available() {
  const std::uint16_t index = next_available_index_;
  const std::uint16_t added_count = index - std::exchange(published_index_, index);
  if (added_count == 0) {
    return false;
  }
  store_word(available_[kIndexOffset], index);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (!has_event_index_) {
    return (load_word(used_[kFlagsOffset]) & kNoNotificationFlag) == 0;
  }
  const std::uint16_t event_index = load_word(used_[kElementsOffset + std::size_t{4} * size_]);
  return static_cast<std::uint16_t>(index - event_index - 1) < added_count;
}

const Virtqueue::UsedElement& Virtqueue::get_used_element(std::uint16_t index) const {
  return reinterpret_cast<const UsedElement*>(used_ + kElementsOffset)[index & (size_ - 1U)];
}

void Virtqueue::set_interrupts_enabled(bool is_enabled) {
  // Each back end reads only one of the two. An event index in the past causes no interrupt.
  store_word(available_[kFlagsOffset], is_enabled ? 0 : kNoNotificationFlag);
  store_word(available_[kElementsOffset + size_], next_used_index_ - (is_enabled ? 0 : 1));
}

TransmitQueue::TransmitQueue(std::uint8_t* memory, std::uint16_t size,
                             const std::atomic<bool>& has_event_index)
    : Virtqueue(memory, size, has_event_index) {
  for (std::uint16_t count = size; count > 0; --count) {
    free_ids_.push_back(count - 1);
  }
  set_interrupts_enabled(false);
}

VirtioBuffer& TransmitQueue::add_frame(std::size_t frame_size) {
  if (backlog_.empty() && has_free_buffer()) {
    return take_buffer(frame_size);
  }
  if (backlog_.size() == kMaxBacklogSize) {
    backlog_.pop_front();
  }
  return backlog_.emplace_back(QueuedFrame{.frame_size = frame_size}).buffer;
}

bool TransmitQueue::flush_frames() {
  for (; !backlog_.empty() && has_free_buffer(); backlog_.pop_front()) {
    take_buffer(backlog_.front().frame_size) = backlog_.front().buffer;
  }
  return publish_available();
}

// Like Linux, it reclaims buffers in batches, and reuses those that were sent last.
bool TransmitQueue::has_free_buffer() {
  constexpr std::size_t kReclaimInterval = 32;
  if (free_ids_.size() % kReclaimInterval == 0) {
    for (const std::uint16_t end_index = load_used_index(); next_used_index_ != end_index;) {
      free_ids_.push_back(get_used_element(next_used_index_++).id & (get_size() - 1U));
    }
  }
  return !free_ids_.empty();
}

VirtioBuffer& TransmitQueue::take_buffer(std::size_t frame_size) {
  const std::uint16_t id = free_ids_.back();
  free_ids_.pop_back();
  descriptors_[id].length = VirtioBuffer::kHeaderSize + frame_size;
  add_available(id);
  return buffers_[id];
}

ReceiveQueue::ReceiveQueue(std::uint8_t* memory, std::uint16_t size,
                           const std::atomic<bool>& has_event_index)
    : Virtqueue(memory, size, has_event_index) {
  for (std::uint16_t id = 0; id < size; ++id) {
    descriptors_[id].length = sizeof(VirtioBuffer);
    descriptors_[id].flags = kDeviceWritesFlag;
    add_available(id);
  }
  publish_available();
}

// VPP reads its own interrupts from the eventfd. That is always writable, so EPOLLOUT keeps the
// event.
bool ReceiveQueue::watch_interrupts(int epoll_descriptor, std::uint64_t tag) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = tag}};
  return epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, get_call_descriptor(), &event) == 0;
}

bool ReceiveQueue::enable_interrupt() {
  set_interrupts_enabled(true);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return load_used_index() == next_used_index_;
}

}  // namespace blocknat::sim
