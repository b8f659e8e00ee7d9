// Behavior that depends on the kernel, in a network namespace of the test's own.

#include <gtest/gtest.h>
#include <linux/rtnetlink.h>
#include <sched.h>

#include <set>

#include "dev/network_namespace.h"
#include "io/device/ethernet_port.h"
#include "io/device/interfaces.h"
#include "io/device/routing_request.h"
#include "io/device/underlay_links.h"

namespace blocknat {
namespace {

constexpr unsigned kHostIndex = 10;
constexpr unsigned kGuestIndex = 11;
constexpr Ipv4Address kVmAddress(10, 0, 0, 5);
constexpr MacAddress kGatewayMacAddress = get_gateway_mac_address(kVmAddress);

class KernelInterfaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!test_namespace) {
      GTEST_SKIP() << test_namespace.error().message;
    }
    ASSERT_TRUE(test_namespace->run_ip_commands(
        "link add host index 10 up type veth peer name guest index 11\nlink set guest up\n"));
    ASSERT_EQ(setns(test_namespace->get_descriptor(), CLONE_NEWNET), 0);
    port.emplace(open_packet_socket(kHostIndex, kEtherTypeIpv4, kGatewayMacAddress).value(),
                 FileDescriptor(), EthernetGateway(kVmAddress, {10, 0, 0, 1}));
  }

  void TearDown() override { setns(original_namespace.get_descriptor(), CLONE_NEWNET); }

  static void send_guest_frames(std::size_t frame_count) {
    struct __attribute__((packed)) Frame {
      OffloadHeader offload;
      EthernetHeader ethernet;
      std::array<std::uint8_t, 28> packet;
    };
    const Frame frame{.ethernet = {kGatewayMacAddress, {2}, {convert_byte_order(kEtherTypeIpv4)}}};
    const FileDescriptor sender = open_packet_socket(kGuestIndex, kEtherTypeIpv4, {}).value();
    for (std::size_t index = 0; index < frame_count; ++index) {
      ASSERT_EQ(write(sender.get(), &frame, sizeof frame), sizeof frame);
    }
  }

  dev::NetworkNamespace original_namespace = dev::NetworkNamespace::open_current();
  Result<dev::NetworkNamespace> test_namespace = dev::NetworkNamespace::create();
  std::optional<EthernetPort> port;
};

TEST_F(KernelInterfaceTest, DiscardEmptiesAFullPacketSocket) {
  send_guest_frames(20'000);
  EXPECT_EQ(port->discard_queued() + port->query_overflow_count(), 20'000);
  EXPECT_GT(port->query_overflow_count(), 0);
  EXPECT_EQ(port->discard_queued(), 0);
}

TEST_F(KernelInterfaceTest, DiscardContinuesAfterThePendingErrorOfALinkFlap) {
  send_guest_frames(3);
  ASSERT_TRUE(test_namespace->run_ip_commands("link set host down\nlink set host up\n"));
  EXPECT_EQ(port->discard_queued(), 3);
}

TEST_F(KernelInterfaceTest, UnderlayAddressOnLoopbackHasTheLowestMtuOfTheUplinks) {
  constexpr Ipv4Address kAddress(10, 9, 0, 1);
  ASSERT_TRUE(test_namespace->run_ip_commands(
      "address add 10.9.0.1/32 dev lo\nlink set host mtu 9000\nlink set guest mtu 4000\n"));
  EXPECT_EQ(query_underlay_mtu(kAddress), 1500);

  ASSERT_TRUE(test_namespace->run_ip_commands("route add default via 10.7.0.1 dev host onlink\n"));
  EXPECT_EQ(query_underlay_mtu(kAddress), 9000);

  ASSERT_TRUE(
      test_namespace->run_ip_commands("route add 10.8.0.0/16 nexthop via 10.7.0.1 dev host onlink "
                                      "nexthop via 10.7.0.2 dev guest onlink\n"));
  EXPECT_EQ(query_underlay_mtu(kAddress), 4000);
}

TEST_F(KernelInterfaceTest, UnderlayMtuIsThatOfTheInterfaceOfALabeledAddress) {
  ASSERT_TRUE(test_namespace->run_ip_commands(
      "address add 10.9.0.1/32 dev host label host:1\nlink set host mtu 9000\n"));
  EXPECT_EQ(query_underlay_mtu(Ipv4Address(10, 9, 0, 1)), 9000);
}

TEST_F(KernelInterfaceTest, DumpIsRepeatedIfAnInterfaceIsAddedDuringIt) {
  std::string commands;
  for (int index = 0; index < 50; ++index) {
    commands += "link add type veth\n";
  }
  ASSERT_TRUE(test_namespace->run_ip_commands(commands));
  std::set<int> indexes;
  int restart_count = 0;

  EXPECT_TRUE(RoutingRequest(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{})
                  .execute_dump(
                      [&](const nlmsghdr* link) {
                        if (indexes.empty() && restart_count == 0) {
                          EXPECT_TRUE(test_namespace->run_ip_commands("link add type veth\n"));
                        }
                        return indexes.insert(get_body<ifinfomsg>(link).ifi_index).second;
                      },
                      [&] {
                        indexes.clear();
                        ++restart_count;
                      }));

  EXPECT_EQ(restart_count, 1);
  EXPECT_GE(indexes.size(), 105);
}

TEST_F(KernelInterfaceTest, DumpThatIsAlwaysInterruptedCompletesOnlyIfItMayBeInconsistent) {
  std::string commands;
  for (int index = 0; index < 50; ++index) {
    commands += "link add type veth\n";
  }
  ASSERT_TRUE(test_namespace->run_ip_commands(commands));
  std::set<int> indexes;
  const auto add_index = [&](const nlmsghdr* link) {
    if (indexes.empty()) {
      EXPECT_TRUE(test_namespace->run_ip_commands("link add type veth\n"));
    }
    indexes.insert(get_body<ifinfomsg>(link).ifi_index);
    return true;
  };

  for (const bool may_be_inconsistent : {false, true}) {
    RoutingRequest request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
    if (may_be_inconsistent) {
      request.allow_inconsistent_dump();
    }
    indexes.clear();
    EXPECT_EQ(request.execute_dump(add_index, [&] { indexes.clear(); }), may_be_inconsistent);
  }
  EXPECT_GE(indexes.size(), 103);
}

}  // namespace
}  // namespace blocknat
