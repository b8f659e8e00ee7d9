// The flows that the agent's program opens and refuses by itself.

#include <future>

#include "fastpath/agent/event_ring.h"
#include "fastpath/agent/flow_count_reader.h"
#include "io/clock.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "packet/tcp_options.h"
#include "packet/tcp_tracking.h"
#include "tests/fastpath/agent_under_test.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 443};
constexpr std::uint16_t kPortCount = 64 * AgentUnderTest::kLeasesPerVm;

Bytes make_segment(const TcpPacketFields& fields) {
  Bytes packet(200);
  packet.resize(build_tcp_packet(packet, fields).size());
  return packet;
}

ParsedPacket parse_valid_packet(const Bytes& packet) {
  ParsedPacket parsed;
  EXPECT_EQ(parse_packet(packet, parsed), ParseStatus::Ok);
  EXPECT_TRUE(has_valid_checksums(packet));
  return parsed;
}

class OpeningTest : public ProgramTest {
 protected:
  void start_agent(nat::GatewayConfig gateway = {}) {
    gateway.id = GatewayId(1);
    agent_.emplace(Backend::Kernel, gateway);
  }

  /// Returns what the program sends to a border or back to VM 0, without the daemon.
  std::optional<SentPacket> run_outbound(const Bytes& packet) const {
    const auto frame = run_program(agent_->get_programs(), "forward_outbound", kFirstVmInterface,
                                   {kGatewayMacAddress, get_vm_mac_address(0), packet});
    if (!frame || frame->source == kGatewayMacAddress) {
      return frame ? std::optional(SentPacket{.bytes = frame->packet}) : std::nullopt;
    }
    const TunnelPacket tunneled = decapsulate_packet(frame->packet);
    return SentPacket{.lease_id = tunneled.lease_id, .bytes = tunneled.packet};
  }

  std::optional<Frame> run_inbound(LeaseId lease_id, const Bytes& packet) const {
    return run_program(agent_->get_programs(), "forward_inbound", kUnderlayInterface,
                       {.packet = encapsulate_packet(
                            {kBorder.address, kLocalUnderlay, kHostId, lease_id, packet})});
  }

  std::optional<AgentUnderTest> agent_;
};

class FlowOpeningTest : public OpeningTest, public testing::WithParamInterface<IpProtocol> {
 protected:
  static Bytes make_first_packet(std::uint16_t port, Endpoint server = kServer) {
    return GetParam() == IpProtocol::Tcp
               ? make_segment({{kVmAddress, port}, server, 1000, 0, kTcpSyn, 1000})
               : make_datagram({kVmAddress, port}, server);
  }

  bool opens_flow(std::uint16_t port, Endpoint server = kServer) const {
    const std::optional<SentPacket> sent = run_outbound(make_first_packet(port, server));
    return sent && sent->lease_id.is_valid();
  }

  void expect_refusal(std::uint16_t port, nat::RefusalReason reason, Endpoint server = kServer) {
    const std::uint64_t previous_count = agent_->translator.get_counters().refusals[reason];
    Bytes request = make_first_packet(port, server);
    view_header<Ipv4Header>(request.data()).type_of_service = 0xe1;
    fill_ipv4_checksum(request.data());
    const std::optional<SentPacket> reply = run_outbound(request);
    ASSERT_TRUE(reply && !reply->lease_id.is_valid());
    Bytes expected(kMaxIcmpErrorLength);
    expected.resize(build_rejection(expected, request, parse_valid_packet(request)).size());
    EXPECT_EQ(reply->bytes, expected);
    EXPECT_EQ(agent_->translator.get_counters().refusals[reason], previous_count + 1);
  }

