// Requests to the kernel's routing netlink interface.
#pragma once

#include <libmnl/libmnl.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace blocknat {

FileDescriptor open_routing_socket(int protocol = NETLINK_ROUTE);

/// One request and its response, which the kernel queues before send() returns.
class RoutingRequest {
 public:
  static constexpr std::size_t kBufferSize = 32 << 10;
  using Visitor = std::function<bool(const nlmsghdr*)>;

  template <typename Body>
  RoutingRequest(std::uint16_t type, std::uint16_t flags, const Body& body,
                 int protocol = NETLINK_ROUTE)
      : protocol_(protocol) {
    mnl_nlmsg_put_header(buffer_.data());
    get_message()->nlmsg_type = type;
    get_message()->nlmsg_flags = NLM_F_REQUEST | flags;
    *static_cast<Body*>(mnl_nlmsg_put_extra_header(get_message(), sizeof body)) = body;
  }

  /// Returns the request before execute, and the response after it.
  nlmsghdr* get_message() { return reinterpret_cast<nlmsghdr*>(buffer_.data()); }

  /// Both set `errno` and return false on failure. Without bind_socket, the kernel chooses the
  /// socket's port ID.
  bool bind_socket(std::uint32_t port_id);
  bool execute();

  /// Calls `visit` for each message of an NLM_F_DUMP response. Returns false, at once, if the dump
  /// fails or `visit` returns false. A dump that a concurrent change interrupts starts again, after
  /// a call of `on_restart`.
  bool execute_dump(const Visitor& visit, const std::function<void()>& on_restart);
  /// Makes the last attempt of execute_dump continue after concurrent changes. It can then omit
  /// or repeat entries.
  void allow_inconsistent_dump() { allows_inconsistent_dump_ = true; }

 private:
  bool attempt_dump(Visitor visit);
  bool send_request();
  /// Returns a MNL_CB_* value.
  int receive_messages(mnl_cb_t callback, void* context);

  int protocol_;
  bool allows_inconsistent_dump_ = false;
  bool ignores_interruptions_ = false;
  FileDescriptor socket_ = open_routing_socket(protocol_);
  std::vector<char> buffer_ = std::vector<char>(kBufferSize);
};

template <typename Body>
const Body& get_body(const nlmsghdr* message) {
  return *static_cast<const Body*>(mnl_nlmsg_get_payload(message));
}

/// Returns the attribute of `type` in the sequence from `begin` to `end`, or null.
const nlattr* find_attribute(const void* begin, const void* end, std::uint16_t type);

/// Searches the attributes that follow the message's `Body`.
template <typename Body>
const nlattr* find_attribute(const nlmsghdr* message, std::uint16_t type) {
  return find_attribute(mnl_nlmsg_get_payload_offset(message, sizeof(Body)),
                        mnl_nlmsg_get_payload_tail(message), type);
}

/// `parent` may be null.
const nlattr* find_nested_attribute(const nlattr* parent, std::uint16_t type);
std::vector<const nlattr*> list_nested_attributes(const nlattr* parent);

/// Bytes that `attribute` lacks are zero. It may be null.
template <typename Value>
Value read_value(const nlattr* attribute) {
  Value value{};
  if (attribute != nullptr) {
    std::memcpy(&value, mnl_attr_get_payload(attribute),
                std::min<std::size_t>(sizeof value, mnl_attr_get_payload_len(attribute)));
  }
  return value;
}

/// Returns an empty string if `attribute` is null.
std::string read_string(const nlattr* attribute);

}  // namespace blocknat
