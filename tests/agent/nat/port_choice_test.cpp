// Which of a VM's ports a new flow gets, when several are free toward its destination or none is.

#include <set>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Ipv4Address kSecondAddress{203, 0, 113, 2};
constexpr Endpoint kResolver{{198, 51, 100, 53}, 53};

class PortChoiceTest : public TranslatorTest {
 protected:
  Connection connect_to(Endpoint server) {
    const std::uint16_t port = ++last_client_port;
    return open_connection({.vm_index = vm,
                            .client = {kVmAddress, port},
                            .server = server,
                            .client_sequence = port * 0x9e3779b1U});
  }

  void grant_demand() {
    const VmDemand demand = get_demand();
    if (demand.desired_block_count > demand.leased_block_count) {
      grant_blocks(demand.desired_block_count - demand.leased_block_count);
    }
  }

  /// Eight addresses or ports of one load balancer.
  static Endpoint get_frontend(std::uint32_t index) {
    return {Ipv4Address(kServer.address.get_value() + index % 4),
            static_cast<std::uint16_t>(443 + index / 4 % 2)};
  }
};

TEST_F(PortChoiceTest, FlowsToDifferentDestinationsShareNoPortWhileOneIsUnused) {
  grant_blocks(1);
  deny_grants();
  std::vector<Connection> connections;
  for (std::uint32_t index = 0; index < 2000; ++index) {
    if (connections.size() == 60) {
      std::swap(connections[index % 7], connections.back());
      close_connection(connections.back());
      connections.pop_back();
    }
    const Connection connection = connect_to(get_frontend(index));
    ASSERT_EQ(
        std::ranges::count(connections, connection.public_endpoint, &Connection::public_endpoint),
        0)
        << index;
    connections.push_back(connection);
    advance_time(10ms);
  }
}

TEST_F(PortChoiceTest, LeasesAPortForEachFlowUpToALimitWhileThePoolHasRoom) {
  grant_blocks(1);
  std::set<Endpoint> endpoints;
  for (std::uint32_t index = 0; index < 3000; ++index) {
    const Endpoint server{Ipv4Address(0x0b000000 + index), 443};
    const bool is_new = endpoints.insert(open_udp_flows(vm, 1, server).at(0)).second;
    ASSERT_TRUE(is_new || index >= 500) << index;
    advance_time(10ms);
    grant_demand();
  }
  EXPECT_EQ(get_demand().leased_block_count, 16U);
  set_pool_status({.is_under_pressure = true});
  EXPECT_EQ(get_demand().desired_block_count, 1U);
}

TEST_F(PortChoiceTest, SteadyTcpWithoutCollisionsLeasesFourBlocks) {
  grant_blocks(1);
  std::set<Endpoint> endpoints;
  for (std::uint32_t index = 0; index < 900; ++index) {
    const Connection connection = connect_to({Ipv4Address(0x0b000000 + index), 443});
    ASSERT_TRUE(endpoints.insert(connection.public_endpoint).second || index >= 180) << index;
    advance_time(50ms);
    grant_demand();
  }
  EXPECT_EQ(get_demand().leased_block_count, 4U);
}

TEST_F(PortChoiceTest, SweepRemembersAPortThatKeepsOneOfTwoFlows) {
  grant_blocks(1);
  deny_grants();
  std::vector<Connection> connections(64);
  std::ranges::generate(connections, [&] { return connect_to(kServer); });
  const Endpoint endpoint = connect_to(kOtherServer).public_endpoint;
  for (Connection& connection : connections) {
    close_connection(connection);
  }
  EXPECT_TRUE(store->find_state(vm)->may_share_ports);
  advance_time(kSweepDelay);
  EXPECT_FALSE(store->find_state(vm)->may_share_ports);
  for (int index = 0; index < 63; ++index) {
    ASSERT_NE(connect_to(get_frontend(2)).public_endpoint, endpoint);
  }
}

class CollisionTest : public PortChoiceTest, public testing::WithParamInterface<bool> {
 protected:
  /// Every port has a live connection to kServer. With the parameter, it has had one to
  /// kOtherServer too.
  CollisionTest() {
    grant_blocks(1);
    deny_grants();
    for (int index = 0; index < 64; ++index) {
      const Connection connection = connect_to(kServer);
      live_connections[connection.public_endpoint] = connection;
      if (GetParam()) {
        Connection predecessor = connect_to(kOtherServer);
        close_connection(predecessor);
      }
    }
  }

  bool send_challenge(const Connection& connection, std::uint32_t acknowledgment) {
    return send_inbound(make_tcp_packet({connection.server, connection.public_endpoint, 0x40000001,
                                         acknowledgment, kTcpAck}))
        .has_value();
  }

  std::map<Endpoint, Connection> live_connections;
};

INSTANTIATE_TEST_SUITE_P(Predecessors, CollisionTest, testing::Bool());

