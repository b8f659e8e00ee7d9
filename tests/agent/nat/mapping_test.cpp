// `mapping: endpoint_independent`: one public port for each UDP socket.

#include "agent/flow/mapping.h"

#include <set>

#include "agent/nat/vm.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr std::uint16_t kSocketPort = 50000;

constexpr Endpoint make_peer(std::uint32_t index) {
  return {Ipv4Address(Ipv4Address(198, 19, 0, 1).get_value() + index), 4000};
}

class MappingTest : public TranslatorTest {
 protected:
  MappingTest() { set_mapping(true); }

  void set_mapping(bool is_independent) {
    gateway.has_endpoint_independent_mapping = is_independent;
    translator->set_gateway(gateway, current_time);
    advance_time(0s);
  }

  /// Sends from the socket with kSocketPort.
  Endpoint send_to_peer(std::uint32_t index) {
    return send_datagram(vm, kSocketPort, make_peer(index)).value();
  }

  /// Keeps that socket's flow to one peer live.
  void send_keepalives(std::uint32_t index, Duration duration, Duration interval = 25s) {
    for (Duration elapsed{}; elapsed < duration; elapsed += interval) {
      send_inbound(make_udp_packet(make_peer(index), send_to_peer(index)));
      advance_time(interval);
    }
  }

  /// Sends from `count` new sockets, each to a peer of its own. Returns the endpoints that they
  /// got.
  std::set<Endpoint> open_sockets(std::uint32_t count) {
    std::set<Endpoint> endpoints;
    for (std::uint32_t index = 0; index < count; ++index) {
      for (const Endpoint endpoint : open_udp_flows(vm, 1, make_peer(1000 + last_client_port))) {
        EXPECT_TRUE(endpoints.insert(endpoint).second) << to_string(endpoint);
      }
    }
    return endpoints;
  }

  void hold_tuples(Endpoint first_endpoint, std::uint64_t port_bits, Endpoint remote) {
    const LongHold hold{first_endpoint, port_bits, static_cast<std::uint8_t>(IpProtocol::Udp),
                        remote,         0,         1h};
    translator->import_long_holds({&hold, 1}, current_time);
    advance_time(0s);
  }

  std::int32_t count_records() const { return store->find_state(vm)->record_count; }
};

TEST_F(MappingTest, SocketKeepsItsPortWhileItsTableGrows) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  for (std::uint32_t index = 1; index < 3000; ++index) {
    ASSERT_EQ(send_to_peer(index), endpoint) << "index=" << index;
    advance_time(kSliceInterval);
  }
  EXPECT_EQ(get_counters().live_flow_count, 3000U);
  EXPECT_EQ(get_counters().created_flows, 3000U);
  EXPECT_LT(get_demand().desired_block_count * gateway.block_size, 3000U / 4);
}

TEST_F(MappingTest, OnlyAContactedPeerReachesTheSocket) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  for (const Endpoint stranger : {make_peer(1), Endpoint{make_peer(0).address, 4001}, Endpoint()}) {
    EXPECT_FALSE(send_inbound(make_udp_packet(stranger, endpoint))) << to_string(stranger);
  }
  EXPECT_TRUE(sink.border_packets.empty());

  // The peer's early packet has not spoiled the tuple.
  EXPECT_EQ(send_to_peer(1), endpoint);
  const Delivery delivery = send_inbound(make_udp_packet(make_peer(1), endpoint)).value();
  EXPECT_EQ(parse_valid_packet(delivery.packet).destination, (Endpoint{kVmAddress, kSocketPort}));
}

TEST_F(MappingTest, PacketWithTheKeyOfAMappingIsNotForwarded) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  const auto make_key_packet = [](Endpoint source, Endpoint destination) {
    return edit_ipv4_header(make_udp_packet(source, destination),
                            [](Ipv4Header& ip) { ip.protocol = flow::kMappingProtocol; });
  };

  EXPECT_FALSE(send_outbound(vm, make_key_packet({kVmAddress, kSocketPort}, {})));
  EXPECT_FALSE(send_inbound(make_key_packet({}, endpoint), find_lease(endpoint)));
  EXPECT_EQ(get_counters().parse_failures[ParseStatus::UnsupportedProtocol], 2U);
}

