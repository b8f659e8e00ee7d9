#pragma once

#include <memory>
#include <thread>

#include "dev/network_namespace.h"
#include "io/device/tun_port.h"
#include "sim/standin/processes/rack_trunk.h"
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
  /// Requires CAP_NET_ADMIN. The device is created in `fabric`, unless that is null.
  static Result<std::unique_ptr<RackSwitch>> start(const RunContext& context,
                                                   const dev::NetworkNamespace* fabric);

 private:
  explicit RackSwitch(const RunSettings& settings) : settings_(settings) {}

  Status open_device(const Layout& layout, unsigned mtu);
  Status start_threads();
  void run_sender(const std::stop_token& stop_token, TunPort& queue, RackTrunk trunk) const;
  /// Returns true if `queue` is empty.
  bool bundle_queued_packets(TunPort& queue, Bundler& bundler) const;
  void run_receiver(const std::stop_token& stop_token, const TunPort& queue, RackTrunk trunk) const;
  void deliver_bundle(const Datagram& bundle, const TunPort& queue) const;
  /// Returns the index of the machine that has the packet's destination address, if any.
  std::optional<std::uint32_t> find_machine(std::span<const std::uint8_t> packet) const;
  Ipv4Address get_machine_address(std::uint32_t machine_index) const {
    return Ipv4Address(settings_.machine_addresses[machine_index]);
  }

  const RunSettings& settings_;
  std::vector<std::unique_ptr<TunPort>> queues_;
  /// A sender per queue, and the receivers.
  std::vector<std::jthread> threads_;
};

}  // namespace blocknat::sim
