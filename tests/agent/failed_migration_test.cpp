// Moves that fail, sources that lie, and shared blocks (S13).

#include <gmock/gmock.h>

#include "state/long_hold_ledger.h"
#include "tests/agent/migration_fixture.h"

namespace blocknat::agent {
namespace {

using testing::HasSubstr;

constexpr std::uint16_t kFirstPort = 1088;
constexpr std::uint32_t kInitialSequence = 1000;

class FailedMigrationTest : public MigrationTest {
 protected:
  static void deliver_packet(MovingHarness& host, Endpoint sender, const TunneledPacket& packet) {
    host.deliver_frames([&](Bundler& bundler) {
      std::ranges::copy(packet.bytes, tunnel::append_data(bundler, sender, kHostId, packet.lease_id,
                                                          packet.bytes.size()));
    });
  }

  /// Sends a request from the destination. Returns it as the source has passed it to a border.
  TunneledPacket send_relayed_request(std::uint16_t source_port) {
    deliver_packet(source, kPeerEndpoint,
                   destination.send_request(source_port, kMovedVmId).value());
    return source.tunneled_packets.back();
  }

  /// Returns whether the guest on the destination has received the reply.
  bool send_relayed_reply(const TunneledPacket& request) {
    destination.vm_packets.clear();
    source.tunneled_packets.clear();
    source.send_reply(request);
    for (const TunneledPacket& packet : source.tunneled_packets) {
      deliver_packet(destination, kPeerEndpoint, packet);
    }
    return !destination.vm_packets.empty();
  }

  /// Switches the guest, which then opens a flow whose peer sends more than it is asked for.
  TunneledPacket start_relayed_stream() {
    source.commit();
    announce_move();
    switch_guest();
    const TunneledPacket request = send_relayed_request(5000);
    for (int index = 0; index < 2; ++index) {
      EXPECT_TRUE(send_relayed_reply(request));
      run_for(20ms);
    }
    return request;
  }

  static void send_segment(MovingHarness& host, VmId vm_id, std::uint8_t flags,
                           std::uint32_t sequence) {
    std::array<std::uint8_t, 64> buffer{};
    const std::array packets = {
        build_tcp_packet(buffer, {{kVmAddress, 5000}, kServer, sequence, 1, flags})};
    host.core->handle_device_packets(vm_id, packets, host.current_time);
  }

  /// Opens a connection on the source.
  void open_connection() {
    source.commit();
    send_segment(source, kVmId, kTcpSyn, kInitialSequence);
    TunneledPacket packet = source.tunneled_packets.at(0);
    packet.bytes.resize(build_tcp_packet(packet.bytes, {kServer, packet.public_endpoint, 0,
                                                        kInitialSequence + 1, kTcpSyn | kTcpAck})
                            .size());
    deliver_packet(source, get_border_endpoint(1), packet);
    send_segment(source, kVmId, kTcpAck, kInitialSequence + 1);
    source.tunneled_packets.clear();
  }

  /// Returns the sequence numbers of the resets that the source has sent to a border.
  std::set<std::uint32_t> list_server_resets() const {
    std::set<std::uint32_t> sequences;
    for (const TunneledPacket& packet : source.tunneled_packets) {
      const auto& tcp = view_header<TcpHeader>(packet.bytes.data() + sizeof(Ipv4Header));
      if (packet.border != kPeerEndpoint && (tcp.flags & kTcpRst) != 0) {
        sequences.insert(tcp.sequence.get());
      }
    }
    return sequences;
  }

  void end_move(MovingHarness& host) {
    host.committed.mutable_config()->clear_moves();
    if (&host == &destination) {
      host.committed.mutable_config()->add_failed_move_ids(kMovedVmId.get_value());
    }
    host.commit();
  }

  static bool has_reported_hold(const MovingHarness& host, Endpoint endpoint) {
    LongHoldSet holds;
    for (const proto::AgentReport& report : host.reports) {
      for (const LongHold& hold : decode_valid_holds(report.long_holds())) {
        holds.add_hold(hold);
      }
    }
    return holds.contains_any_port(endpoint, 1);
  }