TEST_P(CollisionTest, ChallengeForALiveConnectionMovesTheNewOne) {
  Connection connection{.vm_index = vm, .server = kOtherServer};
  const Connection initial = connection;
  ASSERT_TRUE(send_from_client(connection, kTcpSyn));
  Connection& live = live_connections.at(connection.public_endpoint);

  EXPECT_FALSE(send_challenge(connection, live.client_sequence));

  EXPECT_TRUE(sink.border_packets.empty());
  ASSERT_EQ(sink.deliveries.size(), 2U);
  EXPECT_EQ(sink.deliveries[0].packet,
            make_tcp_packet({kOtherServer, kClient, 0, initial.client_sequence, kTcpAck}));
  EXPECT_EQ(sink.deliveries[1].packet,
            make_tcp_packet(
                {kServer, live.client, live.server_sequence - 1, live.client_sequence, kTcpAck}));
  EXPECT_FALSE(send_outbound(
      vm, make_tcp_packet({kClient, kOtherServer, initial.client_sequence, 0, kTcpRst})));
  EXPECT_FALSE(send_challenge(connection, live.client_sequence));
  EXPECT_TRUE(sink.border_packets.empty());
  EXPECT_NE(open_connection(initial).public_endpoint, live.public_endpoint);
  EXPECT_TRUE(send_from_server(live, kTcpAck, 100));
}

TEST_P(CollisionTest, ChallengeForAnUnknownConnectionIsStillReset) {
  Connection connection{.vm_index = vm, .server = kOtherServer};
  ASSERT_TRUE(send_from_client(connection, kTcpSyn));
  const std::uint32_t unknown_end =
      live_connections.at(connection.public_endpoint).client_sequence + (1U << 30);

  EXPECT_FALSE(send_challenge(connection, unknown_end));

  EXPECT_EQ(get_transport_header<TcpHeader>(sink.border_packets.at(0)).sequence.get(), unknown_end);
}

TEST_F(PortChoiceTest, CollisionsLeaseThePortsThatOneBackendNeeds) {
  for (const auto [is_under_pressure, connection_count] :
       {std::pair(false, 4000), std::pair(true, 120)}) {
    reset_translator();
    grant_blocks(1);
    set_pool_status({.is_under_pressure = is_under_pressure});
    std::map<Endpoint, Connection> backend_connections;
    for (int index = 0; index < connection_count; ++index) {
      const Connection initial{.vm_index = vm,
                               .client = {kVmAddress, ++last_client_port},
                               .server = get_frontend(index % 2),
                               .client_sequence = last_client_port * 0x9e3779b1U};
      for (int attempt = 0;; ++attempt) {
        ASSERT_LT(attempt, 6) << "index=" << index;
        Connection connection = initial;
        ASSERT_TRUE(send_from_client(connection, kTcpSyn));
        const auto other = backend_connections.find(connection.public_endpoint);
        if (other == backend_connections.end()) {
          ASSERT_TRUE(send_from_server(connection, kTcpSyn | kTcpAck));
          ASSERT_TRUE(send_from_client(connection, kTcpAck));
          backend_connections[connection.public_endpoint] = connection;
          break;
        }
        send_inbound(make_tcp_packet({connection.server, connection.public_endpoint, 1,
                                      other->second.client_sequence + other->second.sequence_shift,
                                      kTcpAck}));
        advance_time(10ms);
        grant_demand();
      }
      advance_time(1ms);
      grant_demand();
    }
    EXPECT_TRUE(sink.border_packets.empty());
    EXPECT_LE(get_demand().leased_block_count, 4 * connection_count / 64);
  }
}

class PairingTest : public PortChoiceTest {
 protected:
  /// Keeps the blocks of both addresses open.
  PairingTest() {
    gateway.min_ports_per_vm = 1024;
    reset_translator();
    deny_grants();
  }

  void add_probation_block(Ipv4Address address) {
    add_lease({.id = LeaseId(++last_id),
               .gateway_id = kGatewayId,
               .address = address,
               .first_port = 32768,
               .vm_ids = {vm_ids.at(vm)},
               .needs_probation = true});
  }

  void expect_tcp_address(Ipv4Address address, std::uint16_t count) {
    for (std::uint16_t index = 0; index < count; ++index) {
      Connection control = connect_to(kServer);
      Connection data = connect_to({kServer.address, static_cast<std::uint16_t>(30000 + index)});
      ASSERT_EQ(control.public_endpoint.address, address) << index;
      ASSERT_EQ(data.public_endpoint.address, address) << index;
      close_connection(data);
      close_connection(control);
      advance_time(1ms);
    }
  }
};

TEST_F(PairingTest, EveryProtocolKeepsTheFirstAddressAlsoAfterARestart) {
  grant_blocks(1);
  grant_blocks(15, kSecondAddress);
  expect_tcp_address(kPublicAddress, 200);
  restart_translator();
  expect_tcp_address(kPublicAddress, 200);
  EXPECT_EQ(send_datagram(vm, 1)->address, kPublicAddress);
  EXPECT_EQ(send_datagram(vm, 1, kResolver)->address, kPublicAddress);
  EXPECT_EQ(parse_valid_packet(*send_outbound(vm, make_echo_packet({kVmAddress, kServer.address})))
                .source.address,
            kPublicAddress);
}

