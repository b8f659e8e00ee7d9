#include <gtest/gtest-spi.h>

#include <deque>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

using DemandTest = TranslatorTest;

TEST_F(DemandTest, RequestsTheFloorAheadOfNeedAndThenNeedsNoTimer) {
  EXPECT_TRUE(translator->has_control_update());
  EXPECT_EQ(get_demand().desired_block_count, 1U);
  grant_blocks(1);
  advance_time(10s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  EXPECT_EQ(translator->get_next_deadline(), kNoDeadline);
}

TEST_F(DemandTest, IdleVmWithoutAFloorReturnsItsLastBlock) {
  gateway.min_ports_per_vm = 0;
  reset_translator();
  EXPECT_EQ(get_demand().desired_block_count, 0U);
  EXPECT_FALSE(send_datagram(vm, 1));
  EXPECT_EQ(get_demand().desired_block_count, 1U);
  grant_blocks(1);
  advance_time(200s);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(DemandTest, ResolverAsksForAThousandPortsAndAClientDoesNot) {
  grant_blocks(1);
  for (std::uint8_t server = 1; server <= 8; ++server) {
    ASSERT_TRUE(send_datagram(vm, server, {{198, 51, 100, server}, 53}));
    advance_time(kSweepDelay);
    EXPECT_TRUE(server > 3 || get_demand().desired_block_count == 1);
  }
  EXPECT_EQ(get_demand().desired_block_count, 16U);
  set_pool_status({.is_under_pressure = true});
  EXPECT_EQ(get_demand().desired_block_count, 1U);
}

TEST_F(DemandTest, OnlyTcpWithoutDfAsksForIdentificationsAndOnlyWhileThePoolHasRoom) {
  grant_blocks(1);
  for (int index = 0; index < 2000; ++index) {
    ASSERT_TRUE(send_outbound(vm, clear_dont_fragment(make_udp_packet(kClient, kServer, 700))));
  }
  advance_time(10s);
  EXPECT_EQ(get_demand().desired_block_count, 1U);

  const Bytes payload(700);
  ASSERT_TRUE(send_outbound(
      vm, clear_dont_fragment(make_tcp_packet(
              {.source = kClient, .destination = kServer, .flags = kTcpSyn, .payload = payload}))));
  advance_time(1ms);
  EXPECT_EQ(get_demand().desired_block_count, 16U);
  set_pool_status({.is_under_pressure = true});
  EXPECT_EQ(get_demand().desired_block_count, 1U);
}

TEST_F(DemandTest, VmThatFragmentsForASmallPathMtuAsksForIdentifications) {
  grant_blocks(1);
  for (int index = 0; index < 1000; ++index) {
    for (const Bytes& fragment : make_fragments(make_udp_packet(kClient, kServer, 1400), 1280)) {
      send_outbound(vm, fragment);
    }
  }
  advance_time(kSweepDelay);
  EXPECT_GE(get_demand().desired_block_count, 10U);
}

TEST_F(DemandTest, VmInsideItsFloorAsksForNoHeadroomInAShortPool) {
  grant_blocks(1);
  set_pool_status({.is_under_pressure = true});
  for (std::uint16_t port = 1; port <= 60; ++port) {
    ASSERT_TRUE(send_datagram(vm, port));
    advance_time(100ms);
    ASSERT_EQ(get_demand().desired_block_count, 1U) << "port=" << port;
  }
  for (std::uint16_t port = 61; port <= 65; ++port) {
    send_datagram(vm, port);
  }
  advance_time(1ms);
  EXPECT_GE(get_demand().desired_block_count, 2U);
}

TEST_F(DemandTest, PendingDatagramsOfOneSocketShareOneMapping) {
  EXPECT_FALSE(send_outbound(vm, make_udp_packet(kClient, kServer, 10)));
  EXPECT_FALSE(send_outbound(vm, make_udp_packet(kClient, kServer, 20)));
  EXPECT_TRUE(get_demand().is_urgent);
  advance_time(400ms);
  grant_blocks(1);
  ASSERT_EQ(sink.border_packets.size(), 2U);
  EXPECT_EQ(parse_valid_packet(sink.border_packets[0]).source,
            parse_valid_packet(sink.border_packets[1]).source);
  EXPECT_LT(sink.border_packets[0].size(), sink.border_packets[1].size());
  EXPECT_TRUE(sink.deliveries.empty());
  EXPECT_EQ(get_demand().desired_block_count, 1U);
}

TEST_F(DemandTest, RefusesAPendingPacketAfterTheTimeout) {
  EXPECT_FALSE(send_datagram(vm, 1));
  advance_time(499ms);
  EXPECT_TRUE(sink.deliveries.empty());
  advance_time(21ms);
  EXPECT_EQ(get_transport_header<IcmpHeader>(sink.deliveries.at(0).packet).type,
            IcmpType::DestinationUnreachable);
  EXPECT_EQ(get_counters().refusals[RefusalReason::GrantTimeout], 1U);
}

TEST_F(DemandTest, WaitingSynIsNotRefusedAfterItsRetransmissionHasOpenedTheFlow) {
  grant_blocks(1);
  Connection connection;
  for (std::uint16_t port = 1; port <= 64; ++port) {
    connection = open_connection({vm, {kVmAddress, port}});
  }
  Connection waiting{vm};
  ASSERT_FALSE(send_from_client(waiting, kTcpSyn));
  close_connection(connection);
  open_connection({vm});

  deny_grants();

  EXPECT_TRUE(sink.deliveries.empty());
}

TEST_F(DemandTest, RefusesAtOnceWhenNoGrantCanArrive) {
  EXPECT_FALSE(send_datagram(vm, 1));
  translator->set_control_plane_reachable(false, current_time);
  EXPECT_FALSE(send_datagram(vm, 2));
  EXPECT_EQ(get_counters().refusals[RefusalReason::ControlPlaneDown], 2U);
  translator->set_control_plane_reachable(true, current_time);
  EXPECT_FALSE(send_datagram(vm, 3));
  deny_grants();
  EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 1U);
}

TEST_F(DemandTest, LightVmWaitsForABlockAboveTheShareLimit) {
  grant_blocks(1);
  set_pool_status({.block_limit = 1, .is_under_pressure = true, .light_vm_ports = 64});
  EXPECT_EQ(open_udp_flows(vm, 70).size(), 64U);
  EXPECT_EQ(get_demand().required_block_count, 2U);
  grant_blocks(1);
  EXPECT_EQ(sink.border_packets.size(), 6U);
  EXPECT_EQ(open_udp_flows(vm, 70).size(), 58U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 12U);
}

TEST_F(DemandTest, OneVmCannotFillThePendingQueue) {
  options.max_pending_packets = 100;
  reset_translator();
  open_udp_flows(vm, 200);
  EXPECT_EQ(get_counters().refusals[RefusalReason::PendingQueueFull], 150U);
  open_udp_flows(add_vm(), 10);
  EXPECT_EQ(get_counters().queued_packets, 60U);
}

TEST_F(DemandTest, StepFromIdleWaitsForNoGrant) {
  constexpr Duration kGrantLatency = 10ms;
  std::uint32_t requested_count = 1;
  grant_blocks(requested_count);
  std::deque<MonotonicTime> grant_times;
  for (int connection = 0; connection < 10000; ++connection) {
    advance_time(200us);
    for (; !grant_times.empty() && grant_times.front() <= current_time; grant_times.pop_front()) {
      grant_blocks(1);
    }
    ASSERT_EQ(open_udp_flows(vm, 1).size(), 1U) << connection;
    if (translator->has_control_update()) {
      for (const std::uint32_t desired = get_demand().desired_block_count;
           requested_count < desired; ++requested_count) {
        grant_times.push_back(current_time + kGrantLatency);
      }
    }
  }
  advance_time(200s);
  EXPECT_EQ(translator->list_leases().size(), 1U);
  EXPECT_EQ(translator->take_released_leases().size(), requested_count - 1 - grant_times.size());
}

TEST_F(DemandTest, UnderPressureReleasesWithinHalfASecondOfTheLastHold) {
  grant_blocks(10);
  open_udp_flows(vm, 640);
  set_pool_status({.is_under_pressure = true});
  advance_time(179s);
  while (get_counters().held_tuple_count != 0) {
    EXPECT_TRUE(translator->take_released_leases().empty());
    advance_time(1ms);
  }
  advance_time(500ms);
  EXPECT_EQ(translator->take_released_leases().size(), 9U);
}

TEST_F(DemandTest, KeepsSpareBlocksWhileTheControlPlaneIsDown) {
  grant_blocks(5);
  translator->set_control_plane_reachable(false, current_time);
  advance_time(600s);
  EXPECT_EQ(translator->list_leases().size(), 5U);
  translator->set_control_plane_reachable(true, current_time);
  advance_time(kSweepDelay);
  EXPECT_EQ(translator->list_leases().size(), 1U);
}

TEST_F(DemandTest, DrainingBlockKeepsItsFlowsAndGetsNoNewOnes) {
  LeaseConfig lease = grant_blocks(1);
  const Endpoint endpoint = *send_datagram(vm, 1);
  lease.state = LeaseState::Draining;
  add_lease(lease);
  EXPECT_GT(get_demand().desired_block_count, get_demand().leased_block_count);
  grant_blocks(1);
  EXPECT_NE(find_lease(*send_datagram(vm, 2)), lease.id);
  EXPECT_TRUE(send_inbound(make_udp_packet(kServer, endpoint)));
  advance_time(180s + kSweepDelay);
  EXPECT_EQ(translator->take_released_leases(), std::vector{ReleasedLease{lease.id}});
}

TEST_F(DemandTest, RecalledBlocksDrainUnderContinuousLoad) {
  grant_blocks(20);
  deny_grants();
  for (int second = 0; second < 600; ++second) {
    if (second == 200) {
      set_pool_status({.block_limit = 8, .is_under_pressure = true});
    }
    open_udp_flows(vm, second == 0 ? 1100 : 20);
    advance_time(1s);
  }
  EXPECT_LE(translator->list_leases().size(), 8U);
  EXPECT_GT(get_counters().live_flow_count + get_counters().held_tuple_count, 300U);
}

// An expected failure: the bug is open.
TEST_F(DemandTest, RemovedVmReleasesItsLeaseAfterTheReuseDelay) {
  grant_blocks(1);
  ASSERT_TRUE(send_datagram(vm, 1));
  remove_vm(vm);

  advance_time(60s + kSweepDelay);
  const std::size_t released_count = translator->take_released_leases().size();

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(released_count, 1U) << "N266", "N266");
  advance_time(120s);
  EXPECT_EQ(released_count + translator->take_released_leases().size(), 1U);
}

TEST_F(DemandTest, RemovedGatewayReleasesItsLeasesAfterTheHolds) {
  grant_blocks(1);
  ASSERT_TRUE(send_datagram(vm, 1));
  translator->remove_gateway(kGatewayId, current_time);
  advance_time(180s);
  EXPECT_EQ(translator->list_leases().size(), 1U);
  advance_time(kSweepDelay);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
  EXPECT_TRUE(translator->take_demands().empty());
}

}  // namespace
}  // namespace blocknat::nat
