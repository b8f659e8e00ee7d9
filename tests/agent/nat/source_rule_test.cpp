// Flows to a source rule's destinations use its addresses, and no other flow does.

#include <gtest/gtest-spi.h>

#include <set>

#include "agent/flow/destination_rules.h"
#include "agent/nat/rule_publisher.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Ipv4Address kReservedAddress{203, 0, 113, 9};
constexpr Endpoint kPartner = kOtherServer;

flow::DeniedDestination match_address(Ipv4Address address) {
  return {{address.get_value(), UINT32_MAX}, 0, UINT16_MAX, 0, flow::RuleKind::SourceRule};
}

/// The VM has one unreserved block, and none of kReservedAddress.
class SourceRuleTest : public TranslatorTest {
 protected:
  SourceRuleTest() {
    grant_blocks(1);
    set_rules({{{kReservedAddress}, {match_address(kPartner.address)}}});
  }

  void set_rules(const std::vector<SourceRule>& rules) {
    gateway.source_rules = rules;
    gateway.denied_destinations.clear();
    for (const SourceRule& rule : rules) {
      gateway.denied_destinations.push_back(rule.destinations.front());
    }
    translator->set_gateway(gateway, current_time);
  }

  void set_rule_status(const PoolStatus& status) {
    translator->set_pool_status(vm_ids.at(vm), status, current_time, kReservedAddress);
    advance_time(0s);
  }

  VmDemand get_rule_demand() {
    const std::vector<VmDemand> demands = translator->take_demands();
    return demands.size() > 1 ? demands[1] : VmDemand{};
  }

  /// Opens a UDP flow, and grants what it demands. Returns the endpoint from which it has left.
  std::optional<Endpoint> open_flow(Endpoint server = kPartner) {
    sink.border_packets.clear();
    const std::optional<Endpoint> endpoint = send_datagram(vm, ++last_client_port, server);
    advance_time(1ms);
    if (const VmDemand demand = get_rule_demand();
        grants_blocks && demand.desired_block_count > demand.leased_block_count) {
      grant_blocks(demand.desired_block_count - demand.leased_block_count, demand.rule_address);
      advance_time(1ms);
    }
    return sink.border_packets.empty() ? endpoint
                                       : parse_valid_packet(sink.border_packets[0]).source;
  }

  bool grants_blocks = true;
};

TEST_F(SourceRuleTest, FirstFlowWaitsForABlockOfTheRuleAlthoughOtherPortsAreFree) {
  advance_time(1s);
  EXPECT_EQ(get_rule_demand(), VmDemand{});

  EXPECT_FALSE(send_datagram(vm, 1, kPartner));
  advance_time(100ms);

  EXPECT_TRUE(sink.border_packets.empty());
  EXPECT_EQ(get_rule_demand().rule_address, kReservedAddress);
  EXPECT_EQ(get_rule_demand().required_block_count, 1U);
  EXPECT_TRUE(get_rule_demand().is_urgent);
  EXPECT_EQ(get_demand().desired_block_count, 1U);
  grant_blocks(1, kReservedAddress);
  const Endpoint endpoint = parse_valid_packet(sink.border_packets.at(0)).source;
  EXPECT_EQ(endpoint.address, kReservedAddress);
  EXPECT_TRUE(send_inbound(make_udp_packet(kPartner, endpoint)));
}

TEST_F(SourceRuleTest, DemandFollowsTheRulesFlowsAndEndsAfterThem) {
  std::set<Endpoint> endpoints;
  for (int index = 0; index < 2000; ++index) {
    ASSERT_EQ(endpoints.insert(open_flow().value()).first->address, kReservedAddress);
  }
  advance_time(30s);
  EXPECT_EQ(endpoints.size(), 2000U);
  EXPECT_EQ(get_rule_demand().required_block_count, 32U);
  EXPECT_EQ(get_demand().required_block_count, 1U);

  advance_time(5min);
  EXPECT_EQ(translator->list_leases().size(), 2U);
  advance_time(5min);
  EXPECT_EQ(translator->list_leases().at(0).address, kPublicAddress);
  EXPECT_EQ(translator->list_leases().size(), 1U);
}

TEST_F(SourceRuleTest, NeitherKindOfFlowOverflowsToTheOtherAddress) {
  ASSERT_TRUE(open_flow());
  grants_blocks = false;
  deny_grants();
  set_rule_status({.is_grant_denied = true});

  for (const auto& [server, address] :
       {std::pair(kServer, kPublicAddress), {kPartner, kReservedAddress}}) {
    for (int index = 0; index < 70; ++index) {
      EXPECT_EQ(open_flow(server).value_or(Endpoint{address, 0}).address, address);
    }
  }

  EXPECT_EQ(get_counters().refusals[RefusalReason::PoolExhausted], 6U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::SourceRuleExhausted], 7U);
  EXPECT_EQ(sink.deliveries.size(), 13U);
}

