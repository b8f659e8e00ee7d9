#include "io/device/device_port.h"

#include <linux/if_packet.h>
#include <poll.h>
#include <sys/uio.h>

#include <array>
#include <boost/container/static_vector.hpp>
#include <cerrno>
#include <mutex>
#include <optional>
#include <shared_mutex>

#include "io/clock.h"
#include "io/device/features.h"
#include "io/socket.h"
#include "packet/headers.h"

namespace blocknat {
namespace {

constexpr std::size_t kReceiveBatchSize = 64;
/// Keeps a flood from prolonging discard_queued. It exceeds the capacity of a packet socket, whose
/// 8 MiB are charged at least 576 bytes per frame.
constexpr std::size_t kMaxDiscardCount = 15'000;
static_assert(kMaxDiscardCount > DevicePort::kMaxQueueLength);
/// The largest packet, with room for the offload and link-layer headers.
constexpr std::size_t kMaxFrameSize = kMaxOffloadedSize + 64;
constexpr std::size_t kSpacePerFrame = kMaxFrameSize + kMaxExpandedSize;
/// Four large packets and their segments. They share one wake-up, and fill the tunnel's messages.
constexpr std::size_t kBatchByteLimit = 512 << 10;

/// The offload header in three parts, the link-layer header and the segments.
using FrameBuffers = boost::container::static_vector<iovec, 4 + kMaxMergedCount>;

/// Held exclusively while the socket `descriptor` has no offload headers, and shared by its
/// writers.
std::shared_mutex& get_socket_option_mutex(int descriptor) {
  static std::array<std::shared_mutex, 256> mutexes;
  return mutexes[static_cast<std::size_t>(descriptor) % mutexes.size()];
}

/// Returns nothing unless `descriptor` is a packet socket.
std::optional<unsigned> find_interface_index(int descriptor) {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  const bool is_packet_socket =
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
      address.sll_family == AF_PACKET;
  return is_packet_socket ? std::optional<unsigned>(address.sll_ifindex) : std::nullopt;
}

/// The first of `buffers` starts with an OffloadHeader.
ssize_t write_buffers(int descriptor, FrameBuffers& buffers, const WriteGate* gate) {
  if (gate != nullptr) {
    static_assert(offsetof(OffloadHeader, segmentation) == 1 && OffloadHeader::kSegmentTcp == 1);
    auto* header = static_cast<std::uint8_t*>(buffers[0].iov_base);
    buffers[0] = {header + 2, buffers[0].iov_len - 2};
    buffers.insert(buffers.begin(),
                   {{header, 1}, {const_cast<std::uint8_t*>(&gate->at(header[1])), 1}});
  }
  return buffers.size() == 1 ? write(descriptor, buffers[0].iov_base, buffers[0].iov_len)
                             : writev(descriptor, buffers.data(), static_cast<int>(buffers.size()));
}

/// Copying a small frame costs less than the kernel's handling of several buffers.
ssize_t write_frame(int descriptor, FrameBuffers& buffers, const WriteGate* gate) {
  std::array<std::uint8_t, 1600> frame;
  std::size_t size = 0;
  for (const iovec& buffer : buffers) {
    if (size + buffer.iov_len > frame.size()) {
      return write_buffers(descriptor, buffers, gate);
    }
    std::copy_n(static_cast<const std::uint8_t*>(buffer.iov_base), buffer.iov_len,
                frame.data() + size);
    size += buffer.iov_len;
  }
  buffers = {{frame.data(), size}};
  return write_buffers(descriptor, buffers, gate);
}

/// Like write_packets. Leaves the packets in `packets` that it has not written by `deadline`.
std::size_t write_packets_before(int descriptor, std::span<const std::uint8_t> link_header,
                                 std::span<const std::span<std::uint8_t>>& packets,
                                 MonotonicTime deadline, const WriteGate* gate = nullptr) {
  std::size_t error_count = 0;
  FrameBuffers buffers;
  while (!packets.empty() && (deadline == kNoDeadline || get_monotonic_time() <= deadline)) {
    auto [header, packet_count] = coalesce_segments(packets);
    buffers = {{&header, sizeof header},
               {const_cast<std::uint8_t*>(link_header.data()), link_header.size()},
               {packets[0].data(), packets[0].size()}};
    for (const std::span<std::uint8_t> packet : packets.subspan(1, packet_count - 1)) {
      buffers.push_back({&packet[header.header_length], packet.size() - header.header_length});
    }
    if (packet_count > 1) {
      header.header_length += link_header.size();
      header.checksum_start += link_header.size();
    }
    if (write_frame(descriptor, buffers, gate) < 0) {
      error_count += packet_count;
    }
    packets = packets.subspan(packet_count);
  }
  return error_count;
}

}  // namespace

std::size_t write_packets(int descriptor, std::span<const std::uint8_t> link_header,
                          std::span<const std::span<std::uint8_t>> packets, const WriteGate* gate) {
  const std::shared_lock lock(get_socket_option_mutex(descriptor));
  return write_packets_before(descriptor, link_header, packets, kNoDeadline, gate);
}

DevicePort::DevicePort(FileDescriptor descriptor)
    : descriptor_(std::move(descriptor)),
      accepts_fragmentation_offload_(find_interface_index(descriptor_.get())) {}

std::span<const std::span<std::uint8_t>> DevicePort::receive_batches(std::size_t batch_count) {
  // The ports of a thread share it, so that it stays in the cache and an idle VM has none.
  thread_local PacketArena arena(kMaxBatchCount * kBatchByteLimit + kSpacePerFrame);
  const std::size_t min_free_size =
      (kMaxBatchCount - batch_count) * kBatchByteLimit + kSpacePerFrame;
  received_.clear();
  arena.clear();
  // A peek costs a system call. Behind a backlog, it starts only after a frame has needed one.
  should_peek_ = find_segment_size_ ||
                 (accepts_fragmentation_offload_ && (has_undescribed_frames_ || !was_batch_full_));
  was_batch_full_ = true;
  for (batch_frame_count_ = 0; batch_frame_count_ < batch_count * kReceiveBatchSize &&
                               arena.get_free_space().size() >= min_free_size;
       ++batch_frame_count_) {
    const ssize_t size = read_frame(arena.get_free_space().data());
    if (size < 0 && errno == EINVAL) {
      // The kernel has dropped a frame whose offload it cannot describe.
      ++counters_.malformed_count;
      has_undescribed_frames_ = true;
      should_peek_ |= accepts_fragmentation_offload_;
      continue;
    }
    if (size < 0) {
      is_deleted_ |= errno == EBADFD;
      was_batch_full_ = false;
      break;
    }
    add_frame(arena.allocate(std::min<std::size_t>(size, kMaxFrameSize)), arena);
  }
  return received_;
}

bool DevicePort::has_backlog() const {
  pollfd request{.fd = descriptor_.get(), .events = POLLIN};
  return was_batch_full_ && poll(&request, 1, /*timeout=*/0) == 1;
}

void DevicePort::send_packets(std::span<const std::span<std::uint8_t>> packets) {
  send_gated_packets(packets, /*gate=*/nullptr);
}

void DevicePort::send_gated_packets(std::span<const std::span<std::uint8_t>> packets,
                                    const WriteGate* gate) {
  counters_.send_error_count += write_packets(descriptor_.get(), get_link_header(), packets, gate);
}

std::size_t DevicePort::send_packets_before(std::span<const std::span<std::uint8_t>> packets,
                                            MonotonicTime deadline) {
  counters_.send_error_count +=
      write_packets_before(descriptor_.get(), get_link_header(), packets, deadline);
  return packets.size();
}

std::size_t DevicePort::discard_queued() {
  reset_expiry();
  std::array<std::uint8_t, 64> truncated_frame{};
  std::size_t count = 0;
  for (std::size_t read_count = 0; read_count < kMaxDiscardCount; ++read_count) {
    if (read(descriptor_.get(), truncated_frame.data(), truncated_frame.size()) >= 0 ||
        errno == EINVAL) {
      ++count;
    } else if (errno != ENETDOWN) {  // After a link flap, this error precedes the queued frames.
      break;
    }
  }
  return count;
}

std::size_t DevicePort::discard_expired() {
  timed_packet_count_ += std::max(received_.size(), batch_frame_count_);
  // After a queue's capacity of packets, none that is older than the timer remains.
  if (timed_packet_count_ >= kMaxDiscardCount || !has_backlog()) {
    reset_expiry();
    return 0;
  }
  const MonotonicTime current_time = get_monotonic_time();
  expiry_timer_.record_batch(/*has_backlog=*/true, current_time);
  return expiry_timer_.has_expired(current_time) ? discard_queued() : 0;
}

void DevicePort::reset_expiry() {
  expiry_timer_.reset();
  timed_packet_count_ = 0;
}

ssize_t DevicePort::read_frame(std::uint8_t* buffer) {
  const int descriptor = descriptor_.get();
  // A read discards a frame that the kernel cannot describe, and a peek does not.
  if (!should_peek_ || recv(descriptor, buffer, sizeof(OffloadHeader), MSG_PEEK) >= 0) {
    return read(descriptor, buffer, kMaxFrameSize);
  }
  return errno == EINVAL ? read_undescribed_frame(buffer) : -1;
}

ssize_t DevicePort::read_undescribed_frame(std::uint8_t* buffer) {
  has_undescribed_frames_ = true;
  const int descriptor = descriptor_.get();
  if (!find_segment_size_ && !std::exchange(has_checked_device_, true)) {
    // Before Linux 6.2, the frame may hold UDP segments instead, but not on a TAP.
    accepts_fragmentation_offload_ =
        is_tap_device(find_interface_index(descriptor).value_or(0)) || can_describe_udp_segments();
  }
  if (!find_segment_size_ && !accepts_fragmentation_offload_) {
    return read(descriptor, buffer, kMaxFrameSize);
  }
  std::uint8_t* frame = buffer + sizeof(OffloadHeader);
  std::unique_lock lock(get_socket_option_mutex(descriptor));
  set_socket_option(descriptor, SOL_PACKET, PACKET_VNET_HDR, 0);
  const ssize_t size = read(descriptor, frame, kMaxFrameSize - sizeof(OffloadHeader));
  set_socket_option(descriptor, SOL_PACKET, PACKET_VNET_HDR, 1);
  lock.unlock();
  const std::size_t link_header_size = get_link_header().size();
  if (size < static_cast<ssize_t>(link_header_size + sizeof(Ipv4Header))) {
    return -1;
  }
  const std::span bytes(frame, size);
  if (!find_segment_size_) {
    const auto& ip = view_header<Ipv4Header>(frame + link_header_size);
    if (ip.protocol != IpProtocol::Udp) {
      errno = EINVAL;
      return -1;
    }
    view_header<OffloadHeader>(buffer) = {
        .flags = OffloadHeader::kNeedsChecksum,
        .checksum_start = static_cast<std::uint16_t>(link_header_size + ip.get_header_length()),
        .checksum_offset = offsetof(UdpHeader, checksum)};
    return static_cast<ssize_t>(sizeof(OffloadHeader)) + size;
  }
  view_header<OffloadHeader>(buffer) = {
      .flags = OffloadHeader::kNeedsChecksum,
      .segmentation = OffloadHeader::kSegmentUdp,
      .segment_size = find_segment_size_(bytes),
      .checksum_start = static_cast<std::uint16_t>(
          link_header_size + find_segmented_udp_header(bytes.subspan(link_header_size)))};
  return static_cast<ssize_t>(sizeof(OffloadHeader)) + size;
}

void DevicePort::add_frame(std::span<std::uint8_t> bytes, PacketArena& arena) {
  if (bytes.size() < sizeof(OffloadHeader) || !accept_frame(bytes.subspan(sizeof(OffloadHeader)))) {
    return;
  }
  const std::size_t link_header_size = get_link_header().size();
  OffloadHeader header = *reinterpret_cast<const OffloadHeader*>(bytes.data());
  header.checksum_start -= link_header_size;
  if (!expand_packet(header, bytes.subspan(sizeof header + link_header_size), arena, received_)) {
    ++counters_.malformed_count;
  }
}

}  // namespace blocknat
