// The tuple of a stream stays reserved for `stream_reuse_delay`, and that of an exchange does not.

#include <algorithm>
#include <sstream>

#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Endpoint kStreamServer{kServer.address, 4000};
constexpr Duration kHoldDuration = 180s + 3 * kSweepDelay;

class LongHoldTest : public TranslatorTest {
 protected:
  LongHoldTest() { deny_grants(); }

  /// Plays one flow. In `script`, ">" is a packet of the VM, "<" one of the peer, and a number a
  /// pause in milliseconds. A letter after the direction is the payload. The port 0 selects ICMP.
  void play_flow(const std::string& script, std::uint16_t remote_port = kStreamServer.port) {
    const Endpoint server{kServer.address, remote_port};
    const Endpoint client{kVmAddress, ++last_client_port};
    std::istringstream words(script);
    for (std::string word; words >> word;) {
      const Bytes payload =
          word == ">Initial" ? Bytes{0xc3, 0, 0, 0, 1} : Bytes(12, word.size() > 1 ? word[1] : 'a');
      if (word[0] == '>') {
        const auto packet = send_outbound(vm, make_datagram(client, server, payload));
        ASSERT_TRUE(packet.has_value());
        endpoint = parse_valid_packet(*packet).source;
      } else if (word[0] == '<') {
        send_inbound(make_datagram(server, endpoint, payload));
      } else {
        advance_time(std::stoi(word) * 1ms);
      }
    }
  }

  static Bytes make_datagram(Endpoint source, Endpoint destination, const Bytes& payload) {
    if (source.port != 0 && destination.port != 0) {
      Bytes packet(kMaxHeaderBytes + payload.size());
      packet.resize(build_udp_packet(packet, source, destination, payload).size());
      return packet;
    }
    return make_echo_packet({source.address, destination.address,
                             source.port == 0 ? IcmpType::EchoReply : IcmpType::EchoRequest,
                             std::max(source.port, destination.port), 0, payload});
  }

  void play_stream() { play_flow("> < 500 < 500 <"); }

  void replace_guest() {
    translator->remove_vm(vm_ids.at(vm), current_time);
    update_vm(make_vm_config(vm));
  }

  /// Returns how many of the VM's 64 ports are usable toward `server`.
  std::size_t count_usable_ports(Endpoint server = kStreamServer) {
    return open_udp_flows(vm, 64, server).size();
  }

  const LongHoldSet& get_holds() const { return translator->get_long_holds().get_holds(); }

  LongHold make_foreign_hold(std::uint16_t first_port, Endpoint remote) const {
    return {{kPublicAddress, first_port},
            UINT64_MAX,
            static_cast<std::uint8_t>(IpProtocol::Udp),
            remote,
            0,
            1h};
  }

  const LeaseConfig lease = grant_blocks(1);
  Endpoint endpoint;
};

struct Pattern {
  const char* name;
  std::uint16_t remote_port;
  const char* script;
  bool is_stream;
};

