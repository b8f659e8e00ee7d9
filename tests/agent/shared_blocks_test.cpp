// The blocks that an agent of release 0.1.0 shared among its VMs, in a pool without a free block.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "packet/build.h"
#include "packet/checksum.h"
#include "protocol/translator_snapshot.pb.h"
#include "tests/agent/agent_harness.h"

namespace blocknat::agent {
namespace {

using Snapshot = proto::TranslatorSnapshot;

constexpr VmId kOtherVmId{12};
constexpr std::uint16_t kFirstPort = 1024 + 64;

class SharedBlocksTest : public testing::Test, public AgentHarness {
 protected:
  /// The VMs have the indexes 1 and 2, and share the lease 1.
  SharedBlocksTest() {
    proto::Vm& other_vm = *committed.mutable_config()->add_vms() = committed.config().vms(0);
    other_vm.set_attachment_id(kOtherVmId.get_value());
    other_vm.set_interface("vnet1");
    snapshot_.set_format_version(1);
    for (const proto::Vm& declared : committed.config().vms()) {
      Snapshot::Vm& vm = *snapshot_.add_vms();
      vm.set_index(snapshot_.vms_size());
      vm.set_vm_id(declared.attachment_id());
      vm.set_gateway_id(kGatewayId);
      vm.set_address(kVmAddress.get_value());
      committed.add_denied_vm_ids(declared.attachment_id());
    }
    Snapshot::Pool& pool = *snapshot_.add_pools();
    pool.set_gateway_id(kGatewayId);
    pool.set_block_size(64);
    pool.set_min_ports_per_vm(16);
    pool.set_udp_timeout_ms(to_milliseconds(kUdpTimeout));
    Snapshot::Block& block = *pool.add_blocks();
    block.set_lease_id(1);
    block.set_address(kPublicAddress.get_value());
    block.set_first_port(kFirstPort);
    start_with_lease();
  }

  static void set_tuple(Snapshot::Tuple& tuple, std::uint32_t vm_index, std::uint16_t port) {
    tuple.set_lease_id(1);
    tuple.set_public_port(port);
    tuple.set_protocol(static_cast<std::uint32_t>(IpProtocol::Udp));
    tuple.set_remote_address(kServer.address.get_value());
    tuple.set_remote_port(kServer.port);
    tuple.set_vm_index(vm_index);
  }

  static TunneledPacket make_request(std::uint16_t port) {
    return {.lease_id = LeaseId(1), .public_endpoint = {kPublicAddress, port}};
  }

  /// Gives the second VM a flow on the first VM's half of the block.
  void add_flow_of_other_vm() {
    Snapshot::Flow& flow = *snapshot_.add_flows();
    set_tuple(*flow.mutable_tuple(), 2, kFirstPort);
    flow.set_state(Snapshot::Flow::ESTABLISHED);
  }

  void upgrade_agent() {
    proto::HandoverHost old_checkpoint = checkpoint;
    for (proto::Lease* lease :
         {committed.mutable_leases(0), old_checkpoint.mutable_view()->mutable_leases(0)}) {
      lease->clear_vm_ids();
      lease->set_needs_probation(snapshot_.pools(0).blocks(0).probation_duration_ms() != 0);
    }
    *old_checkpoint.add_leases()->mutable_lease() = committed.leases(0);
    old_checkpoint.set_translator(snapshot_.SerializeAsString());
    start_process();
    checkpoint = old_checkpoint;
    ASSERT_TRUE(resume_process());
    advance_time(10ms);
  }

  /// Tries 64 new flows, and returns the public ports of those that open.
  std::set<std::uint16_t> open_flows(VmId vm_id) {
    std::set<std::uint16_t> ports;
    for (int index = 0; index < 64; ++index) {
      if (const auto request = send_request(++last_source_port_, vm_id)) {
        ports.insert(request->public_endpoint.port);
      }
      advance_time(1ms);
    }
    return ports;
  }

