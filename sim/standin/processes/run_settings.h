#pragma once

#include <boost/describe/class.hpp>
#include <boost/describe/enum.hpp>
#include <cstdint>
#include <string>
#include <vector>

namespace blocknat::sim {

/// Behind rack switches, machine N has the Nth /24 of RunSettings::rack_network.
inline constexpr std::uint32_t kRackAddressCount = 256;

/// How packets reach the daemons.
enum class PacketPath : std::uint8_t {
  /// Inside UDP datagrams, on the stand-in link.
  Datagram,
  /// On network devices, with a namespace per host and border, and a TAP device per VM.
  Tap,
  /// The same with a vhost-user device per VM, and a blocknat-vhost per host.
  VhostUser
};
BOOST_DESCRIBE_ENUM(PacketPath, Datagram, Tap, VhostUser)

/// The uplink of blocknat-vhost. The DPDK device is a virtual one.
enum class UplinkKind : std::uint8_t { AfXdp, Dpdk };
BOOST_DESCRIBE_ENUM(UplinkKind, AfXdp, Dpdk)

/// What translates the packets. All but the first are for comparison, and start no daemon.
enum class NatKind : std::uint8_t { Blocknat, Nftables, NftablesVxlan, None };
BOOST_DESCRIBE_ENUM(NatKind, Blocknat, Nftables, NftablesVxlan, None)

/// The values of --packet-path, --uplink and --nat, in the order of the enumerators.
inline const std::vector<std::string> kPacketPathNames{"datagram", "tap", "vhost-user"};
inline const std::vector<std::string> kUplinkNames{"af-xdp", "dpdk"};
inline const std::vector<std::string> kNatNames{"blocknat", "nftables", "nftables-vxlan", "none"};

/// The inputs of a run. The launcher writes them to a file, from which each of its child
/// processes derives the same plan and layout.
struct RunSettings {
  std::string scenario_path;
  std::string scenario_text;
  double rate_scale = 1;
  PacketPath packet_path = PacketPath::Datagram;
  UplinkKind uplink = UplinkKind::AfXdp;
  std::uint32_t vhost_thread_count = 1;
  NatKind nat = NatKind::Blocknat;
  /// "tunnel" or "direct" replaces the scenario's setting.
  std::string egress;
  /// Empty: the directory of this program.
  std::string daemon_directory;
  /// make_run_context replaces 0 with the scenario's default.
  std::uint32_t hosts_per_process = 0;
  /// 0 derives the count from the offered rate.
  std::uint32_t vm_worker_count = 0;
  std::uint32_t internet_worker_count = 0;
  /// The minimum time between the steps of a busy worker.
  std::uint32_t batch_interval_us = 300;
  /// The minimum time between the interrupts of a busy network device.
  std::uint32_t interrupt_interval_us = 50;
  /// The launcher's process ID, which makes the names of the run's devices unique on the machine.
  std::uint32_t launcher_id = 0;
  /// The CPUs to divide among the processes of a run on one machine. Empty: no pinning.
  std::vector<int> pinned_cpus;
  /// If false, only a run that needs most of a large machine is pinned.
  bool requires_pinning = false;
  std::vector<std::string> agent_arguments;
  std::vector<std::string> border_arguments;
  std::vector<std::string> controller_arguments;
  /// Empty for a run on one machine, which uses the /16 at `local_network`.
  std::vector<std::uint32_t> machine_addresses;
  std::uint32_t machine_index = 0;
  std::uint32_t local_network = 0;
  /// The first address of the /16 that rack switches route between the machines. 0: no switches.
  std::uint32_t rack_network = 0;
  /// The minimum time between the bundles that a busy rack switch sends to one machine.
  std::uint32_t switch_interval_us = 1000;
  /// Cuts the bytes between rack switches, because the simulated payloads repeat. It is off because
  /// real traffic would gain little. Turn it on if the network between the machines cannot carry a
  /// border's bytes (journal/measurements/separate-machines.md).
  bool compresses_bundles = false;
  std::string work_directory;
  std::string credentials_directory;

  bool uses_namespaces() const { return packet_path != PacketPath::Datagram; }
  /// Receive threads separate the hops' CPU time, but their wake-ups would take a third of a
  /// machine of hosts (journal/measurements/separate-machines.md).
  bool uses_receive_threads() const { return machine_addresses.empty(); }
  /// The queues of a border's devices, and the threads of each simulated hop next to it.
  std::size_t get_border_queue_count() const { return machine_addresses.empty() ? 1 : 4; }
};
BOOST_DESCRIBE_STRUCT(RunSettings, (),
                      (scenario_path, scenario_text, rate_scale, hosts_per_process, vm_worker_count,
                       internet_worker_count, batch_interval_us, packet_path, uplink,
                       vhost_thread_count, nat, egress, daemon_directory, interrupt_interval_us,
                       launcher_id, pinned_cpus, requires_pinning, agent_arguments,
                       border_arguments, controller_arguments, machine_addresses, machine_index,
                       local_network, rack_network, switch_interval_us, compresses_bundles,
                       work_directory, credentials_directory))

}  // namespace blocknat::sim
