// Plants each kind of violation, and expects the checker to report it and to fail the run.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/standin/report/expectations.h"
#include "sim/standin/report/lease_auditor.h"
#include "sim/standin/report/report.h"
#include "tests/standin/test_network.h"

namespace blocknat::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string kTraffic =
    "traffic: [{name: a, tenants: shop, rate: 50, lifetime: {median: 2s}, exchange_interval: "
    "1s}]\n";

std::vector<std::string> run_and_list_failures(TestNetwork& network) {
  return list_failures(network.plan, {.traffic = network.run_scenario()});
}

/// Applies `change` to the first data reply of one connection.
std::vector<std::string> plant_in_one_reply(const std::function<void(Delivery&)>& change) {
  TestNetwork network(kTraffic);
  bool is_planted = false;
  network.inbound_filter = [&](Delivery& delivery) {
    if ((delivery.packet.tcp_flags & kPsh) != 0 && !std::exchange(is_planted, true)) {
      change(delivery);
    }
    return true;
  };
  return run_and_list_failures(network);
}

TEST(CheckerTest, PassesACorrectNat) {
  EXPECT_THAT(plant_in_one_reply([](Delivery&) {}), IsEmpty());
}

TEST(CheckerTest, ReportsReplyAtAnotherTenantsVmWithTheSameAddress) {
  EXPECT_THAT(plant_in_one_reply([](Delivery& delivery) { delivery.vm = (delivery.vm + 10) % 20; }),
              ElementsAre("violations.misdelivered is 1"));
}

TEST(CheckerTest, ReportsUnsolicitedDelivery) {
  TestNetwork network(kTraffic + "unsolicited: {rate: 10}");
  EXPECT_THAT(run_and_list_failures(network), ElementsAre(HasSubstr("unsolicited_delivered")));
  EXPECT_EQ(network.statistics.violations.counts.unsolicited_delivered,
            network.statistics.events.unsolicited_sent);
}

TEST(CheckerTest, ReportsCorruptAndMistranslatedReplies) {
  const auto expected = ElementsAre("violations.corrupt_packets is 1");
  EXPECT_THAT(
      plant_in_one_reply([](Delivery& delivery) { delivery.packet.kind = PacketKind::Corrupt; }),
      expected);
  EXPECT_THAT(plant_in_one_reply([](Delivery& delivery) { ++delivery.packet.destination.port; }),
              expected);
  EXPECT_THAT(
      plant_in_one_reply([](Delivery& delivery) { delivery.packet.destination.address = {}; }),
      expected);
}

TEST(CheckerTest, ReportsShiftThatIsNotUndoneInAReply) {
  const auto expected = ElementsAre("violations.corrupt_packets is 1");
  EXPECT_THAT(plant_in_one_reply([](Delivery& delivery) { ++delivery.packet.acknowledgment; }),
              expected);
  EXPECT_THAT(plant_in_one_reply([](Delivery& delivery) { ++delivery.packet.echoed_timestamp; }),
              expected);
}

TEST(CheckerTest, ReportsShiftThatChangesDuringAFlow) {
  for (const auto field : {&Packet::sequence, &Packet::timestamp}) {
    TestNetwork network(kTraffic);
    bool is_planted = false;
    network.outbound_filter = [&](Packet& packet) {
      if (packet.tcp_flags == (kAck | kPsh) && !std::exchange(is_planted, true)) {
        packet.*field += 1 << 24;
      }
      return true;
    };
    EXPECT_THAT(run_and_list_failures(network), ElementsAre("violations.corrupt_packets is 1"));
  }
}

TEST(CheckerTest, ReportsFlowThatIsResetOrChangesItsPublicPort) {
  const auto expected = ElementsAre("violations.broken_flows is 1");
  EXPECT_THAT(plant_in_one_reply([](Delivery& delivery) { ++delivery.packet.tag.observation; }),
              expected);
  EXPECT_THAT(
      plant_in_one_reply([](Delivery& delivery) { delivery.packet.kind = PacketKind::Rejection; }),
      expected);
}