TEST_F(PairingTest, OnlyADestinationWithoutAPortUsesTheSecondAddress) {
  grant_blocks(1);
  grant_blocks(15, kSecondAddress);
  for (int index = 0; index < 1024; ++index) {
    ASSERT_EQ(connect_to(kOtherServer).public_endpoint.address,
              index < 64 ? kPublicAddress : kSecondAddress)
        << index;
    advance_time(1ms);
  }
  expect_tcp_address(kPublicAddress, 200);
}

TEST_F(PairingTest, TcpKeepsAnAddressThatHasOnlyABlockInProbation) {
  add_probation_block(kPublicAddress);
  expect_tcp_address(kPublicAddress, 1);
  grant_blocks(4, kSecondAddress);
  add_probation_block(kSecondAddress);
  expect_tcp_address(kPublicAddress, 100);
  restart_translator();
  expect_tcp_address(kPublicAddress, 100);
  EXPECT_EQ(send_datagram(vm, 1)->address, kSecondAddress);
}

TEST_F(PairingTest, RecallClosesTheSecondAddressFirstAndADrainTheFirst) {
  LeaseConfig first_lease = grant_blocks(1);
  grant_blocks(15, kSecondAddress);
  open_udp_flows(vm, 1024);
  gateway.min_ports_per_vm = 64;
  translator->set_gateway(gateway, current_time);
  set_pool_status({.block_limit = 2});
  expect_tcp_address(kPublicAddress, 100);
  first_lease.state = LeaseState::Draining;
  add_lease(first_lease);
  expect_tcp_address(kSecondAddress, 100);
}

TEST_F(PortChoiceTest, LookupsOfATcpCrawlerKeepOnlyItsFirstBlocksLeased) {
  grant_blocks(1);
  std::vector<Connection> connections;
  const auto send_lookup = [&] {
    ASSERT_TRUE(send_inbound(make_udp_packet(kResolver, open_udp_flows(vm, 1, kResolver).at(0))));
  };
  for (int index = 0; index < 19'000; ++index) {
    connections.push_back(connect_to(kServer));
    if (index % 10 == 0) {
      send_lookup();
      advance_time(20ms);
      grant_demand();
    }
  }
  EXPECT_GE(translator->list_leases().size(), 300U);
  for (std::size_t index = 0; index < connections.size(); ++index) {
    close_connection(connections[index]);
    if (index % 10 == 0) {
      send_lookup();
      advance_time(20ms);
    }
  }
  advance_time(100s);
  EXPECT_LE(translator->list_leases().size(), 16U);
}

class EvictionTest : public PortChoiceTest {
 protected:
  EvictionTest() {
    gateway.flow_log = true;
    reset_translator();
    grant_blocks(1);
    deny_grants();
  }

  bool send_reply(Endpoint endpoint) {
    return send_inbound(make_udp_packet(kServer, endpoint)).has_value();
  }
};

TEST_F(EvictionTest, SocketPerDatagramNeedsPortsForLittleMoreThan30Seconds) {
  for (const bool is_answered : {false, true}) {
    for (int index = 0; index < 400; ++index) {
      const std::vector<Endpoint> endpoints = open_udp_flows(vm, 1);
      ASSERT_EQ(endpoints.size(), 1U) << index;
      ASSERT_TRUE(!is_answered || send_reply(endpoints[0]));
      advance_time(500ms);
    }
  }
  EXPECT_EQ(get_counters().live_flow_count, 64U);
  EXPECT_EQ(std::ranges::count(sink.events, FlowEvent::IdleTimeout), 800 - 64);
}

TEST_F(EvictionTest, SparesRecentSendersAndLongerExchanges) {
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);
  advance_time(3s);
  ASSERT_TRUE(send_reply(endpoints[0]));
  advance_time(26s);
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  ASSERT_EQ(send_datagram(vm, 2), endpoints[1]);
  advance_time(20s);

  EXPECT_EQ(open_udp_flows(vm, 64).size(), 62U);

  for (const std::uint16_t index : {0, 1}) {
    const auto delivery = send_inbound(make_udp_packet(kServer, endpoints[index]));
    EXPECT_EQ(parse_valid_packet(delivery.value().packet).destination.port, index + 1);
  }
}

TEST_F(EvictionTest, VmThatCanGetABlockEvictsNothing) {
  set_pool_status({});
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);
  advance_time(60s);
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  const LeaseConfig lease = grant_blocks(1);
  EXPECT_EQ(find_lease(parse_valid_packet(sink.border_packets.at(0)).source), lease.id);
  EXPECT_EQ(get_counters().live_flow_count, 65U);
}

TEST_F(EvictionTest, EvictsAfterAGrantTimeoutButNoFlowOfThePreviousGuest) {
  set_pool_status({});
  open_udp_flows(vm, 64);
  advance_time(30s);
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  advance_time(1s);
  EXPECT_EQ(sink.border_packets.size(), 1U);

  const VmConfig config = make_vm_config(vm);
  translator->remove_vm(config.id, current_time);
  update_vm(config);
  deny_grants();
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
}

}  // namespace
}  // namespace blocknat::nat
