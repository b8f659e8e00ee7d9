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
    constexpr std::size_t kPortCount = 4096;
    grant_blocks(kPortCount / 2 / block_size);
    grant_blocks(kPortCount / 2 / block_size, kSecondAddress);
    deny_grants();
    for (const Endpoint server : {kServer, kOtherServer}) {
      advance_time(100ms);
      const std::vector<Endpoint> endpoints = open_udp_flows(vm, kPortCount, server);
      EXPECT_EQ(std::set(endpoints.begin(), endpoints.end()).size(), kPortCount);
      EXPECT_TRUE(open_udp_flows(vm, 1, server).empty());
    }
    EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 2U);
  }
}

TEST_F(AllocationTest, GrowingTableStaysDenseAndRefusesNoFlow) {
  constexpr std::size_t kFlowsPerServer = 50;
  is_store_shared = false;
  reset_translator();
  grant_blocks(1);
  deny_grants();
  for (std::uint32_t server_count = 1; server_count <= 1000; ++server_count) {
    const Endpoint server{Ipv4Address(kServer.address.get_value() + server_count), 443};
    ASSERT_EQ(open_udp_flows(vm, kFlowsPerServer, server).size(), kFlowsPerServer);
    if (server_count >= 20) {
      ASSERT_LE(translator->get_memory_usage() / (server_count * kFlowsPerServer), 160U);
    }
  }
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

TEST_F(AllocationTest, VmUsesOnlyItsOwnBlocksAndSlices) {
  const VmIndex neighbor = add_vm();
  const VmIndex other_neighbor = add_vm();
  translator->set_control_plane_reachable(false, current_time);
  const LeaseConfig block = grant_blocks(1);
  add_lease({.id = LeaseId(1000),
             .gateway_id = kGatewayId,
             .address = kPublicAddress,
             .first_port = 4096,
             .vm_ids = {vm_ids[neighbor], VmId(), vm_ids[other_neighbor], VmId()}});

  for (const auto& [vm_index, first_port, port_count] :
       {std::tuple(vm, +block.first_port, 64), {neighbor, 4096, 16}, {other_neighbor, 4128, 16}}) {
    const std::vector<Endpoint> endpoints = open_udp_flows(vm_index, 100);
    ASSERT_EQ(endpoints.size(), port_count);
    EXPECT_EQ(std::ranges::min(endpoints).port, first_port);
    EXPECT_EQ(std::ranges::max(endpoints).port, first_port + port_count - 1);
    EXPECT_EQ(send_inbound(make_udp_packet(kServer, endpoints[0]))->port_handle, vm_index);
  }
}

TEST_F(AllocationTest, FloorSurvivesARecall) {
  grant_blocks(10);
  set_pool_status({.block_limit = 0});
  EXPECT_EQ(open_udp_flows(vm, 100).size(), 64U);
}

TEST_F(AllocationTest, ProtocolsUseTheSamePorts) {
  grant_blocks(1);
  deny_grants();
  EXPECT_EQ(open_udp_flows(vm, 65).size(), 64U);
  open_connection({vm});
  EXPECT_TRUE(send_outbound(vm, make_echo_packet({kVmAddress, kServer.address})));
}

TEST_F(AllocationTest, SendsFromAdditionalPrefixesUntilTheyAreRemoved) {
  grant_blocks(1);
  constexpr Endpoint kPod{{10, 9, 1, 7}, kClient.port};
  VmConfig config = make_vm_config(vm);
  config.additional_prefixes = {{Ipv4Address(10, 9, 0, 0).get_value(), 0xffff0000}};
  update_vm(config);
  Connection primary = open_connection({vm});
  Connection pod = open_connection({vm, kPod});
  EXPECT_FALSE(send_outbound(vm, make_udp_packet({{10, 8, 1, 7}, 1}, kServer)));

  update_vm(make_vm_config(vm));

  EXPECT_EQ(parse_valid_packet(sink.deliveries.at(0).packet).destination, kPod);
  EXPECT_FALSE(send_from_server(pod, kTcpAck, 10));
  EXPECT_TRUE(send_from_server(primary, kTcpAck, 10));
}

TEST_F(AllocationTest, SuspensionEndsFlowsAndRefusesNewOnes) {
  grant_blocks(1);
  Connection connection = open_connection({vm});
  VmConfig config = make_vm_config(vm);
  config.is_suspended = true;
  update_vm(config);
  EXPECT_EQ(sink.deliveries.size(), 1U);
  EXPECT_FALSE(send_from_client(connection, kTcpAck, 10));
  EXPECT_FALSE(send_datagram(vm, 1));
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmSuspended], 1U);
  update_vm(make_vm_config(vm));
  EXPECT_TRUE(send_datagram(vm, 1));
}