TEST(CheckerTest, ReportsFlowThatStopsGettingReplies) {
  TestNetwork network(kTraffic);
  network.inbound_filter = [](Delivery& delivery) {
    return delivery.packet.tag.class_index != 0 || delivery.packet.tag.serial != 5 ||
           (delivery.packet.tcp_flags & kSyn) != 0;
  };
  EXPECT_THAT(run_and_list_failures(network), ElementsAre("violations.broken_flows is 1"));
}

TEST(CheckerTest, WorkerThatFellBehindStillWaitsForItsLastReplies) {
  TestNetwork network(kTraffic);
  network.inbound_filter = [&](Delivery&) {
    network.current_time = network.current_time == 1s ? 60s : network.current_time;
    return true;
  };
  const TrafficStatistics& statistics = network.run_scenario();
  EXPECT_GT(statistics.classes[0].setup_us.maximum, 50'000'000);
  EXPECT_EQ(statistics.classes[0].counts.failed, 0);
  EXPECT_THAT(statistics.violations.examples, IsEmpty());
}

TEST(CheckerTest, SummaryDescribesARareViolationAmongFrequentOnes) {
  RunResults results;
  for (int worker_index = 0; worker_index < 100; ++worker_index) {
    results.traffic.violations.add_example(&ViolationCounts::broken_flows, 1, "frequent");
  }
  results.traffic.violations.add_example(&ViolationCounts::misdelivered, 2, "rare");
  const std::string summary = format_summary(make_test_plan("traffic: []"), results);
  EXPECT_THAT(summary, HasSubstr("misdelivered 2 ms after the start of traffic: rare"));
  EXPECT_LT(std::ranges::count(summary, '\n'), 20);
}

TEST(CheckerTest, MeasuresReplyGapAndFailsAboveTwoSeconds) {
  for (const Duration outage : {1500ms, 2500ms}) {
    TestNetwork network(kTraffic);
    network.inbound_filter = [&](Delivery&) {
      return network.current_time < 1s || network.current_time >= 1s + outage;
    };
    EXPECT_EQ(run_and_list_failures(network).size(), outage > 2s ? 1 : 0);
    EXPECT_NEAR(network.statistics.reply_gap_ms.maximum, to_ticks(outage), ProbeFlows::kInterval);
    const std::uint32_t probe_count = network.plan.scenario.groups.back().vm_count;
    EXPECT_EQ(network.statistics.events.probe_replies_lost,
              probe_count * to_ticks(outage) / ProbeFlows::kInterval);
  }
}

TEST(CheckerTest, FailsARunWithoutReplies) {
  TestNetwork network(kTraffic);
  network.inbound_filter = [](Delivery&) { return false; };
  EXPECT_THAT(run_and_list_failures(network), ElementsAre(HasSubstr("no probe flow")));
}

TEST(CheckerTest, FailsEachUnmetExpectation) {
  const Plan plan = make_test_plan(kTraffic + R"(
expect: {a: {max_refused_fraction: 0.1, min_refused_fraction: 0.5, max_failed_fraction: 0, max_setup_p99: 5ms, max_setup_p999: 5ms}}
expect_cluster: {min_connections_per_second: 1, min_live_connections: 1, min_lease_count: 1})");
  ConnectionStatistics connections{
      .counts = {.offered = 4, .established = 1, .refused = 1, .failed = 1}};
  connections.setup_us.record_value(5001);
  const auto failures = list_failures(
      plan, {.traffic = {.classes = {connections}}, .tables = {.max_convergence = 11s}});
  for (const char* key :
       {"max_refused_fraction", "min_refused_fraction", "max_failed_fraction", "max_setup_p99 ",
        "max_setup_p999", "offered", "max_convergence", "min_connections_per_second",
        "min_live_connections", "min_lease_count"}) {
    EXPECT_THAT(failures, Contains(HasSubstr(key)));
  }
}

