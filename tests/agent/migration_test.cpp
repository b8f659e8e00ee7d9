// Moves that keep their flows, holds and guests (S13).

#include <gtest/gtest.h>

#include "agent/flow/tracked_words.h"
#include "agent/migration/flow_record.h"
#include "agent/migration/table_exporter.h"
#include "agent/nat/vm.h"
#include "packet/build.h"
#include "state/long_hold_ledger.h"
#include "tests/agent/migration_fixture.h"

namespace blocknat::agent {
namespace {

TEST_F(MigrationTest, FlowContinuesThroughTheSourceAndThenOnTheTransferredLease) {
  const TunneledPacket request = open_flow();
  announce_move();
  EXPECT_TRUE(source.send_request(5000));
  switch_guest();

  const TunneledPacket relayed = destination.send_request(5000, kMovedVmId).value();
  EXPECT_EQ(relayed.border, kPeerEndpoint);
  EXPECT_EQ(relayed.public_endpoint, request.public_endpoint);
  EXPECT_FALSE(source.send_request(5000));
  EXPECT_FALSE(source.send_reply(request));
  EXPECT_EQ(source.tunneled_packets.back().lease_id, relayed.lease_id);
  EXPECT_FALSE(destination.send_reply(relayed, {{10, 2, 0, 2}, 6081}));
  EXPECT_TRUE(destination.send_reply(relayed, kPeerEndpoint));
  declare_move();
  transfer_block();

  EXPECT_TRUE(send_reply_to_destination(request));
}

TEST_F(MigrationTest, SocketKeepsItsMappingInEveryStep) {
  const Endpoint endpoint = open_mapped_flow();
  announce_move();
  switch_guest();
  EXPECT_EQ(open_moved_flow(4000), endpoint);
  declare_move();
  EXPECT_EQ(open_moved_flow(4001), endpoint);
  transfer_block();
  EXPECT_EQ(open_moved_flow(4002), endpoint);
}

TEST_F(MigrationTest, FlowThatStartsDuringTheTransferUsesTheTransferredLease) {
  open_flow();
  announce_move();
  switch_guest();
  declare_move(10ms);
  EXPECT_FALSE(destination.send_request(5001, kMovedVmId));

  transfer_block();

  ASSERT_EQ(destination.tunneled_packets.size(), 1);
  EXPECT_EQ(destination.tunneled_packets[0].lease_id, kTransferredLeaseId);
}

TEST_F(MigrationTest, UnansweredQueryThatWentThroughTheSourceIsRepeatedAfterTheTransfer) {
  source.commit();
  announce_move();
  switch_guest();
  declare_move();
  ASSERT_TRUE(
      destination.send_reply(destination.send_request(5000, kMovedVmId).value(), kPeerEndpoint));
  const TunneledPacket lost_request = destination.send_request(5001, kMovedVmId).value();
  destination.tunneled_packets.clear();

  transfer_block();

  ASSERT_EQ(destination.tunneled_packets.size(), 1);
  EXPECT_EQ(destination.tunneled_packets[0].lease_id, kTransferredLeaseId);
  EXPECT_EQ(destination.tunneled_packets[0].bytes, lost_request.bytes);
}

TEST_F(MigrationTest, SecondMoveDuringAResizeKeepsTheFlowsThatTheFirstRebinds) {
  constexpr VmId kSecondMoveId{13};
  std::vector requests = {open_flow()};
  for (std::uint16_t port = 5001; port < 5040; ++port) {
    requests.push_back(source.send_request(port).value());
  }
  announce_move();
  switch_guest();
  declare_move();
  proto::HostConfig& config = *destination.committed.mutable_config();
  proto::Move& second_move = *(*config.add_moves() = config.moves(0)).mutable_move();
  *second_move.mutable_source() = second_move.destination();
  second_move.mutable_destination()->set_attachment_id(kSecondMoveId.get_value());
  second_move.mutable_destination()->clear_host_uid();
  second_move.set_is_declared(false);
  destination.commit();
  // The rebinding scans table 0 first. With these sizes, a concurrent resize would move most
  // records from table 1 into buckets that it has passed.
  nat::FlowTables& tables = get_vm(destination, kMovedVmId).get_tables();
  while (tables.get_state().tables.current_table != 0 || tables.get_buckets(1).size() != 2048) {
    while (tables.is_moving()) {
      tables.move_flows();
    }
    tables.start_resize(tables.get_state().tables.current_table == 0 ? 2048 : 8192);
    ASSERT_TRUE(tables.finish_creation().value());
  }
  proto::MigrationMessage message;
  message.set_move_id(kSecondMoveId.get_value());
  message.set_recipient_host_id(kHostId.get_value());
  message.mutable_status()->set_receiver_id(1);

  stage_transfer();
  destination.commit(/*duration=*/0s);
  ASSERT_TRUE(get_vm(destination, kMovedVmId).is_frozen());
  destination.core->handle_peer_message(sender_name, message, destination.current_time);
  destination.advance_time(100ms);

  EXPECT_EQ(get_vm(destination, kMovedVmId).get_mode(), nat::VmMode::Normal);
  for (const TunneledPacket& request : requests) {
    EXPECT_TRUE(send_reply_to_destination(request));
  }
}

TEST_F(MigrationTest, EveryFlowOfADenseTableFitsTheDestination) {
  open_flow();
  const nat::FlowTables& tables = get_vm(source, kVmId).get_tables();
  const flow::VmState& state = tables.get_state();
  const auto is_dense = [&] {
    return !tables.is_moving() && state.record_count > 200'000 &&
           state.record_count > 0.77 * flow::kFlowsPerBucket * state.tables.bucket_count;
  };
  for (std::uint32_t index = 0; !is_dense(); ++index) {
    ASSERT_LT(index, 1'000'000);
    std::array<std::uint8_t, 64> buffer{};
    const std::array packets = {
        build_tcp_packet(buffer, {.source = {kVmAddress, 5000},
                                  .destination = {Ipv4Address(0x08000000 + index), 80},
                                  .flags = kTcpSyn})};
    source.core->handle_device_packets(kVmId, packets, source.current_time);
    source.advance_time(10us);
    source.tunneled_packets.clear();
  }
  const int record_count = state.live_count;

  announce_move();
  run_for(900ms);
  switch_guest();

  EXPECT_EQ(destination.get_host().get_migrator().get_counters().lost_records, 0);
  EXPECT_GE(count_moved_records(), record_count);
}

TEST_F(MigrationTest, AgentWithAnotherCertificateMovesNoFlow) {
  open_flow();
  sender_name = "other";

  announce_move();
  switch_guest();

  EXPECT_EQ(count_moved_records(), 0);
  EXPECT_TRUE(source.send_request(5000));
}

TEST_F(MigrationTest, OtherGuestOnTheDestinationCausesNoSeal) {
  const TunneledPacket request = open_flow();
  announce_move();

  switch_guest(kOtherGuestAddress);

  EXPECT_FALSE(destination.send_request(5000, kMovedVmId));
  EXPECT_TRUE(source.send_reply(request));
}

TEST_F(MigrationTest, OtherGuestGetsNeitherTheRepliesNorTheTuplesOfADeclaredMove) {
  const TunneledPacket request = open_flow();

  move_vm(kOtherGuestAddress);

  for (std::uint16_t port = 5000; port < 5063; ++port) {
    EXPECT_NE(destination.send_request(port, kMovedVmId).value().public_endpoint,
              request.public_endpoint);
  }
  EXPECT_FALSE(send_reply_to_destination(request));
}

TEST_F(MigrationTest, RepliesWaitForTheGuestAlsoAfterARestart) {
  const TunneledPacket request = open_flow();
  move_vm(/*guest_address=*/0);
  ASSERT_TRUE(destination.resume_process());

  EXPECT_FALSE(send_reply_to_destination(request));
  EXPECT_FALSE(get_vm(destination, kMovedVmId).get_tables().get_state().is_attached);
  destination.set_guest(kGuestAddress);

  EXPECT_EQ(destination.vm_packets.size(), 1);
}

TEST_F(MigrationTest, VmThatIsSuspendedBeforeItsGuestArrivesGetsNoReply) {
  const TunneledPacket request = open_flow();
  move_vm(/*guest_address=*/0);
  destination.committed.mutable_config()->mutable_vms(0)->set_suspended(true);
  destination.commit();

  send_reply_to_destination(request);
  destination.set_guest(kGuestAddress);
  send_reply_to_destination(request);

  EXPECT_TRUE(destination.vm_packets.empty());
}

TEST_F(MigrationTest, SealedSourceSendsNoResetToTheGuest) {
  source.commit();
  std::array<std::uint8_t, 64> buffer{};
  const std::array packets = {build_tcp_packet(
      buffer, {.source = {kVmAddress, 5000}, .destination = kServer, .flags = kTcpSyn})};
  source.core->handle_device_packets(kVmId, packets, source.current_time);
  ASSERT_EQ(source.tunneled_packets.size(), 1);

  move_vm();
  source.committed.mutable_config()->clear_moves();
  source.commit();
  run_for(1s);

  EXPECT_TRUE(source.vm_packets.empty());
}

TEST_F(MigrationTest, SealOutlastsARestart) {
  const TunneledPacket request = open_flow();
  announce_move();
  switch_guest();

  ASSERT_TRUE(source.resume_process());

  EXPECT_FALSE(get_vm(source, kVmId).get_tables().get_state().is_attached);
  EXPECT_FALSE(source.send_reply(request));
  EXPECT_EQ(source.tunneled_packets.back().border, kPeerEndpoint);
}

TEST_F(MigrationTest, LostGuestsFlowsReachNoSuccessorAndEndWithoutAMove) {
  for (const bool has_successor : {true, false}) {
    source.set_guest(kGuestAddress);
    const TunneledPacket request = open_flow();
    source.guest.is_present = false;
    source.core->handle_device_loss(kVmId, source.current_time);
    source.set_guest(0);
    EXPECT_FALSE(source.send_reply(request));

    has_successor ? source.set_guest(kGuestAddress) : source.advance_time(6s);

    EXPECT_EQ(get_vm(source, kVmId).get_tables().get_state().live_count, 0);
    EXPECT_TRUE(source.vm_packets.empty());
  }
}

TEST_F(MigrationTest, SilenceOnTheSourceDoesNotCountTowardAHold) {
  // A neighbor's lease makes the destination count the public address as reachable all along.
  add_neighbor();
  open_flow();
  run_for(kTupleLifetime - 2s);

  move_vm();

  run_for(kTupleLifetime - 2s);
  EXPECT_EQ(count_moved_records(), 1);
  run_for(30s);
  EXPECT_EQ(count_moved_records(), 0);
}

TEST_F(MigrationTest, SilenceOnAnAliasEndsNoHold) {
  open_flow();
  announce_move();
  switch_guest();

  run_for(3 * kTupleLifetime);

  EXPECT_EQ(count_moved_records(), 1);
}

TEST_F(MigrationTest, ProbationStopsOnAnAliasAndContinuesAfterTheTransfer) {
  source.committed.mutable_leases(0)->set_needs_probation(true);
  source.committed.mutable_leases(0)->set_probation_ms(40'000);
  source.commit();
  run_for(25s);
  announce_move();
  switch_guest();
  run_for(60s);
  const nat::Vm& vm = get_vm(destination, kMovedVmId);
  EXPECT_EQ(vm.get_ports().get_probation_count(), 1);

  declare_move();
  transfer_block();

  run_for(10s);
  EXPECT_TRUE(is_in_probation());
  run_for(20s);
  EXPECT_FALSE(is_in_probation());
}

TEST_F(MigrationTest, LongHoldsMoveAndKeepTheirOwner) {
  const std::uint64_t owner = nat::get_hold_owner(get_vm(source, kVmId).get_tables().get_state());
  const flow::Key key{kPublicAddress.get_value(), kServer.address.get_value(), 1088, 443,
                      IpProtocol::Udp};
  append_long_hold({.group_endpoint = {kPublicAddress, key.local_port},
                    .port_bits = 1,
                    .protocol = static_cast<std::uint8_t>(key.protocol),
                    .remote = {kServer.address, key.remote_port},
                    .owner = owner,
                    .end_time = 600s},
                   0s, *source.committed.mutable_leases(0)->mutable_long_holds());
  source.commit();
  const nat::LongHoldTable& holds = destination.get_host().get_translator().get_long_holds();

  announce_move();
  switch_guest();
  EXPECT_TRUE(holds.is_tuple_held(key, nat::kAnyOtherGuest));
  declare_move();
  transfer_block();

  EXPECT_FALSE(holds.is_tuple_held(
      key, nat::get_hold_owner(get_vm(destination, kMovedVmId).get_tables().get_state())));
}

TEST_F(MigrationTest, ManyLongHoldsMoveInSeveralSlices) {
  constexpr int kLeaseCount = 300, kHoldsPerLease = 20;
  proto::GatewayConfig& gateway = *source.committed.mutable_config()->mutable_gateways(0);
  gateway.set_floor_ports_per_vm(64 * kLeaseCount);
  gateway.mutable_gateway()->set_min_ports_per_vm(64 * kLeaseCount);
  for (int lease_id = 2; lease_id <= kLeaseCount; ++lease_id) {
    source.add_lease(lease_id);
    proto::Lease& lease = *source.committed.mutable_leases(lease_id - 1);
    for (int index = 0; index < kHoldsPerLease; ++index) {
      append_long_hold(make_hold(lease.first_port(), 1000 + index), 0s,
                       *lease.mutable_long_holds());
    }
  }
  source.commit();

  announce_move();
  switch_guest();

  EXPECT_EQ(max_hold_count, migration::kMaxHoldsPerSlice);
  for (int lease_id = 2; lease_id <= kLeaseCount; ++lease_id) {
    EXPECT_TRUE(is_held_on_destination(1024 + 64 * lease_id, 1000));
  }
}

TEST_F(MigrationTest, LongHoldOutsideTheSealedBlocksIsIgnored) {
  edit_message = [](proto::MigrationMessage& message) {
    if (message.slice().is_final()) {
      for (const std::uint16_t port : {1088, 1152}) {
        append_long_hold(make_hold(port, 443), 0s, *message.mutable_slice()->mutable_long_holds());
      }
    }
  };
  add_neighbor();
  open_flow();

  announce_move();
  switch_guest();

  EXPECT_TRUE(is_held_on_destination(1088, 443));
  EXPECT_FALSE(is_held_on_destination(1152, 443));
}

TEST_F(MigrationTest, ExporterNoticesASegmentThatLeavesTheControlWordUnchanged) {
  open_flow();
  const nat::FlowTables& tables = get_vm(source, kVmId).get_tables();
  migration::TableExporter exporter(tables);
  std::string records;
  ASSERT_TRUE(exporter.export_slice(tables, records));

  for (flow::Bucket& bucket : tables.get_current_buckets()) {
    nat::visit_used_records(bucket, [&](std::uint32_t index) { ++bucket.flows[index].remote_end; });
  }
  exporter.export_slice(tables, records);

  EXPECT_EQ(records.size(), 2 * sizeof(migration::FlowRecord));
}

TEST_F(MigrationTest, SealedBlockIsRevokedIfTheMoveEndsWithoutATransfer) {
  open_flow();
  announce_move();
  switch_guest();

  source.committed.mutable_config()->clear_moves();
  source.commit();
  run_for(2 * kTupleLifetime);

  EXPECT_TRUE(source.reports.back().released_leases().at(0).needs_revocation());
}

TEST_F(MigrationTest, ImportedRecordOfAFormerGuestKeepsItsEpochInUse) {
  nat::FlowTables& tables = get_vm(source, kVmId).get_tables();
  const migration::FlowRecord record{
      .state = flow::FlowState::Established, .is_of_former_guest = 1, .protocol = IpProtocol::Udp};

  migration::TableImporter(kMovedVmId, 1)
      .import_records(tables, {reinterpret_cast<const char*>(&record), sizeof record});

  EXPECT_EQ(tables.get_state().unswept_epoch_count, 1);
}

TEST(FlowRecordTest, KeepsTheAgesOfADatagramFlowOnAnotherClock) {
  flow::Flow flow{.control = {.time_ms = 900, .state = flow::FlowState::Established},
                  .protocol = IpProtocol::Udp};
  flow::set_start_time_ms(flow, 400);

  const flow::Flow decoded =
      migration::decode_record(migration::encode_record(0, flow, {1000}), {71'000})
          .value_or(flow::Flow());

  EXPECT_EQ(decoded.control.time_ms, 70'900);
  EXPECT_EQ(flow::get_start_time_ms(decoded), 70'400);
}

}  // namespace
}  // namespace blocknat::agent
