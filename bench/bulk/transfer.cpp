#include "bench/bulk/transfer.h"

#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <cstring>
#include <random>
#include <thread>
#include <vector>

#include "base/check.h"
#include "io/socket.h"

namespace blocknat::bench {
namespace {

constexpr Ipv4Address kServerAddress(198, 51, 100, 1);
constexpr int kDatagramSize = 1350;
constexpr std::size_t kMessageSize = std::size_t{32} * kDatagramSize;
/// Below the 256 packets of a veth's ring.
constexpr std::size_t kWindowSize = 6 * kMessageSize;

/// The stream repeats the first kWindowSize bytes, and any message is a range of the result.
const char* get_expected_bytes(std::uint64_t offset) {
  static const std::vector<char> kBytes = [] {
    std::vector<char> bytes(2 * kWindowSize);
    std::minstd_rand random(std::random_device{}());
    for (std::size_t index = 0; index < kWindowSize; ++index) {
      bytes[index] = bytes[kWindowSize + index] = static_cast<char>(random());
    }
    return bytes;
  }();
  return &kBytes[offset % kWindowSize];
}

FileDescriptor open_socket(const dev::NetworkNamespace& network_namespace, bool is_udp) {
  FileDescriptor descriptor;
  std::ignore = network_namespace.call_inside([&] {
    descriptor = FileDescriptor(socket(AF_INET, is_udp ? SOCK_DGRAM : SOCK_STREAM, 0));
    return Status();
  });
  set_socket_option(descriptor.get(), SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 10});
  set_socket_buffer_size(descriptor.get(), SocketBuffer::Send, 4 << 20);
  set_socket_buffer_size(descriptor.get(), SocketBuffer::Receive, 4 << 20);
  if (is_udp) {
    set_socket_option(descriptor.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
    set_socket_option(descriptor.get(), SOL_UDP, UDP_SEGMENT, kDatagramSize);
    set_socket_option(descriptor.get(), SOL_UDP, UDP_GRO, 1);
  }
  return descriptor;
}

/// Returns the server's end of the connection.
FileDescriptor connect_sockets(int client, FileDescriptor server, bool is_udp) {
  sockaddr_in address = to_socket_address({kServerAddress, 0});
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  BLOCKNAT_CHECK(bind(server.get(), generic_address, size) == 0 &&
                     getsockname(server.get(), generic_address, &size) == 0 &&
                     (is_udp || listen(server.get(), 1) == 0) &&
                     connect(client, generic_address, size) == 0,
                 "errno={}", errno);
  if (!is_udp) {
    return FileDescriptor(accept(server.get(), nullptr, nullptr));
  }
  char byte = 0;
  BLOCKNAT_CHECK(send(client, &byte, 1, 0) == 1 &&
                     recvfrom(server.get(), &byte, 1, 0, generic_address, &size) == 1 &&
                     connect(server.get(), generic_address, size) == 0,
                 "errno={}", errno);
  return server;
}

void send_bytes(int descriptor, std::uint64_t byte_count) {
  std::uint64_t acknowledged_count = 0;
  for (std::uint64_t offset = 0; offset < byte_count; offset += kMessageSize) {
    while (offset + kMessageSize > acknowledged_count + kWindowSize) {
      BLOCKNAT_CHECK(recv(descriptor, &acknowledged_count, sizeof acknowledged_count,
                          MSG_WAITALL) == sizeof acknowledged_count,
                     "no acknowledgment at offset={}", offset);
    }
    BLOCKNAT_CHECK(send(descriptor, get_expected_bytes(offset), kMessageSize, 0) == kMessageSize);
  }
}

void receive_bytes(int descriptor, std::uint64_t byte_count) {
  std::vector<char> buffer(kWindowSize);
  std::uint64_t acknowledged_count = 0;
  for (std::uint64_t offset = 0; offset < byte_count;) {
    const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
    BLOCKNAT_CHECK(size > 0 && std::memcmp(buffer.data(), get_expected_bytes(offset), size) == 0,
                   "missing or wrong bytes at offset={}: size={}", offset, size);
    offset += size;
    if (offset >= acknowledged_count + kMessageSize) {
      acknowledged_count = offset;
      send(descriptor, &offset, sizeof offset, 0);
    }
  }
}

}  // namespace

void run_transfer(const dev::NetworkNamespace& guest, const dev::NetworkNamespace& internet,
                  const TransferOptions& options) {
  const FileDescriptor client = open_socket(guest, options.is_udp);
  const FileDescriptor server =
      connect_sockets(client.get(), open_socket(internet, options.is_udp), options.is_udp);
  for (const int descriptor : {client.get(), server.get()}) {
    set_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY, 1);
  }
  const std::jthread sender(send_bytes, (options.is_download ? server : client).get(),
                            options.byte_count);
  receive_bytes((options.is_download ? client : server).get(), options.byte_count);
}

}  // namespace blocknat::bench