/// Feeds the servers' checker directly. reuse_delay is 2 s and udp_timeout is 3 s.
class BindingCheckerTest : public testing::Test {
 protected:
  BindingCheckerTest() {
    plan.vms[0].host = plan.vms[1].host = 0;
    plan.vms[2].host = 1;
  }

  void send_packet(std::uint32_t vm, Tick tick, std::uint8_t tcp_flags = 0,
                   Endpoint source = {get_public_address(0), 2048}) {
    const Protocol protocol = tcp_flags != 0 ? Protocol::Tcp : Protocol::Udp;
    Packet packet = make_outbound_packet(plan, {vm, 0, 5000, protocol}, tick);
    packet.source = source;
    packet.tcp_flags = tcp_flags;
    checker.check_packet(packet, tick);
  }

  /// Sends a TCP segment, or a DNS query if `tcp_flags` is 0, on one public tuple.
  void send_from_port(std::uint16_t private_port, Tick tick, std::uint8_t tcp_flags,
                      std::uint8_t tag_flags = 0, std::uint32_t vm = 0) {
    const Protocol protocol = tcp_flags != 0 ? Protocol::Tcp : Protocol::Dns;
    Packet packet = make_outbound_packet(plan, {vm, 0, private_port, protocol}, tick);
    packet.source = {get_public_address(0), 2048};
    packet.tcp_flags = tcp_flags;
    packet.tag.flags = tag_flags;
    checker.check_packet(packet, tick);
  }

  Plan plan = make_test_plan(kTraffic);
  TrafficStatistics statistics;
  BindingChecker checker{plan, 1024, 0, statistics};
  const ViolationCounts& violations = statistics.violations.counts;
};

TEST_F(BindingCheckerTest, ReportsTupleBoundToTwoLiveFlows) {
  send_packet(0, 100, kAck);
  send_packet(1, 9000, kSyn);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, ReportsTcpTupleReusedInsideTheReuseDelay) {
  send_packet(0, 100, kFin);
  send_packet(1, 2100, kFin);
  EXPECT_EQ(violations, ViolationCounts{});
  send_packet(0, 4099, kSyn);
  EXPECT_EQ(violations, ViolationCounts{.early_reuse = 1});
}

TEST_F(BindingCheckerTest, FlowWhoseResetWasLostIsLiveUntilItsPlannedClose) {
  Packet packet = make_outbound_packet(plan, {0, 0, 5000, Protocol::Tcp}, 100);
  packet.tag.flags = FlowTag::kWillClose;
  packet.tag.close_tick = 500;
  for (const Tick takeover_tick : {499, 2499, 2500}) {
    packet.source = {get_public_address(0), static_cast<std::uint16_t>(2048 + takeover_tick)};
    checker.check_packet(packet, 100);
    send_packet(1, takeover_tick, kSyn, packet.source);
  }
  EXPECT_EQ(violations, (ViolationCounts{.double_bound = 1, .early_reuse = 1}));
}

TEST_F(BindingCheckerTest, OvertakenFinIsAViolationOnlyInsideItsOwnReuseDelay) {
  Packet delayed_fin = make_outbound_packet(plan, {0, 0, 5000, Protocol::Tcp}, 100);
  delayed_fin.tcp_flags = kFin;
  for (const Tick arrival_tick : {2101, 2099}) {
    EXPECT_EQ(violations, ViolationCounts{});
    delayed_fin.source = {get_public_address(0), static_cast<std::uint16_t>(arrival_tick)};
    send_packet(1, arrival_tick, kSyn, delayed_fin.source);
    checker.check_packet(delayed_fin, arrival_tick);
    send_packet(1, arrival_tick, kAck, delayed_fin.source);
  }
  EXPECT_EQ(violations, (ViolationCounts{.double_bound = 1, .early_reuse = 1}));
}

