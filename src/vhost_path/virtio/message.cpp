#include "vhost_path/virtio/message.h"

#include <sys/socket.h>

namespace blocknat::vhost_path {

Result<std::optional<Message>> MessageReader::read_message(int socket) {
  MessageHeader& header = message_.header;
  while (received_size_ < sizeof header) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        has_bytes, receive_bytes(socket, reinterpret_cast<std::uint8_t*>(&header) + received_size_,
                                 sizeof header - received_size_));
    if (!has_bytes) {
      return std::nullopt;
    }
  }
  if ((header.flags & MessageHeader::kVersionMask) != MessageHeader::kVersion ||
      header.payload_size > message_.payload.size()) {
    return make_error(
        "a message has flags={:#x} and payload_size={}, expected version {} and at "
        "most {} bytes",
        header.flags, header.payload_size, MessageHeader::kVersion, message_.payload.size());
  }
  while (received_size_ < sizeof header + header.payload_size) {
    const std::size_t offset = received_size_ - sizeof header;
    BLOCKNAT_ASSIGN_OR_RETURN(
        has_bytes, receive_bytes(socket, &message_.payload[offset], header.payload_size - offset));
    if (!has_bytes) {
      return std::nullopt;
    }
  }
  received_size_ = 0;
  return std::exchange(message_, {});
}

// NOLINTNEXTLINE(readability-non-const-parameter): recvmsg writes to `destination`.
Result<bool> MessageReader::receive_bytes(int socket, std::uint8_t* destination, std::size_t size) {
  iovec buffer{destination, size};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(Message::kMaxDescriptorCount * sizeof(int))>
      control{};
  msghdr header{.msg_iov = &buffer,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t received_size = recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (received_size < 0) {
    return errno == EAGAIN ? Result<bool>(false) : make_system_error("cannot read the socket");
  }
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header);
      rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    for (std::size_t offset = 0; CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(rights) + offset, sizeof descriptor);
      message_.descriptors.emplace_back(descriptor);
    }
  }
  if ((header.msg_flags & MSG_CTRUNC) != 0 ||
      message_.descriptors.size() > Message::kMaxDescriptorCount) {
    return make_error("a message has more than {} descriptors", Message::kMaxDescriptorCount);
  }
  if (received_size == 0) {
    return make_error("the front end has closed the socket");
  }
  received_size_ += received_size;
  return true;
}

Status send_reply(int socket, MessageType type, std::uint64_t value) {
  MessageHeader header{type, MessageHeader::kVersion | MessageHeader::kIsReply, sizeof value};
  std::array buffers{iovec{&header, sizeof header}, iovec{&value, sizeof value}};
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  if (sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) != sizeof header + sizeof value) {
    return make_system_error("cannot send a reply");
  }
  return {};
}

}  // namespace blocknat::vhost_path