constexpr Pattern kPatterns[] = {
    {"Unanswered", 4000, "> 1000 > 1000 > 1000 >", false},
    {"OneExchange", 4000, "> 30 <", false},
    {"SlowExchange", 4000, "> 900 <", false},
    {"ReplyOfSeveralPackets", 4000, "> 30 < < < >", false},
    {"Ntp", 123, "> 20 < 64000 > 20 < 64000 > 20 <", false},
    {"NtpWithALostReply", 123, "> 2000 > 20 < 2000 > 20 <", false},
    {"Ping", 0, "> 300 < 700 > 300 < 700 > 300 < 700 > 300 <", false},
    {"PingWithOverlappingRequests", 0, ">a 200 >b 100 <a 100 >c 100 <b 100 >d 100 <c >e <d <e",
     false},
    {"OneEchoWithAnotherPayload", 0, ">a 30 <b", false},
    {"Dns", 53, ">a >b 20 <a 30 <b", false},
    {"DnsWithADuplicate", 53, ">a 20 <a <a", false},
    {"DnsWithALateAnswer", 53, ">a 1500 >a 20 <a 300 <a", false},
    {"DnsWithALostAnswer", 53, ">a >b 20 <a 5000 >b 20 <b", false},
    {"Quic", 443, ">Initial 30 < < < > > 30 < 20 < > 30 < < > 30 < < > >", false},
    {"QuicWithASlowResponse", 443, ">Initial 30 < > 30 < 3000 < < 5 > >", false},
    {"QuicThatClosesWhenIdle", 443, ">Initial 30 < > 30 < < > 30000 >", false},
    {"RequestsToTheQuicPortWithoutQuic", 443, "> 200 < 300 > 200 < 300 > 900 <", false},
    {"OneWay", 4000, "> < 500 < 500 <", true},
    {"Brief", 4000, "> < 20 <", true},
    {"OneLatePacket", 4000, "> 5000 <", true},
    {"PacketDuringTheHold", 4000, "> 150000 <", true},
    {"AcknowledgedUntilTheLoss", 4000, "> < > 100 < > 100 < > 100 < >", true},
    {"KeepalivesAfterTheLoss", 4000, "> < 1000 > 1000 >", true},
    {"PeerEndsThePauses", 4000, "> < > 400 < > 400 < > 400 <", true},
    {"RepeatedEchoReplies", 0, "> < 500 <", true},
    {"TwoWayEchoesWithThePeersData", 0, ">a 50 <b 150 >a 50 <b 150 >a 50 <b", true},
    {"OneWayFromTheDnsPort", 53, ">a <a 500 <b", true},
    {"AcknowledgedFromTheDnsPort", 53, ">a <b >a 400 <b >a", true},
    {"OneWayFromTheQuicPort", 443, ">Initial < 500 < 500 < 500 < 10 >", true},
    {"AcknowledgedFromTheQuicPort", 443, ">Initial < > 400 < > 400 < > 400 < >", true},
    {"AcknowledgedOnTheQuicPortWithoutQuic", 443, "> < > 50 < > 100 < > 50 < > 100 < >", true},
    {"KeepalivesToTheQuicPort", 443, ">Initial < > 25000 > 25000 >", true},
};

class StreamEvidenceTest : public LongHoldTest, public testing::WithParamInterface<Pattern> {};

TEST_P(StreamEvidenceTest, OnlyAStreamGetsALongHold) {
  play_flow(GetParam().script, GetParam().remote_port);
  advance_time(kHoldDuration);

  EXPECT_EQ(get_counters().live_flow_count + get_counters().held_tuple_count, 0U);
  ASSERT_EQ(get_holds().get_hold_count(), GetParam().is_stream ? 1U : 0U);
  EXPECT_EQ(get_holds().contains_any_port(endpoint, 1), GetParam().is_stream);
}

INSTANTIATE_TEST_SUITE_P(Patterns, StreamEvidenceTest, testing::ValuesIn(kPatterns),
                         [](const auto& parameter) { return parameter.param.name; });

TEST_F(LongHoldTest, NextGuestGetsTheTupleOnlyAfterTheDelay) {
  play_stream();
  advance_time(kHoldDuration);
  replace_guest();
  advance_time(24h - 2 * kHoldDuration);
  EXPECT_EQ(count_usable_ports(), 63U);
  EXPECT_FALSE(send_inbound(make_udp_packet(kStreamServer, endpoint)));

  // That packet has restarted the hold.
  advance_time(23h);
  EXPECT_EQ(count_usable_ports(), 63U);
  EXPECT_EQ(count_usable_ports(kOtherServer), 64U);
  advance_time(3h);
  EXPECT_EQ(count_usable_ports(), 64U);
}

TEST_F(LongHoldTest, SameGuestReusesItsTuple) {
  play_stream();
  advance_time(kHoldDuration);
  EXPECT_EQ(count_usable_ports(), 64U);
  advance_time(kHoldDuration);
  replace_guest();
  EXPECT_EQ(count_usable_ports(), 63U);
}

