#include "io/device/ethernet.h"

#include <gtest/gtest.h>

#include "packet/headers.h"

namespace blocknat {
namespace {

constexpr Ipv4Address kVmAddress{10, 0, 0, 5};
constexpr Ipv4Address kNeighborAddress{10, 0, 0, 6};
constexpr Ipv4Address kNextHop{10, 0, 0, 1};
constexpr MacAddress kVmMac{0x52, 0x54, 0, 0, 0, 5};
constexpr MacAddress kNeighborMac{0x52, 0x54, 0, 0, 0, 6};
constexpr MacAddress kBroadcastMac{0xff, 0xff, 0xff, 0xff, 0xff, 0xff};
constexpr MacAddress kGatewayMac = get_gateway_mac_address(kVmAddress);

class EthernetGatewayTest : public testing::Test {
 protected:
  std::optional<ArpFrame> send_arp_request(Ipv4Address sender, Ipv4Address target) {
    ArpFrame request{.ethernet = {kBroadcastMac, kVmMac}, .sender_mac_address = kVmMac};
    request.ethernet.type.set(kEtherTypeArp);
    request.kind.set(ArpFrame::kRequest);
    request.sender_address.set(sender.get_value());
    request.target_address.set(target.get_value());
    return gateway.answer_arp_request(
        {reinterpret_cast<const std::uint8_t*>(&request), sizeof request});
  }

  void send_arp_reply(const MacAddress& source_mac) {
    ArpFrame reply{.ethernet = {kGatewayMac, source_mac}, .sender_mac_address = source_mac};
    reply.ethernet.type.set(kEtherTypeArp);
    reply.kind.set(ArpFrame::kReply);
    reply.sender_address.set(kVmAddress.get_value());
    gateway.answer_arp_request({reinterpret_cast<const std::uint8_t*>(&reply), sizeof reply});
  }

  bool send_ipv4_frame(MacAddress source_mac, Ipv4Address source, MacAddress destination_mac) {
    std::array<std::uint8_t, sizeof(EthernetHeader) + sizeof(Ipv4Header)> frame{};
    auto& ethernet = view_header<EthernetHeader>(frame.data()) = {destination_mac, source_mac};
    ethernet.type.set(kEtherTypeIpv4);
    view_header<Ipv4Header>(&frame[sizeof ethernet]).source.set(source.get_value());
    return gateway.accept_ipv4_frame(frame);
  }