TEST_F(BindingCheckerTest, UdpTupleIsHeldForItsTimeoutPlusTheReuseDelay) {
  send_packet(0, 100);
  send_packet(1, 5100);
  EXPECT_EQ(violations, ViolationCounts{});
  send_packet(0, 10'099);
  EXPECT_EQ(violations, ViolationCounts{.early_reuse = 1});
}

TEST_F(BindingCheckerTest, ReportsBlockThatChangesHostsInsideTheReuseDelay) {
  send_packet(0, 100);
  send_packet(2, 200, 0, {get_public_address(0), 2048 + 64});
  EXPECT_EQ(violations, ViolationCounts{});
  send_packet(2, 300, 0, {get_public_address(0), 2048 + 63});
  EXPECT_EQ(violations, ViolationCounts{.early_reuse = 1});
}

TEST_F(BindingCheckerTest, TupleOfAKilledHostIsFreeAfterTheReuseDelay) {
  plan.outages_by_host[0].push_back({OutageKind::Killed, 200, 300});
  send_packet(0, 100, kAck);
  send_packet(2, 2100, kSyn);
  EXPECT_EQ(violations, ViolationCounts{});
}

TEST_F(BindingCheckerTest, OnlyTheEvacuatedVmTakesItsFormerBlockAtOnceAndNoUdpTuple) {
  plan.outages_by_host[0].push_back({OutageKind::Killed, 200, kNever});
  plan.name_index_by_vm[2] = 0;
  plan.vms[3].host = 2;
  send_packet(0, 100, kAck);
  send_packet(0, 100);
  send_packet(2, 300, kSyn);
  EXPECT_EQ(violations, ViolationCounts{});
  send_packet(2, 300);
  EXPECT_EQ(violations, ViolationCounts{.early_reuse = 1});
  send_packet(3, 400, kSyn, {get_public_address(0), 2049});
  EXPECT_EQ(violations, ViolationCounts{.early_reuse = 2});
}

TEST_F(BindingCheckerTest, ReportsPrivateSourceAndAnotherTenantsAddress) {
  send_packet(0, 100, 0, {Ipv4Address(plan.vms[0].private_address), 5000});
  send_packet(10, 100);
  EXPECT_EQ(violations, ViolationCounts{.corrupt_packets = 2});
}

TEST_F(BindingCheckerTest, VmReusesItsOwnClosedTupleAtOnceButNotALiveOne) {
  send_from_port(5000, 100, kSyn);
  send_from_port(5000, 101, kFin, FlowTag::kClosing);
  send_from_port(5001, 102, kSyn);
  send_from_port(5000, 102, kAck, FlowTag::kClosing);
  send_from_port(5001, 103, kAck);
  EXPECT_EQ(violations, ViolationCounts{});
  send_from_port(5002, 104, kSyn);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, ResetFromTheNatEndsAHandshakeButNoConnection) {
  Packet reset = make_outbound_packet(plan, {0, 0, 5000, Protocol::Tcp}, 101);
  reset.source = {get_public_address(0), 2048};
  reset.kind = PacketKind::Rejection;
  reset.tcp_flags = kRst;
  send_from_port(5000, 100, kSyn, FlowTag::kOpening);
  reset.sequence += 1;
  checker.check_packet(reset, 101);
  send_from_port(5001, 102, kSyn, FlowTag::kOpening);
  send_from_port(5001, 103, kAck);
  EXPECT_EQ(violations, ViolationCounts{});
  checker.check_packet(reset, 104);
  send_from_port(5002, 105, kSyn, FlowTag::kOpening);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
  reset.sequence += 1;  // Of another connection.
  checker.check_packet(reset, 106);
  send_from_port(5003, 107, kSyn, FlowTag::kOpening);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 2});
}

