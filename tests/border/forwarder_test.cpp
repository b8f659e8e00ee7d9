#include "border/forwarding/forwarder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/border/test_region.h"
#include "tests/support/recording_sink.h"

namespace blocknat::border {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr HostId kHolder(1);
constexpr HostId kOtherHost(2);
constexpr BlockKey kOtherBlock{kPublicAddress, 1152};

struct Delivery {
  Endpoint underlay;
  HostId host_id;
  LeaseId lease_id;
  Bytes packet;

  bool operator==(const Delivery&) const = default;
};

Delivery make_delivery(HostId host_id, LeaseId lease_id, const Bytes& packet) {
  return {get_host_underlay(host_id), host_id, lease_id, packet};
}

Bytes make_icmp_error(Ipv4Address source, const Bytes& offending_packet) {
  return test_packets::make_icmp_error({.source = source, .code = kIcmpFragmentationNeeded},
                                       offending_packet);
}

std::vector<Bytes> make_fragments(const Bytes& packet, std::size_t mtu = 1500) {
  return test_packets::make_fragments(packet, mtu);
}

/// Returns a 4 KB reply without the Don't Fragment flag.
Bytes make_large_reply() {
  return make_fragments(make_udp_packet(kServer, kPublicEndpoint, 4000), kMaxIpv4PacketLength)
      .at(0);
}

Bytes reassemble_deliveries(const std::vector<Delivery>& deliveries) {
  Reassembler reassembler(1 << 20, 1s);
  Bytes datagram;
  for (const Delivery& delivery : deliveries) {
    EXPECT_EQ(delivery.host_id, kHolder);
    EXPECT_NE(reassembler.add_fragment(0, delivery.packet, {}, datagram),
              ReassemblyStatus::Invalid);
  }
  return datagram;
}

class ForwarderTest : public testing::Test {
 protected:
  ForwarderTest() { publish_log(); }

  void publish_log(const std::function<void(ForwardingView&)>& adjust_view = [](auto&) {}) {
    ForwardingView view = install_log(log_, installer_);
    adjust_view(view);
    shared_state_.publish_view(view);
  }

  /// Passes what has been appended to `sender_bundler_` to the forwarder.
  void deliver_frames(Endpoint sender) {
    sender_bundler_.flush();
    forwarder_.handle_tunnel_datagram({sender, sender_sink_.datagrams.back().bytes}, time_);
  }

  void send_outbound(HostId host_id, LeaseId lease_id, const Bytes& packet,
                     std::optional<Endpoint> sender = {}) {
    std::ranges::copy(packet,
                      tunnel::append_data(sender_bundler_, {}, host_id, lease_id, packet.size()));
    deliver_frames(sender.value_or(get_host_underlay(host_id)));
  }

  void send_inbound(Bytes packet) {
    const std::span<std::uint8_t> bytes = packet;
    forwarder_.handle_uplink_packets({&bytes, 1}, time_);
  }

  /// Returns the frames sent since the previous call, which stay valid until the next one.
  std::vector<std::pair<Endpoint, tunnel::Frame>> take_frames(tunnel::FrameKind expected_kind) {
    bundler_.flush();
    taken_datagrams_ = std::exchange(sink_.datagrams, {});
    std::vector<std::pair<Endpoint, tunnel::Frame>> frames;
    for (auto& [destination, bytes] : taken_datagrams_) {
      tunnel::FrameReader reader(bytes);
      for (tunnel::Frame frame; reader.read_frame(frame);) {
        EXPECT_EQ(frame.get_kind(), expected_kind);
        frames.emplace_back(destination, frame);
      }
    }
    return frames;
  }

  std::vector<Delivery> take_deliveries() {
    std::vector<Delivery> deliveries;
    for (const auto& [destination, frame] : take_frames(tunnel::FrameKind::Data)) {
      deliveries.push_back({destination, frame.get_host_id(), frame.get_lease_id(),
                            Bytes(frame.get_packet().begin(), frame.get_packet().end())});
    }
    return deliveries;
  }

  std::uint64_t get_drop_count(DropReason reason) const {
    return forwarder_.get_counters().get_drop_count(reason);
  }