  void run_stream(std::uint16_t port, Duration duration, std::optional<VmId> expected_vm_id) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      const bool is_delivered = send_reply(make_request(port));
      ASSERT_EQ(is_delivered ? std::optional(vm_packets.back().first) : std::nullopt,
                expected_vm_id);
      advance_time(1s);
    }
  }

  void grant_own_blocks() {
    add_lease(2);
    add_lease(3);
    committed.mutable_leases(2)->set_vm_ids(0, kOtherVmId.get_value());
    commit();
  }

  Snapshot snapshot_;
  std::uint16_t last_source_port_ = 1;
};

TEST_F(SharedBlocksTest, EachVmKeepsItsOwnPortsAcrossRestarts) {
  upgrade_agent();
  for (int successor = 0; successor < 2; ++successor) {
    const std::set<std::uint16_t> ports = open_flows(kVmId);
    const std::set<std::uint16_t> other_ports = open_flows(kOtherVmId);
    ASSERT_EQ(ports.size(), 32U);
    ASSERT_EQ(other_ports.size(), 32U);
    EXPECT_LT(*ports.rbegin(), *other_ports.begin());
    advance_time(60s);
    ASSERT_TRUE(resume_process());
    advance_time(10ms);
  }
}

TEST_F(SharedBlocksTest, TupleOfAnotherVmIsFreeOnlyAfterItsFlowAndHold) {
  add_flow_of_other_vm();
  upgrade_agent();
  for (int successor = 0; successor < 2; ++successor) {
    run_stream(kFirstPort, 20s, kOtherVmId);
    EXPECT_EQ(*open_flows(kVmId).begin(), kFirstPort + 1);
    ASSERT_TRUE(resume_process());
  }
  advance_time(20s);
  EXPECT_EQ(*open_flows(kVmId).begin(), kFirstPort);
}

TEST_F(SharedBlocksTest, ReplyReachesAFlowOnThePortsOfAnotherVmOfTheSameBlock) {
  Snapshot::Flow& flow = *snapshot_.add_flows();
  set_tuple(*flow.mutable_tuple(), 1, kFirstPort + 32);
  flow.set_state(Snapshot::Flow::ESTABLISHED);
  add_flow_of_other_vm();
  upgrade_agent();
  run_stream(kFirstPort + 32, 1s, kVmId);
  run_stream(kFirstPort, 1s, kOtherVmId);
}

TEST_F(SharedBlocksTest, PeerOfAHoldOrOfAProbationReachesNoVm) {
  set_tuple(*snapshot_.add_holds()->mutable_tuple(), 2, kFirstPort);
  snapshot_.mutable_pools(0)->mutable_blocks(0)->set_probation_duration_ms(2000);
  Snapshot::Stray& stray = *snapshot_.add_strays();
  stray.set_key_addresses(std::uint64_t{kPublicAddress.get_value()} << 32U |
                          kServer.address.get_value());
  stray.set_key_ports_and_protocol(std::uint64_t{17} << 32U | (kFirstPort + 1U) << 16U |
                                   kServer.port);
  upgrade_agent();
  EXPECT_EQ(*open_flows(kVmId).begin(), kFirstPort + 2);
  run_stream(kFirstPort, 20s, std::nullopt);
  EXPECT_EQ(*open_flows(kVmId).begin(), kFirstPort + 1);
}

TEST_F(SharedBlocksTest, UnfinishedProbationStartsAgain) {
  Snapshot::Block& block = *snapshot_.mutable_pools(0)->mutable_blocks(0);
  block.set_probation_duration_ms(2000);
  block.set_probation_ms(1);
  for (auto& [endpoint, reply] : border_replies) {
    reply.revision = {1, 100};
  }
  upgrade_agent();
  EXPECT_TRUE(open_flows(kVmId).empty());
  run_stream(kFirstPort, 20s, std::nullopt);
  const std::set<std::uint16_t> ports = open_flows(kVmId);
  ASSERT_FALSE(ports.empty());
  EXPECT_EQ(*ports.begin(), kFirstPort + 1);
}

