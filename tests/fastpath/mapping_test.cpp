// Endpoint-independent mapping on the packet paths that run beside the agent.

#include <set>

#include "io/clock.h"
#include "packet/checksum.h"
#include "tests/fastpath/agent_under_test.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint make_peer(std::uint8_t index) {
  return {Ipv4Address(198, 51, 100, 1 + index), 4000};
}

class MappingTest : public ProgramTest, public testing::WithParamInterface<Backend> {
 protected:
  void start_agent() {
    agent.emplace(GetParam(),
                  nat::GatewayConfig{.id = GatewayId(1), .has_endpoint_independent_mapping = true});
  }

  Endpoint take_source() {
    ParsedPacket parsed;
    const SentPacket sent = agent->take_sent_packets().at(0);
    EXPECT_TRUE(sent.lease_id.is_valid());
    EXPECT_EQ(parse_packet(sent.bytes, parsed), ParseStatus::Ok);
    return parsed.source;
  }

  Endpoint send_request(std::uint16_t port, Endpoint peer) {
    agent->send_from_vm(0, make_datagram({kVmAddress, port}, peer));
    return take_source();
  }

  bool is_delivered(const Bytes& packet, Endpoint endpoint) {
    agent->send_from_border(LeaseId(endpoint.port / kLeaseSpacing), packet);
    return !agent->take_sent_packets().empty();
  }
  bool is_reply_delivered(Endpoint peer, Endpoint endpoint) {
    return is_delivered(make_datagram(peer, endpoint), endpoint);
  }

  std::optional<AgentUnderTest> agent;
};

TEST_P(MappingTest, PathCreatesAndUsesMappingsWithoutTheAgent) {
  start_agent();
  std::set<Endpoint> endpoints;
  for (std::uint16_t port = 1; port <= 16; ++port) {
    const Endpoint endpoint = send_request(port, make_peer(0));
    EXPECT_TRUE(endpoints.insert(endpoint).second);
    for (std::uint8_t index = 1; index < 5; ++index) {
      EXPECT_FALSE(is_reply_delivered(make_peer(index), endpoint));
      EXPECT_EQ(send_request(port, make_peer(index)), endpoint);
      EXPECT_TRUE(is_reply_delivered(make_peer(index), endpoint));
    }
  }
  EXPECT_EQ(agent->count_backend_work().opened_flow_count, 80U);
}

TEST_P(MappingTest, PathAndAgentShareOneMapping) {
  start_agent();
  agent->send_to_translator(0, make_datagram({kVmAddress, 1}, make_peer(0)));
  const Endpoint first_endpoint = take_source();
  EXPECT_EQ(send_request(1, make_peer(1)), first_endpoint);

  const Endpoint second_endpoint = send_request(2, make_peer(0));
  agent->send_to_translator(0, make_datagram({kVmAddress, 2}, make_peer(1)));
  EXPECT_EQ(take_source(), second_endpoint);
  EXPECT_EQ(agent->count_backend_work().opened_flow_count, 2U);
}

TEST_P(MappingTest, PathLeavesAHeldTupleToTheAgent) {
  start_agent();
  const Endpoint endpoint = send_request(1, make_peer(0));
  const LongHold hold{{endpoint.address, static_cast<std::uint16_t>(endpoint.port / 64 * 64)},
                      UINT64_MAX,
                      static_cast<std::uint8_t>(IpProtocol::Udp),
                      make_peer(1),
                      0,
                      1h};
  agent->translator.import_long_holds({&hold, 1}, get_monotonic_time());
  agent->run_timers();

  EXPECT_NE(send_request(1, make_peer(1)), endpoint);

  EXPECT_FALSE(is_reply_delivered(make_peer(1), endpoint));
  EXPECT_EQ(agent->translator.get_counters().unmapped_flows, 1U);
}

TEST_P(MappingTest, NoPacketMatchesTheRecordOfAMapping) {
  start_agent();
  const Endpoint endpoint = send_request(1, make_peer(0));
  Bytes packet = make_datagram({}, endpoint);
  EXPECT_FALSE(is_delivered(packet, endpoint));
  view_header<Ipv4Header>(packet.data()).protocol = flow::kMappingProtocol;
  fill_ipv4_checksum(packet.data());
  EXPECT_FALSE(is_delivered(packet, endpoint));
}

INSTANTIATE_TEST_SUITE_P(Backends, MappingTest, testing::ValuesIn(kAcceleratedBackends));

}  // namespace
}  // namespace blocknat::fastpath
