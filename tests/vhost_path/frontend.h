#pragma once

#include <sys/eventfd.h>
#include <sys/socket.h>

#include "tests/vhost_path/recording_sink.h"
#include "vhost_path/virtio/guest_nic.h"

namespace blocknat::vhost_path {

/// A vhost-user front end with one queue pair, whose messages and rings may be invalid. Each
/// address is an offset in its memory.
class Frontend {
 public:
  static constexpr std::uint32_t kReceiveRing = 0;
  static constexpr std::uint32_t kTransmitRing = 1;
  static constexpr std::uint16_t kRingSize = 8;
  static constexpr std::size_t kMemorySize = 128 << 10;
  /// Both rings are below it.
  static constexpr std::uint64_t kBufferAddress = 1024;
  static constexpr std::uint64_t kDefaultFeatures = kVersion1Feature | kIndirectDescriptorsFeature;

  struct Descriptor {
    static constexpr std::uint16_t kHasNext = 1;
    static constexpr std::uint16_t kIsIndirect = 4;

    std::uint64_t address = 0;
    std::uint32_t length = 0;
    std::uint16_t flags = 0;
    std::uint16_t next_index = 0;
  };

  static constexpr std::uint64_t get_table_address(std::uint32_t ring) { return ring * 512; }
  static constexpr std::uint64_t get_available_address(std::uint32_t ring) {
    return get_table_address(ring) + 128;
  }
  static constexpr std::uint64_t get_used_address(std::uint32_t ring) {
    return get_table_address(ring) + 256;
  }
  static FileDescriptor create_memory_file(std::size_t size) {
    FileDescriptor file(memfd_create("guest", MFD_CLOEXEC));
    return ftruncate(file.get(), static_cast<off_t>(size)) == 0 ? std::move(file)
                                                                : FileDescriptor();
  }

  Frontend() {
    std::array<int, 2> sockets{};
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, sockets.data());
    socket.reset(sockets[0]);
    nic.emplace(FileDescriptor(sockets[1]));
  }

  void send_bytes(std::span<const std::uint8_t> bytes,
                  std::span<const int> descriptors = {}) const {
    iovec buffer{const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
    std::vector<std::uint8_t> control(CMSG_SPACE(descriptors.size_bytes()));
    msghdr message{.msg_iov = &buffer, .msg_iovlen = 1};
    if (!descriptors.empty()) {
      message.msg_control = control.data();
      message.msg_controllen = control.size();
      cmsghdr* const rights = CMSG_FIRSTHDR(&message);
      rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
      rights->cmsg_level = SOL_SOCKET;
      rights->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
    }
    sendmsg(socket.get(), &message, MSG_NOSIGNAL);
  }
  /// Returns the back end's result.
  Status send_message(MessageType type, std::vector<std::uint64_t> words = {},
                      const std::vector<int>& descriptors = {}) {
    const std::span payload = std::as_bytes(std::span(words));
    const MessageHeader header{.type = type,
                               .payload_size = static_cast<std::uint32_t>(payload.size())};
    send_bytes({reinterpret_cast<const std::uint8_t*>(&header), sizeof header}, descriptors);
    send_bytes({reinterpret_cast<const std::uint8_t*>(payload.data()), payload.size()});
    return nic->handle_messages();
  }
  Status send_ring_value(MessageType type, std::uint32_t ring, std::uint32_t value) {
    return send_message(type, {std::uint64_t{value} << 32U | ring});
  }
  std::optional<std::uint64_t> receive_reply() const {
    std::array<std::uint32_t, 5> words{};
    return recv(socket.get(), words.data(), sizeof words, 0) == sizeof words
               ? std::optional(std::uint64_t{words[4]} << 32U | words[3])
               : std::nullopt;
  }

  Status start_device(std::uint64_t features = kDefaultFeatures) {
    BLOCKNAT_RETURN_IF_ERROR(send_message(MessageType::SetFeatures, {features}));
    BLOCKNAT_RETURN_IF_ERROR(
        send_message(MessageType::SetMemoryTable, {1, 0, kMemorySize, 0, 0}, {memory_file.get()}));
    for (const std::uint32_t ring : {kReceiveRing, kTransmitRing}) {
      BLOCKNAT_RETURN_IF_ERROR(send_ring_value(MessageType::SetRingSize, ring, kRingSize));
      BLOCKNAT_RETURN_IF_ERROR(send_message(MessageType::SetRingAddresses,
                                            {ring, get_table_address(ring), get_used_address(ring),
                                             get_available_address(ring), get_used_address(ring)}));
      BLOCKNAT_RETURN_IF_ERROR(send_message(MessageType::SetRingCall, {ring}, {call.get()}));
      BLOCKNAT_RETURN_IF_ERROR(send_message(MessageType::SetRingKick, {ring}, {kick.get()}));
    }
    return {};
  }

  template <typename Value>
  Value& view_memory(std::uint64_t address) {
    return *reinterpret_cast<Value*>(memory.get() + address);
  }
  void write_descriptor(std::uint32_t ring, std::uint16_t index, Descriptor descriptor) {
    view_memory<Descriptor>(get_table_address(ring) + index * sizeof descriptor) = descriptor;
  }
  void publish_chain(std::uint32_t ring, std::uint16_t head_index) {
    auto& position = view_memory<std::uint16_t>(get_available_address(ring) + 2);
    view_memory<std::uint16_t>(get_available_address(ring) + 4 + 2 * (position % kRingSize)) =
        head_index;
    __atomic_fetch_add(&position, 1, __ATOMIC_SEQ_CST);
  }

  std::vector<StoredFrame> receive_frames() {
    static PacketArena arena(3 * kMaxFrameSize);
    arena.clear();
    std::array<Frame, kMaxBurstSize> frames;
    RecordingSink sink;
    sink.send_frames(0, std::span(frames).first(nic->receive_frames(0, frames, arena)));
    return sink.take_frames();
  }
  /// Returns false if the back end drops the frame.
  bool deliver_frame(StoredFrame stored) {
    const Frame frame{stored.bytes.data(), static_cast<std::uint32_t>(stored.bytes.size()),
                      stored.offload};
    return nic->send_frames(0, {&frame, 1}) == 0;
  }

  FileDescriptor memory_file = create_memory_file(kMemorySize);
  MemoryMapping memory = map_memory(kMemorySize, memory_file.get()).value();
  FileDescriptor kick{eventfd(0, EFD_CLOEXEC)};
  FileDescriptor call{eventfd(0, EFD_CLOEXEC)};
  FileDescriptor socket;
  std::optional<GuestNic> nic;
};

}  // namespace blocknat::vhost_path
