// The messages of the vhost-user protocol, as in QEMU's docs/interop/vhost-user.rst.
#pragma once

#include <array>
#include <cstring>
#include <optional>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace blocknat::vhost_path {

enum class MessageType : std::uint32_t {
  GetFeatures = 1,
  SetFeatures = 2,
  SetOwner = 3,
  ResetOwner = 4,
  SetMemoryTable = 5,
  SetLogBase = 6,
  SetRingSize = 8,
  SetRingAddresses = 9,
  SetRingBase = 10,
  GetRingBase = 11,
  SetRingKick = 12,
  SetRingCall = 13,
  SetRingError = 14,
  GetProtocolFeatures = 15,
  SetProtocolFeatures = 16,
  GetQueueCount = 17,
  SetRingEnabled = 18,
};

struct MessageHeader {
  static constexpr std::uint32_t kVersionMask = 3;
  static constexpr std::uint32_t kVersion = 1;
  static constexpr std::uint32_t kIsReply = 4;
  static constexpr std::uint32_t kNeedsReply = 8;

  MessageType type{};
  std::uint32_t flags = kVersion;
  std::uint32_t payload_size = 0;
};

struct Message {
  static constexpr std::size_t kMaxDescriptorCount = 8;

  /// Returns the value at `offset` of the payload, which is zero beyond its size.
  template <typename Value>
  Value get_field(std::size_t offset) const {
    Value value;
    std::memcpy(&value, &payload[offset], sizeof value);
    return value;
  }

  MessageHeader header;
  std::array<std::uint8_t, 512> payload{};
  std::vector<FileDescriptor> descriptors;
};

/// Assembles the messages of a stream socket. It never blocks.
class MessageReader {
 public:
  /// Returns nothing until a whole message has arrived. After an error, which includes the end of
  /// the stream, the socket must be closed.
  Result<std::optional<Message>> read_message(int socket);

 private:
  /// Returns false if the socket has no byte.
  Result<bool> receive_bytes(int socket, std::uint8_t* destination, std::size_t size);

  Message message_;
  /// Of `message_`, with its header.
  std::size_t received_size_ = 0;
};

/// Fails instead of waiting for a front end that does not read its replies.
Status send_reply(int socket, MessageType type, std::uint64_t value);

}  // namespace blocknat::vhost_path