  TestLog log_{2, 40};
  LeaseId lease_id_ = log_.grant_blocks(kHolder, {kBlock});
  LeaseId other_lease_id_ = log_.grant_blocks(kOtherHost, {kOtherBlock});
  Bytes request_ = make_udp_packet(kPublicEndpoint, kServer);
  Bytes reply_ = make_udp_packet(kServer, kPublicEndpoint);
  MonotonicTime time_{100s};
  TableInstaller installer_;
  SharedState shared_state_;
  RecordingSink sink_;
  Bundler bundler_{sink_};
  RecordingUplink uplink_;
  Forwarder forwarder_{shared_state_, bundler_, uplink_};
  RecordingSink sender_sink_;
  Bundler sender_bundler_{sender_sink_};
  std::vector<RecordingSink::SentDatagram> taken_datagrams_;
};

TEST_F(ForwarderTest, ReturnsAnAddressProbeOnlyThroughTheRouter) {
  uplink_.can_loop = true;
  const tunnel::AddressProbe probe{kHolder, kPublicAddress, /*token=*/0x0123'4567'89ab'cdef};
  tunnel::append_control(sender_bundler_, {}, probe);
  deliver_frames(get_host_underlay(kHolder));
  EXPECT_THAT(take_frames(tunnel::FrameKind::AddressProbe), IsEmpty());
  ASSERT_EQ(uplink_.packets.size(), 1U);

  send_inbound(uplink_.packets[0]);

  const auto frames = take_frames(tunnel::FrameKind::AddressProbe);
  ASSERT_EQ(frames.size(), 1U);
  EXPECT_EQ(frames[0].first, get_host_underlay(kHolder));
  tunnel::AddressProbe answer = probe;
  answer.revision = log_.get_state().get_revision().get_position();
  EXPECT_EQ(frames[0].second.get_address_probe(), answer);
}

TEST_F(ForwarderTest, AddressProbeReturnsThroughTheRelayOfItsHost) {
  uplink_.can_loop = true;
  const Endpoint peer = get_border_underlay(1);
  publish_log(
      [&](ForwardingView& view) { view.relays[get_host_underlay(kHolder).address] = peer; });
  const tunnel::AddressProbe probe{kHolder, kPublicAddress, /*token=*/7};
  tunnel::append_control(sender_bundler_, {}, probe);
  deliver_frames(get_host_underlay(kHolder));
  send_inbound(uplink_.packets.at(0));
  EXPECT_EQ(take_frames(tunnel::FrameKind::AddressProbe).at(0).first, peer);

  tunnel::append_control(sender_bundler_, {}, probe);
  deliver_frames(peer);
  EXPECT_EQ(take_frames(tunnel::FrameKind::AddressProbe).at(0).first, get_host_underlay(kHolder));
  EXPECT_EQ(uplink_.packets.size(), 1U);
}

TEST_F(ForwarderTest, CountsOnlyPacketsFromTheInternetAsSuch) {
  send_inbound(make_udp_packet(kPublicEndpoint, kPublicEndpoint));
  send_outbound(kHolder, lease_id_, make_udp_packet(kPublicEndpoint, kPublicEndpoint));
  EXPECT_EQ(forwarder_.get_counters().internet_batches.get_value(), 0U);
  send_inbound(make_udp_packet(kServer, {kPublicAddress, 1}));
  EXPECT_EQ(forwarder_.get_counters().internet_batches.get_value(), 1U);
}

TEST_F(ForwarderTest, LoopsNoAddressProbeForAnotherHostOrAnExternalAddress) {
  uplink_.can_loop = true;
  tunnel::append_control(sender_bundler_, {}, tunnel::AddressProbe{kHolder, kPublicAddress});
  deliver_frames(get_host_underlay(kOtherHost));
  tunnel::append_control(sender_bundler_, {}, tunnel::AddressProbe{kHolder, kServer.address});
  deliver_frames(get_host_underlay(kHolder));

  EXPECT_THAT(uplink_.packets, IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::UnknownSender), 1U);
  EXPECT_EQ(get_drop_count(DropReason::ForbiddenDestination), 1U);
}

TEST_F(ForwarderTest, StopsAtThePermitDeadlineWithoutANewView) {
  publish_log([&](ForwardingView& view) { view.permit_deadline = time_ + 1s; });
  const Bytes packet = make_udp_packet(kPublicEndpoint, kServer, 10);
  send_outbound(kHolder, lease_id_, packet);
  time_ += 1s;
  send_outbound(kHolder, lease_id_, packet);
  send_inbound(make_udp_packet(kServer, kPublicEndpoint, 10));

  EXPECT_EQ(uplink_.packets.size(), 1U);
  EXPECT_EQ(get_drop_count(DropReason::NotForwarding), 2U);
}

TEST_F(ForwarderTest, ForwardsABundleOfTheLeaseHolderInOrder) {
  std::vector<Bytes> packets;
  for (std::size_t size = 0; size < 200; ++size) {
    const Bytes& packet = packets.emplace_back(make_udp_packet(kPublicEndpoint, kServer, size));
    std::ranges::copy(packet,
                      tunnel::append_data(sender_bundler_, {}, kHolder, lease_id_, packet.size()));
  }
  deliver_frames(get_host_underlay(kHolder));

  EXPECT_EQ(uplink_.packets, packets);
}

TEST_F(ForwarderTest, RoutesRepliesByBlockBoundaries) {
  const auto make_reply = [](std::uint16_t port) {
    return make_udp_packet(kServer, {kPublicAddress, port});
  };
  for (const std::uint16_t port : {0, 1023, 1087, 1088, 1151, 1152, 1216, 65535}) {
    send_inbound(make_reply(port));
  }

  EXPECT_THAT(take_deliveries(),
              ElementsAre(make_delivery(kHolder, lease_id_, make_reply(1088)),
                          make_delivery(kHolder, lease_id_, make_reply(1151)),
                          make_delivery(kOtherHost, other_lease_id_, make_reply(1152))));
  EXPECT_EQ(get_drop_count(DropReason::NoLease), 5U);
  EXPECT_THAT(uplink_.packets, IsEmpty());
}

TEST_F(ForwarderTest, FencesThePreviousHolderOfAReassignedBlock) {
  log_.free_block(kBlock);
  const LeaseId new_lease_id = log_.grant_blocks(kOtherHost, {kBlock});
  publish_log();

  send_outbound(kHolder, lease_id_, request_);
  send_outbound(kHolder, lease_id_, request_);

  EXPECT_THAT(uplink_.packets, IsEmpty());
  const auto frames = take_frames(tunnel::FrameKind::Fenced);
  ASSERT_EQ(frames.size(), 1U) << "Fenced frames are rate-limited";
  EXPECT_EQ(frames[0].second.get_fenced(),
            (tunnel::Fenced{kHolder, lease_id_, {1, log_.get_state().get_revision().sequence}}));
  send_inbound(reply_);
  EXPECT_THAT(take_deliveries(), ElementsAre(make_delivery(kOtherHost, new_lease_id, reply_)));
}

TEST_F(ForwarderTest, RequiresLeaseHostAndSenderToMatch) {
  send_outbound(kOtherHost, lease_id_, request_);
  send_outbound(kOtherHost, other_lease_id_, request_);
  send_outbound(kHolder, other_lease_id_, request_);
  send_outbound(kHolder, LeaseId(), make_udp_packet({kPublicAddress, 2000}, kServer));
  send_outbound(kHolder, lease_id_, make_udp_packet({Ipv4Address(10, 0, 0, 5), 1100}, kServer));
  send_outbound(kHolder, lease_id_, request_, get_host_underlay(kOtherHost));

  EXPECT_THAT(uplink_.packets, IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::LeaseMismatch), 5U);
  EXPECT_EQ(get_drop_count(DropReason::UnknownSender), 1U);
}

