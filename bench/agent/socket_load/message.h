#pragma once

#include <array>
#include <cstdint>

namespace blocknat::bench {

/// A request or reply: a DNS query for the root's address, followed by a token that names it.
struct Message {
  static constexpr std::uint8_t kResponseFlag = 0x80;

  std::uint16_t id = 0;
  std::array<std::uint8_t, 22> header_and_question{1, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1};
  std::uint64_t token = 0;

  bool operator==(const Message&) const = default;

  Message make_reply() const {
    Message reply = *this;
    reply.header_and_question[0] |= kResponseFlag;
    return reply;
  }
};

}  // namespace blocknat::bench
