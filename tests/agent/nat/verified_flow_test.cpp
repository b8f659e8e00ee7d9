// DNS and ping on a block in probation.

#include <set>
#include <string>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Endpoint kResolver{{198, 51, 100, 53}, 53};
constexpr Duration kProbation = 10min;

struct DnsMessage {
  std::uint8_t id = 1;
  std::string name = "\4shop\7example";
  std::uint8_t type = 1;
  std::uint8_t flags = 0;
};

Bytes make_dns_packet(Endpoint source, Endpoint destination, const DnsMessage& message) {
  const auto flags = static_cast<std::uint8_t>(message.flags ^ (source == kResolver ? 0x80 : 0));
  Bytes payload{0, message.id, flags, 0, 0, 1, 0, 0, 0, 0, 0, 0};
  payload.insert(payload.end(), message.name.begin(), message.name.end());
  payload.insert(payload.end(), {0, 0, message.type, 0, 1});
  Bytes packet(kMaxHeaderBytes + payload.size());
  packet.resize(build_udp_packet(packet, source, destination, payload).size());
  return packet;
}

class VerifiedFlowTest : public TranslatorTest {
 protected:
  VerifiedFlowTest() {
    add_lease(lease);
    set_pool_status({.lacks_ready_blocks = true});
  }

  std::optional<Endpoint> send_query(const DnsMessage& message = {},
                                     std::uint16_t port = kClient.port) {
    const auto packet = send_outbound(vm, make_dns_packet({kVmAddress, port}, kResolver, message));
    return packet ? std::optional(parse_valid_packet(*packet).source) : std::nullopt;
  }
  /// Returns the port of the socket that gets the answer.
  std::optional<std::uint16_t> send_answer(Endpoint endpoint, const DnsMessage& message = {}) {
    const auto delivery = send_inbound(make_dns_packet(kResolver, endpoint, message));
    return delivery ? std::optional(parse_valid_packet(delivery->packet).destination.port)
                    : std::nullopt;
  }
  void reconfigure_gateway() {
    translator->set_gateway(gateway, current_time);
    advance_time(0s);
  }

  LeaseConfig lease{.id = LeaseId(1000),
                    .gateway_id = kGatewayId,
                    .address = kPublicAddress,
                    .first_port = 2048,
                    .vm_ids = {vm_ids.at(vm)},
                    .needs_probation = true,
                    .min_probation = kProbation};
};

TEST_F(VerifiedFlowTest, DeliversOnlyTheAnswerToAQuery) {
  const Endpoint endpoint = send_query().value();
  EXPECT_FALSE(send_answer(endpoint, {.id = 2}));
  EXPECT_FALSE(send_answer(endpoint, {.name = "\4mail\7example"}));
  EXPECT_FALSE(send_answer(endpoint, {.type = 28}));
  EXPECT_FALSE(send_answer(endpoint, {.flags = 0x80}));
  EXPECT_FALSE(send_inbound(make_udp_packet(kResolver, endpoint)));
  EXPECT_EQ(send_answer(endpoint, {.name = "\4SHOP\7example"}), kClient.port);
}

TEST_F(VerifiedFlowTest, DeliversOnlyTheReplyToAnEcho) {
  const auto send_reply = [&](Endpoint endpoint, std::uint16_t sequence, std::size_t length) {
    return send_inbound(make_echo_packet({kServer.address, endpoint.address, IcmpType::EchoReply,
                                          endpoint.port, sequence, make_payload(length)}));
  };
  for (std::uint16_t sequence = 0; sequence < 300; ++sequence) {
    const auto request =
        send_outbound(vm, make_echo_packet({kVmAddress, kServer.address, IcmpType::EchoRequest, 7,
                                            sequence, make_payload(56)}));
    const Endpoint endpoint = parse_valid_packet(request.value()).source;
    if (sequence % 100 == 0) {
      EXPECT_FALSE(send_reply(endpoint, sequence + 1, 56));
      EXPECT_FALSE(send_reply(endpoint, sequence, 55));
    }
    EXPECT_EQ(parse_valid_packet(send_reply(endpoint, sequence, 56).value().packet).destination,
              Endpoint(kVmAddress, 7));
    advance_time(1s);
  }
}

TEST_F(VerifiedFlowTest, EchoKeepsItsTupleWhenTheProbationEnds) {
  const auto send_echo = [&](std::uint16_t identifier) {
    return send_outbound(
        vm, make_echo_packet({kVmAddress, kServer.address, IcmpType::EchoRequest, identifier}));
  };
  advance_time(kProbation - 1s);
  std::set<Endpoint> endpoints{parse_valid_packet(send_echo(0).value()).source};
  advance_time(1s + kSweepDelay);
  deny_grants();
  for (std::uint16_t identifier = 1; identifier < 64; ++identifier) {
    EXPECT_TRUE(endpoints.insert(parse_valid_packet(send_echo(identifier).value()).source).second);
  }
  EXPECT_FALSE(send_echo(64));
}