TEST_F(SharedBlocksTest, BlockIsReleasedWhenTheVmsHaveTheirOwn) {
  upgrade_agent();
  advance_time(60s);
  EXPECT_EQ(reports.back().demands_size(), 2);
  EXPECT_TRUE(reports.back().released_leases().empty());
  grant_own_blocks();
  advance_time(2s);
  ASSERT_EQ(reports.back().released_leases_size(), 1);
  EXPECT_FALSE(reports.back().released_leases(0).needs_probation());
}

TEST_F(SharedBlocksTest, ScanKeepsNoBlockButGivesItAProbation) {
  upgrade_agent();
  grant_own_blocks();
  run_stream(kFirstPort + 7, 20s, std::nullopt);
  ASSERT_EQ(reports.back().released_leases_size(), 1);
  EXPECT_TRUE(reports.back().released_leases(0).needs_probation());
}

/// Both VMs keep a flow on the shared block, and get their own blocks on another address.
class SharedIdentificationsTest : public SharedBlocksTest {
 protected:
  static constexpr std::uint16_t kSourcePort = 4000;

  SharedIdentificationsTest() {
    for (const std::uint32_t vm_index : {1, 2}) {
      Snapshot::Flow& flow = *snapshot_.add_flows();
      set_tuple(*flow.mutable_tuple(), vm_index, kFirstPort + vm_index);
      flow.set_private_port(kSourcePort);
      flow.set_state(Snapshot::Flow::ESTABLISHED);
    }
    upgrade_agent();
    add_lease(2);
    add_lease(3);
    committed.mutable_leases(2)->set_vm_ids(0, kOtherVmId.get_value());
    for (const int index : {1, 2}) {
      committed.mutable_leases(index)->set_address(kPublicAddress.get_value() + 1);
    }
    commit();
    advance_time(500ms);
  }

  /// Sends a datagram without DF, and returns its header as the agent has left it.
  Ipv4Header send_datagram(VmId vm_id, std::size_t payload_size) {
    std::array<std::uint8_t, 4000> buffer{};
    const std::array packets = {build_udp_packet(buffer, {kVmAddress, kSourcePort}, kServer,
                                                 std::vector<std::uint8_t>(payload_size))};
    auto& ip = view_header<Ipv4Header>(packets[0].data());
    ip.fragmentation.set(0);
    fill_ipv4_checksum(packets[0].data());
    core->handle_device_packets(vm_id, packets, current_time);
    return ip;
  }
};

TEST_F(SharedIdentificationsTest, VmsUseTheirBorrowedPorts) {
  std::map<std::uint16_t, VmId> senders;
  for (const VmId vm_id : {kVmId, kOtherVmId}) {
    for (int count = 0; count < 64; ++count) {
      const Ipv4Header ip = send_datagram(vm_id, 700);
      ASSERT_EQ(ip.source.get(), kPublicAddress.get_value());
      ASSERT_FALSE(ip.has_dont_fragment());
      ASSERT_EQ(senders.try_emplace(ip.identification.get(), vm_id).first->second, vm_id);
    }
  }
  EXPECT_EQ(senders.size(), 64U);
}

TEST_F(SharedIdentificationsTest, VmWithoutOwnPortsOnTheAddressSendsNoFragments) {
  // A successor does not know the ranges that were closed.
  ASSERT_TRUE(resume_process());
  advance_time(10ms);
  const Ipv4Header ip = send_datagram(kVmId, 700);
  EXPECT_EQ(ip.source.get(), kPublicAddress.get_value());
  EXPECT_TRUE(ip.has_dont_fragment());

  vm_packets.clear();
  EXPECT_EQ(send_datagram(kVmId, 3000).source.get(), kVmAddress.get_value());
  ASSERT_EQ(vm_packets.size(), 1U);
  EXPECT_EQ(vm_packets[0].second.at(sizeof(Ipv4Header) + 1), kIcmpFragmentationNeeded);
}

}  // namespace
}  // namespace blocknat::agent
