// Feeds the same random packets to a Translator alone and to one behind each other backend.

#include <fmt/format.h>

#include "agent/flow/tcp_state_machine.h"
#include "io/clock.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "packet/rewrite.h"
#include "tests/fastpath/agent_under_test.h"
#include "tests/fastpath/shift_tracker.h"

namespace blocknat::fastpath {
namespace {

const nat::GatewayConfig kGateway{.id = GatewayId(1)};

struct Connection {
  nat::VmIndex vm_index = 0;
  bool is_tcp = false;
  Endpoint client;
  Endpoint server;
  std::uint32_t client_sequence = 0;
  std::uint32_t server_sequence = 0;
  Endpoint public_endpoint;
  LeaseId lease_id;
  unsigned packet_count = 0;
};

/// The two agents choose ports in a different order. This is the bijection between their tuples.
class TupleMapping {
 public:
  void record_packets(const SentPacket& reference, const SentPacket& accelerated) {
    ParsedPacket expected;
    ParsedPacket actual;
    if (reference.lease_id.is_valid() && parse_outbound_tuple(reference.bytes, expected) &&
        parse_outbound_tuple(accelerated.bytes, actual)) {
      EXPECT_EQ(accelerated_endpoints_
                    .try_emplace({expected.protocol, expected.destination, expected.source},
                                 actual.source)
                    .first->second,
                actual.source);
      EXPECT_EQ(
          reference_endpoints_
              .try_emplace({actual.protocol, actual.destination, actual.source}, expected.source)
              .first->second,
          expected.source);
    }
  }

  /// Returns the accelerated agent's version of an inbound packet. A tuple without a flow has no
  /// counterpart, so both versions then go to a port without a lease.
  SentPacket convert_packet(SentPacket& reference) const {
    ParsedPacket parsed;
    if (!has_ports(reference.bytes, parsed)) {
      return reference;
    }
    const auto entry =
        accelerated_endpoints_.find({parsed.protocol, parsed.source, parsed.destination});
    if (entry == accelerated_endpoints_.end()) {
      rewrite_endpoint<EndpointRole::Destination>(reference.bytes.data(), parsed,
                                                  {parsed.destination.address, kUnleasedPort}, 0);
      return reference;
    }
    SentPacket converted = reference;
    rewrite_endpoint<EndpointRole::Destination>(converted.bytes.data(), parsed, entry->second, 0);
    converted.lease_id =
        LeaseId(reference.lease_id.get_value() + entry->second.port / kLeaseSpacing -
                parsed.destination.port / kLeaseSpacing);
    return converted;
  }

  /// A first fragment is parsed as a whole packet.
  static bool has_ports(const Bytes& packet, ParsedPacket& parsed) {
    if (parse_packet(packet, parsed) != ParseStatus::Ok || parsed.protocol == IpProtocol::Icmp ||
        (view_header<Ipv4Header>(packet.data()).fragmentation.get() & 0x1fff) != 0) {
      return false;
    }
    const auto& ports = view_header<UdpHeader>(&packet[parsed.ip_header_length]);
    parsed.source.port = ports.source_port.get();
    parsed.destination.port = ports.destination_port.get();
    return true;
  }

 private:
  static constexpr std::uint16_t kUnleasedPort = 65535;

  /// An ICMP error has the reversed tuple of the packet that it quotes.
  static bool parse_outbound_tuple(const Bytes& packet, ParsedPacket& parsed) {
    if (ParsedPacket error; parse_packet(packet, error) == ParseStatus::Ok &&
                            error.kind == PacketKind::IcmpError &&
                            parse_quoted_packet(packet, error, parsed) == ParseStatus::Ok) {
      std::swap(parsed.source, parsed.destination);
      return true;
    }
    return has_ports(packet, parsed);
  }