  EthernetGateway gateway{kVmAddress, kNextHop};
};

TEST_F(EthernetGatewayTest, OnlyTheKnownGuestsRequestForTheNextHopCanBeUndeclared) {
  const auto is_undeclared = [&](MacAddress mac_address, Ipv4Address sender, Ipv4Address target) {
    ArpFrame request{.ethernet = {kBroadcastMac, mac_address}, .sender_mac_address = mac_address};
    request.ethernet.type.set(kEtherTypeArp);
    request.kind.set(ArpFrame::kRequest);
    request.sender_address.set(sender.get_value());
    request.target_address.set(target.get_value());
    return gateway.is_undeclared_request(
        {reinterpret_cast<const std::uint8_t*>(&request), sizeof request});
  };
  const Ipv4Address other_address(10, 0, 0, 99);
  gateway.set_vm_mac_address(kVmMac);
  EXPECT_TRUE(is_undeclared(kVmMac, other_address, kNextHop));
  EXPECT_FALSE(is_undeclared(kVmMac, kVmAddress, kNextHop));
  EXPECT_FALSE(is_undeclared(kVmMac, Ipv4Address(), kNextHop));
  EXPECT_FALSE(is_undeclared(kVmMac, other_address, kVmAddress));
  EXPECT_FALSE(is_undeclared(kNeighborMac, other_address, kNextHop));
  gateway.set_prefixes({{other_address, 32}});
  EXPECT_FALSE(is_undeclared(kVmMac, other_address, kNextHop));
}

TEST_F(EthernetGatewayTest, AnswersOnlyItsVmAndOnlyForTheNextHop) {
  const auto reply = send_arp_request(kVmAddress, kNextHop);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->ethernet.destination, kVmMac);
  EXPECT_EQ(reply->sender_mac_address, kGatewayMac);
  EXPECT_EQ(reply->sender_address.get(), kNextHop.get_value());
  EXPECT_FALSE(send_arp_request(kVmAddress, kNeighborAddress));
  EXPECT_FALSE(send_arp_request(kNeighborAddress, kNextHop));
}

TEST_F(EthernetGatewayTest, LearnsAnUnknownMacAddressFromTheVmsArpMessages) {
  send_arp_request(kNeighborAddress, kNextHop);
  EXPECT_EQ(gateway.get_outgoing_header().destination, MacAddress{});

  send_arp_request(kVmAddress, kNeighborAddress);
  EXPECT_EQ(gateway.get_outgoing_header().destination, kVmMac);
  EXPECT_FALSE(gateway.take_station_change());
}

TEST_F(EthernetGatewayTest, IgnoresEastWestFramesAndGroupSources) {
  EXPECT_FALSE(send_ipv4_frame(kVmMac, kVmAddress, kNeighborMac));
  EXPECT_FALSE(send_ipv4_frame(kVmMac, kVmAddress, kBroadcastMac));
  EXPECT_FALSE(send_ipv4_frame(kBroadcastMac, kVmAddress, kGatewayMac));
}

TEST_F(EthernetGatewayTest, LearnsMacAddressOnlyFromPacketsWithTheVmAddress) {
  ASSERT_TRUE(send_ipv4_frame(kVmMac, kVmAddress, kGatewayMac));
  ASSERT_TRUE(send_ipv4_frame(kNeighborMac, kNeighborAddress, kGatewayMac));
  EXPECT_EQ(gateway.get_outgoing_header().destination, kVmMac);
  EXPECT_FALSE(gateway.take_station_change());

  ASSERT_TRUE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
  EXPECT_TRUE(gateway.take_station_change());
}

TEST_F(EthernetGatewayTest, PinnedGatewayRefusesEveryStationAfterTheFirst) {
  gateway.pin_vm_mac_address();
  ASSERT_TRUE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));

  EXPECT_FALSE(send_ipv4_frame(kVmMac, kNeighborAddress, kGatewayMac));
  EXPECT_FALSE(gateway.take_station_change());
  EXPECT_FALSE(send_arp_request(kVmAddress, kNextHop));
  EXPECT_TRUE(gateway.take_station_change());
  EXPECT_FALSE(send_ipv4_frame(kVmMac, kVmAddress, kGatewayMac));
  EXPECT_EQ(gateway.get_refused_station(), kVmMac);
  EXPECT_EQ(gateway.get_refused_frame_count(), 3);

  EXPECT_TRUE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
  EXPECT_FALSE(gateway.get_refused_station());
}

TEST_F(EthernetGatewayTest, FirstSenderResolvesAPinFromSeveralArpReplies) {
  gateway.pin_vm_mac_address();
  send_arp_reply(kNeighborMac);
  send_arp_reply(kVmMac);

  EXPECT_TRUE(send_ipv4_frame(kVmMac, kVmAddress, kGatewayMac));
  EXPECT_EQ(gateway.get_outgoing_header().destination, kVmMac);
  send_arp_reply(kNeighborMac);
  EXPECT_FALSE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
}

TEST_F(EthernetGatewayTest, OnlyAnAlternativeAddressTakesThePinOfAnEarlierDevice) {
  gateway.pin_vm_mac_address();
  gateway.set_vm_mac_address(kNeighborMac);
  gateway.add_alternative_address(kVmMac);
  constexpr MacAddress kOtherMac{0x02, 0, 0, 0, 0, 0x77};
  send_arp_reply(kOtherMac);

  EXPECT_FALSE(send_ipv4_frame(kOtherMac, kVmAddress, kGatewayMac));
  EXPECT_TRUE(send_ipv4_frame(kVmMac, kVmAddress, kGatewayMac));
  EXPECT_TRUE(gateway.get_alternative_addresses().empty());
  EXPECT_FALSE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
}

TEST_F(EthernetGatewayTest, PinFromOneArpReplyRefusesOtherStations) {
  gateway.pin_vm_mac_address();
  send_arp_reply(kVmMac);
  send_arp_reply(kVmMac);

  EXPECT_FALSE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
}

TEST_F(EthernetGatewayTest, ArpReplyDoesNotReleaseAPinThatTheGuestHasUsed) {
  gateway.pin_vm_mac_address();
  send_arp_reply(kVmMac);
  ASSERT_TRUE(send_ipv4_frame(kVmMac, kVmAddress, kGatewayMac));
  send_arp_reply(kNeighborMac);

  EXPECT_FALSE(send_ipv4_frame(kNeighborMac, kVmAddress, kGatewayMac));
}

}  // namespace
}  // namespace blocknat
