#include "state/cluster_state.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "state/features.h"
#include "state/log_follower.h"

namespace blocknat {
namespace {

constexpr Ipv4Address kAddress(203, 0, 113, 1);
constexpr std::uint32_t kBlockSize = 1024;
constexpr std::uint32_t kHostCount = 3;

BlockKey make_key(std::uint64_t block_index) {
  return {kAddress, static_cast<std::uint16_t>(kFirstLeasedPort + block_index * kBlockSize)};
}

proto::LogRecord make_grant(std::uint32_t host_id, BlockKey key) {
  proto::LogRecord record;
  record.mutable_grant()->set_host_id(host_id);
  record.mutable_grant()->add_block_keys(key.to_integer());
  return record;
}

proto::LogRecord make_registration(std::uint32_t host_id, bool is_predecessor_dead) {
  proto::LogRecord record;
  record.mutable_registration()->set_host_id(host_id);
  record.mutable_registration()->set_predecessor_dead(is_predecessor_dead);
  return record;
}

proto::LogRecord make_assignment(std::uint32_t gateway_id, Ipv4Address address = kAddress) {
  proto::LogRecord record;
  record.mutable_address_assignment()->set_address(address.get_value());
  record.mutable_address_assignment()->set_gateway_id(gateway_id);
  record.mutable_address_assignment()->set_block_size(kBlockSize);
  return record;
}

class ClusterStateTest : public testing::Test {
 protected:
  ClusterStateTest() {
    for (std::uint32_t host_id = 1; host_id <= kHostCount; ++host_id) {
      proto::LogRecord record;
      proto::Host& host = *record.mutable_resource_changes()->add_changes()->mutable_host();
      host.set_name(fmt::format("host-{}", host_id));
      host.set_uid(host_id);
      commit_record(record);
      commit_record(make_registration(host_id, false));
    }
    commit_record(make_assignment(1));
  }

  void commit_record(const proto::LogRecord& record, std::uint64_t epoch = 1) {
    proto::LogEntry entry;
    entry.set_format_version(kLogFormatVersion);
    entry.set_epoch(epoch);
    entry.set_sequence(state_.get_revision().sequence + 1);
    entry.set_previous_hash(state_.get_revision().hash);
    *entry.add_records() = record;
    entries_.push_back(entry.SerializeAsString());
    const Status status = state_.apply_entry(decode_entry(entries_.back()).value(), nullptr);
    ASSERT_TRUE(status.has_value()) << status.error().message;
  }

  void reload_snapshot() {
    state_ = ClusterState::decode_snapshot(
                 state_.encode_snapshot(StateScope::Full, /*includes_release_order=*/true),
                 StateScope::Full)
                 .value();
  }