TEST_F(LongHoldTest, ReuseBeforeTheNextSweepKeepsTheEvidence) {
  play_flow("> 125000 <");
  EXPECT_EQ(count_usable_ports(), 64U);
  advance_time(kHoldDuration);
  EXPECT_TRUE(get_holds().contains_any_port(endpoint, 1));
}

TEST_F(LongHoldTest, TwoWayFlowThatIsInterruptedGetsAHold) {
  play_flow("> 20 < 180 > 20 < 180 > 20 <");
  replace_guest();
  advance_time(kHoldDuration);
  EXPECT_EQ(count_usable_ports(), 63U);
}

TEST_F(LongHoldTest, QuicStreamThatIsInterruptedGetsAHold) {
  play_flow(">Initial 30 < > 2500 > 50 < > 50 < >", 443);
  replace_guest();
  advance_time(kHoldDuration);
  EXPECT_EQ(count_usable_ports(kServer), 63U);
}

/// tests/assumptions runs these, and expects each to fail at its last line.
class AssumptionTest : public LongHoldTest {
 protected:
  /// Loses the peer's packets for a whole hold. Returns whether its next one reaches the next
  /// guest.
  bool reaches_next_guest(Endpoint server) {
    advance_time(kHoldDuration);
    replace_guest();
    count_usable_ports(server);
    return send_inbound(make_udp_packet(server, endpoint)).has_value();
  }
};

TEST_F(AssumptionTest, DISABLED_StreamThatWasNeverHeardReachesNoOtherGuest) {
  play_flow(">");
  EXPECT_FALSE(reaches_next_guest(kStreamServer)) << "N341";
}

TEST_F(AssumptionTest, DISABLED_QuicPeerThatOutlastsItsIdleTimeoutReachesNoOtherGuest) {
  play_flow(">Initial 30 < > 100 < > 100 < > 100 < >", kServer.port);
  EXPECT_FALSE(reaches_next_guest(kServer)) << "N310";
}

TEST_F(AssumptionTest, DISABLED_UdpSocketsBeyondTheVmsPortsShareNone) {
  std::vector<Endpoint> endpoints = open_udp_flows(vm, 64, kServer);
  ASSERT_EQ(endpoints.size(), 64U);
  const std::optional<Endpoint> other = send_datagram(vm, ++last_client_port, kOtherServer);
  EXPECT_FALSE(other && std::ranges::count(endpoints, *other) != 0) << "N305";
}

TEST_F(LongHoldTest, TwoWayStreamIsHeldWhileItIsLive) {
  for (const std::uint16_t remote_port : {4000, 443}) {
    std::string script = ">";
    for (int index = 0; index < 400; ++index) {
      script += " 10 < 20 > 20";
    }
    const std::uint64_t old_count = translator->get_long_holds().get_started_count();
    play_flow(script, remote_port);
    EXPECT_EQ(translator->get_long_holds().get_started_count(), old_count + 1);
  }
}

TEST_F(LongHoldTest, EvidenceSurvivesARestartBeforeTheHoldIsSaved) {
  play_stream();
  translator->remove_vm(vm_ids.at(vm), current_time);
  ASSERT_EQ(translator->add_vm(make_vm_config(vm), current_time), vm);
  ASSERT_TRUE(get_holds().is_empty());
  restart_translator();
  deny_grants();
  advance_time(kHoldDuration);
  EXPECT_EQ(count_usable_ports(), 63U);
}

TEST_F(LongHoldTest, HoldKeepsNeitherTheBlockNorTcpFromThePort) {
  play_stream();
  advance_time(kHoldDuration);
  replace_guest();
  for (std::uint16_t port = 1; port <= 64; ++port) {
    open_connection({.vm_index = vm, .client = {kVmAddress, port}, .server = kStreamServer});
  }
  remove_vm(vm);
  advance_time(kHoldDuration);
  EXPECT_EQ(translator->take_released_leases(), std::vector{ReleasedLease{lease.id}});
}

