// The messages are those of QEMU's specification, docs/interop/vhost-user.rst.
#include "sim/standin/virtio/virtio_device.h"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstring>

#include "io/detached_mount.h"

namespace blocknat::sim {
namespace {

constexpr std::uint32_t kGetFeatures = 1;
constexpr std::uint32_t kSetFeatures = 2;
constexpr std::uint32_t kSetOwner = 3;
constexpr std::uint32_t kSetMemoryTable = 5;
constexpr std::uint32_t kSetQueueSize = 8;
constexpr std::uint32_t kSetQueueAddresses = 9;
constexpr std::uint32_t kSetQueueBase = 10;
constexpr std::uint32_t kSetQueueKick = 12;
constexpr std::uint32_t kSetQueueCall = 13;
constexpr std::uint32_t kGetProtocolFeatures = 15;
constexpr std::uint32_t kSetProtocolFeatures = 16;
constexpr std::uint32_t kSetQueueEnabled = 18;

constexpr std::uint64_t kChecksumFeature = 1ULL << 0U;
constexpr std::uint64_t kGuestChecksumFeature = 1ULL << 1U;
constexpr std::uint64_t kMergeableBuffersFeature = 1ULL << 15U;
constexpr std::uint64_t kMultiqueueFeature = 1ULL << 22U;
constexpr std::uint64_t kEventIndexFeature = 1ULL << 29U;
constexpr std::uint64_t kProtocolFeaturesFeature = 1ULL << 30U;
constexpr std::uint64_t kVersion1Feature = 1ULL << 32U;
constexpr std::uint64_t kMultiqueueProtocolFeature = 1;

struct MessageHeader {
  std::uint32_t type = 0;
  /// The protocol version.
  std::uint32_t flags = 1;
  std::uint32_t payload_size = 0;
};

struct __attribute__((packed)) Reply {
  std::array<std::uint8_t, sizeof(MessageHeader)> header;
  std::uint64_t value;
};

struct NoPayload {};

struct QueueState {
  std::uint32_t index, value;
};

struct QueueAddresses {
  std::uint32_t index, flags;
  Virtqueue::Addresses rings;
  std::uint64_t log;
};

struct MemoryTable {
  std::uint32_t region_count, padding;
  std::uint64_t guest_address, size, user_address, file_offset;
};

}  // namespace

Result<std::unique_ptr<VirtioDevice>> VirtioDevice::listen(const Options& options) {
  std::unique_ptr<VirtioDevice> device(new VirtioDevice(options));
  BLOCKNAT_RETURN_IF_ERROR(device->allocate_memory());
  // The whole path may be too long for a socket's address.
  const FileDescriptor directory(
      open(options.socket_path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  const std::string path = get_descriptor_path(directory.get()) / options.socket_path.filename();
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.copy(address.sun_path, sizeof(address.sun_path) - 1) != path.size()) {
    return make_error("socket path {} exceeds {} bytes", path, sizeof(address.sun_path) - 1);
  }
  unlink(path.c_str());
  device->listener_.reset(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (bind(device->listener_.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0 ||
      ::listen(device->listener_.get(), 4) != 0) {
    return make_system_error("cannot listen on {}", options.socket_path.string());
  }
  BLOCKNAT_RETURN_IF_ERROR(device->watch_socket(device->listener_));
  return device;
}

VirtioDevice::~VirtioDevice() {
  if (!memory_.empty()) {
    munmap(memory_.data(), memory_.size());
  }
}

Status VirtioDevice::allocate_memory() {
  const std::size_t queue_memory_size = Virtqueue::get_memory_size(options_.queue_size);
  const std::size_t size = 2 * options_.queue_pair_count * queue_memory_size;
  memory_file_.reset(memfd_create("guest-memory", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // QEMU's memory-backend-memfd has the same seals.
  if (ftruncate(memory_file_.get(), static_cast<off_t>(size)) != 0 ||
      fcntl(memory_file_.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return make_system_error("cannot create {} bytes of guest memory", size);
  }
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory_file_.get(), 0);
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {} bytes of guest memory", size);
  }
  memory_ = {static_cast<std::uint8_t*>(memory), size};
  for (std::size_t offset = 0; offset < size; offset += 2 * queue_memory_size) {
    queue_pairs_.push_back(
        {{&memory_[offset], options_.queue_size, has_event_index_},
         {&memory_[offset + queue_memory_size], options_.queue_size, has_event_index_}});
  }
  if (queue_pairs_.back().transmit.get_call_descriptor() < 0) {
    return make_system_error("cannot create the eventfds of {}", options_.socket_path.string());
  }
  return {};
}

Status VirtioDevice::watch_socket(const FileDescriptor& socket) const {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = options_.epoll_tag}};
  return epoll_ctl(options_.epoll_descriptor, EPOLL_CTL_ADD, socket.get(), &event) == 0
             ? Status{}
             : make_system_error("cannot watch {}", options_.socket_path.string());
}

void VirtioDevice::handle_socket_event() {
  if (connection_.is_valid() && !receive_replies()) {
    connection_.reset();
    has_lost_link_ = true;
  }
  accept_connection();
}

void VirtioDevice::accept_connection() {
  FileDescriptor connection(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  // A second back end is refused, so that two never share the rings.
  if (!connection.is_valid() || (connection_.is_valid() && receive_replies()) ||
      !watch_socket(connection)) {
    return;
  }
  connection_ = std::move(connection);
  replies_.clear();
  send_request(kSetOwner, NoPayload{});
  send_request(kGetFeatures, NoPayload{});
  send_request(kGetProtocolFeatures, NoPayload{});
}

// A back end writes each reply with one system call.
bool VirtioDevice::receive_replies() {
  while (true) {
    Reply reply{};
    const ssize_t size = recv(connection_.get(), &reply, sizeof(reply), MSG_DONTWAIT);
    if (size != sizeof(reply) || replies_.size() == 2) {
      return size < 0 && errno == EAGAIN;
    }
    replies_.push_back(std::uint64_t{reply.value});
    if (replies_.size() == 2) {
      start_device(replies_[0], replies_[1]);
    }
  }
}

void VirtioDevice::start_device(std::uint64_t offered_features,
                                std::uint64_t offered_protocol_features) {
  const std::uint64_t features =
      offered_features & (kChecksumFeature | kGuestChecksumFeature | kMergeableBuffersFeature |
                          kEventIndexFeature | kProtocolFeaturesFeature | kVersion1Feature |
                          (queue_pairs_.size() > 1 ? kMultiqueueFeature : 0));
  has_event_index_ = (features & kEventIndexFeature) != 0;
  has_checksum_offload_ = (features & kChecksumFeature) != 0;
  send_request(kSetProtocolFeatures, offered_protocol_features & kMultiqueueProtocolFeature);
  send_request(kSetFeatures, features);
  const auto address = reinterpret_cast<std::uintptr_t>(memory_.data());
  send_request(kSetMemoryTable, MemoryTable{1, 0, address, memory_.size(), address, 0},
               memory_file_.get());
  std::uint32_t index = 0;
  for (const QueuePair& pair : queue_pairs_) {
    start_queue(index++, pair.receive);
    start_queue(index++, pair.transmit);
    pair.receive.send_kick();
    pair.transmit.send_kick();
  }
  has_lost_link_ = false;
}

void VirtioDevice::start_queue(std::uint32_t index, const Virtqueue& queue) {
  send_request(kSetQueueSize, QueueState{index, queue.get_size()});
  send_request(kSetQueueBase, QueueState{index, queue.load_used_index()});
  send_request(kSetQueueAddresses, QueueAddresses{index, 0, queue.get_addresses(), 0});
  send_request(kSetQueueCall, std::uint64_t{index}, queue.get_call_descriptor());
  send_request(kSetQueueKick, std::uint64_t{index}, queue.get_kick_descriptor());
  send_request(kSetQueueEnabled, QueueState{index, 1});
}

// After a failure the connection is closed, which receive_replies notices.
template <typename Payload>
void VirtioDevice::send_request(std::uint32_t type, const Payload& payload, int descriptor) const {
  MessageHeader header{.type = type,
                       .payload_size = std::is_empty_v<Payload> ? 0 : sizeof(payload)};
  Payload copy = payload;
  std::array parts{iovec{&header, sizeof(header)}, iovec{&copy, header.payload_size}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
  if (descriptor >= 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(sizeof(int));
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &descriptor, sizeof(descriptor));
  }
  if (sendmsg(connection_.get(), &message, MSG_NOSIGNAL) < 0) {
    shutdown(connection_.get(), SHUT_RDWR);
  }
}

}  // namespace blocknat::sim