  ClusterState state_;
  std::vector<std::string> entries_;
};

TEST_F(ClusterStateTest, RejectsGrantOfLeasedOrMisalignedBlock) {
  commit_record(make_grant(1, make_key(0)));
  EXPECT_FALSE(state_.apply_record(make_grant(2, make_key(0)), nullptr).has_value());
  EXPECT_FALSE(state_.apply_record(make_grant(2, {kAddress, 2049}), nullptr).has_value());
  EXPECT_FALSE(state_.apply_record(make_grant(2, {kAddress, 0}), nullptr).has_value());
  EXPECT_EQ(state_.get_leases().find_block(make_key(0))->host_id, HostId(1));
}

TEST_F(ClusterStateTest, RejectsMoveOfAddressWithRevokedBlock) {
  commit_record(make_grant(1, make_key(0)));
  commit_record(make_registration(1, true));
  EXPECT_EQ(state_.get_leases().find_block(make_key(0))->state, BlockState::Quarantined);
  EXPECT_FALSE(state_.apply_record(make_assignment(2), nullptr).has_value());
}

TEST_F(ClusterStateTest, NewEpochDoesNotReissueDiscardedLeaseIds) {
  const ClusterState fork_point = state_;
  commit_record(make_grant(1, make_key(0)));
  const LeaseId discarded_id = state_.get_leases().find_block(make_key(0))->lease_id;
  state_ = fork_point;
  proto::LogRecord takeover;
  takeover.mutable_takeover()->set_controller("controller-1");
  commit_record(takeover, 2);
  commit_record(make_grant(2, make_key(0)), 2);
  EXPECT_GT(state_.get_leases().find_block(make_key(0))->lease_id, discarded_id);
}

TEST_F(ClusterStateTest, RevokeAllSkipsUidsOfTheLostHistory) {
  std::ignore = state_.encode_snapshot(StateScope::Full);
  proto::LogRecord record;
  record.mutable_revoke_all()->set_epoch(2);
  commit_record(record, 2);
  const auto copy =
      ClusterState::decode_snapshot(state_.encode_snapshot(StateScope::Full), StateScope::Full);
  EXPECT_GT(copy.value().get_resources().get_last_uids().gateway, 1'000'000);
  EXPECT_GT(copy.value().get_resources().get_last_uids().vm, 1'000'000'000);
}

TEST_F(ClusterStateTest, NewAddressNeedsProbationOnlyAfterLostHistory) {
  EXPECT_EQ(state_.get_leases().find_address(kAddress)->probation_count, 0);
  commit_record(make_assignment(0));
  proto::LogRecord record;
  record.mutable_revoke_all()->set_epoch(2);
  commit_record(record, 2);
  reload_snapshot();
  commit_record(make_assignment(1), 2);
  EXPECT_EQ(state_.get_leases().find_address(kAddress)->probation_count, 63);
}

class RemovedAddressTest : public ClusterStateTest {
 protected:
  static constexpr std::uint32_t kLimit = 8192;
  static constexpr Duration kReuseDelay = 7s;

  RemovedAddressTest() {
    proto::LogRecord record;
    proto::Gateway& gateway = *record.mutable_resource_changes()->add_changes()->mutable_gateway();
    gateway.set_name("shop");
    gateway.set_uid(1);
    gateway.set_reuse_delay_ms(to_milliseconds(kReuseDelay));
    commit_record(record);
  }

  static Ipv4Address get_address(std::uint32_t index) {
    return Ipv4Address(Ipv4Address(198, 18, 0, 0).get_value() + index);
  }

  /// Assigns each address, leaves one block that needs probation, and removes the address.
  void remove_marked_addresses(std::uint32_t first_index, std::uint32_t address_count) {
    for (std::uint32_t index = first_index; index < first_index + address_count; ++index) {
      const BlockKey key{get_address(index), kFirstLeasedPort};
      commit_record(make_assignment(1, key.address));
      commit_record(make_grant(1, key));
      proto::LogRecord release;
      release.mutable_free()->add_block_keys(key.to_integer());
      release.mutable_free()->set_needs_probation(true);
      commit_record(release);
      commit_record(make_assignment(0, key.address));
    }
  }

  /// Assigns the address to another gateway, and returns how many of its blocks need probation.
  std::uint32_t assign_address(std::uint32_t index) {
    commit_record(make_assignment(2, get_address(index)));
    return state_.get_leases().find_address(get_address(index))->probation_count;
  }
};

TEST_F(RemovedAddressTest, KeepsExactMarksUpToTheLimit) {
  remove_marked_addresses(0, kLimit);
  reload_snapshot();
  remove_marked_addresses(0, kLimit);

  EXPECT_EQ(assign_address(kLimit - 1), 1);
  EXPECT_EQ(assign_address(kLimit), 0);
}

TEST_F(RemovedAddressTest, AddressBeyondTheLimitReturnsWithEveryBlockMarkedAndItsDelay) {
  remove_marked_addresses(0, kLimit);
  reload_snapshot();
  remove_marked_addresses(kLimit, 100);
  reload_snapshot();

  proto::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(state_.encode_snapshot(StateScope::Full)));
  EXPECT_EQ(snapshot.probations_size(), kLimit);
  EXPECT_EQ(assign_address(kLimit), 63);
  EXPECT_EQ(state_.get_leases().get_probation_duration(get_address(kLimit)), kReuseDelay);
  EXPECT_EQ(state_.get_leases().find_address(kAddress)->probation_count, 0);
}

TEST_F(ClusterStateTest, SnapshotsAndReplayAgreeOnRandomHistory) {
  Random random(1);
  for (int step = 0; step < 2000; ++step) {
    const BlockKey key = make_key(random.draw_below(kLeasedPortsPerAddress / kBlockSize));
    const std::uint32_t host_id = 1 + random.draw_below(kHostCount);
    proto::LogRecord record = make_grant(host_id, key);
    if (step == 1000) {
      record.mutable_revoke_all()->set_epoch(1);
    } else if (random.draw_bool(0.05) || state_.get_incarnation(HostId(host_id)).number == 0) {
      record = make_registration(host_id, random.draw_bool(0.5));
    } else if (state_.get_leases().find_block(key)->state != BlockState::Free) {
      record.mutable_free()->add_block_keys(key.to_integer());
    }
    commit_record(record);
    reload_snapshot();
  }
  LogFollower follower;
  StateChanges changes;
  for (const std::string& entry : entries_) {
    ASSERT_TRUE(follower.apply_entry(entry, changes).value());
  }
  const LeaseMap& replayed = follower.get_state().get_leases();
  EXPECT_GT(replayed.get_leased_count(), 0);
  EXPECT_EQ(replayed.get_digest(), state_.get_leases().get_digest());
  EXPECT_EQ(replayed.list_revoked_blocks(), state_.get_leases().list_revoked_blocks());
  EXPECT_EQ(replayed.get_fencing_count(), state_.get_leases().get_fencing_count());
}

TEST_F(ClusterStateTest, SnapshotKeepsOwnersAndOnlyThatOfAControllerHasTheNewVersion) {
  proto::LogRecord takeover;
  takeover.mutable_takeover()->set_enabled_features(to_mask(Feature::VmLeases));
  commit_record(takeover);
  const std::vector<LeaseOwners> expected_owners{{VmId(7)}, {}, {VmId(8), VmId()}, {VmId(9)}};
  for (std::size_t index = 0; index < expected_owners.size(); ++index) {
    proto::LogRecord record = make_grant(1, make_key(index));
    append_owners(expected_owners[index], *record.mutable_grant()->mutable_vm_ids());
    commit_record(record);
  }
  reload_snapshot();
  const LeaseMap& leases = state_.get_leases();
  for (std::size_t index = 0; index < expected_owners.size(); ++index) {
    EXPECT_EQ(leases.get_owners(*leases.find_block(make_key(index))), expected_owners[index]);
  }
  proto::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(state_.encode_snapshot(StateScope::Border)));
  EXPECT_EQ(snapshot.format_version(), 1);
  ASSERT_TRUE(snapshot.ParseFromString(state_.encode_snapshot(StateScope::Full)));
  EXPECT_EQ(snapshot.format_version(), 2);
  snapshot.mutable_host_blocks(0)->mutable_vm_ids()->RemoveLast();
  EXPECT_FALSE(ClusterState::decode_snapshot(snapshot.SerializeAsString(), StateScope::Full));
}

TEST_F(ClusterStateTest, ReissuesOnlyAQuarantinedBlockToItsOwner) {
  proto::LogRecord record = make_grant(1, make_key(0));
  record.mutable_grant()->add_vm_ids(7);
  commit_record(record);
  record.mutable_grant()->set_reissued(true);
  EXPECT_FALSE(state_.apply_record(record, nullptr));
  commit_record(make_registration(1, true));
  record.mutable_grant()->set_vm_ids(0, 8);
  EXPECT_FALSE(state_.apply_record(record, nullptr));
  record.mutable_grant()->set_vm_ids(0, 7);
  commit_record(record);
  reload_snapshot();
  ASSERT_EQ(state_.get_leases().get_host_blocks(HostId(1)).size(), 1);
  EXPECT_TRUE(state_.get_leases().get_host_blocks(HostId(1)).front().is_reissued);
}

TEST_F(ClusterStateTest, PackedSnapshotKeepsOwnersStatesAndReissues) {
  proto::LogRecord record;
  record.mutable_takeover()->set_enabled_features(to_mask(Feature::VmLeases) |
                                                  to_mask(Feature::LongHolds));
  commit_record(record);
  const std::vector<LeaseOwners> owners{
      {VmId(UINT64_MAX)}, {}, {VmId(7), VmId(), VmId(1), VmId(7)}, {VmId(3)}};
  for (std::size_t index = 0; index < 12; ++index) {
    record = make_grant(1 + index % 3, make_key(index * 5 % 12));
    append_owners(owners[index % 4], *record.mutable_grant()->mutable_vm_ids());
    commit_record(record);
  }
  commit_record(make_registration(2, false));
  commit_record(make_registration(3, true));
  record.mutable_grant()->set_reissued(true);
  commit_record(record);
  const auto describe_leases = [](const LeaseMap& leases) {
    std::vector<std::tuple<HostId, LeaseId, BlockKey, BlockState, bool, LeaseOwners>> rows;
    for (const Block& block : leases.find_address(kAddress)->blocks) {
      if (const HostBlock* entry = leases.find_host_block(block.host_id, block.lease_id)) {
        rows.emplace_back(block.host_id, block.lease_id, entry->key, block.state,
                          entry->is_reissued, leases.get_owners(block));
      }
    }
    return std::tuple(rows, leases.get_leased_count(), leases.get_fencing_count(),
                      leases.list_revoked_blocks(), leases.find_address(kAddress)->free_count);
  };
  const auto expected_leases = describe_leases(state_.get_leases());

  reload_snapshot();

  EXPECT_EQ(describe_leases(state_.get_leases()), expected_leases);
  proto::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(state_.encode_border_snapshot()));
  EXPECT_EQ(snapshot.format_version(), 3);
  snapshot.mutable_host_blocks(0)->mutable_packed_blocks()->pop_back();
  EXPECT_FALSE(ClusterState::decode_snapshot(snapshot.SerializeAsString(), StateScope::Full));
}