TEST_F(BindingCheckerTest, DelayedSynOfAnEndedFlowTakesNoTupleButALaterSegmentDoes) {
  send_from_port(5001, 102, kSyn, FlowTag::kOpening);
  send_from_port(5000, 100, kSyn, FlowTag::kOpening);
  EXPECT_EQ(violations, ViolationCounts{});
  send_from_port(5000, 103, kAck);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, CloseMayFollowTheNextSynButNotTheNextHandshake) {
  send_from_port(5001, 102, kSyn, FlowTag::kOpening);
  send_from_port(5000, 103, kAck, FlowTag::kClosing);
  send_from_port(5001, 104, kAck);
  EXPECT_EQ(violations, ViolationCounts{});
  send_from_port(5000, 105, kFin, FlowTag::kClosing);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, ReportsDelayedDatagramOfAFlowThatCannotHaveEnded) {
  Packet delayed_datagram = make_outbound_packet(plan, {0, 0, 5001, Protocol::Udp}, 100);
  delayed_datagram.source = {get_public_address(0), 2048};
  send_packet(0, 200);
  checker.check_packet(delayed_datagram, 300);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, DelayedSegmentIsAViolationOnlyIfItsFlowClosesAfterTheNextHandshake) {
  Packet delayed_segment = make_outbound_packet(plan, {0, 0, 5000, Protocol::Tcp}, 100);
  delayed_segment.source = {get_public_address(0), 2048};
  delayed_segment.tag.flags = FlowTag::kWillClose;
  send_from_port(5001, 200, kAck);
  for (const Tick close_tick : {200, 201}) {
    EXPECT_EQ(violations, ViolationCounts{});
    delayed_segment.tag.close_tick = close_tick;
    checker.check_packet(delayed_segment, 300);
  }
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
}

TEST_F(BindingCheckerTest, AnsweredDnsTupleIsFreeEarlyOnlyForItsOwnVm) {
  send_from_port(5000, 100, 0, FlowTag::kOpening);
  send_from_port(5001, 600, 0, FlowTag::kOpening);
  EXPECT_EQ(violations, ViolationCounts{});
  send_from_port(5002, 1099, 0, FlowTag::kOpening | FlowTag::kIgnore);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 1});
  send_from_port(5003, 3000, 0, FlowTag::kOpening);
  EXPECT_EQ(violations, ViolationCounts{.double_bound = 2});
  send_from_port(5003, 7999, 0, FlowTag::kOpening, /*vm=*/1);
  EXPECT_EQ(violations, (ViolationCounts{.double_bound = 2, .early_reuse = 1}));
}

