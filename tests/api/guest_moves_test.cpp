#include "api/guest_moves.h"

#include <gtest/gtest.h>

namespace blocknat::api {
namespace {

constexpr MonotonicTime kStartTime{};
constexpr GuestMoves::Move kMove{{HostId(1), VmId(10)}, {HostId(2), VmId(20)}};

proto::Vm make_vm(std::uint64_t uid, std::uint32_t host_uid, const std::string& guest_id) {
  proto::Vm vm;
  vm.set_uid(uid);
  vm.set_host_uid(host_uid);
  vm.set_attachment_id(std::uint64_t{10} * host_uid);
  vm.set_guest_id(guest_id);
  return vm;
}

std::optional<GuestMoves::Move> update_vm(const proto::Vm& previous, const proto::Vm& next) {
  GuestMoves moves;
  EXPECT_FALSE(moves.record_vm(nullptr, previous, kStartTime));
  return moves.record_vm(&previous, next, kStartTime);
}

std::optional<GuestMoves::Move> replace_vm(const proto::Vm& previous, const proto::Vm& next,
                                           Duration gap = 0s) {
  GuestMoves moves;
  moves.record_vm(nullptr, previous, kStartTime);
  EXPECT_FALSE(moves.record_deletion(previous, kStartTime));
  return moves.record_vm(nullptr, next, kStartTime + gap);
}

TEST(GuestMovesTest, NewHostIsAMoveUnlessTheGuestOrItsAddressChanges) {
  EXPECT_EQ(update_vm(make_vm(1, 1, ""), make_vm(1, 2, "")), kMove);
  EXPECT_EQ(update_vm(make_vm(1, 1, ""), make_vm(1, 2, "a")), kMove);
  EXPECT_EQ(update_vm(make_vm(1, 1, "a"), make_vm(1, 2, "a")), kMove);
  EXPECT_FALSE(update_vm(make_vm(1, 1, "a"), make_vm(1, 1, "a")));
  EXPECT_FALSE(update_vm(make_vm(1, 1, "a"), make_vm(1, 2, "b")));
  EXPECT_FALSE(update_vm(make_vm(1, 1, "a"), make_vm(1, 2, "")));
  proto::Vm readdressed = make_vm(1, 2, "a");
  readdressed.set_address(1);
  EXPECT_FALSE(update_vm(make_vm(1, 1, "a"), readdressed));
}

TEST(GuestMovesTest, NewVmIsAMoveOnlyWithTheGatewayAndIdOfARecentOne) {
  EXPECT_EQ(replace_vm(make_vm(1, 1, "a"), make_vm(2, 2, "a")), kMove);
  EXPECT_FALSE(replace_vm(make_vm(1, 1, "a"), make_vm(2, 2, "a"), GuestMoves::kMaxGap));
  EXPECT_FALSE(replace_vm(make_vm(1, 1, "a"), make_vm(2, 2, "b")));
  EXPECT_FALSE(replace_vm(make_vm(1, 1, ""), make_vm(2, 2, "")));
  proto::Vm other_tenant = make_vm(2, 2, "a");
  other_tenant.set_gateway_uid(1);
  EXPECT_FALSE(replace_vm(make_vm(1, 1, "a"), other_tenant));
}

TEST(GuestMovesTest, DestinationMayBeDeclaredBeforeTheSourceIsDeleted) {
  GuestMoves moves;
  moves.record_vm(nullptr, make_vm(1, 1, "a"), kStartTime);

  EXPECT_FALSE(moves.record_vm(nullptr, make_vm(2, 2, "a"), kStartTime));
  EXPECT_EQ(moves.record_deletion(make_vm(1, 1, "a"), kStartTime), kMove);
  EXPECT_FALSE(moves.record_deletion(make_vm(2, 2, "a"), kStartTime));
}

TEST(GuestMovesTest, DestinationMayBeFromBeforeTheCheckpoint) {
  GuestMoves moves;
  moves.add_earlier_vm(make_vm(2, 2, "a"));

  EXPECT_EQ(moves.record_deletion(make_vm(1, 1, "a"), kStartTime), kMove);
}

}  // namespace
}  // namespace blocknat::api
