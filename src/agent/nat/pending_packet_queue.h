#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <vector>

#include "agent/nat/host_services.h"

namespace blocknat::nat {

/// A first packet that waits for a port or for a larger table.
struct PendingPacket {
  MonotonicTime deadline;
  ParsedPacket parsed;
  bool needs_space = false;
  std::vector<std::uint8_t> bytes;
};

/// One VM's waiting packets, within the limit that the host's VMs share.
class PendingPacketQueue {
 public:
  explicit PendingPacketQueue(HostServices& host) : host_(host) {}

  /// Copies `packet`. Returns false if the VM has used its share of the limit.
  bool add_packet(const Packet& packet, const ParsedPacket& parsed, bool needs_space);
  /// Visits the packets in their order of arrival, and removes those for which it returns true.
  void remove_packets(const std::function<bool(PendingPacket&)>& is_finished);
  /// Makes the current time the deadline of every packet.
  void expire_packets();

  /// Returns true if the packets should be tried again now, and then starts the next interval.
  bool take_retry(bool have_ports_changed);
  void request_retry() { retry_time_ = {}; }
  /// Returns kNoDeadline without packets.
  MonotonicTime get_retry_time() const { return is_empty() ? kNoDeadline : retry_time_; }

  bool is_empty() const { return packets_.empty(); }
  std::uint32_t get_packet_count() const { return static_cast<std::uint32_t>(packets_.size()); }
  std::uint32_t count_port_requests() const;
  const std::list<PendingPacket>& get_packets() const { return packets_; }

 private:
  HostServices& host_;
  std::list<PendingPacket> packets_;
  /// This queue's part of HostServices::pending_cost.
  std::uint32_t cost_ = 0;
  MonotonicTime retry_time_;
};

}  // namespace blocknat::nat
