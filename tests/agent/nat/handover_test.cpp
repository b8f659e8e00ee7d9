#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

class HandoverTest : public TranslatorTest {
 protected:
  HandoverTest() { grant_blocks(1); }

  void replace_translator() {
    const std::string snapshot = translator->export_state(current_time);
    ++options.seed;
    translator = std::make_unique<Translator>(options, sink, current_time);
    const Status status = translator->import_state(snapshot, current_time);
    ASSERT_TRUE(status) << status.error().message;
  }
};

TEST_F(HandoverTest, KeepsFlowsHoldsAndPendingPackets) {
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64);
  Connection connection = open_connection({vm});
  advance_time(150s);
  EXPECT_FALSE(send_inbound(make_udp_packet(kServer, endpoints[0])));
  EXPECT_TRUE(open_udp_flows(vm, 1).empty());
  replace_translator();
  EXPECT_TRUE(send_from_server(connection, kTcpAck, 100));
  EXPECT_TRUE(send_from_client(connection, kTcpAck, 100));
  EXPECT_TRUE(sink.border_packets.empty());
  grant_blocks(1);
  EXPECT_EQ(sink.border_packets.size(), 1U);
  advance_time(30s);
  EXPECT_EQ(get_counters().held_tuple_count, 64U);
  advance_time(1s);
  EXPECT_EQ(get_counters().held_tuple_count, 1U);
}

TEST_F(HandoverTest, KeepsTheCountersOfAVm) {
  deny_grants();
  open_connection({vm});
  advance_time(7441s);
  EXPECT_EQ(open_udp_flows(vm, 66).size(), 64U);
  EXPECT_FALSE(send_outbound(vm, make_udp_packet({{10, 0, 0, 6}, 1}, kServer)));
  advance_time(5s);
  replace_translator();

  const VmStatus status = translator->list_vms().at(0);
  EXPECT_EQ(status.created_flows, 65U);
  EXPECT_EQ(status.idle_expired_flows, 1U);
  EXPECT_EQ(status.spoofed_packets, 1U);
  EXPECT_EQ(status.refusals[status.last_refusal_reason], 2U);
  EXPECT_EQ(status.last_refused_destination, kServer);
  EXPECT_EQ(status.last_refusal_time, current_time - 5s);
}

TEST_F(HandoverTest, RejectsAMalformedSnapshot) {
  for (const char* snapshot : {"", "\xff\xff", "\x08\x02"}) {
    EXPECT_FALSE(Translator(options, sink, current_time).import_state(snapshot, current_time));
  }
}

}  // namespace
}  // namespace blocknat::nat