TEST_F(VerifiedFlowTest, RunningPingKeepsItsEndpointUntilItsLeaseEnds) {
  std::uint16_t sequence = 0;
  const auto exchange_echo = [&] {
    const auto request = send_outbound(
        vm, make_echo_packet({kVmAddress, kServer.address, IcmpType::EchoRequest, 7, ++sequence}));
    const Endpoint endpoint = parse_valid_packet(request.value()).source;
    EXPECT_TRUE(send_inbound(make_echo_packet(
        {kServer.address, endpoint.address, IcmpType::EchoReply, endpoint.port, sequence})));
    return endpoint;
  };
  const Endpoint endpoint = exchange_echo();
  const Bytes stray_reply =
      make_echo_packet({kServer.address, endpoint.address, IcmpType::EchoReply, endpoint.port, 0});
  EXPECT_FALSE(send_inbound(stray_reply));
  EXPECT_EQ(exchange_echo(), endpoint);
  grant_blocks(1);
  for (Duration elapsed{}; elapsed < kProbation + 20s; elapsed += 10s) {
    ASSERT_EQ(exchange_echo(), endpoint);
    EXPECT_FALSE(send_inbound(stray_reply));
    advance_time(10s);
  }
  translator->withdraw_lease(lease.id, current_time);
  advance_time(0s);
  grant_blocks(1);
  EXPECT_NE(find_lease(exchange_echo()), lease.id);
}

TEST_F(VerifiedFlowTest, RunningPingSurvivesARestartButNotItsGuest) {
  const auto send_request = [&](std::uint16_t sequence) {
    const auto request = send_outbound(
        vm, make_echo_packet({kVmAddress, kServer.address, IcmpType::EchoRequest, 7, sequence}));
    return parse_valid_packet(request.value()).source;
  };
  const Endpoint endpoint = send_request(0);
  const auto send_reply = [&](std::uint16_t sequence) {
    return send_inbound(make_echo_packet(
        {kServer.address, endpoint.address, IcmpType::EchoReply, endpoint.port, sequence}));
  };
  for (std::uint16_t sequence = 1; sequence <= 5; ++sequence) {
    restart_translator();
    ASSERT_EQ(send_request(sequence), endpoint);
    restart_translator();
    EXPECT_EQ(parse_valid_packet(send_reply(sequence).value().packet).destination,
              Endpoint(kVmAddress, 7));
    EXPECT_FALSE(send_reply(sequence + 1));
  }

  send_request(6);
  translator->remove_vm(vm_ids.at(vm), current_time);
  update_vm(make_vm_config(vm));
  restart_translator();
  EXPECT_FALSE(send_reply(6));
  EXPECT_NE(send_request(7), endpoint);
}

TEST_F(VerifiedFlowTest, RefusesWhatIsNoStandardQuery) {
  EXPECT_FALSE(send_datagram(vm, 1, kResolver));
  EXPECT_FALSE(send_query({.flags = 0x28}));
  EXPECT_FALSE(send_query({.name = "\77shop"}));
  EXPECT_FALSE(send_outbound(vm, make_dns_packet(kClient, kServer, {})));
  EXPECT_EQ(get_counters().refusals[RefusalReason::BlockProbation], 4U);
}

TEST_F(VerifiedFlowTest, ResolvesThroughoutTheProbationOnOneBlock) {
  for (std::uint16_t port = 1; port <= 7000; ++port) {
    const DnsMessage first{.id = static_cast<std::uint8_t>(port)};
    const DnsMessage second{.id = first.id, .type = 28};
    const Endpoint endpoint = send_query(first, port).value();
    ASSERT_EQ(send_query(second, port), endpoint);
    ASSERT_EQ(send_answer(endpoint, second), port);
    ASSERT_EQ(send_answer(endpoint, first), port);
    advance_time(port < 6000 ? 100ms : 20ms);
  }
  EXPECT_EQ(get_counters().created_flows, 7000U);
}

TEST_F(VerifiedFlowTest, GivesEachWaitingSocketItsOwnTuple) {
  std::map<Endpoint, std::uint16_t> ports;
  for (std::uint16_t port = 1; port <= 64; ++port) {
    ports[send_query({}, port).value()] = port;
  }
  EXPECT_EQ(ports.size(), 64U);
  EXPECT_FALSE(send_query({}, 65));
  const auto [endpoint, port] = *ports.begin();
  EXPECT_EQ(send_answer(endpoint), port);
  EXPECT_EQ(send_query({.id = 2}, 65), endpoint);
  EXPECT_EQ(send_answer(endpoint), port);
  EXPECT_EQ(send_answer(endpoint, {.id = 2}), 65);
}