TEST_F(MappingTest, MappingIsNeitherListedNorLoggedNorLimitedAsAFlow) {
  gateway.flow_log = true;
  gateway.max_flows_per_vm = 1;
  gateway.denied_destinations = {{.prefix = {make_peer(0).address.get_value(), UINT32_MAX},
                                  .last_port = UINT16_MAX,
                                  .kind = flow::RuleKind::TenantAllowance}};
  set_mapping(true);
  grant_blocks(1);
  send_to_peer(0);
  advance_time(10s);

  int flow_count = 0;
  translator->visit_flows([&](const FlowInfo& /*flow*/) { return ++flow_count; });
  EXPECT_EQ(flow_count, 1);
  EXPECT_EQ(count_records(), 2);
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
  EXPECT_FALSE(send_datagram(vm, kSocketPort, make_peer(1)));
  advance_time(200s);
  EXPECT_EQ(sink.events, (std::vector{FlowEvent::Created, FlowEvent::IdleTimeout}));
  EXPECT_EQ(count_records(), 0);
}

TEST_F(MappingTest, VmWithoutAFreePortRefusesOnlyNewSockets) {
  grant_blocks(1);
  deny_grants();
  const Endpoint endpoint = send_to_peer(0);

  EXPECT_EQ(open_sockets(70).size(), 63U);

  EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 7U);
  EXPECT_EQ(send_to_peer(1), endpoint);
  EXPECT_EQ(open_udp_flows(vm, 64, {kServer.address, 53}).size(), 64U);
  open_connection({.vm_index = vm});
}

TEST_F(MappingTest, SocketsRaiseTheDemandAndReturnTheirBlocks) {
  grant_blocks(1);
  std::uint32_t leased_count = 1;
  std::set<Endpoint> endpoints;
  for (int step = 0; step < 300; ++step) {
    endpoints.merge(open_sockets(10));
    advance_time(10ms);
    for (; leased_count < get_demand().desired_block_count; ++leased_count) {
      grant_blocks(1);
    }
  }
  EXPECT_EQ(endpoints.size(), 3000U);
  EXPECT_EQ(get_counters().refusals.get_total(), 0U);

  advance_time(220s);
  EXPECT_EQ(translator->take_released_leases().size(), leased_count - 1);
}

TEST_F(MappingTest, MappingLastsAsLongAsAnyFlowOfItsSocket) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  advance_time(100s);
  send_keepalives(1, 1h);
  EXPECT_EQ(send_to_peer(2), endpoint);

  advance_time(gateway.udp_timeout + 2 * kSweepDelay);
  deny_grants();
  EXPECT_EQ(open_sockets(64).size(), 64U);
}

TEST_F(MappingTest, MappingEndsAfterTheClockHasWrappedAround) {
  gateway.udp_timeout = 24h;
  gateway.reuse_delay = gateway.icmp_timeout = gateway.tcp_transitory_timeout = 1h;
  set_mapping(true);
  grant_blocks(1);
  deny_grants();
  send_keepalives(0, 26 * 24h, 12h);
  advance_time(13h);
  EXPECT_EQ(open_sockets(64).size(), 64U);
}

TEST_F(MappingTest, MappingSurvivesARestart) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  restart_translator();
  advance_time(60s);
  EXPECT_EQ(send_to_peer(1), endpoint);
  EXPECT_EQ(count_records(), 3);
}

TEST_F(MappingTest, AbandonedClaimOfAMappingIsHeldAndThenRemoved) {
  grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  const FlowTables& tables = translator->find_vm(vm)->get_tables();
  flow::Context context = tables.make_context();
  context.key = {kVmAddress.get_value(), 0, kSocketPort, 0, flow::kMappingProtocol};
  ASSERT_TRUE(flow::find_flow<flow::Direction::Outbound>(context, tables.get_state()));
  flow::find_record(context, context.slot)->control.state = FlowState::Claimed;
  advance_time(10s);

  EXPECT_NE(send_to_peer(1), endpoint);
  advance_time(200s);
  EXPECT_EQ(count_records(), 0);
  EXPECT_EQ(translator->get_long_holds().get_holds().get_hold_count(), 0U);
}

TEST_F(MappingTest, HeldTupleMovesOnlyItsOwnFlowToAnotherPort) {
  const LeaseConfig lease = grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  hold_tuples({kPublicAddress, lease.first_port}, std::uint64_t{1} << endpoint.port % 64,
              make_peer(1));

  EXPECT_NE(send_to_peer(1), endpoint);

  EXPECT_FALSE(send_inbound(make_udp_packet(make_peer(1), endpoint)));
  EXPECT_EQ(send_to_peer(2), endpoint);
  EXPECT_EQ(get_counters().unmapped_flows, 1U);
}

