#include "state/restored_probations.h"

#include <gtest/gtest.h>

namespace blocknat {
namespace {

constexpr Ipv4Address kCommonAddress{203, 0, 113, 1};
constexpr Ipv4Address kLaterAddress{203, 0, 113, 2};
constexpr Ipv4Address kRemovedAddress{203, 0, 113, 3};

void add_address(LeaseMap& leases, Ipv4Address address, Duration quarantine) {
  ASSERT_TRUE(leases.assign_address(address, GatewayId(1), 1024));
  leases.update_delays(address, quarantine, 1s);
}

TEST(RestoredProbationsTest, EveryAddressKeepsTheTimeoutsOfTheReplacedState) {
  LeaseMap leases;
  add_address(leases, kCommonAddress, 5s);
  proto::Snapshot backup;
  leases.export_snapshot(backup, /*includes_owners=*/true, /*includes_release_order=*/false);
  leases.update_delays(kCommonAddress, 1h, 1s);
  add_address(leases, kLaterAddress, 2h);
  add_address(leases, kRemovedAddress, 3h);
  const BlockKey key{kRemovedAddress, kFirstLeasedPort};
  ASSERT_TRUE(leases.grant_block(key, {LeaseId(1), HostId(1)}));
  ASSERT_TRUE(leases.change_block_state(key, BlockState::Free, 3h));
  ASSERT_TRUE(leases.assign_address(kRemovedAddress, GatewayId(), 0));

  ASSERT_TRUE(inherit_probations(collect_probation_durations(leases), backup));

  const LeaseMap restored = LeaseMap::import_snapshot(backup).value();
  EXPECT_EQ(restored.get_probation_duration(kCommonAddress), 1h);
  EXPECT_EQ(restored.get_probation_duration(kLaterAddress), 2h);
  EXPECT_EQ(restored.get_probation_duration(kRemovedAddress), 3h);
  // TCP waits only for the backup's quarantine.
  EXPECT_EQ(restored.find_address(kCommonAddress)->quarantine, 5s);
}

}  // namespace
}  // namespace blocknat