TEST_F(ForwarderTest, FollowsAHostToItsNewUnderlayEndpoint) {
  const Endpoint underlay{Ipv4Address(10, 2, 0, 1), 7000};
  log_.declare_host(kHolder, underlay);
  publish_log();

  send_outbound(kHolder, lease_id_, request_);
  send_outbound(kHolder, lease_id_, request_, underlay);
  send_inbound(reply_);

  EXPECT_THAT(uplink_.packets, ElementsAre(request_));
  EXPECT_THAT(take_deliveries(), ElementsAre(Delivery{underlay, kHolder, lease_id_, reply_}));
}

TEST_F(ForwarderTest, ForwardsAndFencesNothingBeforeCatchUp) {
  publish_log([](ForwardingView& view) { view.is_forwarding = false; });

  send_outbound(kHolder, lease_id_, request_);
  send_outbound(kHolder, other_lease_id_, request_);
  send_inbound(reply_);

  EXPECT_THAT(uplink_.packets, IsEmpty());
  EXPECT_THAT(take_deliveries(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::NotForwarding), 3U);
}

TEST_F(ForwarderTest, DropsPacketsToPrivateAndUnderlayAddresses) {
  for (const Ipv4Address address :
       {Ipv4Address(10, 9, 9, 9), get_host_underlay(kOtherHost).address}) {
    send_outbound(kHolder, lease_id_, make_udp_packet(kPublicEndpoint, {address, 6081}));
  }
  const Bytes beside_underlay = make_udp_packet(kPublicEndpoint, get_host_underlay(HostId(41)));
  send_outbound(kHolder, lease_id_, beside_underlay);

  EXPECT_THAT(uplink_.packets, ElementsAre(beside_underlay));
  EXPECT_EQ(get_drop_count(DropReason::ForbiddenDestination), 2U);
}

