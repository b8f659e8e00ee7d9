// The agent's program matches DNS answers to queries as the daemon does.

#include "io/clock.h"
#include "packet/build.h"
#include "tests/fastpath/agent_under_test.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint kClient{kVmAddress, 4000};
constexpr Endpoint kResolver{Ipv4Address(198, 51, 100, 53), 53};

Bytes make_dns_message(Endpoint source, Endpoint destination, std::uint8_t query_id) {
  const Bytes payload{0x12, query_id};
  Bytes packet(sizeof(Ipv4Header) + sizeof(UdpHeader) + payload.size());
  build_udp_packet(packet, source, destination, payload);
  return packet;
}

class DnsQueryTest : public ProgramTest {};

TEST_F(DnsQueryTest, DuplicatedAnswerLeavesTheOtherQueryUnanswered) {
  AgentUnderTest agent(Backend::Kernel, {.id = GatewayId(1)});
  agent.send_from_vm(0, make_dns_message(kClient, kResolver, 1));
  agent.send_from_vm(0, make_dns_message(kClient, kResolver, 2));
  const std::vector<SentPacket> queries = agent.take_sent_packets();
  ASSERT_EQ(queries.size(), 2U);
  ParsedPacket parsed;
  ASSERT_EQ(parse_packet(queries[0].bytes, parsed), ParseStatus::Ok);
  const LeaseId lease_id = queries[0].lease_id;

  agent.send_from_border(lease_id, make_dns_message(kResolver, parsed.source, 1));
  agent.send_from_border(lease_id, make_dns_message(kResolver, parsed.source, 1));

  const MonotonicTime current_time = get_monotonic_time();
  EXPECT_FALSE(agent.translator.is_flow_unanswered(lease_id, queries[0].bytes, current_time));
  EXPECT_TRUE(agent.translator.is_flow_unanswered(lease_id, queries[1].bytes, current_time));
  EXPECT_EQ(agent.translator.get_counters().live_flow_count, 1U);
  agent.send_from_border(lease_id, make_dns_message(kResolver, parsed.source, 2));
  EXPECT_EQ(agent.translator.get_counters().live_flow_count, 0U);
  EXPECT_EQ(agent.translator.get_counters().inbound_packets, 0U) << "the daemon translated them";
}

// A program leaves a packet that it has tracked to the daemon if the VM's port changes meanwhile.
TEST_F(DnsQueryTest, QueryAndAnswerThatAreTrackedTwiceAreForwarded) {
  AgentUnderTest agent(Backend::Kernel, {.id = GatewayId(1)});
  agent.send_from_vm(0, make_dns_message(kClient, kResolver, 1));
  agent.send_to_translator(0, make_dns_message(kClient, kResolver, 1));
  const std::vector<SentPacket> queries = agent.take_sent_packets();
  ASSERT_EQ(queries.size(), 2U);
  EXPECT_EQ(queries[1], queries[0]);
  ParsedPacket parsed;
  ASSERT_EQ(parse_packet(queries[0].bytes, parsed), ParseStatus::Ok);

  for (const unsigned live_flow_count : {1U, 0U, 0U}) {
    agent.send_from_border(queries[0].lease_id, make_dns_message(kResolver, parsed.source, 1));
    EXPECT_EQ(agent.take_sent_packets().size(), 1U);
    EXPECT_EQ(agent.translator.get_counters().live_flow_count, live_flow_count);
  }
}

}  // namespace
}  // namespace blocknat::fastpath