/// Returns the violations when a socket of `next_vm` takes the tuple of a flow of VM 0 that has
/// sent packets for `length`, and has then been idle for `idle_time`.
ViolationCounts evict_flow(Protocol protocol, Tick length, Tick idle_time, std::uint32_t next_vm) {
  Plan plan = make_test_plan(kTraffic);
  plan.scenario.groups[0].gateway_settings.set_udp_timeout_ms(120'000);
  plan.scenario.groups[0].gateway_settings.set_icmp_timeout_ms(60'000);
  plan.vms[1].host = plan.vms[0].host;
  TrafficStatistics statistics;
  BindingChecker checker{plan, 1024, 0, statistics};
  const auto send_packet = [&](std::uint32_t vm, std::uint16_t port, Tick tick, bool is_opening) {
    Packet packet = make_outbound_packet(plan, {vm, 0, port, protocol}, tick);
    packet.source = {get_public_address(0), 2048};
    packet.tag.flags = is_opening ? FlowTag::kOpening : 0;
    checker.check_packet(packet, tick);
  };
  send_packet(0, 5000, 100, true);
  send_packet(0, 5000, 100 + length, false);
  send_packet(next_vm, 5001, 100 + length + idle_time, true);
  return statistics.violations.counts;
}

TEST(EvictionCheckTest, VmMayEvictOnlyItsOwnShortDatagramFlowAfter30Seconds) {
  const ViolationCounts expected{.double_bound = 1};
  for (const Protocol protocol : {Protocol::Udp, Protocol::Icmp}) {
    EXPECT_EQ(evict_flow(protocol, 2000, 30'000, 0), ViolationCounts{});
    EXPECT_EQ(evict_flow(protocol, 2000, 29'999, 0), expected);
    EXPECT_EQ(evict_flow(protocol, 2001, 30'000, 0), expected);
    EXPECT_EQ(evict_flow(protocol, 2000, 30'000, 1), expected);
  }
  EXPECT_EQ(evict_flow(Protocol::Tcp, 2000, 30'000, 0), expected);
}

TEST(ProbationCheckTest, AnsweredDnsTupleIsFreeAtOnceOnlyAfterAFaultInItsGateway) {
  Plan plan = make_test_plan(kTraffic);
  plan.vms[1].deletion_tick = 1000;
  const auto count_violations = [&](std::uint32_t vm, Tick tick) {
    TrafficStatistics statistics;
    BindingChecker checker{plan, 1024, 0, statistics};
    for (const std::uint16_t port : {5000, 5001}) {
      Packet query = make_outbound_packet(plan, {vm, 0, port, Protocol::Dns}, tick);
      query.source = {get_public_address(plan.gateways[plan.vms[vm].gateway].addresses[0]), 2048};
      query.tag.flags = FlowTag::kOpening;
      checker.check_packet(query, tick++);
    }
    return statistics.violations.counts.double_bound;
  };
  EXPECT_EQ(count_violations(/*vm=*/0, 1000), 0);
  EXPECT_EQ(count_violations(/*vm=*/0, 999), 1);
  EXPECT_EQ(count_violations(/*vm=*/10, 1000), 1);
}

TEST(TupleTableTest, RemovesExactlyTheExpiredEntries) {
  TupleTable<Binding> table(1000);
  Random random(1);
  std::map<std::uint64_t, Tick> expiry_by_key;
  for (Tick tick = 1; tick < 50; ++tick) {
    while (table.get_size() < 900) {
      const std::uint64_t key = random();
      table.insert_entry(key)->expiry_tick = expiry_by_key[key] = tick + random.draw_below(5);
    }
    table.remove_expired(tick + 1, 2 * table.get_capacity());
    for (const auto& [key, expiry_tick] : expiry_by_key) {
      ASSERT_EQ(table.find_entry(key) != nullptr, expiry_tick > tick);
    }
  }
}

TEST(LeaseAuditorTest, ReportsLeaseIdIssuedTwice) {
  ViolationLog log;
  LeaseAuditor auditor(log);
  auditor.check_table("leader", *parse_lease_table("7 198.18.0.1 1024 64 1\n"), 0);
  auditor.check_table("leader", *parse_lease_table("8 198.18.0.1 1024 64 2\n"), 0);
  EXPECT_EQ(log.counts, ViolationCounts{});
  auditor.check_table("leader", *parse_lease_table("7 198.18.0.1 1024 64 2\n"), 0);
  EXPECT_EQ(log.counts, ViolationCounts{.double_issued = 1});
}

TEST(LeaseAuditorTest, ReportsBlockHeldByTwoAgentsButNotAHandoverDuringAScan) {
  ViolationLog log;
  LeaseAuditor auditor(log);
  const auto rows = *parse_lease_table("7 198.18.0.1 1024 64 1\n8 198.18.0.1 1024 64 2\n");
  auditor.check_agent_scans(rows, {rows[1]}, 0);
  EXPECT_EQ(log.counts, ViolationCounts{});
  auditor.check_agent_scans(rows, rows, 0);
  EXPECT_EQ(log.counts, ViolationCounts{.double_issued = 1});
  EXPECT_THAT(list_failures(make_test_plan("traffic: []"), {.tables = {.violations = log}}),
              Contains("violations.double_issued is 1"));
}

}  // namespace
}  // namespace blocknat::sim