TEST_F(SourceRuleTest, RefusesWithoutAGrant) {
  grants_blocks = false;
  EXPECT_FALSE(open_flow());
  advance_time(600ms);
  translator->set_control_plane_reachable(false, current_time);
  EXPECT_FALSE(open_flow());

  EXPECT_EQ(get_counters().refusals[RefusalReason::GrantTimeout], 1U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::ControlPlaneDown], 1U);
}

TEST_F(SourceRuleTest, ChangeOfTheRulesKeepsFlowsAndAppliesToTheNextOne) {
  ASSERT_TRUE(open_flow());
  Connection partner_connection = open_connection({.vm_index = vm, .server = kPartner});
  Connection other_connection = open_connection({.vm_index = vm});

  set_rules({{{kPublicAddress}, {match_address(kPartner.address)}}});

  EXPECT_EQ(open_flow(kServer).value().address, kReservedAddress);
  EXPECT_EQ(open_flow(kPartner).value().address, kPublicAddress);
  advance_time(20min);
  set_rules({});
  advance_time(1min);
  for (Connection* connection : {&partner_connection, &other_connection}) {
    EXPECT_TRUE(send_from_server(*connection, kTcpAck, 10));
    EXPECT_TRUE(send_from_client(*connection, kTcpAck, 10));
  }
  EXPECT_EQ(partner_connection.public_endpoint.address, kReservedAddress);
  EXPECT_EQ(other_connection.public_endpoint.address, kPublicAddress);
}

TEST_F(SourceRuleTest, SocketThatReconnectsDoesNotKeepItsTupleOnANewlyReservedAddress) {
  std::vector<Connection> connections;
  for (const std::uint16_t port : {1001, 1002}) {
    connections.push_back(open_connection({.vm_index = vm, .client = {kVmAddress, port}}));
  }
  ASSERT_TRUE(send_from_client(connections[0], kTcpRst));
  grant_blocks(1, kReservedAddress);
  set_rules({{{kPublicAddress}, {match_address(kPartner.address)}}});

  for (const Connection& connection : connections) {
    EXPECT_EQ(open_connection(
                  {.vm_index = vm, .client = connection.client, .client_sequence = 0x20000000})
                  .public_endpoint.address,
              kReservedAddress);
  }
}

TEST_F(SourceRuleTest, MappingServesNeitherARulesDestinationNorAReservedAddress) {
  ASSERT_TRUE(open_flow());
  gateway.has_endpoint_independent_mapping = true;
  translator->set_gateway(gateway, current_time);
  constexpr std::uint16_t kPort = 5000;
  const Endpoint mapped_endpoint = send_datagram(vm, kPort, kServer).value();
  EXPECT_EQ(send_datagram(vm, kPort, kPartner).value().address, kReservedAddress);
  EXPECT_EQ(send_datagram(vm, kPort, {kServer.address, 1}), mapped_endpoint);

  set_rules({{{kPublicAddress}, {match_address(kPartner.address)}}});

  const Endpoint new_endpoint = send_datagram(vm, kPort, {kServer.address, 2}).value();
  EXPECT_EQ(new_endpoint.address, kReservedAddress);
  EXPECT_EQ(send_datagram(vm, kPort, {kServer.address, 3}), new_endpoint);
  EXPECT_EQ(send_datagram(vm, kPort, kServer), mapped_endpoint);
}

TEST_F(SourceRuleTest, RestartKeepsTheFlowsAndTheBlocksOfARule) {
  const Endpoint endpoint = open_flow().value();
  grants_blocks = false;

  restart_translator();
  advance_time(5s);

  EXPECT_TRUE(send_inbound(make_udp_packet(kPartner, endpoint)));
  EXPECT_EQ(open_flow().value().address, kReservedAddress);
  EXPECT_EQ(open_flow(kServer).value().address, kPublicAddress);
}