TEST_F(ForwarderTest, HairpinsWithoutTheRouter) {
  const Bytes packet = make_udp_packet(kPublicEndpoint, {kPublicAddress, kOtherBlock.first_port});
  send_outbound(kHolder, lease_id_, packet);
  send_outbound(kHolder, lease_id_, make_udp_packet(kPublicEndpoint, {kPublicAddress, 80}));

  EXPECT_THAT(take_deliveries(), ElementsAre(make_delivery(kOtherHost, other_lease_id_, packet)));
  EXPECT_THAT(uplink_.packets, IsEmpty());
}

TEST_F(ForwarderTest, RoutesIcmpErrorsByTheQuotedPacket) {
  const Bytes inbound_error = make_icmp_error(Ipv4Address(192, 0, 2, 1), request_);
  send_inbound(inbound_error);
  EXPECT_THAT(take_deliveries(), ElementsAre(make_delivery(kHolder, lease_id_, inbound_error)));

  const Bytes outbound_error = make_icmp_error(kPublicAddress, reply_);
  send_outbound(kHolder, lease_id_, outbound_error);
  send_outbound(kOtherHost, other_lease_id_, outbound_error);
  EXPECT_THAT(uplink_.packets, ElementsAre(outbound_error));
}

TEST_F(ForwarderTest, OutboundIcmpErrorAwaitsNoAnswer) {
  send_outbound(kHolder, lease_id_, make_icmp_error(kPublicAddress, reply_));
  EXPECT_EQ(forwarder_.get_counters().outbound_packets.get_value(), 1U);
  EXPECT_EQ(forwarder_.get_counters().answerable_packets.get_value(), 0U);

  send_outbound(kHolder, lease_id_, request_);
  send_outbound(kHolder, lease_id_,
                test_packets::make_echo_packet({.source = kPublicAddress,
                                                .destination = kServer.address,
                                                .identifier = kPublicEndpoint.port}));
  EXPECT_EQ(forwarder_.get_counters().answerable_packets.get_value(), 2U);
}

TEST_F(ForwarderTest, HairpinsAnIcmpErrorToTheQuotedSender) {
  const Bytes error = make_icmp_error(
      kPublicAddress, make_udp_packet({kPublicAddress, kOtherBlock.first_port}, kPublicEndpoint));
  send_outbound(kHolder, lease_id_, error);

  EXPECT_THAT(take_deliveries(), ElementsAre(make_delivery(kOtherHost, other_lease_id_, error)));
  EXPECT_THAT(uplink_.packets, IsEmpty());
}

TEST_F(ForwarderTest, AnswersAPeerOfARevokedBlockOncePerSecond) {
  log_.fence_block(kBlock);
  publish_log();

  for (int count = 0; count < 20; ++count, time_ += 100ms) {
    send_inbound(reply_);
  }

  EXPECT_THAT(take_deliveries(), IsEmpty());
  ASSERT_EQ(uplink_.packets.size(), 2U);
  ParsedPacket parsed;
  ASSERT_EQ(parse_packet(uplink_.packets[0], parsed), ParseStatus::Ok);
  EXPECT_EQ(parsed.kind, PacketKind::IcmpError);
  EXPECT_EQ(parsed.destination.address, kServer.address);
}

class RevokedBlockResetTest : public ForwarderTest {
 protected:
  RevokedBlockResetTest() {
    log_.fence_block(kBlock);
    publish_log();
  }

  void send_segment(std::uint8_t flags, std::uint16_t server_port = kServer.port) {
    Bytes segment(sizeof(Ipv4Header) + sizeof(TcpHeader));
    build_tcp_packet(segment, {.source = {kServer.address, server_port},
                               .destination = kPublicEndpoint,
                               .acknowledgment = 77,
                               .flags = flags});
    send_inbound(segment);
  }