TEST_F(MappingTest, NewMappingAvoidsThePortsThatAreHeldTowardItsFirstPeer) {
  const LeaseConfig lease = grant_blocks(1);
  hold_tuples({kPublicAddress, lease.first_port}, UINT64_MAX - 1, make_peer(0));

  EXPECT_EQ(send_to_peer(0).port, lease.first_port);
  EXPECT_EQ(send_to_peer(1).port, lease.first_port);
}

TEST_F(MappingTest, NextGuestInheritsNoMappingAndNoPeer) {
  grant_blocks(1);
  deny_grants();
  const Endpoint endpoint = send_to_peer(0);
  remove_vm(vm);
  update_vm(make_vm_config(vm));

  EXPECT_EQ(open_sockets(64).size(), 64U);
  for (std::uint16_t port = 1; port <= 64; ++port) {
    EXPECT_NE(send_datagram(vm, port, make_peer(0)), endpoint);
  }
  EXPECT_FALSE(send_inbound(make_udp_packet(make_peer(0), endpoint)));
}

TEST_F(MappingTest, DrainingBlockServesItsMappingsAndKeepsTheirHolds) {
  LeaseConfig lease = grant_blocks(1);
  const Endpoint endpoint = send_to_peer(0);
  const LeaseConfig other_lease = grant_blocks(1);
  lease.state = LeaseState::Draining;
  add_lease(lease);
  hold_tuples({kPublicAddress, lease.first_port}, UINT64_MAX, make_peer(2));
  advance_time(100s);

  EXPECT_EQ(send_to_peer(1), endpoint);
  EXPECT_EQ(find_lease(send_to_peer(2)), other_lease.id);
  EXPECT_EQ(find_lease(*open_sockets(1).begin()), other_lease.id);
  advance_time(gateway.udp_timeout + gateway.reuse_delay - 1s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(3 * kSweepDelay);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(MappingTest, SocketOfAWithdrawnBlockGetsAnotherMapping) {
  const LeaseConfig lease = grant_blocks(1);
  send_to_peer(0);
  const LeaseConfig other_lease = grant_blocks(1);
  translator->withdraw_lease(lease.id, current_time);
  advance_time(0s);

  const Endpoint endpoint = send_to_peer(1);
  EXPECT_EQ(find_lease(endpoint), other_lease.id);
  EXPECT_EQ(send_to_peer(0), endpoint);
}

TEST_F(MappingTest, MappingsStayInsideTheVmsSlice) {
  const VmIndex neighbor = add_vm();
  add_lease({.id = LeaseId(++last_id),
             .gateway_id = kGatewayId,
             .address = kPublicAddress,
             .first_port = 1024,
             .vm_ids = {vm_ids.at(neighbor), vm_ids.at(vm)}});
  deny_grants();

  const std::set<Endpoint> endpoints = open_sockets(40);

  ASSERT_EQ(endpoints.size(), 32U);
  EXPECT_EQ(endpoints.begin()->port, 1024 + 32);
}

TEST_F(MappingTest, VmThatIsOutOfPortsEndsItsIdleExchanges) {
  grant_blocks(1);
  deny_grants();
  const Endpoint endpoint = send_to_peer(0);
  ASSERT_EQ(open_sockets(63).size(), 63U);
  send_keepalives(0, 10s, 5s);
  advance_time(25s);
  EXPECT_EQ(get_counters().live_flow_count, 64U);

  EXPECT_TRUE(open_sockets(1).empty());
  advance_time(10s);

  EXPECT_EQ(open_sockets(64).size(), 63U);
  EXPECT_EQ(send_to_peer(1), endpoint);
}

TEST_F(MappingTest, ChangeOfTheModeEndsNoFlow) {
  set_mapping(false);
  grant_blocks(1);
  deny_grants();
  const Endpoint first_endpoint = send_to_peer(0);
  set_mapping(true);
  const Endpoint endpoint = send_to_peer(1);
  EXPECT_EQ(send_to_peer(2), endpoint);
  set_mapping(false);
  advance_time(kSweepDelay);

  EXPECT_TRUE(send_inbound(make_udp_packet(make_peer(0), first_endpoint)));
  EXPECT_TRUE(send_inbound(make_udp_packet(make_peer(1), endpoint)));
  send_keepalives(1, 200s);
  EXPECT_EQ(count_records(), 1);
}

}  // namespace
}  // namespace blocknat::nat
