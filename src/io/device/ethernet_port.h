#pragma once

#include "io/device/device_port.h"
#include "io/device/ethernet.h"

namespace blocknat {

/// One VM's Ethernet interface, on which this process is the default next hop.
class EthernetPort final : public DevicePort {
 public:
  /// `arp_descriptor` is invalid if ARP frames arrive on `packet_descriptor` too.
  EthernetPort(FileDescriptor packet_descriptor, FileDescriptor arp_descriptor,
               const EthernetGateway& gateway);

  /// Returns -1, or a descriptor that needs answer_arp_requests when it is readable.
  int get_arp_descriptor() const { return arp_descriptor_.get(); }
  void answer_arp_requests();
  void send_arp_frame(const ArpFrame& frame);

  EthernetGateway& get_gateway() { return gateway_; }
  /// Returns when a frame last matched EthernetGateway::is_undeclared_request.
  std::optional<MonotonicTime> get_undeclared_request_time() const {
    return undeclared_request_time_;
  }
  /// Returns the number of frames that did not fit the receive queue of a packet socket.
  std::uint64_t query_overflow_count() const;

 private:
  std::span<const std::uint8_t> get_link_header() const override;
  bool accept_frame(std::span<const std::uint8_t> frame) override;
  void answer_arp_request(int descriptor, std::span<const std::uint8_t> frame);

  FileDescriptor arp_descriptor_;
  EthernetGateway gateway_;
  std::optional<MonotonicTime> undeclared_request_time_;
};

}  // namespace blocknat
