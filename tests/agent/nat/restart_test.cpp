// A translator that takes over the tables of one that was killed.

#include "packet/build.h"
#include "packet/fragments.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

using RestartTest = TranslatorTest;

TEST_F(RestartTest, KeepsFlowsAndCounters) {
  grant_blocks(1);
  Connection connection = open_connection({vm});
  const Endpoint endpoint = *send_datagram(vm, 1);
  const VmStatus status = translator->list_vms().at(0);

  restart_translator();

  EXPECT_EQ(translator->list_vms().at(0).created_flows, 2U);
  EXPECT_EQ(translator->list_vms().at(0).outbound_bytes, status.outbound_bytes);
  EXPECT_EQ(translator->list_vms().at(0).inbound_packets, 1U);
  EXPECT_TRUE(send_from_server(connection, kTcpAck, 100));
  EXPECT_EQ(send_datagram(vm, 1), endpoint);
  EXPECT_TRUE(send_datagram(vm, 2));
}

// A migration exports a record again only if its control word has changed.
TEST_F(RestartTest, EverySegmentOfOneMillisecondChangesTheControlWord) {
  grant_blocks(1);
  Connection connection = open_connection({vm});
  const auto load_version = [&] {
    const flow::TableView view{.state = store->find_state(vm),
                               .tables = {store->find_table(vm, 0), store->find_table(vm, 1)}};
    flow::Context context{.view = &view,
                          .key = {kClient.address.get_value(), kServer.address.get_value(),
                                  kClient.port, kServer.port, IpProtocol::Tcp}};
    EXPECT_TRUE(flow::find_flow<flow::Direction::Outbound>(context, *view.state));
    return context.flow.control.version;
  };
  const std::uint16_t version = load_version();

  ASSERT_TRUE(send_from_client(connection, kTcpAck, 100));
  ASSERT_TRUE(send_from_server(connection, kTcpAck, 100));

  EXPECT_EQ(load_version(), version + 2);
}

TEST_F(RestartTest, RecountsWhatAKilledAgentHasMiscounted) {
  for (const int error : {3, -3}) {
    for (const std::size_t flow_count : {0, 3, 5}) {
      SCOPED_TRACE(testing::Message() << "error=" << error << " flow_count=" << flow_count);
      gateway.max_flows_per_vm = 20;
      reset_translator();
      grant_blocks(1);
      open_udp_flows(vm, flow_count);
      flow::VmState& state = *store->find_state(vm);
      const std::span buckets(store->find_table(vm, state.tables.current_table),
                              state.tables.bucket_count);
      state.live_count += error;
      state.record_count += error;
      buckets[1].destinations.tuple_count += error;

      restart_translator();
      advance_time(kSweepDelay);

      EXPECT_EQ(state.live_count, flow_count);
      EXPECT_EQ(state.record_count, flow_count);
      std::int32_t tuple_count = 0;
      for (const flow::Bucket& bucket : buckets) {
        tuple_count += bucket.destinations.tuple_count;
      }
      EXPECT_EQ(tuple_count, flow_count);
      EXPECT_EQ(open_udp_flows(vm, 30).size(), 20 - flow_count);
    }
  }
}

TEST_F(RestartTest, RecountAllowsForFlowsThatOpenDuringTheSweep) {
  options.min_bucket_count = 2048;
  reset_translator();
  grant_blocks(1);
  flow::VmState& state = *store->find_state(vm);
  state.live_count += 100;
  restart_translator();
  for (std::uint16_t port = 1; port <= 200; ++port) {
    ASSERT_TRUE(send_datagram(vm, port, {kServer.address, port}));
    advance_time(kSliceInterval);
    ASSERT_GE(state.live_count, port);
  }
  EXPECT_LT(state.live_count, 200 + 20);
  advance_time(2 * kSweepDelay);
  EXPECT_EQ(state.live_count, 200);
  EXPECT_EQ(state.record_count, 200);
}