  /// By protocol, remote endpoint and the other agent's public endpoint.
  using EndpointMap = std::map<std::tuple<IpProtocol, Endpoint, Endpoint>, Endpoint>;
  EndpointMap accelerated_endpoints_;
  EndpointMap reference_endpoints_;
};

bool is_in_block(const SentPacket& packet, std::uint16_t port) {
  return port - kLeaseSpacing * packet.lease_id.get_value() < kGateway.block_size;
}

/// Replaces the public port that the outbound ICMP error `packet` quotes. The quoted checksum is
/// updated incrementally, so it remains comparable.
void mask_quoted_port(SentPacket& packet, const ParsedPacket& error) {
  ASSERT_EQ(error.kind, PacketKind::IcmpError);
  ParsedPacket quoted;
  ASSERT_EQ(parse_quoted_packet(packet.bytes, error, quoted), ParseStatus::Ok);
  EXPECT_TRUE(is_in_block(packet, quoted.destination.port));
  std::uint8_t* message = &packet.bytes[error.ip_header_length];
  rewrite_endpoint<EndpointRole::Destination>(message + sizeof(IcmpHeader), quoted,
                                              {quoted.destination.address, 1}, 0);
  view_header<IcmpHeader>(message).checksum = 0;
}

/// Checks, and then clears, what depends on the choice of the public port.
std::vector<SentPacket> mask_public_ports(std::vector<SentPacket> packets) {
  for (SentPacket& packet : packets) {
    ParsedPacket parsed;
    EXPECT_EQ(parse_packet(packet.bytes, parsed), ParseStatus::Ok);
    EXPECT_EQ(compute_checksum(std::span(packet.bytes).first(parsed.ip_header_length)), 0);
    EXPECT_TRUE(parsed.is_fragment || has_valid_checksums(packet.bytes));
    if (!packet.lease_id.is_valid()) {
      continue;
    }
    auto& ip = view_header<Ipv4Header>(packet.bytes.data());
    if (parsed.is_fragment || (!ip.has_dont_fragment() && parsed.protocol != IpProtocol::Icmp &&
                               parsed.total_length > kMaxUnfragmentedLength)) {
      const std::uint16_t identification = ip.identification.get();
      EXPECT_LT(identification % kLeaseSpacing, kGateway.block_size);
      EXPECT_EQ((identification / kLeaseSpacing - 1U) / AgentUnderTest::kLeasesPerVm,
                (packet.lease_id.get_value() - 1) / AgentUnderTest::kLeasesPerVm);
      ip.identification.set(0);
    }
    ip.checksum = 0;
    std::uint8_t* transport = &packet.bytes[parsed.ip_header_length];
    if (parsed.protocol == IpProtocol::Icmp) {
      mask_quoted_port(packet, parsed);
    } else {
      EXPECT_TRUE(parsed.is_fragment || is_in_block(packet, parsed.source.port));
      const std::size_t checksum_offset = parsed.protocol == IpProtocol::Tcp
                                              ? offsetof(TcpHeader, checksum)
                                              : offsetof(UdpHeader, checksum);
      const bool omits_checksum = parsed.protocol == IpProtocol::Udp && !parsed.is_fragment &&
                                  view_header<UdpHeader>(transport).checksum == 0;
      for (const std::size_t offset :
           {std::size_t{0}, std::size_t{1}, checksum_offset, checksum_offset + 1}) {
        if (parsed.ip_header_length + offset < packet.bytes.size()) {
          transport[offset] = omits_checksum ? 0 : 1;
        }
      }
    }
    packet.lease_id = LeaseId(1);
  }
  return packets;
}

std::vector<SentPacket> remove_shifts(const ShiftTracker& shifts, std::vector<SentPacket> packets) {
  for (SentPacket& packet : packets) {
    shifts.remove_shift(packet);
  }
  return packets;
}

auto list_flows(const nat::Translator& translator) {
  std::multiset<std::tuple<VmId, Endpoint, Endpoint, nat::FlowState>> flows;
  translator.visit_flows([&](const nat::FlowInfo& flow) {
    flows.emplace(flow.vm_id, flow.private_endpoint, flow.remote, flow.state);
    return true;
  });
  return flows;
}

/// CollisionDetector reacts if a stale segment acknowledges another connection on its public port.
/// Which connections share a port differs between the agents, so for this one inbound packet, such
/// a connection gets another public address.
void send_without_collisions(AgentUnderTest& agent, const SentPacket& packet) {
  std::vector<flow::Flow*> records;
  if (ParsedPacket parsed;
      parse_packet(packet.bytes, parsed) == ParseStatus::Ok && parsed.kind == PacketKind::Tcp) {
    const auto& tcp = view_header<TcpHeader>(&packet.bytes[parsed.ip_header_length]);
    records = agent.list_port_records(parsed.destination.port);
    const bool has_own_flow = std::erase_if(records, [&](const flow::Flow* record) {
                                return record->protocol == IpProtocol::Tcp &&
                                       Endpoint{Ipv4Address(record->remote_address),
                                                record->remote_port} == parsed.source;
                              }) != 0;
    std::erase_if(records, [&](const flow::Flow* record) {
      const flow::TcpConnection connection = flow::unpack_connection(*record);
      return !has_own_flow || record->protocol != IpProtocol::Tcp ||
             !flow::is_live(connection.state) ||
             !is_sequence_between(tcp.acknowledgment.get(),
                                  connection.remote.acknowledgment - kMinTcpHistory,
                                  connection.vm.end);
    });
  }
  const auto toggle_addresses = [&] {
    for (flow::Flow* record : records) {
      record->public_address ^= 1U;
    }
  };
  toggle_addresses();
  agent.send_from_border(packet.lease_id, packet.bytes);
  toggle_addresses();
}

/// Connections that mostly behave, with stray, corrupt and out-of-window packets among them.
class DifferentialRun {
 public:
  DifferentialRun(Backend backend, std::uint64_t seed)
      : accelerated(backend, kGateway), random_(seed) {}