  void confirm_resets() {
    shared_state_.get_resets().confirm_batch();
    forwarder_.handle_timeout(time_);
  }
};

TEST_F(RevokedBlockResetTest, AnswersAConnectionOnlyAfterALaterQuorumRead) {
  send_segment(kTcpSyn, 1);
  send_segment(kTcpRst | kTcpAck, 2);
  send_segment(kTcpAck, 3);
  forwarder_.handle_timeout(time_);
  EXPECT_EQ(get_drop_count(DropReason::RevokedBlock), 3U);
  EXPECT_THAT(uplink_.packets, IsEmpty());
  ASSERT_TRUE(shared_state_.get_resets().start_batch());
  send_segment(kTcpAck, 4);

  confirm_resets();

  ASSERT_EQ(uplink_.packets.size(), 1U);
  const auto& tcp = view_header<TcpHeader>(uplink_.packets[0].data() + sizeof(Ipv4Header));
  EXPECT_EQ(tcp.flags, kTcpRst);
  EXPECT_EQ(tcp.destination_port.get(), 3);
  EXPECT_EQ(tcp.sequence.get(), 77U);
}

TEST_F(RevokedBlockResetTest, DoesNotAnswerIfThatReadShowsTheNextLease) {
  send_segment(kTcpAck);
  ASSERT_TRUE(shared_state_.get_resets().start_batch());
  log_.free_block(kBlock);
  log_.grant_blocks(HostId(2), {kBlock});
  publish_log();

  confirm_resets();

  EXPECT_THAT(uplink_.packets, IsEmpty());
}

TEST_F(ForwarderTest, DeliversFragmentsInEveryOrder) {
  const Bytes datagram = make_large_reply();
  std::vector<Bytes> fragments = make_fragments(datagram);
  std::ranges::sort(fragments);
  do {
    std::ranges::for_each(fragments, [this](const Bytes& fragment) { send_inbound(fragment); });
    EXPECT_EQ(reassemble_deliveries(take_deliveries()), datagram);
  } while (std::ranges::next_permutation(fragments).found);
}

TEST_F(ForwarderTest, RelaysFragmentsOnceAndOnlyBetweenBorders) {
  const Endpoint peer = get_border_underlay(1);
  publish_log([&](ForwardingView& view) { view.reassembly_borders = {peer}; });
  const Bytes datagram = make_large_reply();
  for (const Bytes& fragment : make_fragments(datagram)) {
    send_inbound(fragment);
    send_outbound(HostId(), LeaseId(), fragment, get_host_underlay(kOtherHost));
    EXPECT_THAT(take_deliveries(), ElementsAre(Delivery{peer, HostId(), LeaseId(), fragment}));
  }

  for (const Bytes& fragment : make_fragments(datagram)) {
    send_outbound(HostId(), LeaseId(), fragment, peer);
  }

  EXPECT_EQ(reassemble_deliveries(take_deliveries()), datagram);
}

TEST_F(ForwarderTest, NeverJoinsTheFragmentsOfTwoDatagrams) {
  const Bytes datagram = make_large_reply();
  for (const Bytes& first : {datagram, test_packets::clear_udp_checksum(datagram)}) {
    for (const Bytes& fragment : test_packets::make_spliced_fragments(first)) {
      send_inbound(fragment);
    }
  }

  EXPECT_THAT(take_deliveries(), IsEmpty());
  EXPECT_EQ(get_drop_count(DropReason::InvalidFragment), 2U);
}

