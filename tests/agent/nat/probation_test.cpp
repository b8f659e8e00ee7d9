#include <algorithm>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Endpoint kStreamEndpoint{kPublicAddress, 2050};

class ProbationTest : public TranslatorTest {
 protected:
  ProbationTest() { add_lease(lease); }

  /// Sends one packet every 10 s from a peer of the block's previous holder.
  void run_stream(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10s) {
      EXPECT_FALSE(send_inbound(make_udp_packet(kServer, kStreamEndpoint)));
      advance_time(10s);
    }
  }

  void fill_stray_table() {
    for (std::uint32_t index = 0; index < 70'000; ++index) {
      const Endpoint scanner{Ipv4Address(0x0b000000 + index), 53};
      EXPECT_FALSE(send_inbound(make_udp_packet(scanner, kStreamEndpoint)));
    }
  }

  void expect_only_stream_tuple_is_held() {
    const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);
    EXPECT_EQ(endpoints.size(), 63U);
    EXPECT_EQ(std::ranges::count(endpoints, kStreamEndpoint), 0);
    run_stream(10s);
  }

  /// Grants the demand as a controller does: four spare probation blocks with each ready one.
  void grant_demand_with_spares() {
    const VmDemand demand = get_demand();
    for (auto count = demand.leased_block_count; count < demand.desired_block_count; ++count) {
      grant_blocks(1);
      add_probation_blocks(4);
    }
  }

  void add_probation_blocks(int block_count) {
    for (int index = 0; index < block_count; ++index) {
      lease.id = LeaseId(lease.id.get_value() + 1);
      lease.first_port = std::max(lease.first_port + 64, 32768);
      add_lease(lease);
    }
  }

  LeaseConfig lease{.id = LeaseId(1000),
                    .gateway_id = kGatewayId,
                    .address = kPublicAddress,
                    .first_port = 2048,
                    .vm_ids = {vm_ids.at(vm)},
                    .needs_probation = true};
};

TEST_F(ProbationTest, OnlyTcpUsesTheBlockBeforeReuseDelay) {
  set_pool_status({.lacks_ready_blocks = true});
  EXPECT_EQ(open_connection({vm}).public_endpoint.port / 64, lease.first_port / 64);
  advance_time(59'900ms);
  EXPECT_FALSE(send_datagram(vm, 1));
  EXPECT_EQ(get_counters().refusals[RefusalReason::BlockProbation], 1U);
  advance_time(kSweepDelay);
  EXPECT_EQ(open_udp_flows(vm, 64).size(), 64U);
}

TEST_F(ProbationTest, FullPoolIsNotTheReasonWhileEveryBlockIsInProbation) {
  deny_grants();
  EXPECT_FALSE(send_datagram(vm, 1));
  EXPECT_EQ(get_counters().refusals[RefusalReason::BlockProbation], 1U);
}

TEST_F(ProbationTest, RefusedUdpRequestsABoundedNumberOfBlocks) {
  set_pool_status({.lacks_ready_blocks = true});
  LeaseConfig next_lease = lease;
  for (int attempt = 0; attempt < 20; ++attempt) {
    EXPECT_FALSE(send_datagram(vm, 1));
    if (get_demand().desired_block_count > get_demand().leased_block_count) {
      next_lease.id = LeaseId(next_lease.id.get_value() + 1);
      next_lease.first_port += 64;
      add_lease(next_lease);
    }
  }
  EXPECT_EQ(get_demand().leased_block_count, 8U);
}

TEST_F(ProbationTest, UdpWaitsForAReadyBlock) {
  open_connection({vm});
  EXPECT_FALSE(send_datagram(vm, 1000));
  EXPECT_EQ(get_demand().required_block_count, 2U);
  EXPECT_FALSE(get_demand().is_tcp_only);
  const LeaseConfig ready_lease = grant_blocks(1);
  EXPECT_EQ(sink.border_packets.size(), 1U);
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);
  EXPECT_EQ(endpoints.size(), 63U);
  for (const Endpoint endpoint : endpoints) {
    EXPECT_EQ(find_lease(endpoint), ready_lease.id);
  }
}

