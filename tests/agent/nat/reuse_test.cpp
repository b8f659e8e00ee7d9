// A VM's reuse of its own tuples.

#include <set>

#include "packet/tcp_options.h"
#include "packet/tcp_tracking.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Endpoint kResolver{kServer.address, 53};

Bytes make_timestamp_option(std::uint32_t timestamp, std::uint32_t echo = 0) {
  Bytes option{1, 1, kTcpOptionTimestamp, kTcpTimestampLength};
  for (const std::uint32_t value : {timestamp, echo}) {
    for (const int shift : {24, 16, 8, 0}) {
      option.push_back(static_cast<std::uint8_t>(value >> shift));
    }
  }
  return option;
}

TcpOptions read_options(const Bytes& packet) {
  const std::uint8_t* const header = packet.data() + sizeof(Ipv4Header);
  return read_tcp_options(
      header, find_tcp_options(header, view_header<TcpHeader>(header).get_header_length()));
}

/// One block and no further grant.
class ReuseTest : public TranslatorTest {
 protected:
  ReuseTest() { deny_grants(); }

  void close_from_server(Connection& connection) {
    EXPECT_TRUE(send_from_server(connection, kTcpFin | kTcpAck));
    EXPECT_TRUE(send_from_client(connection, kTcpFin | kTcpAck));
    EXPECT_TRUE(send_from_server(connection, kTcpAck));
  }

  /// Leaves every tuple toward kServer in the server's TIME_WAIT.
  void fill_time_wait() {
    for (int count = 0; count < 64; ++count) {
      Connection connection = open_connection({vm, {kVmAddress, ++last_client_port}});
      close_from_server(connection);
    }
  }

  const LeaseConfig lease = grant_blocks(1);
};

TEST_F(ReuseTest, EverySynIsAcceptableToAServerInTimeWait) {
  struct TimeWait {
    std::uint32_t next_sequence = 0;
    std::uint32_t timestamp = 0;
  };
  std::map<Endpoint, TimeWait> time_waits;
  Random random(1);
  for (std::uint16_t port = 1; port <= 2000; ++port) {
    const auto sequence = static_cast<std::uint32_t>(random());
    const auto timestamp = static_cast<std::uint32_t>(random());
    const Endpoint client{kVmAddress, port};
    const Bytes syn = send_outbound(vm, make_tcp_packet({client, kServer, sequence, 0, kTcpSyn,
                                                         1000, make_timestamp_option(timestamp)}))
                          .value();
    const Endpoint endpoint = parse_valid_packet(syn).source;
    const std::uint32_t sent_sequence = get_transport_header<TcpHeader>(syn).sequence.get();
    const std::uint32_t sent_timestamp = read_options(syn).timestamp;
    if (const auto earlier = time_waits.find(endpoint); earlier != time_waits.end()) {
      ASSERT_TRUE(is_sequence_after(sent_sequence, earlier->second.next_sequence));
      ASSERT_TRUE(is_sequence_after(sent_timestamp, earlier->second.timestamp));
    } else {
      ASSERT_EQ(sent_sequence, sequence);
    }
    const auto syn_ack =
        send_inbound(make_tcp_packet({kServer, endpoint, 7, sent_sequence + 1, kTcpSyn | kTcpAck,
                                      1000, make_timestamp_option(5, sent_timestamp)}));
    ASSERT_EQ(syn_ack.value().packet.size(), syn.size());
    ASSERT_EQ(read_options(syn_ack->packet).echoed_timestamp, timestamp);
    Connection connection{vm, client, kServer, endpoint, sequence + 1, 8};
    ASSERT_TRUE(send_from_client(connection, kTcpAck, 300));
    close_from_server(connection);
    time_waits[endpoint] = {connection.client_sequence + connection.sequence_shift, sent_timestamp};
    advance_time(1ms);
  }
  EXPECT_EQ(time_waits.size(), 64U);
}

TEST_F(ReuseTest, PrefersATupleThatTheServerDoesNotHaveInTimeWait) {
  gateway.reuse_delay = 1s;
  gateway.min_ports_per_vm = 256;
  translator->set_gateway(gateway, current_time);
  grant_blocks(3);
  for (std::uint16_t port = 1; port <= 1000; ++port) {
    Connection connection = open_connection({vm, {kVmAddress, port}});
    ASSERT_EQ(connection.sequence_shift, 0U) << port;
    close_from_server(connection);
    advance_time(400ms);
  }
}

TEST_F(ReuseTest, RefusesOnlyWhenEveryTupleIsLive) {
  fill_time_wait();
  for (int count = 0; count < 64; ++count) {
    open_connection({vm, {kVmAddress, ++last_client_port}});
  }
  Connection connection{vm};
  EXPECT_FALSE(send_from_client(connection, kTcpSyn));
}

