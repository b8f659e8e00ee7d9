#pragma once

#include <array>
#include <span>
#include <vector>

#include "agent/interface/environment.h"
#include "agent/paths/first_packet.h"
#include "base/ids.h"
#include "base/time.h"

namespace blocknat::agent {

/// Keeps the first packets that the daemon itself has recently sent.
class FirstPacketLog {
 public:
  /// Packets are kept for at least this long, and at most twice as long.
  static constexpr Duration kRetention = 1200ms;
  /// Packets beyond this many bytes in one period of kRetention are not kept.
  static constexpr std::size_t kMaxGenerationSize = std::size_t{16} << 20U;

  /// Sets the time of the packets that follow.
  void advance_time(MonotonicTime current_time) {
    current_time_ = current_time;
    if (current_time >= rotation_time_) [[unlikely]] {
      rotate_generations();
    }
  }

  /// `packet` is well-formed. Any that is not repeatable is ignored.
  void record_packet(HostId host_id, LeaseId lease_id, std::span<const std::uint8_t> packet) {
    const auto& ip = view_header<Ipv4Header>(packet.data());
    const bool is_tcp = ip.protocol == IpProtocol::Tcp;
    if (ip.version_and_length != kIpv4WithoutOptions || ip.is_fragment() ||
        packet.size() < sizeof ip + (is_tcp ? sizeof(TcpHeader) : sizeof(UdpHeader))) {
      return;
    }
    const std::uint8_t* transport = packet.data() + sizeof ip;
    if (is_repeatable_packet(ip.protocol, packet.size(),
                             view_header<UdpHeader>(transport).destination_port.get(),
                             is_tcp ? view_header<TcpHeader>(transport).flags : 0,
                             is_tcp ? view_header<TcpHeader>(transport).get_header_length() : 0)) {
      append_record(host_id, lease_id, packet);
    }
  }

  /// Visits the packets in the order of their transmission. `visit` must record none.
  void visit_packets(const FirstPacketVisitor& visit) const;

 private:
  void rotate_generations();
  void append_record(HostId host_id, LeaseId lease_id, std::span<const std::uint8_t> packet);

  /// The older one first. Each is a sequence of record headers and packets.
  std::array<std::vector<std::uint8_t>, 2> generations_;
  MonotonicTime current_time_;
  MonotonicTime rotation_time_;
};

}  // namespace blocknat::agent