TEST_F(AllocationTest, RefusesDeniedDestinations) {
  gateway.denied_destinations = {{{0, 0}, 25, 25, static_cast<std::uint8_t>(IpProtocol::Tcp)},
                                 {{kOtherServer.address.get_value(), UINT32_MAX}, 0, 65535, 0}};
  reset_translator();
  grant_blocks(1);
  Connection mail{.vm_index = vm, .server = {kServer.address, 25}};
  EXPECT_FALSE(send_from_client(mail, kTcpSyn));
  EXPECT_FALSE(send_datagram(vm, 1, kOtherServer));
  EXPECT_EQ(get_counters().refusals[RefusalReason::DeniedDestination], 2U);
  EXPECT_TRUE(send_datagram(vm, 1, mail.server));
  open_connection({vm});
}

TEST_F(AllocationTest, ExemptionCancelsOnlyTheRegionsRules) {
  using enum flow::RuleKind;
  const auto match_ports = [](std::uint16_t first, std::uint16_t last, flow::RuleKind kind) {
    return flow::DeniedDestination{{0, 0}, first, last, 0, kind};
  };
  gateway.denied_destinations = {match_ports(1, 2, RegionDenial), match_ports(2, 6, Exemption),
                                 match_ports(3, 3, GatewayDenial), match_ports(4, 4, TenantDenial),
                                 match_ports(1, 5, TenantAllowance)};
  reset_translator();
  grant_blocks(1);
  for (std::uint16_t port = 1; port <= 7; ++port) {
    EXPECT_EQ(static_cast<bool>(send_datagram(vm, port, {kServer.address, port})),
              port == 2 || port == 5)
        << port;
  }
}

TEST_F(AllocationTest, RegionsRuleEndsAnIdleFlowThatTheGatewaysRuleHasKept) {
  grant_blocks(1);
  Connection connection = open_connection({vm});
  for (const flow::RuleKind kind : {flow::RuleKind::GatewayDenial, flow::RuleKind::RegionDenial}) {
    gateway.denied_destinations = {{{0, 0}, 0, 65535, 0, kind}};
    translator->set_gateway(gateway, current_time);
    advance_time(1s);
    EXPECT_EQ(send_from_server(connection, kTcpAck, 10), kind == flow::RuleKind::GatewayDenial);
  }
}

TEST_F(AllocationTest, OwnLimitOfAVmOutlastsAChangeOfItsGateway) {
  grant_blocks(1);
  VmConfig config = make_vm_config(vm);
  config.limits.max_connection_rate = 2;
  update_vm(config);
  gateway.max_connection_rate_per_vm = 100;
  translator->set_gateway(gateway, current_time);
  EXPECT_TRUE(send_datagram(vm, 1) && send_datagram(vm, 2));
  EXPECT_FALSE(send_datagram(vm, 3));
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmRateLimit], 1U);
}

TEST_F(AllocationTest, RefusesEverySynPastThePortLimitAndCountsItForTheVm) {
  gateway.max_ports_per_vm = 70;
  reset_translator();
  const VmIndex neighbor = add_neighbor();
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
  open_connection({neighbor});
  const std::vector<VmStatus> statuses = translator->list_vms();
  EXPECT_EQ(statuses[0].refusals[RefusalReason::VmPortLimit], 30U);
  EXPECT_EQ(statuses[1].refusals.get_total(), 0U);
}

