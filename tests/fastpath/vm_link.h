#pragma once

#include "tests/fastpath/agent_under_test.h"
#include "tests/fastpath/packet_socket.h"

namespace blocknat::fastpath {

/// The devices around the agent's attached program for VM 0. Unlike run_program, they carry a
/// frame's offload state, and run the filter of the daemon's socket. Requires a ProgramTest.
class VmLink {
 public:
  /// The daemon's socket receives `ether_type`.
  explicit VmLink(std::uint16_t ether_type);

  /// See send_frame.
  void send_packet(const Bytes& packet, OffloadHeader offload = {}) const;

  /// See receive_packets.
  std::vector<Bytes> receive_at_daemon() const;
  std::vector<Bytes> receive_at_border() const;

  /// For direct egress: the packets are not in a tunnel.
  std::vector<Bytes> receive_at_router() const { return receive_packets(router_socket_); }

  const FileDescriptor& get_daemon_socket() const { return daemon_socket_; }
  void close_daemon_socket() { daemon_socket_.reset(); }

 private:
  FileDescriptor vm_socket_;
  FileDescriptor daemon_socket_;
  FileDescriptor router_socket_;
};

}  // namespace blocknat::fastpath