  void send_next_packet() {
    Connection& connection = connections_[random_.draw_below(connections_.size())];
    if (connection.packet_count == 0 || random_.draw_bool(0.05)) {
      connection = draw_connection();
    }
    const bool is_outbound =
        connection.packet_count < 3 ? connection.packet_count != 1 : random_.draw_bool(0.5);
    const bool has_wrong_sender = random_.draw_bool(0.02);
    const Bytes packet = make_packet(connection, is_outbound);
    if (ParsedPacket parsed; is_outbound && TupleMapping::has_ports(packet, parsed)) {
      set_flow_ages(parsed.source, parsed.destination);
    } else {
      set_flow_ages(connection.client, connection.server);
    }
    if (is_outbound) {
      reference.send_from_vm(connection.vm_index ^ has_wrong_sender, packet);
      accelerated.send_from_vm(connection.vm_index ^ has_wrong_sender, packet);
    } else {
      SentPacket original{.lease_id = LeaseId(connection.lease_id.get_value() + has_wrong_sender),
                          .bytes = packet};
      SentPacket converted = mapping_.convert_packet(original);
      shifted_reply_count += reference_shifts.add_shift(original.bytes) ? 1 : 0;
      accelerated_shifts.add_shift(converted.bytes);
      send_without_collisions(reference, original);
      send_without_collisions(accelerated, converted);
    }
    std::vector<SentPacket> expected;
    ASSERT_NO_FATAL_FAILURE(compare_sent_packets(packet, expected))
        << "is_outbound=" << is_outbound;
    if (ParsedPacket parsed; connection.packet_count++ == 0 && !expected.empty() &&
                             parse_packet(expected[0].bytes, parsed) == ParseStatus::Ok) {
      connection.public_endpoint = parsed.source;
      connection.lease_id = expected[0].lease_id;
    }
    if (!is_outbound && !expected.empty() && !expected[0].lease_id.is_valid() &&
        random_.draw_bool(0.05)) {
      send_error_from_vm(expected[0]);
    }
  }

  AgentUnderTest accelerated;
  AgentUnderTest reference{Backend::UserSpace, kGateway};
  /// The VMs' ICMP errors that were translated.
  std::size_t outbound_error_count = 0;
  ShiftTracker accelerated_shifts;
  ShiftTracker reference_shifts;
  std::size_t shifted_reply_count = 0;
  /// The SYNs that only one agent shifted.
  std::size_t unequally_shifted_count = 0;

 private:
  /// TCP tracking asks whether a flow has paused for 100 ms. The agents' clocks cannot be stopped,
  /// so the flow gets an age that no stall between their two runs takes across that limit.
  void set_flow_ages(Endpoint client, Endpoint server) {
    const Duration age = random_.draw_bool(0.1) ? 1s : -30s;
    for (AgentUnderTest* agent : {&reference, &accelerated}) {
      for (const nat::VmIndex vm_index : {0, 1}) {
        agent->set_flow_age(vm_index, client, server, age);
      }
    }
  }

  /// Compares the agents' output for `input`, and stores the reference's in `expected`.
  void compare_sent_packets(const Bytes& input, std::vector<SentPacket>& expected) {
    expected = reference.take_sent_packets();
    std::vector<SentPacket> actual = accelerated.take_sent_packets();
    if (!expected.empty() && !actual.empty()) {
      const bool is_shifted = accelerated_shifts.record_syn(input, actual[0]);
      unequally_shifted_count +=
          is_shifted != reference_shifts.record_syn(input, expected[0]) ? 1 : 0;
    }
    expected = remove_shifts(reference_shifts, std::move(expected));
    actual = remove_shifts(accelerated_shifts, std::move(actual));
    ASSERT_TRUE(mask_public_ports(actual) == mask_public_ports(expected))
        << fmt::format("input={:02x}\nexpected={:02x}\nactual={:02x}", fmt::join(input, " "),
                       fmt::join(expected.empty() ? Bytes() : expected[0].bytes, " "),
                       fmt::join(actual.empty() ? Bytes() : actual[0].bytes, " "));
    if (!expected.empty()) {
      mapping_.record_packets(expected[0], actual[0]);
    }
  }