TEST_F(ClusterStateTest, CopyKeepsItsLeasesWhileTheOriginalChanges) {
  commit_record(make_grant(1, make_key(0)));
  const ClusterState copy = state_;
  const std::string expected_snapshot = copy.encode_snapshot(StateScope::Full, true);
  EXPECT_EQ(copy.get_leases().find_block(make_key(0)), state_.get_leases().find_block(make_key(0)));

  commit_record(make_grant(1, make_key(1)));
  commit_record(make_registration(1, true));

  EXPECT_EQ(copy.encode_snapshot(StateScope::Full, true), expected_snapshot);
}

TEST_F(ClusterStateTest, BorderReturnsEveryVmChangeWithoutAVmTable) {
  Random random(1);
  std::uint64_t last_uid = 0;
  const auto change_vms = [&] {
    proto::LogRecord record;
    for (int count = 0; count < 5000; ++count) {
      proto::ResourceChange& change = *record.mutable_resource_changes()->add_changes();
      const std::string name = fmt::format("vm-{}", random.draw_below(6000));
      if (random.draw_bool(0.7)) {
        change.mutable_vm()->set_name(name);
        change.mutable_vm()->set_uid(++last_uid);
      } else {
        change.mutable_deletion()->set_kind(proto::RESOURCE_KIND_VM);
        change.mutable_deletion()->set_name(name);
      }
    }
    commit_record(record);
  };
  change_vms();
  LogFollower border;
  StateChanges changes;
  ASSERT_TRUE(border.apply_snapshot(state_.encode_border_snapshot(), changes).value());

  change_vms();
  ASSERT_TRUE(border.apply_entry(entries_.back(), changes).value());

  EXPECT_TRUE(border.get_state().get_resources().get_vms().empty());
  const auto recovered =
      ClusterState::decode_snapshot(border.get_state().encode_border_snapshot(), StateScope::Full);
  EXPECT_EQ(recovered.value().get_resources().export_snapshot().SerializeAsString(),
            state_.get_resources().export_snapshot().SerializeAsString());
}

