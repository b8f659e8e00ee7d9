#include "io/datagram/datagram_socket.h"

#include <netinet/udp.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "io/clock.h"
#include "io/link_faults.h"
#include "io/socket.h"

namespace blocknat {
namespace {

/// Space for the largest datagram, plus an offset that spreads the buffers over the cache sets.
constexpr std::size_t kReceiveStride = 65536 + 320;
/// UDP_MAX_SEGMENTS of the oldest supported kernel.
constexpr std::size_t kMaxSegmentCount = 64;
/// Only bulk transfers are segmented, because a fast path on a virtual link must pass an
/// unsegmented message to user space.
constexpr std::size_t kMinSegmentSize = 1024;
constexpr std::size_t kIpv4AndUdpHeaderSize = 28;
constexpr int kDefaultMtu = 1500;
constexpr std::size_t kMaxCachedLimitCount = 65536;
/// A lower bound of the buffer space that the kernel charges for one datagram besides its
/// payload: an sk_buff and an skb_shared_info.
constexpr std::size_t kMinDatagramCharge = 576;

/// Returns the MTU of the route to `destination`. Connecting a UDP socket sends nothing.
std::size_t query_path_mtu(Endpoint destination) {
  int mtu = kDefaultMtu;
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor >= 0) {
    const sockaddr_in address = to_socket_address(destination);
    socklen_t size = sizeof mtu;
    if (connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
      getsockopt(descriptor, IPPROTO_IP, IP_MTU, &mtu, &size);
    }
    close(descriptor);
  }
  return static_cast<std::size_t>(mtu);
}

/// Returns how many leading `datagrams` can leave as the segments of one message: they have one
/// peer, and all but the last have one size.
std::size_t count_segments(std::span<const Datagram> datagrams) {
  const std::size_t segment_size = datagrams.front().bytes.size();
  if (segment_size < kMinSegmentSize) {
    return 1;
  }
  const std::size_t max_count =
      std::min({datagrams.size(), kMaxSegmentCount, kMaxDatagramSize / segment_size});
  std::size_t count = 1;
  while (count < max_count && datagrams[count].peer == datagrams.front().peer &&
         datagrams[count - 1].bytes.size() == segment_size &&
         datagrams[count].bytes.size() <= segment_size) {
    ++count;
  }
  return count;
}

void set_segments(msghdr& header, std::span<iovec> segments) {
  header.msg_iov = segments.data();
  header.msg_iovlen = segments.size();
  header.msg_controllen = 0;
  if (segments.size() > 1) {
    const auto segment_size = static_cast<std::uint16_t>(segments.front().iov_len);
    header.msg_controllen = CMSG_SPACE(sizeof segment_size);
    auto* control = static_cast<cmsghdr*>(header.msg_control);
    control->cmsg_len = CMSG_LEN(sizeof segment_size);
    control->cmsg_level = SOL_UDP;
    control->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
  }
}

std::size_t get_segment_size(const mmsghdr& message) {
  const cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr);
  int segment_size = 0;
  if (control != nullptr && control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
    std::memcpy(&segment_size, CMSG_DATA(control), sizeof segment_size);
  }
  return segment_size > 0 ? static_cast<std::size_t>(segment_size) : message.msg_len;
}

}  // namespace

DatagramSocket::MessageBatch::MessageBatch(std::size_t capacity)
    : messages(capacity), buffers(capacity), storage(capacity) {
  for (std::size_t index = 0; index < capacity; ++index) {
    msghdr& header = messages[index].msg_hdr;
    header.msg_name = &storage[index].address;
    header.msg_namelen = sizeof(sockaddr_in);
    header.msg_iov = &buffers[index];
    header.msg_iovlen = 1;
    header.msg_control = storage[index].control.data();
    header.msg_controllen = sizeof(MessageStorage::control);
  }
}

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::open(const DatagramSocketOptions& options) {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot create a UDP socket for {}", to_string(options.local));
  }
  set_socket_buffer_size(descriptor.get(), SocketBuffer::Send, options.buffer_size);
  if (options.shares_port && !set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, 1)) {
    return make_system_error("cannot set SO_REUSEPORT on {}", to_string(options.local));
  }
  const sockaddr_in address = to_socket_address(options.local);
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error("cannot bind UDP socket to {}", to_string(options.local));
  }
  return adopt(std::move(descriptor), options);
}

