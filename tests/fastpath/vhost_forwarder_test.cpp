// What the differential test does not show of blocknat-vhost's Forwarder.

#include "agent/flow/hold_filter.h"
#include "fastpath/agent/event_ring.h"
#include "fastpath/bpf/tunnel_headers.h"
#include "io/clock.h"
#include "io/time_namespace.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "tests/fastpath/agent_under_test.h"

namespace blocknat::fastpath {
namespace {

using vhost_path::FrameCounter;
using vhost_path::StoredFrame;

constexpr Endpoint kClient{kVmAddress, 40000};
constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 443};

Bytes make_segment(const TcpPacketFields& fields) {
  Bytes packet(kMaxIpv4PacketLength);
  packet.resize(build_tcp_packet(packet, fields).size());
  return packet;
}

void clear_dont_fragment(Bytes& packet) {
  view_header<Ipv4Header>(packet.data()).fragmentation.set(0);
  fill_ipv4_checksum(packet.data());
}

Frame make_guest_frame(Bytes packet) {
  return {kGatewayMacAddress, get_vm_mac_address(0), std::move(packet)};
}

Frame make_reply_frame(LeaseId lease_id, Bytes packet, Ipv4Address border = kBorder.address) {
  return {.packet =
              encapsulate_packet({border, kLocalUnderlay, kHostId, lease_id, std::move(packet)})};
}

class VhostForwarderTest : public ProgramTest {
 protected:
  void SetUp() override {
    ProgramTest::SetUp();
    if (!IsSkipped()) {
      agent.emplace(Backend::Vhost, nat::GatewayConfig{.id = GatewayId(1), .flow_log = true});
      vhost = &*agent->vhost;
    }
  }
  void TearDown() override {
    agent.reset();
    ProgramTest::TearDown();
  }

  /// Returns false if the forwarder leaves VM 0's packet to the host. Otherwise it has the flow.
  bool translate_request(Bytes packet = make_datagram(kClient, kServer)) {
    const auto frame = vhost->forward_frame(kFirstVmInterface, make_guest_frame(std::move(packet)));
    if (frame) {
      request = decapsulate_packet(frame->packet);
      public_endpoint = read_plain_fields(request.packet.data()).source;
    }
    return frame.has_value();
  }
  bool translate_reply(Ipv4Address border = kBorder.address) {
    return vhost
        ->forward_frame(
            kUnderlayInterface,
            make_reply_frame(request.lease_id, make_datagram(kServer, public_endpoint), border))
        .has_value();
  }
  void open_connection() {
    ASSERT_TRUE(translate_request(make_segment({kClient, kServer, 0, 0, kTcpSyn, 65535})));
    ASSERT_TRUE(vhost->forward_frame(
        kUnderlayInterface,
        make_reply_frame(request.lease_id, make_segment({kServer, public_endpoint, 0, 1,
                                                         kTcpSyn | kTcpAck, 65535}))));
    ASSERT_TRUE(translate_request(make_segment({kClient, kServer, 1, 1, kTcpAck, 65535})));
  }
  VmPort& get_port() const {
    return *std::ranges::find(agent->get_maps().vm_ports.get_elements<VmPort>(), 1U,
                              &VmPort::vm_id);
  }
  std::uint32_t get_vm_index() const {
    return &get_port() - agent->get_maps().vm_ports.get_elements<VmPort>().data();
  }
  AgentSettings& get_settings() const { return vhost->state.maps->settings; }
  HostWatch& get_host_watch() const {
    return agent->get_maps().host_watch.get_elements<HostWatch>().front();
  }
  /// Gives VM 0's port a watch that has its guest.
  GuestWatch& arm_watch() const {
    get_port().watch_index = 1;
    get_host_watch().listeners.words[0] = 1;
    GuestWatch& watch = agent->get_maps().guest_watches.get_elements<GuestWatch>()[1];
    watch.device_id = get_port().device_id = 77;
    return watch;
  }
  SteeringBucket& get_steering_bucket() const {
    return vhost->steering->buckets[get_key_version_index(request.lease_id.get_value())];
  }
  bool is_steered() const {
    return has_steered_lease(get_steering_bucket(), request.lease_id.get_value());
  }