TEST_F(VerifiedFlowTest, StreamOfThePreviousHolderKeepsItsTupleAfterTheProbation) {
  for (const bool is_discarded : {false, true}) {
    reset_translator();
    lease.vm_ids = {vm_ids.at(vm)};
    add_lease(lease);
    set_pool_status({.is_grant_denied = true, .lacks_ready_blocks = true});
    const Endpoint endpoint = send_query().value();
    for (Duration elapsed{}; elapsed < kProbation + 20s; elapsed += 10s) {
      Bytes bytes = make_udp_packet(kResolver, endpoint);
      if (is_discarded) {
        translator->record_discarded_packet({.data = bytes.data(),
                                             .lease_id = lease.id,
                                             .length = static_cast<std::uint32_t>(bytes.size())},
                                            current_time);
      } else {
        ASSERT_FALSE(send_inbound(bytes));
      }
      advance_time(10s);
    }
    const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64, kResolver);
    EXPECT_EQ(endpoints.size(), 63U);
    EXPECT_EQ(std::ranges::count(endpoints, endpoint), 0);
  }
}

TEST_F(VerifiedFlowTest, AnswerReachesNoNextGuestAndKeepsTheBlock) {
  const Endpoint endpoint = send_query().value();
  const VmConfig config = make_vm_config(vm);
  translator->remove_vm(config.id, current_time);
  update_vm(config);
  EXPECT_FALSE(send_answer(endpoint));
  for (std::uint16_t port = 1; port <= 64; ++port) {
    EXPECT_NE(send_query({}, port), endpoint);
  }
  remove_vm(vm);
  advance_time(gateway.udp_timeout + gateway.reuse_delay);
  EXPECT_TRUE(translator->take_released_leases().empty());
}

TEST_F(VerifiedFlowTest, EndsWithItsTimeoutASuspensionOrItsLease) {
  const Endpoint late_endpoint = send_query().value();
  advance_time(31s);
  EXPECT_FALSE(send_answer(late_endpoint));

  const Endpoint suspended_endpoint = send_query().value();
  VmConfig config = make_vm_config(vm);
  config.is_suspended = true;
  update_vm(config);
  EXPECT_FALSE(send_answer(suspended_endpoint));
  EXPECT_FALSE(send_query());
  update_vm(make_vm_config(vm));

  const Endpoint withdrawn_endpoint = send_query().value();
  translator->withdraw_lease(lease.id, current_time);
  EXPECT_FALSE(send_answer(withdrawn_endpoint));
}

TEST_F(VerifiedFlowTest, ObeysTheGatewaysLimitsAndIsLogged) {
  gateway.max_flows_per_vm = 2;
  gateway.flow_log = true;
  reconfigure_gateway();
  EXPECT_TRUE(send_query({}, 1) && send_query({}, 2) && send_query({.id = 2}, 2));
  EXPECT_FALSE(send_query({}, 3));
  EXPECT_EQ(get_counters().refusals[RefusalReason::VmFlowLimit], 1U);
  advance_time(30s + kSweepDelay);
  EXPECT_EQ(sink.events, (std::vector{FlowEvent::Created, FlowEvent::Created,
                                      FlowEvent::IdleTimeout, FlowEvent::IdleTimeout}));

  gateway.denied_destinations = {{{0, 0}, 53, 53, 0}};
  reconfigure_gateway();
  EXPECT_FALSE(send_query());
  EXPECT_EQ(get_counters().refusals[RefusalReason::DeniedDestination], 1U);
}

TEST_F(VerifiedFlowTest, EndsWhenTheRegionDeniesItsDestination) {
  const Endpoint endpoint = send_query().value();
  gateway.denied_destinations = {{{0, 0}, 53, 53, 0, flow::RuleKind::RegionDenial}};
  reconfigure_gateway();
  EXPECT_FALSE(send_answer(endpoint));
}

TEST_F(VerifiedFlowTest, RequestsAReadyBlockOnlyIfThePoolHasOne) {
  ASSERT_TRUE(send_query());
  EXPECT_EQ(get_demand().desired_block_count, 1U);
  set_pool_status({});
  const Endpoint endpoint = send_query().value();
  EXPECT_EQ(get_demand().required_block_count, 2U);
  const LeaseConfig ready_lease = grant_blocks(1);
  EXPECT_EQ(find_lease(send_query().value()), ready_lease.id);
  EXPECT_EQ(send_answer(endpoint), kClient.port);
}

}  // namespace
}  // namespace blocknat::nat