  const proto::MoveReport& get_move_report() const {
    const auto& moves = destination.reports.back().moves();
    return moves.empty() ? proto::MoveReport::default_instance() : moves[0];
  }

  /// Gives the second half of the source's block to another VM, and returns a flow of that one.
  TunneledPacket share_block() {
    proto::HostConfig& config = *source.committed.mutable_config();
    proto::Vm& neighbor = *config.add_vms() = config.vms(0);
    neighbor.set_attachment_id(kNeighborId.get_value());
    neighbor.set_interface("vnet1");
    source.committed.mutable_leases(0)->add_vm_ids(kNeighborId.get_value());
    source.commit();
    return source.send_request(5000, kNeighborId).value();
  }

  static constexpr VmId kNeighborId{10};
};

TEST_F(FailedMigrationTest, SourceReportsTheLongHoldOfAStreamThatItHasRelayed) {
  const TunneledPacket request = start_relayed_stream();

  source.advance_time(1s);

  EXPECT_TRUE(has_reported_hold(source, request.public_endpoint));
}

TEST_F(FailedMigrationTest, RelayedExchangesAndStrayPacketsGetNoLongHold) {
  source.commit();
  announce_move();
  switch_guest();
  TunneledPacket request = send_relayed_request(5000);
  ASSERT_TRUE(send_relayed_reply(request));
  request.public_endpoint.port ^= 1;
  for (int index = 0; index < 5; ++index) {
    send_relayed_reply(request);
    run_for(300ms);
  }

  end_move(source);
  source.advance_time(1s);

  EXPECT_TRUE(source.get_host().get_translator().get_long_holds().get_holds().is_empty());
}

TEST_F(FailedMigrationTest, DestinationConfirmsItsLongHoldsOnlyAfterTheLogHasThem) {
  const TunneledPacket request = start_relayed_stream();
  destination.commits_long_holds = false;

  end_move(destination);
  destination.advance_time(2s);
  ASSERT_TRUE(destination.resume_process());
  destination.advance_time(2s);

  EXPECT_TRUE(has_reported_hold(destination, request.public_endpoint));
  for (const proto::AgentReport& report : destination.reports) {
    for (const proto::MoveReport& move : report.moves()) {
      EXPECT_NE(move.state(), proto::MoveReport::LONG_HOLDS_REPORTED);
    }
  }
  destination.commits_long_holds = true;
  destination.advance_time(2s);
  EXPECT_EQ(get_move_report().state(), proto::MoveReport::LONG_HOLDS_REPORTED);
}

TEST_F(FailedMigrationTest, SourceResetsTheServersOfADeclaredMove) {
  open_connection();
  sender_name = "other";
  announce_move();
  declare_move();

  end_move(source);

  EXPECT_THAT(list_server_resets(), testing::Contains(kInitialSequence + 1));
}

TEST_F(FailedMigrationTest, SourceResetsAServerAtTheSequenceNumberThatItHasRelayed) {
  open_connection();
  announce_move();
  switch_guest();
  send_segment(destination, kMovedVmId, kTcpAck, kInitialSequence + 500);
  deliver_packet(source, kPeerEndpoint, destination.tunneled_packets.back());

  end_move(source);

  EXPECT_THAT(list_server_resets(), testing::Contains(kInitialSequence + 500));
}

TEST_F(FailedMigrationTest, SourceResetsNoServerAfterATransfer) {
  open_connection();
  announce_move();
  switch_guest();
  send_segment(destination, kMovedVmId, kTcpAck, kInitialSequence + 500);
  deliver_packet(source, kPeerEndpoint, destination.tunneled_packets.back());
  declare_move();
  stage_transfer();

  end_move(source);
  source.advance_time(1s);

  EXPECT_THAT(list_server_resets(), testing::IsEmpty());
}

TEST_F(FailedMigrationTest, AnnouncementFailsIfTheSourceIsNeverHeard) {
  sender_name = "other";
  announce_move();
  EXPECT_TRUE(destination.reports.back().moves().empty());

  run_for(5s);

  EXPECT_EQ(get_move_report().state(), proto::MoveReport::FAILED);
  EXPECT_THAT(get_move_report().failure(), HasSubstr("does not answer over TCP on 10.2.0.1:6081"));
}

TEST_F(FailedMigrationTest, NewDatagramFlowsAreRefusedWhileTheSourceIsSilent) {
  destination.committed.mutable_config()->mutable_settings()->set_host_timeout_ms(30'000);
  open_flow();
  announce_move();
  sender_name = "other";
  switch_guest();
  run_for(4s);

  destination.send_request(5000, kMovedVmId);
  EXPECT_TRUE(destination.vm_packets.empty());
  destination.send_request(5001, kMovedVmId);

  ASSERT_EQ(destination.vm_packets.size(), 1);
  EXPECT_EQ(view_header<Ipv4Header>(destination.vm_packets[0].second.data()).protocol,
            IpProtocol::Icmp);
}

TEST_F(FailedMigrationTest, DestinationIgnoresBlocksThatTheLogHasNotGivenTheSource) {
  edit_message = [](proto::MigrationMessage& message) {
    if (message.slice().is_final()) {
      proto::FlowSlice& slice = *message.mutable_slice();
      proto::SealedLease lease = slice.leases(0);
      slice.mutable_leases(0)->set_port_count(32);
      lease.set_first_port(2048);
      *slice.add_leases() = lease;
      lease.set_lease_id(77);
      *slice.add_leases() = lease;
      append_long_hold(make_hold(2048, 443), 0s, *slice.mutable_long_holds());
    }
  };
  open_flow();
  announce_move();
  switch_guest();

  declare_move(700ms);

  EXPECT_THAT(destination.get_host().get_translator().list_leases(), testing::IsEmpty());
  EXPECT_FALSE(is_held_on_destination(2048, 443));
  EXPECT_THAT(get_move_report().failure(), HasSubstr("which the log has not given it"));
}

TEST_F(FailedMigrationTest, DestinationWaitsForAGrantThatTheSourceHasSeenFirst) {
  const TunneledPacket request = open_flow();
  source.announce_move(/*is_source=*/true);
  destination.announce_move(/*is_source=*/false);
  run_for(300ms);
  switch_guest();
  ASSERT_EQ(sealed_lease_count, 1);

  *destination.committed.mutable_config()->mutable_moves(0)->mutable_source_leases() =
      source.committed.leases();
  destination.commit();

  EXPECT_TRUE(send_relayed_reply(request));
}

TEST_F(FailedMigrationTest, OnlyTheHostOfAMoveInTheLogIsAPeer) {
  EXPECT_FALSE(destination.core->has_peer("peer"));
  announce_move();
  EXPECT_TRUE(destination.core->has_peer("peer"));
  EXPECT_FALSE(destination.core->has_peer("other"));
  end_move(destination);
  EXPECT_FALSE(destination.core->has_peer("peer"));
}

using SharedBlockMigrationTest = FailedMigrationTest;

TEST_F(SharedBlockMigrationTest, SliceIsSealedOnlyByTheDeclaration) {
  share_block();
  const TunneledPacket request = open_flow();
  announce_move();

  switch_guest();

  EXPECT_TRUE(source.send_reply(request));
}

TEST_F(SharedBlockMigrationTest, FlowContinuesThroughTheSourceBesideItsNeighbor) {
  const TunneledPacket neighbor_request = share_block();
  const TunneledPacket request = open_flow();
  announce_move();
  switch_guest();

  declare_move();

  EXPECT_EQ(send_relayed_request(5000).public_endpoint, request.public_endpoint);
  EXPECT_TRUE(send_relayed_reply(request));
  EXPECT_TRUE(source.vm_packets.empty());
  EXPECT_FALSE(send_relayed_reply(neighbor_request));
  EXPECT_EQ(source.vm_packets.at(0).first, kNeighborId);
  EXPECT_TRUE(get_move_report().needs_shared_blocks());
  run_for(2 * kUdpTimeout);
  EXPECT_FALSE(get_move_report().needs_shared_blocks());
}

TEST_F(SharedBlockMigrationTest, MappedSocketOpensNoFlowOnTheSlice) {
  share_block();
  const Endpoint endpoint = open_mapped_flow();
  announce_move();
  switch_guest();
  declare_move();
  destination.add_lease(2);
  destination.committed.mutable_leases(0)->set_vm_ids(0, kMovedVmId.get_value());
  destination.commit();
  run_for(100ms);

  EXPECT_NE(open_moved_flow(4000).port / 64, endpoint.port / 64);

  EXPECT_EQ(destination.get_host().get_translator().get_counters().unmapped_flows, 1U);
  EXPECT_EQ(open_moved_flow(3478), endpoint);
}

TEST_F(SharedBlockMigrationTest, MappedSocketLeavesTheSliceWithItsLastFlow) {
  share_block();
  open_mapped_flow();
  open_flow();
  announce_move();
  switch_guest();
  declare_move();
  destination.add_lease(2);
  destination.committed.mutable_leases(0)->set_vm_ids(0, kMovedVmId.get_value());
  destination.commit();
  run_for(100ms);

  // Like a node of a distributed hash table, the socket keeps contacting new peers.
  std::uint16_t server_port = 4000;
  for (Duration elapsed{}; elapsed < 2 * kTupleLifetime; elapsed += 1s) {
    open_moved_flow(server_port++);
    send_relayed_request(5000);  // This DNS flow keeps the slice in use.
    run_for(1s);
  }

  ASSERT_TRUE(get_move_report().needs_shared_blocks());
  EXPECT_EQ(open_moved_flow(3000), open_moved_flow(3001));
}

TEST_F(SharedBlockMigrationTest, DestinationCannotSendFromTheNeighborsPorts) {
  const TunneledPacket neighbor_request = share_block();
  open_flow();
  announce_move();
  switch_guest();
  declare_move();
  TunneledPacket forged = destination.send_request(5000, kMovedVmId).value();
  forged.bytes = neighbor_request.bytes;
  source.tunneled_packets.clear();

  deliver_packet(source, kPeerEndpoint, forged);

  EXPECT_TRUE(source.tunneled_packets.empty());
}

TEST_F(SharedBlockMigrationTest, NeighborKeepsItsFlowsAfterTheMoveAndTheBlockIsRevokedLater) {
  const TunneledPacket neighbor_request = share_block();
  open_flow();
  announce_move();
  switch_guest();
  declare_move();

  end_move(source);

  EXPECT_TRUE(source.send_reply(neighbor_request));
  source.committed.mutable_config()->clear_vms();
  source.commit(4 * kTupleLifetime);
  EXPECT_TRUE(source.reports.back().released_leases().at(0).needs_revocation());
}

TEST_F(SharedBlockMigrationTest, FlowContinuesOnItsSliceOfTheTransferredBlock) {
  source.committed.mutable_leases(0)->add_vm_ids(0);
  const TunneledPacket request = open_flow();

  move_vm();

  EXPECT_TRUE(send_reply_to_destination(request));
  EXPECT_LT(destination.send_request(5001, kMovedVmId).value().public_endpoint.port,
            kFirstPort + 32);
}

TEST_F(SharedBlockMigrationTest, FlowsOnTheSliceAreGivenUpIfTheSourceIsLost) {
  share_block();
  open_flow();
  announce_move();
  switch_guest();
  declare_move();

  for (int index = 0; index < 5; ++index) {
    destination.send_request(5000, kMovedVmId);
    destination.advance_time(1s);
  }

  EXPECT_FALSE(get_move_report().needs_shared_blocks());
  EXPECT_THAT(get_move_report().failure(), HasSubstr("shared block"));
}

}  // namespace
}  // namespace blocknat::agent