  /// The program tries a limited number of ports, so the daemon finds the last ones.
  void use_all_ports() {
    for (std::uint16_t port = 1; port <= kPortCount; ++port) {
      agent_->send_from_vm(0, make_first_packet(port));
      agent_->run_timers();
      ASSERT_TRUE(agent_->take_sent_packets().at(0).lease_id.is_valid());
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Protocols, FlowOpeningTest,
                         testing::Values(IpProtocol::Tcp, IpProtocol::Udp));

TEST_P(FlowOpeningTest, DaemonUsesTheFlowThatTheProgramHasOpened) {
  start_agent();
  const std::optional<SentPacket> sent = run_outbound(make_first_packet(1));
  ASSERT_TRUE(sent);
  agent_->send_to_translator(0, make_first_packet(1));
  EXPECT_EQ(agent_->take_sent_packets(), std::vector{*sent});
  EXPECT_EQ(agent_->translator.get_counters().live_flow_count, 1U);
}

TEST_P(FlowOpeningTest, RefusesAboveTheFlowLimit) {
  start_agent({.max_flows_per_vm = 2});
  EXPECT_TRUE(opens_flow(1) && opens_flow(2));
  expect_refusal(3, nat::RefusalReason::VmFlowLimit);
}

TEST_P(FlowOpeningTest, RefusesWhileTheHostIsIsolatedAndNoLonger) {
  start_agent();
  const auto set_isolation_end = [&](MonotonicTime time) {
    agent_->translator.update_limits([=](const flow::VmState& /*state*/, flow::VmLimits& limits) {
      limits.isolation_end_ns = time.time_since_epoch().count();
    });
  };
  set_isolation_end(get_monotonic_time() + 1h);
  expect_refusal(1, nat::RefusalReason::NoBorder);
  set_isolation_end(get_monotonic_time() - 1s);
  EXPECT_TRUE(opens_flow(1));
}

TEST_P(FlowOpeningTest, RefusesAPrivateDestination) {
  start_agent();
  expect_refusal(1, nat::RefusalReason::ForbiddenDestination, {Ipv4Address(10, 9, 9, 9), 80});
}

TEST_P(FlowOpeningTest, LeavesAFlowWithoutAPortToALiveDaemonAndOtherwiseRefusesIt) {
  start_agent();
  use_all_ports();
  EXPECT_FALSE(run_outbound(make_first_packet(1000)));
  EXPECT_GT(agent_->read_program_counters()
                .slow_path_packets[static_cast<std::size_t>(SlowPathReason::NeedsPort)],
            0U);

  agent_->fast_path->set_daemon_deadline(get_monotonic_time());

  expect_refusal(1000, nat::RefusalReason::AgentDown);
  EXPECT_TRUE(opens_flow(1000, {kServer.address, 80}));
}

TEST_P(FlowOpeningTest, OpensNothingOnWithdrawnLeasesOrForARemovedVm) {
  start_agent();
  for (std::uint16_t index = 1; index < AgentUnderTest::kLeasesPerVm; ++index) {
    agent_->translator.withdraw_lease(LeaseId(index), get_monotonic_time());
  }
  agent_->run_timers();
  for (std::uint16_t port = 1; port < 20; ++port) {
    EXPECT_EQ(run_outbound(make_first_packet(port)).value().lease_id,
              LeaseId(AgentUnderTest::kLeasesPerVm));
  }
  agent_->translator.remove_vm(VmId(1), get_monotonic_time());
  EXPECT_FALSE(opens_flow(1) || opens_flow(100));
}

TEST_P(FlowOpeningTest, FlowsToDifferentDestinationsShareNoPort) {
  start_agent();
  std::set<Endpoint> endpoints;
  for (std::uint16_t port = 1; port <= kPortCount / 2; ++port) {
    const Endpoint server{Ipv4Address(kServer.address.get_value() + port % 8), kServer.port};
    endpoints.insert(
        parse_valid_packet(run_outbound(make_first_packet(port, server)).value().bytes).source);
  }
  EXPECT_EQ(endpoints.size(), kPortCount / 2);
}

TEST_P(FlowOpeningTest, UsesASecondAddressOnlyForADestinationWithoutAPort) {
  constexpr Ipv4Address kSecondAddress(203, 0, 113, 2);
  start_agent();
  for (std::uint16_t index = 2; index <= AgentUnderTest::kLeasesPerVm; ++index) {
    agent_->translator.withdraw_lease(LeaseId(index), get_monotonic_time());
  }
  agent_->translator.add_lease({.id = LeaseId(100),
                                .gateway_id = GatewayId(1),
                                .address = kSecondAddress,
                                .first_port = 1024,
                                .vm_ids = {VmId(1)}},
                               get_monotonic_time());
  agent_->run_timers();
  for (const Endpoint server : {kServer, Endpoint{kServer.address, 21}}) {
    for (std::uint16_t port = 1; port <= 80; ++port) {
      ASSERT_EQ(run_outbound(make_first_packet(port, server)).value().lease_id,
                LeaseId(port <= 64 ? 1 : 100))
          << port;
    }
  }
}

TEST_F(OpeningTest, EvictsAnIdleFlowWithoutAReplyOnlyInAShortPool) {
  start_agent();
  for (std::uint16_t port = 1; port <= kPortCount; ++port) {
    agent_->send_from_vm(0, make_datagram({kVmAddress, port}, kServer));
    agent_->run_timers();
    agent_->set_flow_age(0, {kVmAddress, port}, kServer, 31s, IpProtocol::Udp);
  }
  const Bytes datagram = make_datagram({kVmAddress, 1000}, kServer);
  EXPECT_FALSE(run_outbound(datagram));

  agent_->translator.set_pool_status(VmId(1), {.is_under_pressure = true}, get_monotonic_time());

  EXPECT_TRUE(run_outbound(datagram).value().lease_id.is_valid());
  EXPECT_EQ(agent_->translator.get_counters().live_flow_count, kPortCount);
}

TEST_P(FlowOpeningTest, EveryBackendLeavesOnlyTheFirstPacketOfASourceRulesFlowToTheDaemon) {
  constexpr Ipv4Address kReservedAddress(203, 0, 113, 99);
  constexpr Endpoint kPartner{kServer.address, 8443};
  const flow::DeniedDestination destination{
      {0, 0}, kPartner.port, kPartner.port, 0, flow::RuleKind::SourceRule};
  for (const Backend backend : {Backend::Kernel, Backend::Vhost}) {
    agent_.emplace(backend,
                   nat::GatewayConfig{.id = GatewayId(1),
                                      .denied_destinations = {destination},
                                      .source_rules = {{{kReservedAddress}, {destination}}}});
    agent_->translator.add_lease({.id = LeaseId(100),
                                  .gateway_id = GatewayId(1),
                                  .address = kReservedAddress,
                                  .first_port = 1024,
                                  .vm_ids = {VmId(1)}},
                                 get_monotonic_time());
    // A flow's second packet repeats its first.
    for (std::uint16_t index = 0; index < 40; ++index) {
      for (const Endpoint server : {kPartner, kServer}) {
        agent_->send_from_vm(0, make_first_packet(1 + index / 2, server));
        agent_->run_timers();
        EXPECT_EQ(agent_->take_sent_packets().at(0).lease_id == LeaseId(100), server == kPartner);
      }
    }
    EXPECT_EQ(agent_->translator.get_counters().outbound_packets, 20U);
  }
}

TEST_P(FlowOpeningTest, QueuesAnEventForTheFlowLog) {
  start_agent({.flow_log = true});
  const MonotonicTime start_time = get_monotonic_time();
  ASSERT_TRUE(opens_flow(77));
  std::vector<FlowEventRecord> records;
  EventRing::open(agent_->get_maps().events).value()->read_records([&](const auto& record) {
    records.push_back(record);
  });
  ASSERT_EQ(records.size(), 1U);
  EXPECT_EQ(records[0].event, nat::FlowEvent::Created);
  EXPECT_EQ(records[0].vm_id, 1U);
  EXPECT_EQ(records[0].flow.private_port, 77);
  EXPECT_GE(MonotonicTime(Duration(records[0].time_ns)), start_time);
}

TEST_P(FlowOpeningTest, CountsEachPacketOnceWhileTheCountsAreRead) {
  constexpr std::uint64_t kPacketCount = 5000;
  start_agent({.flow_log = true});
  const Bytes packet = make_first_packet(77, kServer);
  const auto send_packets = [&] {
    for (std::uint64_t index = 0; index < kPacketCount; ++index) {
      EXPECT_TRUE(wait_until([&] { return run_outbound(packet).has_value(); }));
    }
  };
  flow::FlowCounts sum{};
  MonotonicTime current_time;
  FlowCountReader reader(agent_->get_maps(), current_time);
  const auto read_counts = [&] {
    reader.read_records(current_time += FlowCountReader::kGracePeriod, [&](const auto& record) {
      EXPECT_EQ(record.key.private_port, 77);
      sum += record.counts;
    });
  };

  for (int round = 0; round < 3; ++round) {
    auto first_sender = std::async(std::launch::async, send_packets);
    auto second_sender = std::async(std::launch::async, send_packets);
    read_counts();
    first_sender.get();
    second_sender.get();
  }
  read_counts();
  read_counts();

  EXPECT_EQ(sum.packets[0], 6 * kPacketCount);
  EXPECT_EQ(sum.bytes[0], 6 * kPacketCount * packet.size());
  EXPECT_EQ(sum.packets[1], 0);
}

TEST_P(FlowOpeningTest, ConcurrentProgramsGiveEachFlowOneTupleWhileTheTableGrows) {
  constexpr std::uint16_t kServerCount = 120;
  constexpr std::uint16_t kSocketCount = 100;
  start_agent();
  const std::size_t initial_size = agent_->translator.get_memory_usage();
  // By server port and client port.
  using Tuples = std::map<std::pair<std::uint16_t, std::uint16_t>, std::uint16_t>;
  const auto open_flows = [this](std::uint16_t first_port, std::uint16_t step) {
    Tuples tuples;
    for (std::uint16_t server_port = 1000; server_port < 1000 + kServerCount; ++server_port) {
      for (std::uint16_t port = first_port; port <= kSocketCount; port += step) {
        std::optional<SentPacket> sent;
        const Bytes packet = make_first_packet(port, {kServer.address, server_port});
        EXPECT_TRUE(wait_until([&] { return (sent = run_outbound(packet)).has_value(); }));
        tuples[{server_port, port}] = parse_valid_packet(sent.value().bytes).source.port;
      }
    }
    return tuples;
  };
  auto odd_flows = std::async(std::launch::async, open_flows, 1, 2);
  auto even_flows = std::async(std::launch::async, open_flows, 2, 2);
  while (odd_flows.wait_for(1ms) != std::future_status::ready ||
         even_flows.wait_for(1ms) != std::future_status::ready) {
    agent_->run_timers();
  }
  Tuples tuples = odd_flows.get();
  tuples.merge(even_flows.get());

  std::set<std::pair<std::uint16_t, std::uint16_t>> public_tuples;
  for (const auto& [ports, public_port] : tuples) {
    public_tuples.emplace(ports.first, public_port);
  }
  EXPECT_EQ(public_tuples.size(), kServerCount * kSocketCount);
  EXPECT_TRUE(open_flows(1, 1) == tuples);
  EXPECT_GT(agent_->translator.get_memory_usage(), initial_size);
}

TEST_P(FlowOpeningTest, ConcurrentProgramsOpenOneFlowForOneSocket) {
  constexpr std::uint16_t kFlowCount = 2000;
  start_agent();
  std::atomic<std::uint32_t> arrival_count = 0;
  const auto open_flows = [&] {
    std::vector<std::uint16_t> public_ports;
    for (std::uint16_t server_port = 1; server_port <= kFlowCount; ++server_port) {
      const Bytes packet = make_first_packet(1, {kServer.address, server_port});
      // The wake-up from a blocking barrier would outlast the race.
      for (++arrival_count; arrival_count < 2U * server_port;) {
        std::this_thread::yield();
      }
      std::optional<SentPacket> sent;
      // The loser of a race leaves its packet to the daemon, which looks the flow up again.
      EXPECT_TRUE(wait_until([&] {
        for (int attempt = 0; attempt < 8 && !sent; ++attempt) {
          sent = run_outbound(packet);
        }
        return sent.has_value();
      }));
      public_ports.push_back(sent ? parse_valid_packet(sent->bytes).source.port : 0);
    }
    return public_ports;
  };
  auto first_ports = std::async(std::launch::async, open_flows);
  auto second_ports = std::async(std::launch::async, open_flows);
  while (first_ports.wait_for(1ms) != std::future_status::ready ||
         second_ports.wait_for(1ms) != std::future_status::ready) {
    agent_->run_timers();
  }

  EXPECT_TRUE(first_ports.get() == second_ports.get());
}

TEST_F(OpeningTest, RefusesASynThatHasMetAStalePeerOnlyWhileTheDaemonIsDead) {
  start_agent();
  const Bytes syn = make_segment({{kVmAddress, 1}, kServer, 1000, 0, kTcpSyn, 1000});
  const SentPacket sent = run_outbound(syn).value();
  const Bytes stale_answer = make_segment(
      {kServer, parse_valid_packet(sent.bytes).source, 5'000'000, 9'000'000, kTcpAck, 1000});
  EXPECT_FALSE(run_inbound(sent.lease_id, stale_answer));
  agent_->fast_path->set_daemon_deadline(get_monotonic_time());
  EXPECT_EQ(run_outbound(syn), sent);
  const TunnelPacket reset = decapsulate_packet(run_inbound(sent.lease_id, stale_answer)->packet);
  EXPECT_EQ(reset.lease_id, sent.lease_id);
  EXPECT_EQ(reset.packet,
            make_segment({parse_valid_packet(sent.bytes).source, kServer, 9'000'000, 0, kTcpRst}));
  EXPECT_EQ(run_outbound(syn), sent);

  EXPECT_FALSE(run_inbound(sent.lease_id, stale_answer));

  const SentPacket reply = run_outbound(syn).value();
  ASSERT_FALSE(reply.lease_id.is_valid());
  const auto& tcp = view_header<TcpHeader>(&reply.bytes[sizeof(Ipv4Header)]);
  EXPECT_EQ(tcp.flags, kTcpRst | kTcpAck);
  EXPECT_EQ(tcp.acknowledgment.get(), 1001U);
  EXPECT_EQ(agent_->translator.get_counters().refusals[nat::RefusalReason::AgentDown], 1U);
  agent_->fast_path->set_daemon_deadline(get_monotonic_time() + 1h);
  EXPECT_EQ(run_outbound(syn), sent);
}

TEST_F(OpeningTest, ResetsNoStalePeerWithoutTheDaemonWhileFlowsShareAPort) {
  start_agent();
  const auto make_syn = [](std::uint16_t port, std::uint16_t server_port) {
    return make_segment({{kVmAddress, port}, {kServer.address, server_port}, 1000, 0, kTcpSyn});
  };
  for (std::uint16_t port = 1; port <= kPortCount; ++port) {
    agent_->send_from_vm(0, make_syn(port, 80));
    agent_->run_timers();
  }
  agent_->fast_path->set_daemon_deadline(get_monotonic_time());
  const Bytes syn = make_syn(1, kServer.port);
  const SentPacket sent = run_outbound(syn).value();

  EXPECT_FALSE(
      run_inbound(sent.lease_id, make_segment({kServer, parse_valid_packet(sent.bytes).source,
                                               5'000'000, 9'000'000, kTcpAck})));

  EXPECT_FALSE(run_outbound(syn).value().lease_id.is_valid());
}

TEST_F(OpeningTest, ShiftsAConnectionOnARecentTupleInBothDirections) {
  start_agent();
  constexpr std::uint32_t kSequence = 5000;
  const Bytes syn_options{1, 1, kTcpOptionTimestamp, 10, 0, 0, 0, 9, 0, 0, 0, 0};
  const auto send_syn = [&](std::uint16_t port) {
    agent_->send_from_vm(
        0, make_segment({{kVmAddress, port}, kServer, kSequence, 0, kTcpSyn, 1000, syn_options}));
    agent_->run_timers();
    return agent_->take_sent_packets().at(0);
  };
  for (std::uint16_t port = 1; port <= kPortCount; ++port) {
    const SentPacket syn = send_syn(port);
    ASSERT_TRUE(
        run_inbound(syn.lease_id, make_segment({kServer, parse_valid_packet(syn.bytes).source, 0,
                                                kSequence + 1, kTcpRst | kTcpAck})));
  }
  const std::uint64_t opened_count = agent_->read_program_counters().opened_flows;

  const SentPacket syn = send_syn(1000);
  const std::uint8_t* header = &syn.bytes[sizeof(Ipv4Header)];
  const std::uint32_t sequence = view_header<TcpHeader>(header).sequence.get();
  ASSERT_EQ(agent_->read_program_counters().opened_flows, opened_count + 1);
  EXPECT_TRUE(is_sequence_after(sequence, kSequence + 1));
  EXPECT_TRUE(is_sequence_after(read_word(header, 24), 9));

  Bytes reply_options{1, 1, kTcpOptionTimestamp, 10, 0, 0, 0, 1};
  reply_options.insert(reply_options.end(), header + 24, header + 28);
  const std::optional<Frame> reply = run_inbound(
      syn.lease_id, make_segment({kServer, parse_valid_packet(syn.bytes).source, 0, sequence + 1,
                                  kTcpSyn | kTcpAck, 1000, reply_options}));
  ASSERT_TRUE(reply);
  EXPECT_EQ(parse_valid_packet(reply->packet).destination.port, 1000);
  header = &reply->packet[sizeof(Ipv4Header)];
  EXPECT_EQ(view_header<TcpHeader>(header).acknowledgment.get(), kSequence + 1);
  EXPECT_EQ(read_word(header, 28), 9U);
}

}  // namespace
}  // namespace blocknat::fastpath