TEST_F(LongHoldTest, StrayPacketsOfAProbationGetNoHold) {
  LeaseConfig revoked = lease;
  revoked.id = LeaseId(1000);
  revoked.first_port = 2048;
  revoked.needs_probation = true;
  add_lease(revoked);
  for (int index = 0; index < 5; ++index) {
    send_inbound(make_udp_packet(kStreamServer, {kPublicAddress, 2048}));
    advance_time(1s);
  }
  advance_time(kHoldDuration);
  EXPECT_TRUE(get_holds().is_empty());
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
}

TEST_F(LongHoldTest, ReservedPortsRefuseWithTheirReasonAndSpareDns) {
  translator->import_long_holds(std::vector{make_foreign_hold(1024, {})}, current_time);
  advance_time(0s);
  EXPECT_EQ(count_usable_ports(), 0U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::StreamHold], 64U);
  EXPECT_EQ(count_usable_ports({kServer.address, 53}), 64U);
}

TEST_F(LongHoldTest, VmRequestsAnotherBlockOnlyForADestinationThatItUses) {
  set_pool_status({});
  translator->import_long_holds(std::vector{make_foreign_hold(1024, kStreamServer)}, current_time);
  EXPECT_TRUE(send_datagram(vm, 1, kOtherServer));
  advance_time(20s);
  EXPECT_EQ(get_demand().desired_block_count, 1U);

  EXPECT_FALSE(send_datagram(vm, 2, kStreamServer));
  EXPECT_GE(get_demand().required_block_count, 2U);
  grant_blocks(1);
  EXPECT_EQ(parse_valid_packet(sink.border_packets.at(0)).source.port / 64, 1088 / 64);
  advance_time(8s);
  EXPECT_TRUE(send_datagram(vm, 3, kStreamServer));
}

TEST_F(LongHoldTest, KernelFilterHasOnlyTheHoldsOfOtherGuests) {
  const auto get_port_bits = [&] {
    const flow::VmState& state = *store->find_state(vm);
    return store->find_table(vm, state.tables.current_table)->range.hold_filter.port_bits;
  };
  play_stream();
  advance_time(kHoldDuration);
  EXPECT_EQ(get_port_bits(), 0U);
  translator->remove_vm(vm_ids.at(vm), current_time);
  EXPECT_EQ(get_port_bits(), std::uint64_t{1} << endpoint.port % 64);
}

TEST(LongHoldTableTest, LogCoversEveryStreamAlthoughBothSidesMergeTheirHolds) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    // Each host has half of one group of ports.
    std::array<LongHoldTable, 2> tables;
    LongHoldSet log;
    std::vector<LongHold> streams;
    MonotonicTime time{1h};
    const auto report_holds = [&](LongHoldTable& table) {
      table.start_batch(SIZE_MAX);
      for (const LongHold& hold : table.get_batch().list_holds()) {
        log.add_hold(hold);
      }
      table.confirm_batch();
    };
    for (int index = 0; index < 200; ++index) {
      const std::uint64_t host = random.draw_below(2);
      const flow::Key key{kPublicAddress.get_value(),
                          static_cast<std::uint32_t>(0x08000001 + random.draw_below(20)),
                          static_cast<std::uint16_t>(1024 + 32 * host + random.draw_below(32)),
                          static_cast<std::uint16_t>(5000 + random.draw_below(20)),
                          IpProtocol::Udp};
      tables[host].hold_tuple(key, /*owner=*/1 + 2 * host, 24h, time);
      streams.push_back({{kPublicAddress, 1024},
                         LongHold::make_port_bits(key.local_port, 1),
                         17,
                         {Ipv4Address(key.remote_address), key.remote_port},
                         1 + 2 * host,
                         24h});
      tables[host].handle_timeout([](Endpoint) { return true; }, time += 1s);
      if (random.draw_bool(0.25)) {
        report_holds(tables[host]);
      }
    }
    std::ranges::for_each(tables, report_holds);
    for (const LongHold& stream : streams) {
      ASSERT_TRUE(log.covers_hold(stream)) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace blocknat::nat
