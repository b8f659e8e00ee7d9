#pragma once

#include <vector>

#include "bench/nftables/frame_socket.h"
#include "packet/parse.h"

namespace blocknat::bench {

/// What lies between the client and the server.
enum class Path { Direct, Hypervisor, Border };

struct Traffic {
  Path path = Path::Direct;
  bool is_tcp = false;
  /// A TCP exchange ends at its request, and leaves the connection established.
  bool stays_open = false;
  /// The server stores each UDP request in the Recording.
  bool is_recorded = false;
  /// Flow `n` goes to destination `n % destination_count`.
  std::uint32_t destination_count = 1000;
};

/// A request as the hypervisor sent it.
struct RecordedRequest {
  Endpoint source;
  std::vector<std::uint8_t> outer_headers;
};

/// Indexed by flow number. On Path::Border the client replays it.
using Recording = std::vector<RecordedRequest>;

/// Plays both ends of exchanges through a NAT, without per-flow state: each packet carries its flow
/// number, from which both ends derive, and check, its addresses, ports and payload.
///
/// A UDP exchange is a 64-byte request and reply. A TCP exchange is a whole connection of seven
/// packets: SYN, SYN-ACK, request, reply, FIN, FIN, ACK.
class Conversation {
 public:
  Conversation(FrameSocket& client, FrameSocket& server, const Traffic& traffic,
               Recording& recording)
      : client_(client), server_(server), traffic_(traffic), recording_(recording) {}

  void start_exchange(std::uint32_t flow_number);
  void handle_server_packet(std::span<const std::uint8_t> packet);
  void handle_client_packet(std::span<const std::uint8_t> packet);

  std::uint64_t completed_count = 0;
  /// Exchanges that were answered with a reset or an ICMP error.
  std::uint64_t refused_count = 0;
  /// Packets with a wrong address, port, checksum or payload.
  std::uint64_t invalid_count = 0;

 private:
  Endpoint get_client_endpoint(std::uint32_t flow_number) const;
  Endpoint get_server_endpoint(std::uint32_t flow_number) const;
  void answer_segment(FrameSocket& socket, std::span<const std::uint8_t> packet,
                      const ParsedPacket& parsed, std::uint32_t flow_number);

  FrameSocket& client_;
  FrameSocket& server_;
  Traffic traffic_;
  Recording& recording_;
};

}  // namespace blocknat::bench