  std::optional<AgentUnderTest> agent;
  VhostBackend* vhost = nullptr;
  TunnelPacket request;
  Endpoint public_endpoint;
};

TEST_F(VhostForwarderTest, TranslatesNothingUnlessTheAgentHasAcceptedTheGuest) {
  GuestWatch& watch = arm_watch();
  HostWatch& host = get_host_watch();
  const auto expect_stop_while_changed = [this](auto& field, auto value, const char* name) {
    ASSERT_TRUE(translate_request() && translate_reply()) << name;
    const auto original = std::exchange(field, value);
    EXPECT_FALSE(translate_request()) << name;
    EXPECT_FALSE(translate_reply()) << name;
    field = original;
  };

  expect_stop_while_changed(get_port().version, get_port().version + 1, "disabled port");
  expect_stop_while_changed(get_port().has_other_guest, 1, "other station");
  expect_stop_while_changed(get_port().vm_id, 99, "other VM");
  expect_stop_while_changed(get_port().interface.interface_index, 99, "other interface");
  expect_stop_while_changed(watch.device_id, GuestWatch::kDisarmed, "closed TAP");
  expect_stop_while_changed(host.listeners.words[0], 0, "no listener");
  expect_stop_while_changed(host.rule_states[1], kIngressFilters, "new rule");
}

TEST_F(VhostForwarderTest, LeavesFramesOfAnotherStationToTheHost) {
  const Bytes packet = make_datagram(kClient, kServer);

  EXPECT_FALSE(
      vhost->forward_frame(kFirstVmInterface, {kGatewayMacAddress, get_vm_mac_address(1), packet}));
  EXPECT_FALSE(
      vhost->forward_frame(kFirstVmInterface, {kRouterMacAddress, get_vm_mac_address(0), packet}));
}

TEST_F(VhostForwarderTest, LeavesRepliesToTheHostForEgressRulesAndAfterTheReplyDeadline) {
  arm_watch();
  std::ranges::fill(get_host_watch().applied_rules, kEgressRules);
  get_host_watch().rule_states[1] = kEgressRules;
  ASSERT_TRUE(translate_request());
  EXPECT_FALSE(is_steered());
  EXPECT_FALSE(translate_reply());

  get_host_watch().rule_states[1] = 0;
  EXPECT_TRUE(translate_reply());
  get_port().reply_deadline_ns = 1;
  EXPECT_FALSE(translate_reply());
}

TEST_F(VhostForwarderTest, OpensNoFlowOnATupleThatMayHaveALongHold) {
  ASSERT_TRUE(translate_request());
  vhost_path::VmView view(*vhost->state.maps, get_vm_index());
  ASSERT_TRUE(view.load_port(vhost->state, 1));
  const flow::TableSet tables = view.get_state().tables;
  for (flow::Bucket& bucket :
       std::span(view.get_tables().tables[tables.current_table], tables.bucket_count)) {
    flow::store_hold_filter(bucket.range.hold_filter, flow::kFullHoldFilter);
  }

  EXPECT_FALSE(translate_request(make_datagram({kVmAddress, 40001}, kServer)));
}

TEST_F(VhostForwarderTest, GivesEachConnectionItsOwnPortInACrowdedPool) {
  // Of 256 ports. The agent's own search skips the unused ports from 192 flows on.
  constexpr std::uint16_t kFlowCount = 200;
  std::set<std::uint16_t> used_ports;
  for (std::uint16_t index = 0; index < kFlowCount; ++index) {
    const Endpoint server{Ipv4Address(0x0b000001 + index), 443};
    const Bytes syn = make_segment({kClient, server, 0, 0, kTcpSyn, 65535});
    agent->send_from_vm(0, syn);
    agent->run_timers();
    ASSERT_TRUE(translate_request(syn));
    used_ports.insert(public_endpoint.port);
  }

  EXPECT_EQ(used_ports.size(), kFlowCount);
}

TEST_F(VhostForwarderTest, DeliversNoReplyAfterTheIdleTimeout) {
  ASSERT_TRUE(translate_request() && translate_reply());

  agent->set_flow_age(0, kClient, kServer, 1h, IpProtocol::Udp);

  EXPECT_FALSE(translate_reply());
}

TEST_F(VhostForwarderTest, SeesEachChangeOfTheBordersAndTheLeasesAtOnce) {
  constexpr Ipv4Address kOtherBorder(10, 2, 0, 2);
  ASSERT_TRUE(translate_request() && translate_reply());
  EXPECT_FALSE(translate_reply(kOtherBorder));

  ASSERT_TRUE(agent->fast_path->get_border_routes().set_members({kOtherBorder}));
  EXPECT_FALSE(translate_reply());
  EXPECT_TRUE(translate_reply(kOtherBorder));

  const std::uint64_t key = request.lease_id.get_value();
  ASSERT_TRUE(is_steered());
  agent->get_maps().lease_owners.erase_key(&key);
  EXPECT_FALSE(translate_reply(kOtherBorder));
  EXPECT_FALSE(is_steered());
}

TEST_F(VhostForwarderTest, KeepsFlowsWhileTheAgentReplacesTheTableSeveralTimes) {
  ASSERT_TRUE(translate_request());
  const Endpoint expected_endpoint = public_endpoint;
  const auto states = agent->get_maps().vm_states.get_elements<flow::VmState>();
  const flow::VmState& vm = *std::ranges::find(states, 1U, &flow::VmState::vm_id);
  int change_count = 0;

  // The forwarder sees no packet meanwhile, and its table's number is used again.
  for (std::uint32_t index = 0, table = vm.tables.current_table; change_count < 2; ++index) {
    ASSERT_LT(index, 200'000U);
    agent->send_to_translator(0, make_datagram(kClient, {Ipv4Address(0x0b000001 + index), 443}));
    if (index % 256 == 0) {
      agent->run_timers();
      change_count += std::exchange(table, vm.tables.current_table) != vm.tables.current_table;
    }
  }

  EXPECT_TRUE(translate_reply());
  ASSERT_TRUE(translate_request());
  EXPECT_EQ(public_endpoint, expected_endpoint);
}

TEST_F(VhostForwarderTest, AddsTheChecksumOfAFragmentableDatagramAndReplacesItsIdentification) {
  Bytes packet(2000);
  packet.resize(build_udp_packet(packet, kClient, kServer, Bytes(1000)).size());
  view_header<UdpHeader>(&packet[sizeof(Ipv4Header)]).checksum = 0;
  view_header<Ipv4Header>(packet.data()).identification.set(1);
  clear_dont_fragment(packet);

  ASSERT_TRUE(translate_request(packet));

  EXPECT_FALSE(omits_udp_checksum(request.packet));
  EXPECT_TRUE(has_valid_checksums(request.packet));
  const int lease_number =
      view_header<Ipv4Header>(request.packet.data()).identification.get() / kLeaseSpacing;
  EXPECT_TRUE(lease_number >= 1 && lease_number <= AgentUnderTest::kLeasesPerVm) << lease_number;
}

TEST_F(VhostForwarderTest, SendsSegmentsWithoutDontFragmentBeforeLaterPackets) {
  ASSERT_NO_FATAL_FAILURE(open_connection());
  Bytes large = make_segment({kClient, kServer, 1, 1, kTcpAck, 65535, {}, Bytes(10'000, 1)});
  clear_dont_fragment(large);
  std::array burst{store_frame(make_guest_frame(large)),
                   store_frame(make_guest_frame(make_segment(
                       {kClient, kServer, 10'001, 1, kTcpAck, 65535, {}, Bytes(10, 2)})))};
  view_header<TcpHeader>(&burst[0].bytes[34]).checksum =
      sum_pseudo_header(view_header<Ipv4Header>(large.data()));
  burst[0].offload = {OffloadHeader::kNeedsChecksum, OffloadHeader::kSegmentTcp, 54, 1000, 34, 16};

  vhost->forward_burst(kFirstVmInterface, burst);
  vhost->forwarder->flush_uplinks();

  const std::vector<StoredFrame> sent = vhost->uplink_nic.take_frames();
  ASSERT_EQ(sent.size(), 11U);
  std::set<std::uint16_t> identifications;
  for (std::uint32_t index = 0; index < sent.size(); ++index) {
    const Bytes packet = decapsulate_packet(load_frame(sent[index]).packet).packet;
    EXPECT_TRUE(has_valid_checksums(packet));
    EXPECT_EQ(view_header<TcpHeader>(&packet[sizeof(Ipv4Header)]).sequence.get(), 1 + 1000 * index);
    identifications.insert(view_header<Ipv4Header>(packet.data()).identification.get());
  }
  EXPECT_EQ(identifications.size(), sent.size());
}

TEST_F(VhostForwarderTest, DropsAFrameWithTinySegments) {
  StoredFrame frame = store_frame(
      make_guest_frame(make_segment({kClient, kServer, 1, 1, kTcpAck, 65535, {}, Bytes(3000)})));
  frame.offload = {OffloadHeader::kNeedsChecksum, OffloadHeader::kSegmentTcp, 54, 1, 34, 16};

  vhost->forward_burst(kFirstVmInterface, {&frame, 1});

  EXPECT_EQ(vhost->counters[FrameCounter::Malformed], 1U);
  EXPECT_TRUE(vhost->host.take_frames().empty());
}

TEST_F(VhostForwarderTest, ChecksumOffloadCannotChangeTheTranslatedPort) {
  ASSERT_TRUE(translate_request());
  StoredFrame frame = store_frame(make_guest_frame(make_datagram(kClient, kServer)));
  frame.offload = {.flags = OffloadHeader::kNeedsChecksum, .checksum_start = 34};

  vhost->forward_burst(kFirstVmInterface, {&frame, 1});
  vhost->forwarder->flush_uplinks();

  const TunnelPacket sent =
      decapsulate_packet(load_frame(vhost->uplink_nic.take_frames().at(0)).packet);
  EXPECT_EQ(read_plain_fields(sent.packet.data()).source.port / kLeaseSpacing,
            sent.lease_id.get_value());
}

TEST_F(VhostForwarderTest, MergesTheSegmentsOfABurstForAGuestThatAcceptsThem) {
  ASSERT_NO_FATAL_FAILURE(open_connection());
  vhost->guest_nics[0].offloads = {.has_checksum = true, .has_tcp_segmentation = true};
  std::vector<StoredFrame> burst;
  for (const std::uint32_t sequence : {1, 1001, 2001}) {
    burst.push_back(store_frame(make_reply_frame(
        request.lease_id,
        make_segment({kServer, public_endpoint, sequence, 1, kTcpAck, 65535, {}, Bytes(1000)}))));
  }

  vhost->forward_burst(kUnderlayInterface, burst);

  const std::vector<StoredFrame> delivered = vhost->guest_nics[0].take_frames();
  ASSERT_EQ(delivered.size(), 1U);
  EXPECT_EQ(delivered[0].bytes.size(), 3054U);
  EXPECT_EQ(int{delivered[0].offload.segment_size}, 1000);
}

TEST_F(VhostForwarderTest, SendsNoDirectPacketAfterThePermitThatItsRoundHasSeen) {
  agent->enable_direct_egress();
  const StoredFrame frame = store_frame(make_guest_frame(make_datagram(kClient, kServer)));

  const Duration deadline = get_boot_time() + 300ms;
  get_settings().egress_deadline_ns = deadline.count();
  vhost->forward_burst(kFirstVmInterface, {&frame, 1});
  get_settings().egress_deadline_ns = (deadline + 1h).count();
  ASSERT_TRUE(wait_until([&] { return get_boot_time() >= deadline; }));
  vhost->forwarder->flush_uplinks();
  EXPECT_EQ(vhost->counters[FrameCounter::DirectOutbound], 0U);

  vhost->uplink_nic.take_frames();
  const auto sent = vhost->forward_frame(kFirstVmInterface, load_frame(frame));
  EXPECT_EQ(read_plain_fields(sent.value().packet.data()).destination, kServer);
}

TEST_F(VhostForwarderTest, SendsNothingAfterTheAgentHasErasedItsMemory) {
  const StoredFrame frame = store_frame(make_guest_frame(make_datagram(kClient, kServer)));
  vhost->forward_burst(kFirstVmInterface, {&frame, 1});

  close_external_path(agent->get_pins());
  vhost->forwarder->flush_uplinks();

  EXPECT_EQ(vhost->counters[FrameCounter::Revoked], 1U);
  EXPECT_TRUE(vhost->uplink_nic.take_frames().empty());
  EXPECT_FALSE(vhost_path::AgentMaps::open(agent->get_pins().get_path()));
}

TEST_F(VhostForwarderTest, AppliesTheBandwidthLimitInBothDirections) {
  ASSERT_TRUE(translate_request());
  for (flow::VmLimits& limits : agent->get_maps().vm_limits.get_elements<flow::VmLimits>()) {
    flow::set_max_bandwidth(limits, 1);
    limits.limit_buckets[0].next_token_ns = limits.limit_buckets[1].next_token_ns = INT64_MAX;
  }

  vhost->forward_burst(kUnderlayInterface,
                       std::array{store_frame(make_reply_frame(
                           request.lease_id, make_datagram(kServer, public_endpoint)))});
  vhost->forward_burst(kFirstVmInterface,
                       std::array{store_frame(make_guest_frame(make_datagram(kClient, kServer)))});

  EXPECT_EQ(vhost->forwarder->count_queued_packets(), 0U);
  EXPECT_TRUE(vhost->guest_nics[0].take_frames().empty());
  EXPECT_TRUE(vhost->host.take_frames().empty());
}

TEST_F(VhostForwarderTest, ReportsFlowEventsAndFirstPacketsLikeThePrograms) {
  const auto ring = EventRing::open(agent->get_maps().events).value();

  ASSERT_TRUE(translate_request(make_segment({kClient, kServer, 0, 0, kTcpSyn, 65535})));

  std::vector<std::uint16_t> logged_ports;
  ring->read_records([&](const FlowEventRecord& record) {
    logged_ports.push_back(record.flow.public_port);
    EXPECT_EQ(record.vm_id, 1U);
  });
  EXPECT_EQ(logged_ports, std::vector{public_endpoint.port});
  const auto first_packets = agent->get_maps().first_packets.get_elements<FirstPacketRecord>();
  EXPECT_EQ(std::ranges::count(first_packets, request.packet.size(), &FirstPacketRecord::size), 1);
}

TEST_F(VhostForwarderTest, ReturnsAFloodedLeaseToTheKernel) {
  ASSERT_TRUE(translate_request());
  const StoredFrame stray = store_frame(
      make_reply_frame(request.lease_id, make_datagram({kServer.address, 1}, public_endpoint)));

  vhost->forward_burst(kUnderlayInterface, std::vector(10, stray));
  EXPECT_EQ(get_steering_bucket().suspension_end_ns, 0U);
  vhost->forward_burst(kUnderlayInterface, std::vector(300, stray));
  EXPECT_NE(get_steering_bucket().suspension_end_ns, 0U);
  EXPECT_EQ(vhost->host.take_frames().size(), 310U);
}

TEST_F(VhostForwarderTest, AgentCountsEachPassedDeadlineOfAThreadAsOneLoss) {
  vhost->state.maps->external_state.deadlines[3].time_ns = Duration(5s).count();

  EXPECT_EQ(query_external_loss_count(agent->get_maps(), MonotonicTime(4s)), 0U);
  EXPECT_EQ(query_external_loss_count(agent->get_maps(), MonotonicTime(6s)), 1U);
  EXPECT_EQ(query_external_loss_count(agent->get_maps(), MonotonicTime(7s)), 1U);
}

}  // namespace
}  // namespace blocknat::fastpath
