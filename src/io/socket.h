// Typed forms of the socket interface's addresses and options.
#pragma once

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

#include "base/address.h"

namespace blocknat {

inline sockaddr_in to_socket_address(Endpoint endpoint) {
  return {AF_INET, htons(endpoint.port), {htonl(endpoint.address.get_value())}};
}

inline Endpoint to_endpoint(const sockaddr_in& address) {
  return {Ipv4Address(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

/// Sets `errno` and returns false on failure.
template <typename Value>
bool set_socket_option(int descriptor, int level, int option, const Value& value) {
  return setsockopt(descriptor, level, option, &value, sizeof value) == 0;
}

/// Returns the SK_MEMINFO value at `index`, or `fallback` if the kernel does not report it.
inline std::size_t query_socket_memory(int descriptor, std::size_t index,
                                       std::size_t fallback = SIZE_MAX) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  return getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, values.data(), &size) == 0 ? values[index]
                                                                                   : fallback;
}

enum class SocketBuffer : std::uint8_t { Receive, Send };

/// Without CAP_NET_ADMIN, net.core.rmem_max or net.core.wmem_max caps `size`.
inline void set_socket_buffer_size(int descriptor, SocketBuffer buffer, int size) {
  const bool is_send = buffer == SocketBuffer::Send;
  if (!set_socket_option(descriptor, SOL_SOCKET, is_send ? SO_SNDBUFFORCE : SO_RCVBUFFORCE, size)) {
    set_socket_option(descriptor, SOL_SOCKET, is_send ? SO_SNDBUF : SO_RCVBUF, size);
  }
}

}  // namespace blocknat
