#include <set>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Ipv4Address kSecondAddress{203, 0, 113, 2};

using AllocationTest = TranslatorTest;

TEST_F(AllocationTest, UsesEveryLeasedPortOnceForEachDestination) {
  for (const std::uint32_t block_size : {16, 32, 64, 256, 1024}) {
    SCOPED_TRACE(block_size);
    gateway.block_size = block_size;
    reset_translator();
    constexpr std::size_t kPortCount = 10240;
    grant_blocks(kPortCount / 2 / block_size);
    grant_blocks(kPortCount / 2 / block_size, kSecondAddress);
    deny_grants();
    for (const Endpoint server : {kServer, kOtherServer}) {
      const std::vector<Endpoint> endpoints = open_udp_flows(vm, kPortCount, server);
      EXPECT_EQ(std::set(endpoints.begin(), endpoints.end()).size(), kPortCount);
      EXPECT_TRUE(open_udp_flows(vm, 1, server).empty());
    }
    EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 2U);
  }
}

TEST_F(AllocationTest, CountsMoreTuplesThanAVmHasPorts) {
  gateway.udp_timeout = 1s;
  gateway.max_ports_per_vm = 70000;
  reset_translator();
  grant_blocks(1000);
  grant_blocks(1000, kSecondAddress);
  translator->set_control_plane_reachable(false, current_time);
  EXPECT_EQ(open_udp_flows(vm, 60000).size(), 60000U);
  advance_time(2s);
  EXPECT_EQ(open_udp_flows(vm, 11000).size(), 10000U);
  EXPECT_EQ(translator->list_destination_usage().at(0).port_count, 70000U);
  advance_time(62s);
  EXPECT_TRUE(translator->list_destination_usage().empty());
}

TEST_F(AllocationTest, ChoosesUniformlyInsideABlock) {
  grant_blocks(1);
  std::map<std::uint16_t, int> counts_by_port;
  for (std::uint16_t server_port = 1; server_port <= 6400; ++server_port) {
    ++counts_by_port[open_udp_flows(vm, 3, {kServer.address, server_port}).at(2).port];
  }
  EXPECT_EQ(counts_by_port.size(), 64U);
  for (const auto& [port, count] : counts_by_port) {
    EXPECT_NEAR(count, 100, 45) << port;
  }
}

TEST_F(AllocationTest, HeavyVmLeavesFloorsAndAReserveToItsNeighbours) {
  const VmIndex light_vm = add_vm();
  const VmIndex idle_vm = add_vm();
  grant_blocks(100);
  deny_grants();
  const std::size_t heavy_count = open_udp_flows(vm, 7000).size();
  const std::size_t light_count = open_udp_flows(light_vm, 7000).size();
  EXPECT_GT(heavy_count, 5800U);
  EXPECT_GT(light_count, 300U);
  EXPECT_EQ(open_udp_flows(idle_vm, 64).size(), 64U);
}

TEST_F(AllocationTest, FloorSurvivesARecall) {
  const VmIndex neighbour = add_vm();
  grant_blocks(10);
  open_udp_flows(vm, 500);
  translator->set_pool_status(kGatewayId, {.block_limit = 4}, current_time);
  EXPECT_TRUE(open_udp_flows(vm, 500).empty());
  EXPECT_EQ(open_udp_flows(neighbour, 64).size(), 64U);
}

TEST_F(AllocationTest, FloorSurvivesTheReleaseOfSpareBlocks) {
  const VmIndex neighbour = add_vm();
  grant_blocks(20);
  for (std::uint16_t port = 1; port <= 512; ++port) {
    open_connection({vm, {kVmAddress, port}});
  }
  open_udp_flows(vm, 1000, kOtherServer);
  deny_grants();
  advance_time(300s);
  EXPECT_EQ(translator->list_leases().size(), 10U);
  for (std::uint16_t port = 1; port <= 64; ++port) {
    open_connection({neighbour, {kVmAddress, port}});
  }
}

TEST_F(AllocationTest, KeepsAVmOnOneAddressWhileThatHasRoom) {
  grant_blocks(1);
  grant_blocks(1, kSecondAddress);
  grant_blocks(1);
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 129);
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    EXPECT_EQ(endpoints[index].address, index < 128 ? kPublicAddress : kSecondAddress);
  }
  EXPECT_EQ(send_datagram(vm, 1, kOtherServer)->address, kPublicAddress);
  EXPECT_EQ(open_connection({vm}).public_endpoint.address, kPublicAddress);
  const auto echo = send_outbound(vm, make_echo_packet({kVmAddress, kServer.address}));
  EXPECT_EQ(parse_valid_packet(echo.value()).source.address, kPublicAddress);
}