  void send_error_from_vm(const SentPacket& delivered) {
    Bytes error(kMaxIcmpErrorLength);
    error.resize(build_icmp_error(error, {.source = kVmAddress}, delivered.bytes).size());
    reference.send_from_vm(delivered.vm_index, error);
    accelerated.send_from_vm(delivered.vm_index, error);
    std::vector<SentPacket> expected;
    compare_sent_packets(error, expected);
    outbound_error_count += expected.size();
  }

  /// Few enough endpoints that sockets are reused.
  Connection draw_connection() {
    const std::uint8_t server_number = 1 + random_.draw_below(random_.draw_bool(0.9) ? 3 : 200);
    return {.vm_index = random_.draw_bool(0.5),
            .is_tcp = random_.draw_bool(0.7),
            .client = {kVmAddress, static_cast<std::uint16_t>(40000 + random_.draw_below(32))},
            .server = {Ipv4Address(198, 51, 100, server_number), 443},
            .client_sequence = static_cast<std::uint32_t>(random_()),
            .server_sequence = static_cast<std::uint32_t>(random_())};
  }

  Bytes make_packet(Connection& connection, bool is_outbound) {
    const Endpoint source = is_outbound ? connection.client : connection.server;
    const Endpoint destination = is_outbound ? connection.server : connection.public_endpoint;
    const Bytes payload(random_.draw_bool(0.4) ? 0 : random_.draw_below(1550), random_());
    Bytes packet(2000);
    packet.resize(
        connection.is_tcp
            ? build_tcp_packet(
                  packet, draw_segment(connection, {source, destination, 0, 0, 0, 0, {}, payload},
                                       is_outbound))
                  .size()
            : build_udp_packet(packet, source, destination, payload).size());
    if (random_.draw_bool(0.2)) {
      view_header<Ipv4Header>(packet.data()).fragmentation.set(0);
      fill_ipv4_checksum(packet.data());
    }
    if (!connection.is_tcp && random_.draw_bool(0.1)) {
      view_header<UdpHeader>(&packet[sizeof(Ipv4Header)]).checksum = 0;
    }
    if (random_.draw_bool(0.08)) {
      mutate_packet(packet, random_);
    }
    return packet;
  }

  TcpPacketFields draw_segment(Connection& connection, TcpPacketFields fields, bool is_outbound) {
    static const std::array<Bytes, 5> kSynOptions{{{},
                                                   {2, 4, 5, 180},
                                                   {2, 4, 5, 180, 1, 3, 3, 7},
                                                   {2, 4, 2, 0, 1, 3, 3, 20},
                                                   {3, 3, 2, 2, 4, 35, 0, 0}}};
    std::uint32_t& sequence = is_outbound ? connection.client_sequence : connection.server_sequence;
    const auto draw_offset = [&] {
      return random_.draw_bool(0.04)
                 ? static_cast<std::int32_t>(random_()) >> random_.draw_below(32)
                 : 0;
    };
    fields.sequence = sequence + draw_offset();
    fields.acknowledgment =
        (is_outbound ? connection.server_sequence : connection.client_sequence) + draw_offset();
    fields.window = random_();
    fields.flags = connection.packet_count == 0 ? 0 : kTcpAck;
    if (connection.packet_count < 2) {
      fields.flags |= kTcpSyn;
      fields.options = kSynOptions[random_.draw_below(kSynOptions.size())];
      fields.payload = {};
    } else if (random_.draw_bool(0.08)) {
      fields.flags |= random_.draw_bool(0.8) ? kTcpFin : kTcpRst;
    }
    sequence += fields.payload.size() + ((fields.flags & (kTcpSyn | kTcpFin)) != 0 ? 1 : 0);
    return fields;
  }

