#include "vhost_path/virtio/guest_nic.h"

#include <bit>
#include <filesystem>

#include "io/detached_mount.h"

namespace blocknat::vhost_path {
namespace {

/// Other guests' messages wait for at most this many.
constexpr int kMaxMessagesPerCall = 16;
constexpr std::uint32_t kMaxRingSize = 32768;
/// The payload of SetRingKick, SetRingCall and SetRingError has the ring's index in these bits.
constexpr std::uint32_t kRingIndexMask = 0xff;

/// Returns the message's eventfd, or an invalid descriptor if it has none. A write to another kind
/// of file could block a packet thread.
Result<FileDescriptor> take_eventfd(Message& message) {
  if (message.descriptors.empty()) {
    return FileDescriptor();
  }
  FileDescriptor descriptor = std::move(message.descriptors.front());
  std::error_code error;
  if (std::filesystem::read_symlink(get_descriptor_path(descriptor.get()), error) !=
          "anon_inode:[eventfd]" ||
      fcntl(descriptor.get(), F_SETFL, O_NONBLOCK) != 0) {
    return make_error("the descriptor is not an eventfd");
  }
  return descriptor;
}

}  // namespace

GuestNic::~GuestNic() {
  stop_rings();
}

template <typename Change>
void GuestNic::change_device(Change change) {
  std::array<std::unique_lock<std::mutex>, 2 * kMaxQueuePairCount> locks;
  std::ranges::transform(rings_, locks.begin(),
                         [](Ring& ring) { return std::unique_lock(ring.mutex); });
  change();
  attach_rings();
}

Status GuestNic::handle_messages() {
  Status status = handle_next_messages();
  if (!status) {
    change_device([this] { stop_rings(); });
  }
  return status;
}

Status GuestNic::handle_next_messages() {
  for (int count = 0; count < kMaxMessagesPerCall; ++count) {
    BLOCKNAT_ASSIGN_OR_RETURN(message, reader_.read_message(socket_.get()));
    if (!message) {
      break;
    }
    const MessageHeader header = message->header;
    Result<Reply> reply;
    change_device([&] { reply = apply_message(*message); });
    if (!reply) {
      return make_error("message type={}: {}", static_cast<std::uint32_t>(header.type),
                        reply.error().message);
    }
    if (*reply || (header.flags & MessageHeader::kNeedsReply) != 0) {
      BLOCKNAT_RETURN_IF_ERROR(send_reply(socket_.get(), header.type, reply->value_or(0)));
    }
  }
  return {};
}

Result<GuestNic::Reply> GuestNic::apply_message(Message& message) {
  const auto value = message.get_field<std::uint64_t>(0);
  switch (message.header.type) {
    case MessageType::GetFeatures:
      return kOfferedFeatures;
    case MessageType::GetProtocolFeatures:
      return kOfferedProtocolFeatures;
    case MessageType::GetQueueCount:
      return kMaxQueuePairCount;
    case MessageType::SetFeatures:
      if ((value & ~kOfferedFeatures) != 0) {
        return make_error("features={:#x} are not offered", value & ~kOfferedFeatures);
      }
      features_ = value;
      return Reply();
    case MessageType::SetOwner:
    case MessageType::SetProtocolFeatures:
      return Reply();
    case MessageType::ResetOwner:
      stop_rings();
      return Reply();
    case MessageType::SetMemoryTable:
      BLOCKNAT_RETURN_IF_ERROR(set_memory_table(message));
      return Reply();
    case MessageType::SetLogBase:
      if (message.descriptors.empty()) {
        return make_error("the dirty log has no descriptor");
      }
      BLOCKNAT_RETURN_IF_ERROR(memory_.set_dirty_log(value, message.get_field<std::uint64_t>(8),
                                                     message.descriptors.front().get()));
      return 0;
    case MessageType::SetRingSize:
    case MessageType::SetRingAddresses:
    case MessageType::SetRingBase:
    case MessageType::GetRingBase:
    case MessageType::SetRingKick:
    case MessageType::SetRingCall:
    case MessageType::SetRingError:
    case MessageType::SetRingEnabled:
      return apply_ring_message(message);
  }
  return make_error("the type is not supported");
}

Result<GuestNic::Reply> GuestNic::apply_ring_message(Message& message) {
  const MessageType type = message.header.type;
  const bool has_eventfd = type >= MessageType::SetRingKick && type <= MessageType::SetRingError;
  const std::uint32_t index =
      message.get_field<std::uint32_t>(0) & (has_eventfd ? kRingIndexMask : UINT32_MAX);
  if (index >= rings_.size()) {
    return make_error("ring_index={} exceeds the limit of {} queue pairs", index,
                      kMaxQueuePairCount);
  }
  Ring& ring = rings_[index];
  const auto value = message.get_field<std::uint32_t>(4);
  BLOCKNAT_ASSIGN_OR_RETURN(eventfd, take_eventfd(message));
  switch (type) {
    case MessageType::SetRingSize:
      if (!std::has_single_bit(value) || value > kMaxRingSize) {
        return make_error("ring_size={} is not a power of two up to {}", value, kMaxRingSize);
      }
      ring.config.size = value;
      break;
    case MessageType::SetRingAddresses:
      ring.config.descriptors_address = message.get_field<std::uint64_t>(8);
      ring.config.used_address = message.get_field<std::uint64_t>(16);
      ring.config.available_address = message.get_field<std::uint64_t>(24);
      ring.config.log_address = message.get_field<std::uint64_t>(32);
      break;
    case MessageType::SetRingBase:
      ring.split_ring.set_position(value);
      break;
    case MessageType::GetRingBase:
      set_kick_descriptor(ring, {});
      return std::uint64_t{ring.split_ring.get_position()} << 32U | index;
    case MessageType::SetRingKick:
      if (!eventfd.is_valid()) {
        return make_error("ring_index={} has no eventfd for its kicks", index);
      }
      set_kick_descriptor(ring, std::move(eventfd));
      break;
    case MessageType::SetRingCall:
      ring.call_descriptor = std::move(eventfd);
      ring.config.call_descriptor = ring.call_descriptor.get();
      break;
    case MessageType::SetRingEnabled:
      ring.is_enabled = value != 0;
      break;
    default:
      break;
  }
  return Reply();
}

Status GuestNic::set_memory_table(const Message& message) {
  constexpr std::size_t kFirstRegionOffset = 8;
  static_assert(Message::kMaxDescriptorCount == GuestMemory::kMaxRegionCount);
  const auto region_count = message.get_field<std::uint32_t>(0);
  if (region_count != message.descriptors.size()) {
    return make_error("region_count={} differs from descriptor_count={}", region_count,
                      message.descriptors.size());
  }
  memory_.remove_regions();
  for (std::size_t index = 0; index < region_count; ++index) {
    BLOCKNAT_RETURN_IF_ERROR(
        memory_.add_region(message.get_field<RegionDescription>(kFirstRegionOffset +
                                                                index * sizeof(RegionDescription)),
                           message.descriptors[index].get()));
  }
  return {};
}

void GuestNic::stop_rings() {
  for (Ring& ring : rings_) {
    set_kick_descriptor(ring, {});
  }
}

void GuestNic::attach_rings() {
  const bool are_enabled_by_default = (features_ & kProtocolFeaturesFeature) == 0;
  std::size_t receive_ring_count = 0;
  for (std::size_t index = 0; index < rings_.size(); ++index) {
    Ring& ring = rings_[index];
    ring.split_ring.detach_ring();
    if (ring.kick_descriptor.is_valid() && (ring.is_enabled || are_enabled_by_default)) {
      ring.split_ring.attach_ring(memory_, ring.config, features_);
      renew_watch(ring);
    }
    if (index == 2 * receive_ring_count && ring.split_ring.is_attached()) {
      // Frames that find no buffer are dropped, so nothing waits for a kick.
      ring.split_ring.set_kicks_enabled(false);
      ++receive_ring_count;
    }
  }
  receive_ring_count_ = receive_ring_count;
}

// The front end keeps the file open, so closing the descriptor would not end the watch.
void GuestNic::set_kick_descriptor(Ring& ring, FileDescriptor descriptor) {
  if (ring.kick_descriptor.is_valid()) {
    ring.watch.remove_descriptor(ring.kick_descriptor.get());
  }
  ring.kick_descriptor = std::move(descriptor);
}

// Kicks may have been missed. An eventfd is writable, so EPOLLOUT causes an event now, and
// otherwise only after a read.
void GuestNic::renew_watch(const Ring& ring) {
  if (ring.kick_descriptor.is_valid() && ring.watch.epoll_descriptor >= 0) {
    ring.watch.remove_descriptor(ring.kick_descriptor.get());
    ring.watch.add_descriptor(ring.kick_descriptor.get(), EPOLLIN | EPOLLOUT);
  }
}

bool GuestNic::watch_queue(std::size_t queue_index, QueueWatch watch) {
  Ring& ring = rings_[2 * queue_index + 1];
  const std::scoped_lock lock(ring.mutex);
  ring.watch = watch;
  renew_watch(ring);
  return true;
}

void GuestNic::set_signals_enabled(std::size_t queue_index, bool is_enabled) {
  Ring& ring = rings_[2 * queue_index + 1];
  const std::scoped_lock lock(ring.mutex);
  ring.split_ring.set_kicks_enabled(is_enabled);
}

std::size_t GuestNic::receive_frames(std::size_t queue_index, std::span<Frame> frames,
                                     PacketArena& arena) {
  Ring& ring = rings_[2 * queue_index + 1];
  const std::scoped_lock lock(ring.mutex);
  return ring.split_ring.receive_frames(frames, arena);
}

std::size_t GuestNic::send_frames(std::size_t queue_hint, std::span<const Frame> frames) {
  const std::size_t ring_count = receive_ring_count_.load(std::memory_order_relaxed);
  Ring& ring = rings_[ring_count > 1 ? 2 * (queue_hint % ring_count) : 0];
  const std::scoped_lock lock(ring.mutex);
  return ring.split_ring.send_frames(frames);
}

}  // namespace blocknat::vhost_path