Result<std::unique_ptr<DatagramSocket>> DatagramSocket::adopt(FileDescriptor descriptor,
                                                              DatagramSocketOptions options) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return make_system_error("cannot read the address of descriptor {}", descriptor.get());
  }
  options.local = to_endpoint(address);
  const int uses_gro = options.offloads_segmentation && !options.counts_each_loss ? 1 : 0;
  set_socket_option(descriptor.get(), SOL_UDP, UDP_GRO, uses_gro);
  return std::unique_ptr<DatagramSocket>(new DatagramSocket(std::move(descriptor), options));
}

DatagramSocket::DatagramSocket(FileDescriptor descriptor, const DatagramSocketOptions& options)
    : descriptor_(std::move(descriptor)),
      options_(options),
      receive_buffer_(new std::uint8_t[options.receive_batch_size * kReceiveStride]),
      receive_batch_(options.receive_batch_size),
      send_batch_(kSendBatchSize),
      queue_policy_(options.buffer_size),
      loss_random_(hash_value(options.local)) {
  resize_receive_queue(queue_policy_.get_buffer_size());
  for (std::size_t index = 0; index < options.receive_batch_size; ++index) {
    receive_batch_.buffers[index] = {&receive_buffer_[index * kReceiveStride], kReceiveStride};
  }
}

std::span<const Datagram> DatagramSocket::receive_datagrams() {
  MonotonicTime current_time = get_monotonic_time();
  if (queue_policy_.has_expired(current_time)) {
    counters_.expired_count += discard_queued();
    current_time = get_monotonic_time();
  }
  received_.clear();
  const std::span messages(receive_batch_.messages);
  const auto message_count = static_cast<std::size_t>(
      std::max(0, recvmmsg(get_descriptor(), messages.data(), messages.size(), 0, nullptr)));
  record_batch(messages.first(message_count), current_time);
  for (mmsghdr& message : messages.first(message_count)) {
    split_message(message);
  }
  counters_.received_count += received_.size();
  return received_;
}

void DatagramSocket::record_batch(std::span<const mmsghdr> messages, MonotonicTime current_time) {
  // A full batch may have emptied the queue, and then no further read stops the timer.
  ReceiveQueuePolicy::Batch batch{.has_backlog = messages.size() == options_.receive_batch_size &&
                                                 recv(get_descriptor(), nullptr, 0, MSG_PEEK) >= 0};
  for (const mmsghdr& message : messages) {
    batch.charge += message.msg_len + kMinDatagramCharge;
  }
  queue_policy_.record_batch(
      batch, [this] { return query_socket_memory(get_descriptor(), SK_MEMINFO_RMEM_ALLOC); },
      current_time);
  resize_receive_queue(queue_policy_.get_buffer_size());
}

void DatagramSocket::resize_receive_queue(int size) {
  if (std::exchange(receive_queue_size_, size) != size) {
    set_socket_buffer_size(get_descriptor(), SocketBuffer::Receive, size);
  }
}

void DatagramSocket::split_message(mmsghdr& message) {
  const std::size_t segment_size = get_segment_size(message);
  message.msg_hdr.msg_controllen = sizeof(MessageStorage::control);
  const Endpoint source = to_endpoint(*static_cast<const sockaddr_in*>(message.msg_hdr.msg_name));
  std::span bytes(static_cast<std::uint8_t*>(message.msg_hdr.msg_iov->iov_base), message.msg_len);
  while (!bytes.empty()) {
    const auto segment = bytes.first(std::min(segment_size, bytes.size()));
    bytes = bytes.subspan(segment.size());
    accept_datagram({source, segment});
  }
}

void DatagramSocket::accept_datagram(const Datagram& datagram) {
  const LinkFault fault = find_link_fault(datagram.peer.address);
  if (fault.throttle_mbit_per_second != 0) [[unlikely]] {
    throttle_transfer(datagram.peer.address, datagram.bytes.size());
  }
  if (!fault.partitioned && !loss_random_.draw_bool(fault.packet_fraction)) {
    received_.push_back(datagram);
  }
}