TEST_F(ProbationTest, UdpGetsReadyBlocksAheadOfNeedBesideSpareBlocks) {
  grant_blocks(1);
  add_probation_blocks(20);
  for (std::uint16_t port = 1; port <= 400; ++port) {
    ASSERT_TRUE(send_datagram(vm, port)) << "port=" << port;
    advance_time(100ms);
    grant_demand_with_spares();
  }
  // 400 ports and their headroom take 8 blocks.
  EXPECT_LE(get_demand().leased_block_count, 21U + 1 + 7 * 5);
}

TEST_F(ProbationTest, SpareBlocksDoNotCountTowardThePortLimitOfUdp) {
  gateway.max_ports_per_vm = 256;
  translator->set_gateway(gateway, current_time);
  grant_blocks(1);
  for (std::uint16_t port = 1; port <= 256; ++port) {
    ASSERT_TRUE(send_datagram(vm, port)) << "port=" << port;
    advance_time(100ms);
    grant_demand_with_spares();
  }
  EXPECT_FALSE(send_datagram(vm, 257));
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmPortLimit], 1U);
  EXPECT_EQ(get_demand().leased_block_count, 2U + 3 * 5);
}

TEST_F(ProbationTest, WaitingDatagramBesideBusierTcpRequestsOneReadyBlock) {
  gateway.max_ports_per_vm = 256;
  translator->set_gateway(gateway, current_time);
  add_probation_blocks(9);
  for (std::uint16_t port = 1; port <= 200; ++port) {
    open_connection({.vm_index = vm, .client = {kVmAddress, port}});
    advance_time(50ms);
  }
  EXPECT_LE(get_demand().desired_block_count, 4U);

  EXPECT_FALSE(send_datagram(vm, 1));
  advance_time(100ms);
  EXPECT_EQ(get_demand().desired_block_count, 11U);
  EXPECT_EQ(get_demand().required_block_count, 11U);
  EXPECT_TRUE(get_demand().is_urgent);
  grant_demand_with_spares();

  EXPECT_EQ(sink.border_packets.size(), 1U);
  advance_time(100ms);
  EXPECT_LE(get_demand().desired_block_count, get_demand().leased_block_count);
}

TEST_F(ProbationTest, StreamsToSpareBlocksRequestNoReadyBlock) {
  grant_blocks(1);
  add_probation_blocks(4);
  advance_time(1s);
  for (std::uint16_t port = 32768; port != 32768 + 4 * 64; ++port) {
    EXPECT_FALSE(send_inbound(make_udp_packet(kServer, {kPublicAddress, port})));
    advance_time(10ms);
    ASSERT_LE(get_demand().desired_block_count, get_demand().leased_block_count) << "port=" << port;
  }
  advance_time(2 * kSweepDelay);
  EXPECT_LE(get_demand().desired_block_count, get_demand().leased_block_count);
}

TEST_F(ProbationTest, TupleOfAContinuingStreamIsNeverAllocated) {
  run_stream(300s);
  expect_only_stream_tuple_is_held();
}

TEST_F(ProbationTest, FullStrayTableKeepsRefreshingAKnownStream) {
  run_stream(70s);
  for (int round = 0; round < 3; ++round) {
    fill_stray_table();
    run_stream(30s);
  }
  expect_only_stream_tuple_is_held();
}

TEST_F(ProbationTest, UnrecordedStrayPacketRestartsTheProbation) {
  advance_time(50s);
  fill_stray_table();
  advance_time(59s);
  EXPECT_FALSE(send_datagram(vm, 1));
  advance_time(1s + kSweepDelay);
  EXPECT_TRUE(send_datagram(vm, 2));
}

TEST_F(ProbationTest, TimeWithoutBordersDoesNotCount) {
  translator->set_borders_reachable(false, current_time);
  advance_time(100s);
  translator->set_borders_reachable(true, current_time);
  advance_time(59s);
  EXPECT_FALSE(send_datagram(vm, 1));
}