TEST(BlockArrayTest, KeepsTheReleaseOrderThroughOverflowAndExport) {
  Random random(1);
  BlockArray blocks(8);
  std::vector<std::size_t> expected_order;
  for (int step = 0; step < 70'000; ++step) {
    const std::size_t index = random.draw_below(step < 100 ? 8 : 5);
    blocks.occupy_block(index, {.state = BlockState::Leased});
    blocks.set_state(index, BlockState::Free);
    std::erase(expected_order, index);
    expected_order.push_back(index);
  }
  BlockArray copy(8);
  ASSERT_TRUE(copy.import_release_order(blocks.export_release_order()));
  std::vector<std::size_t> order{0, 1, 2, 3, 4, 5, 6, 7};
  std::ranges::sort(order, {}, [&](std::size_t index) { return copy.get_release_order(index); });
  EXPECT_EQ(order, expected_order);
  EXPECT_FALSE(BlockArray(1).import_release_order("\xff\xff"));
}

TEST_F(ClusterStateTest, RejectsSnapshotWhoseLeasesDoNotMatchItsDigest) {
  commit_record(make_grant(1, make_key(0)));
  proto::Snapshot snapshot;
  ASSERT_TRUE(snapshot.ParseFromString(state_.encode_snapshot(StateScope::Full)));
  snapshot.mutable_host_blocks(0)->set_host_id(2);
  EXPECT_FALSE(
      ClusterState::decode_snapshot(snapshot.SerializeAsString(), StateScope::Full).has_value());
}

TEST_F(ClusterStateTest, FollowerIgnoresStaleSnapshotsGapsAndRepeats) {
  const std::string stale_snapshot = state_.encode_snapshot(StateScope::Border);
  entries_.clear();
  commit_record(make_grant(1, make_key(0)));
  commit_record(make_grant(1, make_key(1)));
  LogFollower follower;
  StateChanges changes;
  ASSERT_TRUE(follower.apply_snapshot(stale_snapshot, changes).value());
  EXPECT_FALSE(follower.apply_entry(entries_[1], changes).value());
  EXPECT_TRUE(follower.apply_entry(entries_[0], changes).value());
  EXPECT_FALSE(follower.apply_entry(entries_[0], changes).value());
  EXPECT_FALSE(follower.apply_snapshot(stale_snapshot, changes).value());
  EXPECT_EQ(follower.get_state().get_leases().get_leased_count(), 1);
}

}  // namespace
}  // namespace blocknat
