#pragma once

#include <memory>
#include <thread>

#include "io/datagram/datagram_socket.h"
#include "io/device/tun_port.h"
#include "sim/standin/processes/run_context.h"

namespace blocknat::sim {

/// The top-of-rack switch of one machine, for networks that carry few datagrams per second.
///
/// A TUN device has this machine's addresses in `RunSettings::rack_network`, and the route to the
/// rest of that /16. The switch reads the packets for other machines from it, and sends them to
/// those machines' switches in bundles. The daemons see an ordinary IP network. The device, with
/// its addresses and its route, disappears when the switch is destroyed or the process dies.
class RackSwitch {
 public:
  /// Requires CAP_NET_ADMIN.
  static Result<std::unique_ptr<RackSwitch>> start(const RunContext& context);

 private:
  RackSwitch(const RunSettings& settings, std::unique_ptr<TunPort> device,
             std::unique_ptr<DatagramSocket> send_socket,
             std::unique_ptr<DatagramSocket> receive_socket);

  void run_sender(const std::stop_token& stop_token);
  /// Returns true if the device's queue is empty.
  bool bundle_queued_packets(Bundler& bundler);
  void run_receiver(const std::stop_token& stop_token);
  /// Returns the index of the machine that has the packet's destination address, if any.
  std::optional<std::uint32_t> find_machine(std::span<const std::uint8_t> packet) const;

  const RunSettings& settings_;
  std::unique_ptr<TunPort> device_;
  std::unique_ptr<DatagramSocket> send_socket_;
  std::unique_ptr<DatagramSocket> receive_socket_;
  std::jthread sender_;
  std::jthread receiver_;
};

}  // namespace blocknat::sim