  Random random_;
  TupleMapping mapping_;
  std::array<Connection, 16> connections_;
};

class AgentDifferentialTest : public ProgramTest,
                              public testing::WithParamInterface<std::tuple<Backend, int>> {
 protected:
  static Backend get_backend() { return std::get<Backend>(GetParam()); }
  static int get_seed() { return std::get<int>(GetParam()); }
};

TEST_P(AgentDifferentialTest, BothPathsSendTheSamePacketsAndKeepTheSameFlows) {
  DifferentialRun run(get_backend(), get_seed());
  for (int step = 0; step < 20'000; ++step) {
    ASSERT_NO_FATAL_FAILURE(run.send_next_packet()) << "step=" << step;
  }
  EXPECT_EQ(list_flows(run.accelerated.translator), list_flows(run.reference.translator));
  const BackendCounts counts = run.accelerated.count_backend_work();
  EXPECT_GT(counts.outbound_packet_count, 2000U);
  EXPECT_GT(counts.inbound_packet_count, 2000U);
  EXPECT_GT(counts.opened_flow_count, 500U);
  EXPECT_GT(run.outbound_error_count, 100U);
  EXPECT_GT(run.shifted_reply_count, 100U);
  // One random shift in 65,536 is zero.
  EXPECT_LE(run.unequally_shifted_count, 4U);

  // The resets have the sequence numbers that the kernel tracked.
  const auto flows = list_flows(run.reference.translator);
  for (AgentUnderTest* agent : {&run.reference, &run.accelerated}) {
    agent->translator.remove_gateway(kGateway.id, get_monotonic_time());
    agent->run_timers();
  }
  const auto take_resets = [&](AgentUnderTest& agent, const ShiftTracker& shifts) {
    std::vector<SentPacket> resets = remove_shifts(shifts, agent.take_sent_packets());
    for (SentPacket& reset : resets) {
      // Before the SYN-ACK, a VM ignores this number, which may be a stale peer's shifted one.
      if (ParsedPacket parsed; !reset.lease_id.is_valid() &&
                               parse_packet(reset.bytes, parsed) == ParseStatus::Ok &&
                               flows.contains({VmId(reset.vm_index + 1), parsed.destination,
                                               parsed.source, nat::FlowState::Opening})) {
        auto& sequence = view_header<TcpHeader>(&reset.bytes[parsed.ip_header_length]).sequence;
        sequence.set(sequence.get() & 0xffff);
        fill_transport_checksum(reset.bytes);
      }
    }
    return mask_public_ports(std::move(resets));
  };
  EXPECT_TRUE(std::ranges::is_permutation(take_resets(run.accelerated, run.accelerated_shifts),
                                          take_resets(run.reference, run.reference_shifts)));
  EXPECT_EQ(run.accelerated.translator.get_counters().held_tuple_count,
            run.reference.translator.get_counters().held_tuple_count);
}

/// The tuple mapping cannot convert a packet without a flow, so those are checked here.
TEST_P(AgentDifferentialTest, DeliversOnlyDatagramsThatMatchALiveFlow) {
  DifferentialRun run(get_backend(), get_seed());
  for (int step = 0; step < 5000; ++step) {
    ASSERT_NO_FATAL_FAILURE(run.send_next_packet()) << "step=" << step;
  }
  std::set<std::pair<Endpoint, Endpoint>> live_tuples;
  std::set<Endpoint> public_endpoints;
  run.accelerated.translator.visit_flows([&](const nat::FlowInfo& flow) {
    if (flow.protocol == IpProtocol::Udp) {
      live_tuples.emplace(flow.remote, flow.public_endpoint);
    }
    const auto [address, port] = flow.public_endpoint;
    // The adjacent port may be free or held.
    public_endpoints.insert({{address, port}, {address, static_cast<std::uint16_t>(port ^ 1U)}});
    return true;
  });
  ASSERT_GT(live_tuples.size(), 10U);
  const Endpoint server = live_tuples.begin()->first;
  for (const Endpoint remote : {server, Endpoint{server.address, 444},
                                Endpoint{Ipv4Address(198, 51, 100, 250), server.port}}) {
    for (const Endpoint endpoint : public_endpoints) {
      Bytes packet(100);
      packet.resize(build_udp_packet(packet, remote, endpoint, Bytes(8)).size());
      run.accelerated.send_from_border(LeaseId(endpoint.port / kLeaseSpacing), packet);
      const bool is_delivered =
          std::ranges::any_of(run.accelerated.take_sent_packets(),
                              [](const SentPacket& sent) { return !sent.lease_id.is_valid(); });
      EXPECT_EQ(is_delivered, live_tuples.contains({remote, endpoint}))
          << to_string(remote) << " to " << to_string(endpoint);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(BackendsAndSeeds, AgentDifferentialTest,
                         testing::Combine(testing::ValuesIn(kAcceleratedBackends),
                                          testing::Range(1, 9)));

}  // namespace
}  // namespace blocknat::fastpath
