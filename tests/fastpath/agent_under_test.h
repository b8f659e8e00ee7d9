#pragma once

#include "agent/nat/heap_table_store.h"
#include "agent/nat/translator.h"
#include "fastpath/agent/agent_fast_path.h"
#include "fastpath/agent/kernel_table_store.h"
#include "fastpath/agent/pinned_regions.h"
#include "tests/fastpath/program_fixture.h"
#include "tests/fastpath/vhost_backend.h"

namespace blocknat::fastpath {

inline constexpr HostId kHostId(7);
inline constexpr Endpoint kBorder{Ipv4Address(10, 2, 0, 1), 6081};
inline constexpr std::uint32_t kTunnelMtu = 1448;
/// Both VMs have this address.
inline constexpr Ipv4Address kVmAddress(10, 0, 0, 5);
inline constexpr Ipv4Address kNextHop(10, 0, 0, 1);
inline constexpr MacAddress kGatewayMacAddress = get_gateway_mac_address(kVmAddress);

constexpr MacAddress get_vm_mac_address(nat::VmIndex vm_index) {
  return {2, 0, 0, 0, 1, static_cast<std::uint8_t>(vm_index)};
}

/// The block of lease `n` starts at port `n * kLeaseSpacing`.
inline constexpr std::uint16_t kLeaseSpacing = 1024;

/// A packet that an agent sends: to a border if `lease_id` is valid, and otherwise to a VM.
struct SentPacket {
  LeaseId lease_id;
  nat::VmIndex vm_index = 0;
  Bytes bytes;

  bool operator==(const SentPacket&) const = default;
};

/// The packet path that gets each packet first.
enum class Backend : std::uint8_t { UserSpace, Kernel, Vhost };
/// The differential test compares each of these with Backend::UserSpace.
inline constexpr std::array kAcceleratedBackends{Backend::Kernel, Backend::Vhost};

/// What a backend has done without the Translator.
struct BackendCounts {
  std::uint64_t outbound_packet_count = 0;
  std::uint64_t inbound_packet_count = 0;
  std::uint64_t opened_flow_count = 0;
};

/// A Translator with two VMs, behind one Backend. VM 0 has the ID 1 and the leases 1 to 4,
/// and VM 1 has the next ones. No timer runs unless the test says so.
class AgentUnderTest final : private nat::TranslatorSink {
 public:
  static constexpr std::uint16_t kLeasesPerVm = 4;

  AgentUnderTest(Backend backend, nat::GatewayConfig gateway,
                 std::uint32_t tunnel_mtu = kTunnelMtu);

  void send_from_vm(nat::VmIndex vm_index, Bytes packet);
  /// Like send_from_vm for a packet that the program has left to the daemon.
  void send_to_translator(nat::VmIndex vm_index, Bytes packet);
  void send_from_border(LeaseId lease_id, Bytes packet);
  std::vector<SentPacket> take_sent_packets() { return std::exchange(sent_packets_, {}); }
  /// Does the Translator's work that is due, and finishes the changes of tables.
  void run_timers();
  /// Returns null if the flow does not exist.
  flow::Flow* find_flow(nat::VmIndex vm_index, Endpoint client, Endpoint server,
                        IpProtocol protocol = IpProtocol::Tcp);
  /// Returns the records of both VMs that have `public_port`.
  std::vector<flow::Flow*> list_port_records(std::uint16_t public_port);
  /// Makes the last packet of that flow `age` old, if the flow exists. `age` may be negative.
  void set_flow_age(nat::VmIndex vm_index, Endpoint client, Endpoint server, Duration age,
                    IpProtocol protocol = IpProtocol::Tcp);
  /// Sends outbound packets straight to the router.
  void enable_direct_egress() const;

  const BpfObject& get_programs() const { return *fast_path->get_programs(); }
  const PinDirectory& get_pins() const { return pins_.value(); }
  const AgentMapSet& get_maps() const { return kernel_store_->get_maps(); }
  ProgramCounters read_program_counters() const {
    return get_maps().program_counters.sum_counters<ProgramCounters>();
  }
  BackendCounts count_backend_work() const {
    const Counters counters = get_programs().read_counters();
    return {counters.outbound.packets, counters.inbound.packets,
            read_program_counters().opened_flows};
  }
  EthernetGateway& get_gateway(nat::VmIndex vm_index) { return gateways_[vm_index]; }

 private:
  void send_to_vm(std::uint64_t port_handle, std::span<const std::uint8_t> packet) override;
  void send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) override;
  nat::TableStore& create_store(Backend backend);
  /// Returns nothing if the backend leaves `frame` to the Translator.
  std::optional<Frame> run_backend(const char* program_name, unsigned interface_index,
                                   const Frame& frame);
  void load_fast_path(std::uint32_t tunnel_mtu);

  std::optional<PinDirectory> pins_;
  std::optional<PinnedRegions> regions_;
  std::optional<KernelTableStore> kernel_store_;
  nat::HeapTableStore heap_store_;
  nat::TableStore& store_;
  std::vector<EthernetGateway> gateways_{2, {kVmAddress, kNextHop}};
  /// The Translator's own indexes of VMs 0 and 1.
  std::vector<nat::VmIndex> translator_indexes_;
  std::vector<SentPacket> sent_packets_;

 public:
  nat::Translator translator;
  std::optional<AgentFastPath> fast_path;
  /// With Backend::Vhost, it gets each packet in place of the programs.
  std::optional<VhostBackend> vhost;
};

}  // namespace blocknat::fastpath