TEST_F(ProbationTest, SpareBlockIsReleasedOnlyAfterItsProbation) {
  grant_blocks(1);
  advance_time(59s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(1s + kSweepDelay);
  advance_time(kSweepDelay);
  EXPECT_EQ(translator->list_leases().size(), 1U);
  remove_vm(vm);
  EXPECT_EQ(std::ranges::count(translator->take_released_leases(), ReleasedLease{lease.id}), 1);
}

TEST_F(ProbationTest, EarlyReleasePassesTheProbationOn) {
  advance_time(59s);
  remove_vm(vm);
  EXPECT_EQ(translator->take_released_leases(), (std::vector{ReleasedLease{lease.id, true}}));
}

TEST_F(ProbationTest, BlockIsNotReleasedDuringAStream) {
  run_stream(100s);
  remove_vm(vm);
  run_stream(300s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(gateway.udp_timeout + 50s + kSweepDelay);
  EXPECT_EQ(translator->take_released_leases(), std::vector{ReleasedLease{lease.id}});
}

TEST_F(ProbationTest, StreamToAnUnownedSlicePassesTheProbationOn) {
  reset_translator();
  lease.vm_ids = {VmId(), vm_ids.at(vm)};
  add_lease(lease);
  run_stream(100s);
  remove_vm(vm);
  EXPECT_EQ(translator->take_released_leases(), (std::vector{ReleasedLease{lease.id, true}}));
}

TEST_F(ProbationTest, StreamToAnUnownedSlicePassesTheProbationOnAfterARestart) {
  reset_translator();
  lease.vm_ids = {VmId(), vm_ids.at(vm)};
  add_lease(lease);
  run_stream(100s);
  restart_translator();
  run_stream(20s);
  remove_vm(vm);
  EXPECT_EQ(translator->take_released_leases(), (std::vector{ReleasedLease{lease.id, true}}));
}

TEST_F(ProbationTest, LateOwnerOfASliceDoesNotGetTheTupleOfAStream) {
  reset_translator();
  lease.vm_ids = {VmId(last_id + 1), vm_ids.at(vm)};
  add_lease(lease);
  run_stream(100s);
  const VmIndex late_vm = add_vm();
  ASSERT_EQ(vm_ids.at(late_vm), lease.vm_ids[0]);
  ASSERT_EQ(std::ranges::count(open_udp_flows(late_vm, 32), kStreamEndpoint), 0);
  restart_translator();
  ASSERT_EQ(std::ranges::count(open_udp_flows(late_vm, 32), kStreamEndpoint), 0);
  run_stream(100s);
  const std::vector<Endpoint> endpoints = open_udp_flows(late_vm, 32);
  EXPECT_EQ(endpoints.size(), 31U);
  EXPECT_EQ(std::ranges::count(endpoints, kStreamEndpoint), 0);
}

TEST_F(ProbationTest, OwnerThatFirstAttachesAfterARestartRepeatsTheProbation) {
  for (const std::size_t late_index : {0U, 1U}) {
    reset_translator();
    const VmId late_id(++last_id);
    lease.vm_ids = {vm_ids.at(vm), vm_ids.at(vm)};
    lease.vm_ids[late_index] = late_id;
    add_lease(lease);
    advance_time(100s);
    translator = std::make_unique<Translator>(options, *store, sink, current_time);
    translator->set_gateway(gateway, current_time);
    EXPECT_EQ(translator->add_vm(make_vm_config(vm), current_time), vm);
    const VmIndex late_vm =
        translator->add_vm({late_id, kGatewayId, kVmAddress}, current_time).value();
    translator->add_lease(lease, current_time);
    translator->finish_recovery(current_time);
    advance_time(50s);
    EXPECT_FALSE(send_datagram(late_vm, 1));
    advance_time(10s + kSweepDelay);
    EXPECT_TRUE(send_datagram(late_vm, 2));
  }
}

TEST_F(ProbationTest, ShorterReuseDelayOfTheNextGatewayDoesNotApply) {
  gateway.reuse_delay = 1s;
  reset_translator();
  LeaseConfig moved_lease = lease;
  moved_lease.vm_ids = {vm_ids.at(vm)};
  moved_lease.min_probation = 60s;
  add_lease(moved_lease);
  advance_time(50s);
  EXPECT_FALSE(send_datagram(vm, 1000));
  run_stream(100s);
  expect_only_stream_tuple_is_held();
}

TEST_F(ProbationTest, RestartRepeatsOnlyAnUnfinishedProbation) {
  run_stream(30s);
  restart_translator();
  run_stream(50s);
  EXPECT_FALSE(send_datagram(vm, 1));
  run_stream(20s);
  restart_translator();
  expect_only_stream_tuple_is_held();
}

}  // namespace
}  // namespace blocknat::nat
