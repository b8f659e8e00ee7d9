#include "packet/fragments.h"
#include "tests/agent/nat/translator_fixture.h"

namespace blocknat::nat {
namespace {

constexpr Ipv4Address kNextHop{169, 254, 1, 1};

/// The VM has no lease.
class GatewayEchoTest : public TranslatorTest {
 protected:
  GatewayEchoTest() {
    VmConfig config = make_vm_config(vm);
    config.next_hop = kNextHop;
    update_vm(config);
  }

  static Bytes make_echo(IcmpType type, std::size_t payload_size = 56) {
    const bool is_request = type == IcmpType::EchoRequest;
    Bytes packet(kMaxIpv4PacketLength);
    packet.resize(build_echo_packet(packet, {.source = is_request ? kVmAddress : kNextHop,
                                             .destination = is_request ? kNextHop : kVmAddress,
                                             .type = type,
                                             .identifier = 7,
                                             .sequence = 9,
                                             .payload = Bytes(payload_size, 0x5a)})
                      .size());
    return packet;
  }

  const Bytes request = make_echo(IcmpType::EchoRequest);
};

TEST_F(GatewayEchoTest, AnswersWithoutAFlowOrARefusal) {
  for (const std::uint8_t ttl : {64, 1}) {
    EXPECT_FALSE(
        send_outbound(vm, edit_ipv4_header(request, [&](Ipv4Header& ip) { ip.ttl = ttl; })));
    ASSERT_EQ(sink.deliveries.size(), 1U);
    EXPECT_EQ(sink.deliveries[0].port_handle, vm);
    EXPECT_EQ(sink.deliveries[0].packet, make_echo(IcmpType::EchoReply));
    sink.deliveries.clear();
  }
  EXPECT_EQ(get_counters().refusals.get_total(), 0U);
  EXPECT_EQ(get_counters().created_flows, 0U);
}

TEST_F(GatewayEchoTest, FragmentsAReplyAboveTheMtu) {
  const Bytes large_request = edit_ipv4_header(make_echo(IcmpType::EchoRequest, 4000),
                                               [](Ipv4Header& ip) { ip.fragmentation.set(0); });
  fragment_packet(large_request, options.vm_mtu,
                  [&](auto fragment) { send_outbound(vm, {fragment.begin(), fragment.end()}); });

  Bytes message;
  for (const auto& delivery : sink.deliveries) {
    EXPECT_LE(delivery.packet.size(), options.vm_mtu);
    message.insert(message.end(), delivery.packet.begin() + sizeof(Ipv4Header),
                   delivery.packet.end());
  }
  const Bytes reply = make_echo(IcmpType::EchoReply, 4000);
  EXPECT_EQ(message, Bytes(reply.begin() + sizeof(Ipv4Header), reply.end()));
}

TEST_F(GatewayEchoTest, IgnoresASpoofedOrCorruptRequest) {
  send_outbound(vm, edit_ipv4_header(request, [](Ipv4Header& ip) { ip.source.set(0x0a636363); }));
  Bytes corrupt_request = request;
  ++corrupt_request.back();
  send_outbound(vm, corrupt_request);
  EXPECT_TRUE(sink.deliveries.empty());
}

TEST_F(GatewayEchoTest, OtherProtocolsAndAddressesAreStillRefused) {
  send_datagram(vm, 1, {kNextHop, 53});
  send_outbound(vm, edit_ipv4_header(request, [](Ipv4Header& ip) {
                  ip.destination.set(kNextHop.get_value() + 1);
                }));
  EXPECT_EQ(get_counters().refusals[RefusalReason::ForbiddenDestination], 2U);
}

}  // namespace
}  // namespace blocknat::nat
