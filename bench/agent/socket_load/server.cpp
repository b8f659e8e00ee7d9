#include "bench/agent/socket_load/server.h"

#include <cstdio>
#include <unordered_map>

#include "bench/agent/socket_load/message.h"
#include "bench/agent/socket_load/poller.h"
#include "io/socket.h"

namespace blocknat::bench {
namespace {

Result<int> open_server_socket(int socket_type, Endpoint endpoint) {
  FileDescriptor descriptor(socket(AF_INET, socket_type | SOCK_NONBLOCK, 0));
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_REUSEPORT, 1);
  const sockaddr_in address = to_socket_address(endpoint);
  if (bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error("cannot bind {}", to_string(endpoint));
  }
  if (socket_type == SOCK_STREAM) {
    listen(descriptor.get(), SOMAXCONN);
  } else {
    set_socket_buffer_size(descriptor.get(), SocketBuffer::Receive, 16 << 20);
  }
  return descriptor.release();
}

/// Returns false if no request has arrived yet.
bool answer_connection(int descriptor) {
  Message request;
  const ssize_t size = recv(descriptor, &request, sizeof request, 0);
  if (size < 0 && errno == EAGAIN) {
    return false;
  }
  if (size == sizeof request) {
    const Message reply = request.make_reply();
    send(descriptor, &reply, sizeof reply, MSG_NOSIGNAL | MSG_MORE);
  }
  close(descriptor);
  return true;
}

void accept_connections(int listener, Poller& poller) {
  for (int accepted = 0; (accepted = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK)) >= 0;) {
    if (!answer_connection(accepted)) {
      poller.watch_descriptor(accepted, EPOLLIN);
    }
  }
}

void answer_datagrams(int descriptor) {
  Message request;
  sockaddr_in peer{};
  auto* const peer_address = reinterpret_cast<sockaddr*>(&peer);
  socklen_t peer_size = sizeof peer;
  while (recvfrom(descriptor, &request, sizeof request, 0, peer_address, &peer_size) >= 0) {
    const Message reply = request.make_reply();
    sendto(descriptor, &reply, sizeof reply, 0, peer_address, peer_size);
  }
}

}  // namespace

Status run_server(Endpoint first_endpoint, std::uint16_t port_count) {
  Poller poller;
  std::unordered_map<int, int> server_socket_types;
  for (Endpoint endpoint = first_endpoint; port_count > 0; --port_count, ++endpoint.port) {
    for (const int socket_type : {SOCK_STREAM, SOCK_DGRAM}) {
      BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_server_socket(socket_type, endpoint));
      server_socket_types[descriptor] = socket_type;
      poller.watch_descriptor(descriptor, EPOLLIN);
    }
  }
  std::puts("ready");
  std::ignore = std::fflush(stdout);
  while (true) {
    for (const epoll_event& event : poller.wait_for_events(/*timeout_ms=*/-1)) {
      const auto entry = server_socket_types.find(event.data.fd);
      if (entry == server_socket_types.end()) {
        answer_connection(event.data.fd);
      } else if (entry->second == SOCK_STREAM) {
        accept_connections(event.data.fd, poller);
      } else {
        answer_datagrams(event.data.fd);
      }
    }
  }
}

}  // namespace blocknat::bench