TEST_F(AllocationTest, SliceCountsTowardThePortLimitWithItsOwnSize) {
  gateway.min_ports_per_vm = 16;
  gateway.max_ports_per_vm = 64;
  reset_translator();
  add_lease({.id = LeaseId(1000),
             .gateway_id = kGatewayId,
             .address = kPublicAddress,
             .first_port = 4096,
             .vm_ids = {vm_ids[vm], VmId(), VmId(), VmId()}});

  EXPECT_EQ(open_udp_flows(vm, 17).size(), 16U);
  EXPECT_EQ(get_counters().refusals.get_total(), 0U);
  advance_time(10ms);
  EXPECT_EQ(get_demand().required_block_count, 2U);

  grant_blocks(1);
  advance_time(10ms);
  open_udp_flows(vm, 100);
  advance_time(10ms);
  EXPECT_EQ(get_counters().live_flow_count, 64U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmPortLimit], 117U - 64U);
}

TEST_F(AllocationTest, PortLimitCountsOlderFlowsOfOnlyItsDestination) {
  gateway.min_ports_per_vm = 256;
  reset_translator();
  grant_blocks(4);
  ASSERT_EQ(open_udp_flows(vm, 70).size(), 70U);
  gateway.min_ports_per_vm = gateway.max_ports_per_vm = 80;
  translator->set_gateway(gateway, current_time);
  advance_time(1s);

  EXPECT_EQ(open_udp_flows(vm, 50).size(), 10U);
  for (std::uint16_t port = 1; port <= 100; ++port) {
    advance_time(1s);
    ASSERT_EQ(open_udp_flows(vm, 81, {kOtherServer.address, port}).size(), 80U) << port;
  }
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

TEST_F(AllocationTest, ReconnectsOnALiveFlowCountTowardTheRate) {
  gateway.max_connection_rate_per_vm = 10;
  reset_translator();
  grant_blocks(1);
  for (std::uint32_t count = 0; count < 10; ++count) {
    open_connection({.vm_index = vm, .client_sequence = count << 20});
  }
  Connection connection{vm};
  EXPECT_FALSE(send_from_client(connection, kTcpSyn));
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmRateLimit], 1U);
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

TEST_F(AllocationTest, FullFlowTableKeepsOldFlowsAndLeavesRoomForNeighbors) {
  options.max_flows = 90;
  reset_translator();
  const VmIndex neighbor = add_neighbor();
  grant_blocks(8);
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 200);
  EXPECT_EQ(endpoints.size(), 80U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::FlowTableFull], 120U);
  EXPECT_EQ(send_datagram(vm, 1), endpoints[0]);
  EXPECT_EQ(open_udp_flows(neighbor, 5).size(), 5U);
}

TEST_F(AllocationTest, ReportsUsageByPortAndDestination) {
  grant_blocks(2);
  open_udp_flows(vm, 70);
  open_udp_flows(vm, 5, kOtherServer);
  advance_time(kSweepDelay);
  EXPECT_EQ(translator->list_port_usage().at(0).leased_port_count, 128U);
  EXPECT_GE(translator->list_port_usage().at(0).used_port_count, 70U);
  EXPECT_LE(translator->list_port_usage().at(0).used_port_count, 75U);
  const std::vector<DestinationUsage> usages = translator->list_destination_usage(vm_ids.at(vm));
  ASSERT_EQ(usages.size(), 2U);
  for (const DestinationUsage& usage : usages) {
    EXPECT_EQ(usage.port_count, usage.remote == kServer ? 70U : 5U);
  }
}

TEST_F(TranslatorTest, OverloadLimitRefusesOnlyNewFlowsOfItsVm) {
  const VmIndex light_vm = add_neighbor();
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
  const VmId heavy_vm_id = translator->list_vms().front().config.id;
  translator->update_limits([&](const flow::VmState& state, flow::VmLimits& limits) {
    if (VmId(state.vm_id) == heavy_vm_id) {
      limits.overload_interval_ns = 1'000'000'000;
      limits.overload_end_ns = UINT64_MAX;
    }
  });
  EXPECT_EQ(translate_outbound(packets, current_time), 2U);
  for (std::size_t index = 0; index < packets.size(); ++index) {
    EXPECT_EQ(packets[index].should_forward, index != 1);
  }
  EXPECT_EQ(get_counters().refusals[RefusalReason::Overloaded], 1U);
  EXPECT_EQ(sink.deliveries.size(), 1U);
}

}  // namespace
}  // namespace blocknat::nat