TEST_F(SourceRuleTest, BlockInProbationCarriesOnlyTcpUntilThatEnds) {
  grants_blocks = false;
  set_rule_status({.lacks_ready_blocks = true});
  add_lease({.id = LeaseId(1000),
             .gateway_id = kGatewayId,
             .address = kReservedAddress,
             .first_port = 1024,
             .vm_ids = {vm_ids.at(vm)},
             .needs_probation = true});

  EXPECT_FALSE(open_flow());
  EXPECT_EQ(get_counters().refusals[RefusalReason::BlockProbation], 1U);
  EXPECT_EQ(get_rule_demand().desired_block_count, 1U);
  EXPECT_EQ(open_connection({.vm_index = vm, .server = kPartner}).public_endpoint.address,
            kReservedAddress);
  advance_time(gateway.reuse_delay + kSweepDelay);
  EXPECT_EQ(open_flow().value().address, kReservedAddress);
}

TEST_F(SourceRuleTest, AvoidsTheLongHoldsOfOtherGuests) {
  translator->import_long_holds(std::vector{LongHold{.group_endpoint = {kReservedAddress, 1024},
                                                     .port_bits = UINT64_MAX,
                                                     .protocol = 17,
                                                     .end_time = 1h}},
                                current_time);
  grant_blocks(1, kReservedAddress);

  EXPECT_FALSE(send_datagram(vm, 1, kPartner));
  advance_time(50ms);

  EXPECT_EQ(get_rule_demand().required_block_count, 2U);
  grant_blocks(1, kReservedAddress);
  EXPECT_EQ(parse_valid_packet(sink.border_packets.at(0)).source.port / 64, 1088 / 64);
}

TEST_F(SourceRuleTest, RecallReleasesABlockOnceItsFlowsHaveEnded) {
  const Endpoint endpoint = open_flow().value();
  grants_blocks = false;

  set_rule_status({.block_limit = 0, .is_grant_denied = true, .is_under_pressure = true});

  EXPECT_FALSE(open_flow());
  advance_time(60s);
  EXPECT_TRUE(send_inbound(make_udp_packet(kPartner, endpoint)));
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(200s);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(SourceRuleTest, IdentificationsAreFromTheReservedBlock) {
  const LeaseId lease_id = find_lease(open_flow().value());
  const Bytes request =
      clear_dont_fragment(make_udp_packet({kVmAddress, last_client_port}, kPartner, 1000));

  for (std::uint32_t index = 0; index < 2U * gateway.block_size; ++index) {
    const Bytes packet = send_outbound(vm, request).value();
    const std::uint16_t value = view_header<Ipv4Header>(packet.data()).identification.get();
    ASSERT_EQ(find_lease({kReservedAddress, value}), lease_id) << "identification=" << value;
  }
}

// An expected failure: the bug is open.
TEST_F(SourceRuleTest, IdentificationsAreFromEveryReservedBlock) {
  ASSERT_TRUE(open_flow());
  grant_blocks(3, kReservedAddress);
  const Bytes request =
      clear_dont_fragment(make_udp_packet({kVmAddress, last_client_port}, kPartner, 1000));

  std::set<std::uint16_t> values;
  for (std::uint32_t index = 0; index < 8U * gateway.block_size; ++index) {
    const Bytes packet = send_outbound(vm, request).value();
    values.insert(view_header<Ipv4Header>(packet.data()).identification.get());
  }

  ASSERT_GE(values.size(), gateway.block_size);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(values.size(), gateway.block_size) << "N687", "N687");
}

TEST_F(SourceRuleTest, DenialPrevailsOverARule) {
  ASSERT_TRUE(open_flow());
  gateway.denied_destinations.push_back({{0, 0}, kPartner.port, kPartner.port, 0});
  translator->set_gateway(gateway, current_time);

  EXPECT_FALSE(open_flow());
  EXPECT_EQ(get_counters().refusals[RefusalReason::DeniedDestination], 1U);
}

TEST(RulePublisherTest, RuleThatRemainsKeepsItsIndex) {
  const auto state = std::make_unique<flow::VmState>();
  const auto make_rule = [](std::uint32_t address) { return match_address(Ipv4Address(address)); };
  publish_rules(std::vector{make_rule(1), make_rule(2), make_rule(3), make_rule(4)}, *state);

  publish_rules(std::vector{make_rule(3), make_rule(5)}, *state);

  EXPECT_EQ(state->denied_destination_count, 3);
  EXPECT_EQ(state->denied_destinations[2], make_rule(3));
  for (std::uint32_t address = 0; address <= 5; ++address) {
    const flow::RuleMatches matches(state->denied_destinations, 3, {.remote_address = address});
    EXPECT_EQ(matches.matches_source_rule(), address == 3 || address == 5);
    EXPECT_FALSE(matches.refuses_flow());
  }
  publish_rules({}, *state);
  EXPECT_EQ(state->denied_destination_count, 0);
}

}  // namespace
}  // namespace blocknat::nat
