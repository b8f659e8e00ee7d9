#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <vector>

#include "base/hash.h"
#include "sim/standin/scenario/plan.h"
#include "sim/standin/traffic/large_array.h"

namespace blocknat::sim {

struct SocketKey {
  std::uint32_t vm = 0;
  std::uint32_t server_rank = 0;
  std::uint16_t private_port = 0;
  Protocol protocol = Protocol::Tcp;

  bool operator==(const SocketKey&) const = default;
};

enum class SocketState : std::uint8_t {
  Free,
  /// The SYN or the first datagram has had no reply.
  Opening,
  AwaitingReply,
  Idle,
  /// The VM closed first and awaits the server's FIN.
  FinWait,
  /// The server closed first; the VM awaits the acknowledgment of its own FIN.
  LastAck
};
BOOST_DESCRIBE_ENUM(SocketState, Free, Opening, AwaitingReply, Idle, FinWait, LastAck)

/// One connection of a VM, in one cache line.
struct alignas(64) Socket {
  SocketKey key;
  std::uint32_t serial;
  Duration start_time;
  /// Sequence numbers at the start of the current exchange.
  std::uint32_t send_sequence;
  std::uint32_t receive_sequence;
  /// The server's latest timestamp, which the VM echoes.
  std::uint32_t recent_timestamp;
  /// As packed by pack_public_endpoint; 0 before the first reply.
  std::uint32_t public_endpoint;
  /// The next retransmission, exchange or close.
  Tick deadline_tick;
  /// The tick of this socket's valid timer wheel entry; at most `deadline_tick`.
  Tick timer_tick;
  Tick next_exchange_tick;
  Tick close_tick;
  std::uint16_t received_bytes;
  std::uint8_t class_index;
  std::uint8_t retransmission_count;
  SocketState state;
  bool is_ignored : 1;
  bool has_late_reply : 1;
  bool has_response : 1;
  bool requests_server_close : 1;
};
static_assert(sizeof(Socket) == 64);

/// A direct-mapped table of sockets: each key has exactly one slot, so a lookup costs one cache
/// miss. A VM avoids collisions by choosing a private port whose slot is free.
class SocketTable {
 public:
  explicit SocketTable(std::size_t capacity) : sockets_(capacity) {}

  std::size_t get_capacity() const { return sockets_.size(); }

  std::uint32_t get_slot(const SocketKey& key) const {
    return sockets_.get_index_for_hash(
        mix_bits(std::uint64_t{key.vm} << 40 | std::uint64_t{key.server_rank} << 18 |
                 static_cast<std::uint64_t>(key.protocol) << 16 | key.private_port));
  }
  std::uint32_t get_slot(const Socket& socket) const { return &socket - &sockets_[0]; }

  Socket& get_socket(std::uint32_t slot) { return sockets_[slot]; }
  void prefetch_socket(std::uint32_t slot) const { __builtin_prefetch(&sockets_[slot], 1); }

  Socket* find_socket(const SocketKey& key) {
    Socket& socket = sockets_[get_slot(key)];
    return socket.state != SocketState::Free && socket.key == key ? &socket : nullptr;
  }

 private:
  LargeArray<Socket> sockets_;
};

}  // namespace blocknat::sim
