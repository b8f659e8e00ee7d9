#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "agent/nat/heap_table_store.h"
#include "agent/nat/translator.h"
#include "tests/packet/test_packets.h"

namespace blocknat::nat {

using namespace test_packets;

inline constexpr GatewayId kGatewayId{1};
/// Every VM has this address: only the attachment identifies it.
inline constexpr Ipv4Address kVmAddress{10, 0, 0, 5};
inline constexpr Endpoint kClient{kVmAddress, 40000};
inline constexpr Ipv4Address kPublicAddress{203, 0, 113, 1};
inline constexpr Endpoint kServer{{198, 51, 100, 1}, 443};
inline constexpr Endpoint kOtherServer{{198, 51, 100, 2}, 443};

/// How late a timeout or a hold may end at the default settings.
inline constexpr Duration kSweepDelay = 2100ms;

/// A packet for a VM. The fixture uses a VM's index as its port handle.
struct Delivery {
  std::uint64_t port_handle = 0;
  Bytes packet;
};

class RecordingSink : public TranslatorSink {
 public:
  void send_to_vm(std::uint64_t port_handle, std::span<const std::uint8_t> packet) override {
    deliveries.push_back({port_handle, {packet.begin(), packet.end()}});
  }
  void send_to_border(LeaseId /*lease_id*/, std::span<const std::uint8_t> packet) override {
    border_packets.emplace_back(packet.begin(), packet.end());
  }
  void record_flow_event(FlowEvent event, const FlowInfo& /*flow*/) override {
    events.push_back(event);
  }

  std::vector<Delivery> deliveries;
  std::vector<Bytes> border_packets;
  std::vector<FlowEvent> events;
};

/// Both endpoints' view of a TCP connection.
struct Connection {
  VmIndex vm_index = 0;
  Endpoint client = kClient;
  Endpoint server = kServer;
  Endpoint public_endpoint;
  /// The next sequence number of each endpoint. The client's wraps around early.
  std::uint32_t client_sequence = 0xffffff00;
  std::uint32_t server_sequence = 0x40000000;
  std::uint16_t window = 64000;
  Bytes client_syn_options;
  Bytes server_syn_options;
  /// What the translator added to the client's last segment.
  std::uint32_t sequence_shift = 0;
};

/// A translator with one gateway and one VM, and no lease.
class TranslatorTest : public testing::Test {
 protected:
  explicit TranslatorTest(bool is_shared = std::getenv("BLOCKNAT_TEST_SHARED_TABLES") != nullptr)
      : is_store_shared(is_shared) {
    reset_translator();
  }

  /// Starts again from the current `options` and `gateway`.
  void reset_translator();
  /// Replaces the translator as a restarted agent does, on the same store.
  void restart_translator();
  VmIndex add_vm();
  VmConfig make_vm_config(VmIndex vm_index) const {
    return {vm_ids.at(vm_index), kGatewayId, kVmAddress, vm_index};
  }
  void update_vm(const VmConfig& config);
  void remove_vm(VmIndex vm_index);
  void add_lease(const LeaseConfig& lease);
  /// Grants blocks to `owner`, by default `vm`. Returns the last of the new leases.
  LeaseConfig grant_blocks(std::uint32_t block_count, Ipv4Address address = kPublicAddress,
                           VmIndex owner = 0);
  /// Adds a VM with one block.
  VmIndex add_neighbor();
  void set_pool_status(const PoolStatus& status);
  void deny_grants() { set_pool_status({.is_grant_denied = true}); }
  VmDemand get_demand() { return translator->take_demands().at(0); }
  TranslatorCounters get_counters() const { return translator->get_counters(); }

  /// Calls handle_timeout at each of the translator's deadlines within `duration`.
  void advance_time(Duration duration);

  /// Return the translated packet, after checking its checksums, if it was forwarded without delay.
  std::optional<Bytes> send_outbound(VmIndex vm_index, Bytes bytes);
  std::optional<Delivery> send_inbound(Bytes bytes, LeaseId lease_id);
  /// Uses the newest lease of the packet's destination, as a border would.
  std::optional<Delivery> send_inbound(const Bytes& bytes);
  LeaseId find_lease(Endpoint public_endpoint) const;

  /// Sends a datagram, and returns its public endpoint if it was forwarded.
  std::optional<Endpoint> send_datagram(VmIndex vm_index, std::uint16_t port,
                                        Endpoint server = kServer);
  /// Sends datagrams from `count` new ports, and returns the public endpoints of those forwarded.
  std::vector<Endpoint> open_udp_flows(VmIndex vm_index, std::size_t count,
                                       Endpoint server = kServer);

  /// Send the endpoint's next segment, and return true if it was forwarded.
  bool send_from_client(Connection& connection, std::uint8_t flags, std::size_t payload_length = 0);
  bool send_from_server(Connection& connection, std::uint8_t flags, std::size_t payload_length = 0);
  Connection open_connection(Connection connection);
  void close_connection(Connection& connection);

  bool is_store_shared;
  TranslatorOptions options;
  GatewayConfig gateway{.id = kGatewayId};
  MonotonicTime current_time{1000s};
  RecordingSink sink;
  std::shared_ptr<TableStore> store;
  std::unique_ptr<Translator> translator;
  VmIndex vm = 0;
  std::map<VmIndex, VmId> vm_ids;
  std::map<Endpoint, LeaseId> leases_by_first_endpoint;
  std::uint64_t last_id = 0;
  std::uint16_t last_client_port = 0;
};

}  // namespace blocknat::nat