TEST_F(RestartTest, TimeWithoutAnAgentDoesNotEndAHold) {
  grant_blocks(1);
  ASSERT_TRUE(send_datagram(vm, 1));
  remove_vm(vm);
  advance_time(150s);
  current_time += 1000s;
  restart_translator();
  advance_time(30s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(2 * kSweepDelay);
  EXPECT_EQ(translator->take_released_leases().size(), 1U);
}

TEST_F(RestartTest, EndsTheFlowsOfAVmThatIsNotDeclaredAgain) {
  const LeaseConfig lease = grant_blocks(1);
  Connection connection = open_connection({vm});

  translator = std::make_unique<Translator>(options, *store, sink, current_time);
  translator->add_lease(lease, current_time);
  translator->finish_recovery(current_time);

  EXPECT_TRUE(sink.deliveries.empty());
  EXPECT_EQ(sink.border_packets.size(), 1U);
  EXPECT_FALSE(send_from_server(connection, kTcpAck, 100));
}

TEST_F(RestartTest, FinishesAnInterruptedResize) {
  options.min_bucket_count = 512;
  reset_translator();
  grant_blocks(1);
  const auto get_server = [](std::uint16_t port) { return Endpoint{kServer.address, port}; };
  std::vector<Endpoint> endpoints;
  while (store->find_state(vm)->tables.previous_bucket_count == 0) {
    ++last_client_port;
    endpoints.push_back(send_datagram(vm, last_client_port, get_server(last_client_port)).value());
  }

  restart_translator();
  advance_time(10ms);

  EXPECT_EQ(store->find_state(vm)->tables.previous_bucket_count, 0U);
  EXPECT_EQ(get_counters().held_tuple_count, 0U);
  for (std::uint16_t port = 1; port <= last_client_port; ++port) {
    ASSERT_EQ(send_datagram(vm, port, get_server(port)), endpoints[port - 1]);
    ASSERT_TRUE(send_inbound(make_udp_packet(get_server(port), endpoints[port - 1])));
  }
}

TEST_F(RestartTest, LeaseWithoutOwnersGetsNoFlowAndIsKeptForTheHoldsOfEarlierOnes) {
  const LeaseConfig lease{
      .id = LeaseId(1000), .gateway_id = kGatewayId, .address = kPublicAddress, .first_port = 4096};
  add_lease(lease);
  restart_translator();

  EXPECT_FALSE(send_datagram(vm, 1));
  EXPECT_FALSE(send_inbound(make_udp_packet(kServer, {kPublicAddress, lease.first_port})));
  advance_time(179s);
  EXPECT_TRUE(translator->take_released_leases().empty());
  advance_time(2s);
  EXPECT_EQ(translator->take_released_leases(),
            (std::vector{ReleasedLease{.id = lease.id, .needs_probation = true}}));
}

using HandoverTest = TranslatorTest;

TEST_F(HandoverTest, FragmentIsPendingWhileTheRestOfItsDatagramMayBeInFlight) {
  std::array<std::uint8_t, 2000> buffer{};
  const std::span datagram =
      build_udp_packet(buffer, {kVmAddress, 4000}, kServer, std::vector<std::uint8_t>(1000));
  std::vector<Bytes> fragments;
  fragment_packet(datagram, 600,
                  [&](auto fragment) { fragments.emplace_back(fragment.begin(), fragment.end()); });

  send_outbound(vm, fragments.front());

  EXPECT_TRUE(translator->has_recent_fragment(current_time));
  EXPECT_FALSE(translator->has_recent_fragment(current_time + 1s));
}

TEST_F(HandoverTest, FlushRefusesThePacketsThatWaitForAPort) {
  EXPECT_FALSE(send_datagram(vm, 1));
  ASSERT_TRUE(translator->has_pending_packets());

  translator->flush_pending_packets(current_time);

  EXPECT_FALSE(translator->has_pending_packets());
  EXPECT_EQ(sink.deliveries.size(), 1U);
  EXPECT_EQ(get_counters().refusals[RefusalReason::GrantTimeout], 1U);
}

}  // namespace
}  // namespace blocknat::nat