TEST_F(ForwarderTest, AddsAChecksumToADatagramThatItFragments) {
  const Bytes datagram =
      test_packets::clear_dont_fragment(make_udp_packet(kServer, kPublicEndpoint, 65'500));

  send_inbound(test_packets::clear_udp_checksum(datagram));

  EXPECT_TRUE(reassemble_deliveries(take_deliveries()) == datagram);
}

TEST_F(ForwarderTest, ExpiresAnIncompleteDatagram) {
  send_inbound(make_fragments(make_large_reply()).front());
  EXPECT_THAT(take_deliveries(), IsEmpty());

  forwarder_.handle_timeout(time_ + 2s);

  EXPECT_EQ(get_drop_count(DropReason::ReassemblyTimeout), 1U);
}

TEST_F(ForwarderTest, ChecksALaterOutboundFragmentByItsIdentification) {
  const auto make_last_fragment = [](std::uint16_t identification) {
    Bytes datagram = make_udp_packet(kPublicEndpoint, kServer, 2000);
    view_header<Ipv4Header>(datagram.data()).identification.set(identification);
    return make_fragments(datagram).back();
  };
  send_outbound(kHolder, lease_id_, make_last_fragment(kBlock.first_port));
  send_outbound(kHolder, lease_id_, make_last_fragment(kOtherBlock.first_port));

  EXPECT_THAT(uplink_.packets, ElementsAre(make_last_fragment(kBlock.first_port)));
}

TEST_F(ForwarderTest, CountsMalformedInput) {
  reply_.pop_back();
  send_inbound(reply_);
  send_inbound({});
  forwarder_.handle_tunnel_datagram({get_host_underlay(kHolder), request_}, time_);

  EXPECT_EQ(get_drop_count(DropReason::MalformedPacket), 2U);
  EXPECT_EQ(get_drop_count(DropReason::MalformedFrame), 1U);
}

TEST_F(ForwarderTest, TellsAProbingAgentThatTheUplinkIsDown) {
  for (const bool is_uplink_up : {true, false}) {
    publish_log([&](ForwardingView& view) { view.is_uplink_up = is_uplink_up; });
    tunnel::append_control(sender_bundler_, {}, tunnel::Probe{.host_id = kHolder, .sequence = 7});
    deliver_frames(get_host_underlay(kHolder));

    const auto reply = take_frames(tunnel::FrameKind::ProbeReply).at(0).second.get_probe_reply();
    EXPECT_EQ(reply.sequence, 7U);
    EXPECT_EQ(reply.is_forwarding, is_uplink_up);
    EXPECT_THAT(shared_state_.take_heard_hosts(), ElementsAre(kHolder));
  }
}

TEST_F(ForwarderTest, PassesAPathCheckToThePeerOnlyFromItsHost) {
  const Endpoint peer = get_border_underlay(1);
  publish_log([&](ForwardingView& view) { view.forwarding_peers = {peer}; });
  for (const HostId sender : {kOtherHost, kHolder}) {
    tunnel::append_control(sender_bundler_, {}, tunnel::PathCheck{kHolder, peer.address});
    deliver_frames(get_host_underlay(sender));
  }
  EXPECT_THAT(take_frames(tunnel::FrameKind::PathCheck), ElementsAre(testing::Key(peer)));
}

TEST_F(ForwarderTest, RelaysOnlyWhilePathChecksRepeatAndThePeerLives) {
  const Endpoint peer = get_border_underlay(1);
  const auto check_path = [&] {
    tunnel::append_control(sender_bundler_, {},
                           tunnel::PathCheck{kHolder, get_border_underlay(0).address});
    deliver_frames(peer);
    EXPECT_EQ(take_frames(tunnel::FrameKind::PathCheck).at(0).first, get_host_underlay(kHolder));
  };
  const auto get_next_hop = [&](const std::vector<Endpoint>& forwarding_peers) {
    publish_log([&](ForwardingView& view) {
      view.forwarding_peers = forwarding_peers;
      view.relays = shared_state_.collect_relays(forwarding_peers, time_);
    });
    send_inbound(make_udp_packet(kServer, kPublicEndpoint));
    return take_deliveries().at(0).underlay;
  };
  EXPECT_EQ(get_next_hop({peer}), get_host_underlay(kHolder));
  check_path();
  check_path();
  EXPECT_EQ(get_next_hop({peer}), get_host_underlay(kHolder));

  time_ += 150ms;
  check_path();
  EXPECT_EQ(get_next_hop({peer}), peer);
  EXPECT_EQ(get_next_hop({}), get_host_underlay(kHolder));
  time_ += tunnel::PathCheck::kLifetime;
  EXPECT_EQ(get_next_hop({peer}), get_host_underlay(kHolder));
}

TEST_F(ForwarderTest, EndsARelayThroughTheBorderThatItsHostReportsSilent) {
  const std::vector<Endpoint> peers = {get_border_underlay(1), get_border_underlay(2)};
  const Endpoint host = get_host_underlay(kHolder);
  publish_log([&](ForwardingView& view) { view.forwarding_peers = peers; });
  shared_state_.record_path_check(host.address, peers[0], time_);
  time_ += 150ms;
  shared_state_.record_path_check(host.address, peers[0], time_);
  const auto count_relays_after_check = [&](Endpoint sender, Endpoint silent_border) {
    tunnel::append_control(sender_bundler_, {}, tunnel::PathCheck{kHolder, silent_border.address});
    deliver_frames(sender);
    return shared_state_.collect_relays(peers, time_).size();
  };

  EXPECT_EQ(count_relays_after_check(host, peers[1]), 1U);
  EXPECT_EQ(count_relays_after_check(get_host_underlay(kOtherHost), peers[0]), 1U);
  EXPECT_EQ(count_relays_after_check(host, peers[0]), 0U);
}

TEST_F(ForwarderTest, RelayedFrameKeepsItsLeaseAndIsNotRelayedAgain) {
  const Endpoint peer = get_border_underlay(1);
  publish_log(
      [&](ForwardingView& view) { view.relays[get_host_underlay(kHolder).address] = peer; });
  const LeaseId stale_lease_id(999);
  const Bytes error = make_icmp_error(kServer.address, make_udp_packet(kPublicEndpoint, kServer));
  for (const Bytes& reply : {make_udp_packet(kServer, kPublicEndpoint), error,
                             make_fragments(make_large_reply()).back()}) {
    send_outbound(kHolder, stale_lease_id, reply, get_host_underlay(kOtherHost));
    send_outbound(kHolder, stale_lease_id, reply, peer);
    EXPECT_THAT(take_deliveries(), ElementsAre(make_delivery(kHolder, stale_lease_id, reply)));
  }
}

TEST_F(ForwarderTest, KernelEchoShowsAForwardingHostAndNoAgent) {
  shared_state_.request_kernel_echo(kHolder);
  forwarder_.handle_timeout(time_);
  std::vector<bool> kernel_flags;
  for (const auto& [underlay, frame] : take_frames(tunnel::FrameKind::Echo)) {
    if (frame.get_host_id() == kHolder) {
      kernel_flags.push_back(frame.get_echo().is_for_kernel);
    }
  }
  EXPECT_THAT(kernel_flags, ElementsAre(true));

  for (const HostId sender : {kOtherHost, kHolder}) {
    EXPECT_THAT(shared_state_.take_forwarding_hosts(), ElementsAre());
    tunnel::append_control(sender_bundler_, {}, tunnel::Echo{kHolder, /*is_for_kernel=*/true});
    deliver_frames(get_host_underlay(sender));
  }
  EXPECT_THAT(shared_state_.take_forwarding_hosts(), ElementsAre(kHolder));
  EXPECT_THAT(shared_state_.take_heard_hosts(), ElementsAre());
  EXPECT_EQ(shared_state_.finish_echo_round(), 0U);
}

TEST_F(ForwarderTest, IdleBorderEchoesOnceASecond) {
  const auto count_echoes_in_one_second = [&] {
    std::size_t echo_count = 0;
    for (const MonotonicTime end_time = time_ + 1s; time_ < end_time; time_ += 50ms) {
      forwarder_.handle_timeout(time_);
      for (const auto& [underlay, frame] : take_frames(tunnel::FrameKind::Echo)) {
        tunnel::append_control(sender_bundler_, {}, tunnel::Echo{frame.get_host_id()});
        deliver_frames(underlay);
        ++echo_count;
      }
    }
    return echo_count;
  };
  count_echoes_in_one_second();
  shared_state_.set_idle(true);
  EXPECT_EQ(count_echoes_in_one_second(), 1U);
  shared_state_.set_idle(false);
  EXPECT_EQ(count_echoes_in_one_second(), 20U);
}

TEST_F(ForwarderTest, EchoesManyHostsOnlyAfterAnUnansweredRound) {
  forwarder_.handle_timeout(time_);
  for (const auto& [underlay, frame] : take_frames(tunnel::FrameKind::Echo)) {
    tunnel::append_control(sender_bundler_, {}, tunnel::Echo{frame.get_host_id()});
    deliver_frames(underlay);
  }
  forwarder_.handle_timeout(time_ + 50ms);
  EXPECT_EQ(take_frames(tunnel::FrameKind::Echo).size(), 1U);
  EXPECT_EQ(shared_state_.get_observations().reach_percent, 100U);

  forwarder_.handle_timeout(time_ + 100ms);
  EXPECT_GE(take_frames(tunnel::FrameKind::Echo).size(), 16U);
  forwarder_.handle_timeout(time_ + 150ms);
  EXPECT_LT(shared_state_.get_observations().reach_percent, 50U);
}

}  // namespace
}  // namespace blocknat::border
