#include "attachment/guest_store.h"

#include <gtest/gtest.h>

namespace blocknat::attachment {
namespace {

constexpr MacAddress kGuestAddress{0x02, 0x11, 0x22, 0, 0, 5};
constexpr MacAddress kDerivedAddress{0xfe, 0x11, 0x22, 0, 0, 5};
constexpr MacAddress kOtherAddress{0xfe, 0x11, 0x22, 0, 0, 6};

TEST(GuestRecordTest, OnlyAutomaticallyNumberedNamesAreReused) {
  for (const char* name : {"vnet0", "vnet117", "tap3", "veth12"}) {
    EXPECT_TRUE(is_reused_name(name)) << name;
  }
  for (const char* name : {"", "7", "vnet", "tap100i0", "tap:tap1", "port3", "bn-0123456789ab"}) {
    EXPECT_FALSE(is_reused_name(name)) << name;
  }
}

TEST(GuestRecordTest, PinsAnInterfaceAddressOnlyIfItIsDerivedFromTheGuests) {
  GuestRecord record{.guest_mac_address = kGuestAddress};
  record.record_interface({.mac_address = kOtherAddress});
  EXPECT_TRUE(record.check_interface({.mac_address = kDerivedAddress}));

  record.record_interface({.mac_address = kDerivedAddress});
  EXPECT_TRUE(record.check_interface({.mac_address = kDerivedAddress}));
  EXPECT_FALSE(record.check_interface({.mac_address = kOtherAddress}));
}

TEST(GuestRecordTest, PinsALibvirtInterfaceBeforeItsGuestSendsAFrame) {
  GuestRecord record;
  record.record_interface({.mac_address = {0xfe, 0x54, 0, 1, 2, 3}});
  EXPECT_FALSE(record.check_interface({.mac_address = {0xfe, 0x54, 0, 1, 2, 4}}));
}

TEST(GuestRecordTest, ReadsVersionOneAndRejectsOtherText) {
  const GuestRecords expected{{VmId(26), {"web", kGuestAddress, kDerivedAddress, 7}}};
  EXPECT_EQ(parse_guest_records("blocknat guests 1\n1a web 021122000005 fe1122000005 7\n"),
            expected);
  EXPECT_FALSE(parse_guest_records("blocknat guests 2\n"));
  EXPECT_FALSE(parse_guest_records("blocknat guests 1\n1a web 021122000005\n"));
}

TEST(GuestStoreTest, KeepsDeclaredAndRecentRecordsAcrossRestarts) {
  const std::string path = fmt::format("{}guests-{}", testing::TempDir(), getpid());
  EventLoop loop;
  GuestStore store(loop, path);
  for (std::uint64_t id = 1; id <= 2000; ++id) {
    store.ensure_record(VmId(id), "web").guest_mac_address = kGuestAddress;
  }
  store.prune_records([](VmId vm_id) { return vm_id == VmId(1); });
  store.save_records([&](bool is_durable) {
    EXPECT_TRUE(is_durable);
    loop.stop();
  });
  loop.run();

  GuestStore successor(loop, path);
  std::filesystem::remove(path);
  EXPECT_EQ(successor.ensure_record(VmId(1), "web").guest_mac_address, kGuestAddress);
  EXPECT_EQ(successor.ensure_record(VmId(2), "web").guest_mac_address, MacAddress{});
  EXPECT_EQ(successor.ensure_record(VmId(2000), "web").guest_mac_address, kGuestAddress);
  EXPECT_EQ(successor.ensure_record(VmId(1999), "other").guest_mac_address, MacAddress{});
}

}  // namespace
}  // namespace blocknat::attachment
