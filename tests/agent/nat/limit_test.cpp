// A limit refuses only what exceeds it now.

#include "agent/flow/table.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

class LimitTest : public TranslatorTest {
 protected:
  std::int32_t sum_flow_limits() const {
    std::int32_t sum = 0;
    for (const auto& [vm_index, vm_id] : vm_ids) {
      sum += store->find_state(vm_index)->max_live_count;
    }
    return sum;
  }
};

TEST_F(LimitTest, VmThatWasDeclaredOnAFullHostConnectsOnceTheHostHasRoom) {
  options.max_flows = 50;
  reset_translator();
  grant_blocks(1);
  ASSERT_EQ(open_udp_flows(vm, 60).size(), 50U);
  advance_time(kSweepDelay);
  const VmIndex neighbor = add_neighbor();
  advance_time(20s);
  ASSERT_TRUE(open_udp_flows(neighbor, 1).empty());
  advance_time(gateway.udp_timeout);
  EXPECT_EQ(open_udp_flows(neighbor, 40).size(), 40U);
}

TEST_F(LimitTest, VmsThatOpenFlowsInTurnStayWithinTheHostsLimit) {
  options.max_flows = 4000;
  options.min_bucket_count = 1024;
  reset_translator();
  grant_blocks(1);
  const VmIndex second = add_neighbor();
  const VmIndex quiet = add_neighbor();
  for (std::uint16_t port = 1; port <= 4000; ++port) {
    send_datagram(vm, 1, {kServer.address, static_cast<std::uint16_t>(1000 + port)});
    send_datagram(second, 1, {kServer.address, static_cast<std::uint16_t>(1000 + port)});
    // Kernel programs can reach these limits without the agent.
    ASSERT_LE(sum_flow_limits(), 4000);
  }
  EXPECT_GT(get_counters().live_flow_count, 3700U);
  EXPECT_EQ(open_udp_flows(quiet, 64).size(), 64U);
  EXPECT_LE(get_counters().live_flow_count, 4000U);
}

TEST_F(LimitTest, EveryVmThatQueriesFourServersAsksForAThousandPorts) {
  for (options.seed = 1; options.seed <= 100; ++options.seed) {
    reset_translator();
    grant_blocks(1);
    for (std::uint8_t server = 1; server <= 4; ++server) {
      ASSERT_EQ(get_demand().desired_block_count, 1U);
      ASSERT_EQ(open_udp_flows(vm, 2, {{198, 51, 100, server}, 53}).size(), 2U);
      advance_time(kSweepDelay);
    }
    ASSERT_EQ(get_demand().desired_block_count, 16U) << "seed=" << options.seed;
  }
}

TEST_F(LimitTest, EndedFlowsOfThePreviousGuestDoNotCountTowardThePortLimit) {
  gateway.max_ports_per_vm = 64;
  reset_translator();
  grant_blocks(1);
  ASSERT_EQ(open_udp_flows(vm, 64).size(), 64U);
  remove_vm(vm);
  update_vm(make_vm_config(vm));
  advance_time(kSweepDelay);
  ASSERT_EQ(get_demand().desired_block_count, 2U);
  // The first packet waits for the grant.
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  grant_blocks(1);
  EXPECT_EQ(sink.border_packets.size(), 1U);
  EXPECT_EQ(open_udp_flows(vm, 69).size(), 63U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmPortLimit], 6U);
  EXPECT_EQ(get_demand().desired_block_count, 2U);
}

TEST_F(LimitTest, RetriesAtThePortLimitCauseNoRefusalTowardOtherDestinations) {
  gateway.min_ports_per_vm = gateway.max_ports_per_vm = 256;
  options.min_bucket_count = 1024;
  reset_translator();
  grant_blocks(4);
  ASSERT_EQ(open_udp_flows(vm, 256).size(), 256U);
  ASSERT_TRUE(open_udp_flows(vm, 1000).empty());
  for (std::uint16_t port = 1000; port < 7000; ++port) {
    ASSERT_TRUE(send_datagram(vm, 1, {kOtherServer.address, port})) << "port=" << port;
  }
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
}

TEST_F(LimitTest, RetriesAtThePortLimitCauseNoRefusalTowardABusyDestinationWithTheSameCounter) {
  gateway.min_ports_per_vm = gateway.max_ports_per_vm = 256;
  options.min_bucket_count = 1024;
  reset_translator();
  grant_blocks(4);
  ASSERT_EQ(open_udp_flows(vm, 256).size(), 256U);
  const auto get_counter_index = [state = store->find_state(vm)](Endpoint server) {
    const flow::Key key{0, server.address.get_value(), 0, server.port, IpProtocol::Udp};
    return flow::compute_destination_hash(key, state->hash_seed)
        .get_bucket_index(state->tables.bucket_count);
  };
  Endpoint other_server{kOtherServer.address, 1000};
  while (get_counter_index(other_server) != get_counter_index(kServer)) {
    ++other_server.port;
  }
  ASSERT_TRUE(open_udp_flows(vm, 1000).empty());

  EXPECT_EQ(open_udp_flows(vm, 255, other_server).size(), 255U);
}

TEST_F(LimitTest, BurstOfConnectionsUsesEveryPortOfAnAddress) {
  constexpr std::uint32_t kPortCount = 64512;
  for (const std::uint32_t port_limit : {0U, kPortCount}) {
    gateway.min_ports_per_vm = kPortCount;
    gateway.max_ports_per_vm = port_limit;
    options.min_bucket_count = 32768;
    reset_translator();
    last_client_port = 0;
    grant_blocks(kPortCount / gateway.block_size);
    deny_grants();

    EXPECT_EQ(open_udp_flows(vm, kPortCount).size(), kPortCount) << "port_limit=" << port_limit;
    EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  }
}

}  // namespace
}  // namespace blocknat::nat