TEST_F(AllocationTest, RefusesEverySynPastThePortLimitAndCountsItForTheVm) {
  gateway.max_ports_per_vm = 70;
  reset_translator();
  const VmIndex neighbour = add_vm();
  grant_blocks(4);
  for (std::uint16_t port = 1; port <= 100; ++port) {
    Connection connection{vm, {kVmAddress, port}};
    ASSERT_EQ(send_from_client(connection, kTcpSyn), port <= 70);
    if (port > 70) {
      EXPECT_EQ(sink.deliveries.back().packet,
                make_tcp_packet({kServer, connection.client, 0, connection.client_sequence,
                                 kTcpRst | kTcpAck}));
    }
  }
  open_connection({neighbour});
  const std::vector<VmStatus> statuses = translator->list_vms();
  EXPECT_EQ(statuses[0].refusals[RefusalReason::VmPortLimit], 30U);
  EXPECT_EQ(statuses[1].refusals.get_total(), 0U);
}

TEST_F(AllocationTest, LimitsTheConnectionRate) {
  gateway.max_connection_rate_per_vm = 10;
  reset_translator();
  grant_blocks(1);
  EXPECT_EQ(open_udp_flows(vm, 20).size(), 10U);
  advance_time(500ms);
  EXPECT_EQ(open_udp_flows(vm, 20).size(), 5U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmRateLimit], 25U);
}

TEST_F(AllocationTest, LoweringLimitsBreaksNoFlow) {
  grant_blocks(4);
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 200);
  gateway.min_ports_per_vm = 4;
  gateway.max_flows_per_vm = 8;
  translator->set_gateway(gateway, current_time);
  advance_time(10s);
  for (const Endpoint endpoint : endpoints) {
    EXPECT_TRUE(send_inbound(make_udp_packet(kServer, endpoint)));
  }
  EXPECT_TRUE(open_udp_flows(vm, 1, kOtherServer).empty());
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmFlowLimit], 1U);
  advance_time(200s);
  EXPECT_EQ(open_udp_flows(vm, 20).size(), 8U);
}

TEST_F(AllocationTest, FullFlowTableKeepsOldFlowsAndLeavesRoomForNeighbours) {
  options.max_flows = 90;
  reset_translator();
  const VmIndex neighbour = add_vm();
  grant_blocks(8);
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 200);
  EXPECT_EQ(endpoints.size(), 80U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::FlowTableFull], 120U);
  EXPECT_EQ(send_datagram(vm, 1), endpoints[0]);
  EXPECT_EQ(open_udp_flows(neighbour, 5).size(), 5U);
}

TEST_F(AllocationTest, ReportsUsageByPortAndDestination) {
  grant_blocks(2);
  open_udp_flows(vm, 70);
  open_udp_flows(vm, 5, kOtherServer);
  EXPECT_EQ(translator->list_port_usage().at(0).leased_port_count, 128U);
  EXPECT_EQ(translator->list_port_usage().at(0).used_port_count, 70U);
  const std::vector<DestinationUsage> usages = translator->list_destination_usage();
  ASSERT_EQ(usages.size(), 2U);
  for (const DestinationUsage& usage : usages) {
    EXPECT_EQ(usage.port_count, usage.remote == kServer ? 70U : 5U);
  }
}

TEST_F(TranslatorTest, OverloadRefusesOnlyNewFlowsAboveTheFloor) {
  const VmIndex light_vm = add_vm();
  grant_blocks(4);
  ASSERT_EQ(open_udp_flows(vm, gateway.min_ports_per_vm).size(), gateway.min_ports_per_vm);
  const std::array<std::pair<VmIndex, std::uint16_t>, 4> sockets{
      {{vm, 5000}, {vm, 5001}, {vm, last_client_port}, {light_vm, 5000}}};
  std::array<Bytes, 4> buffers;
  std::array<Packet, 4> packets;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    buffers[index] = make_udp_packet({kVmAddress, sockets[index].second}, kServer);
    packets[index] = {.translator = translator.get(),
                      .data = buffers[index].data(),
                      .length = static_cast<std::uint32_t>(buffers[index].size()),
                      .vm_index = sockets[index].first};
  }
  EXPECT_EQ(translate_outbound(packets, current_time, 1), 2U);
  for (std::size_t index = 0; index < packets.size(); ++index) {
    EXPECT_EQ(packets[index].should_forward, index != 1);
  }
  EXPECT_EQ(get_counters().refusals[RefusalReason::Overloaded], 1U);
  EXPECT_EQ(sink.deliveries.size(), 1U);
}

}  // namespace
}  // namespace blocknat::nat