std::size_t DatagramSocket::discard_queued() {
  // With no buffer, the kernel drops new arrivals, so that a flood cannot prolong the loop.
  resize_receive_queue(0);
  MessageBatch batch(64);  // Its buffers are empty, and MSG_TRUNC reports each message's size.
  const std::span messages(batch.messages);
  std::size_t message_count = 0;
  std::size_t datagram_count = 0;
  for (std::size_t count = messages.size(); count == messages.size(); message_count += count) {
    count = std::max(
        0, recvmmsg(get_descriptor(), messages.data(), messages.size(), MSG_TRUNC, nullptr));
    for (mmsghdr& message : messages.first(count)) {
      datagram_count +=
          message.msg_len == 0 ? 1 : (message.msg_len - 1) / get_segment_size(message) + 1;
      message.msg_hdr.msg_controllen = sizeof(MessageStorage::control);
    }
  }
  queue_policy_.record_discard(message_count, get_monotonic_time());
  resize_receive_queue(queue_policy_.get_buffer_size());
  return datagram_count;
}

void DatagramSocket::send_datagrams(std::span<const Datagram> datagrams) {
  if (!has_link_faults()) {
    send_to_socket(datagrams);
    return;
  }
  std::vector<Datagram> deliverable(datagrams.begin(), datagrams.end());
  std::erase_if(deliverable, [](const Datagram& datagram) {
    return find_link_fault(datagram.peer.address).partitioned;
  });
  for (const Datagram& datagram : deliverable) {
    throttle_transfer(datagram.peer.address, datagram.bytes.size());
  }
  send_to_socket(deliverable);
}

void DatagramSocket::send_to_socket(std::span<const Datagram> datagrams) {
  while (!datagrams.empty()) {
    const auto batch = datagrams.first(std::min(datagrams.size(), kSendBatchSize));
    datagrams = datagrams.subspan(batch.size());
    std::ranges::transform(batch, send_batch_.buffers.begin(), [](const Datagram& datagram) {
      return iovec{datagram.bytes.data(), datagram.bytes.size()};
    });
    std::size_t message_count = 0;
    for (std::size_t index = 0; index < batch.size();) {
      const std::size_t segment_count =
          options_.offloads_segmentation ? count_segments(batch.subspan(index)) : 1;
      send_batch_.storage[message_count].address = to_socket_address(batch[index].peer);
      set_segments(send_batch_.messages[message_count++].msg_hdr,
                   std::span(send_batch_.buffers).subspan(index, segment_count));
      index += segment_count;
    }
    send_messages(std::span(send_batch_.messages).first(message_count));
  }
}

void DatagramSocket::send_messages(std::span<mmsghdr> messages) {
  while (!messages.empty()) {
    // sendmmsg stops at the first message that fails.
    const auto sent_count = static_cast<std::size_t>(
        std::max(0, sendmmsg(get_descriptor(), messages.data(), messages.size(), 0)));
    for (const mmsghdr& message : messages.first(sent_count)) {
      counters_.sent_count += message.msg_hdr.msg_iovlen;
    }
    if (sent_count == 0) {
      send_unsegmented(messages.front().msg_hdr);
    }
    messages = messages.subspan(std::max<std::size_t>(sent_count, 1));
  }
}

void DatagramSocket::send_unsegmented(msghdr header) {
  for (iovec& segment : std::span(header.msg_iov, header.msg_iovlen)) {
    set_segments(header, {&segment, 1});
    ++(sendmsg(get_descriptor(), &header, 0) >= 0 ? counters_.sent_count
                                                  : counters_.send_error_count);
  }
}

std::size_t DatagramSocket::query_backlog_size() const {
  return has_backlog() ? query_socket_memory(get_descriptor(), SK_MEMINFO_RMEM_ALLOC) : 0;
}

std::uint64_t DatagramSocket::query_loss_count() const {
  return counters_.expired_count + query_socket_memory(get_descriptor(), SK_MEMINFO_DROPS);
}

std::size_t DatagramSocket::get_bundle_limit(Endpoint destination) {
  if (options_.max_bundle_size == 0) {
    return 0;
  }
  if (bundle_limits_.size() >= kMaxCachedLimitCount) {
    bundle_limits_.clear();
  }
  const auto [entry, is_new] = bundle_limits_.try_emplace(destination.address);
  if (is_new) {
    entry->second =
        std::min(options_.max_bundle_size, query_path_mtu(destination) - kIpv4AndUdpHeaderSize);
  }
  return entry->second;
}

}  // namespace blocknat