TEST_F(ReuseTest, ErrorsAndResetsOfAShiftedFlowHaveEachEndpointsNumbers) {
  fill_time_wait();
  Connection connection = open_connection({vm});
  ASSERT_NE(connection.sequence_shift, 0U);
  const Bytes segment = make_tcp_packet(
      {kClient, kServer, connection.client_sequence, connection.server_sequence, kTcpAck, 1000});
  const Bytes error = make_icmp_error({.source = kServer.address}, *send_outbound(vm, segment));
  const Bytes delivered = send_inbound(error, lease.id).value().packet;
  EXPECT_TRUE(std::equal(segment.begin() + sizeof(Ipv4Header), segment.end(),
                         delivered.end() - sizeof(TcpHeader)));

  advance_time(gateway.tcp_established_timeout + kSweepDelay);

  EXPECT_EQ(get_transport_header<TcpHeader>(sink.deliveries.at(0).packet).acknowledgment.get(),
            connection.client_sequence);
  EXPECT_EQ(get_transport_header<TcpHeader>(sink.border_packets.at(0)).sequence.get(),
            connection.client_sequence + connection.sequence_shift);
}

TEST_F(ReuseTest, RepeatedSynIsShiftedPastAnUnknownTimeWait) {
  constexpr std::uint32_t kOldEnd = 0x50000000;
  const Bytes syn =
      make_tcp_packet({kClient, kServer, 1, 0, kTcpSyn, 1000, make_timestamp_option(1)});
  const Endpoint endpoint = parse_valid_packet(send_outbound(vm, syn).value()).source;

  EXPECT_FALSE(send_inbound(make_tcp_packet(
      {kServer, endpoint, 9, kOldEnd, kTcpAck, 1000, make_timestamp_option(5, kOldEnd)})));

  EXPECT_EQ(sink.deliveries.at(0).packet, make_tcp_packet({kServer, kClient, 0, 1, kTcpAck}));
  EXPECT_TRUE(send_outbound(vm, make_tcp_packet({kClient, kServer, 1, 0, kTcpRst})));
  const Bytes repeated_syn = send_outbound(vm, syn).value();
  const std::uint32_t sequence = get_transport_header<TcpHeader>(repeated_syn).sequence.get();
  EXPECT_TRUE(is_sequence_after(sequence, kOldEnd));
  EXPECT_TRUE(is_sequence_after(read_options(repeated_syn).timestamp, kOldEnd));
  EXPECT_TRUE(
      send_inbound(make_tcp_packet({kServer, endpoint, 7, sequence + 1, kTcpSyn | kTcpAck})));
}

TEST_F(ReuseTest, UnansweredPredecessorDoesNotAdmitSegmentsOfAnotherConnection) {
  Connection connection{vm};
  for (int attempt = 0; attempt < 2; ++attempt) {
    connection.client_sequence += 1U << 20;
    ASSERT_TRUE(send_from_client(connection, kTcpSyn));
    Connection other = connection;
    other.client_sequence += 1U << 30;
    EXPECT_FALSE(send_from_server(other, kTcpAck, 100));
    ASSERT_TRUE(send_from_client(connection, kTcpRst));
  }
}

TEST_F(ReuseTest, DnsTupleIsReusedASecondAfterItsLastAnswer) {
  const std::vector<Endpoint> endpoints = open_udp_flows(vm, 64, kResolver);
  ASSERT_EQ(send_datagram(vm, 1, kResolver), endpoints.at(0));
  for (const Endpoint endpoint : endpoints) {
    ASSERT_TRUE(send_inbound(make_udp_packet(kResolver, endpoint)));
  }
  advance_time(999ms);
  EXPECT_TRUE(open_udp_flows(vm, 1, kResolver).empty());
  advance_time(1ms);
  EXPECT_EQ(open_udp_flows(vm, 64, kResolver).size(), 63U);
  const auto second_answer = send_inbound(make_udp_packet(kResolver, endpoints[0]));
  EXPECT_EQ(parse_valid_packet(second_answer.value().packet).destination.port, 1);
}

TEST_F(ReuseTest, AnsweredDnsFlowKeepsItsBlockFromOtherVms) {
  ASSERT_TRUE(send_inbound(make_udp_packet(kResolver, *send_datagram(vm, 1, kResolver))));
  remove_vm(vm);
  advance_time(gateway.udp_timeout + gateway.reuse_delay);
  EXPECT_TRUE(translator->take_released_leases().empty());
}

}  // namespace
}  // namespace blocknat::nat
