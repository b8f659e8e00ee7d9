// On a bridge port, the daemon's socket sees each frame before the program does. Exactly one of the
// two must take it.

#include "io/device/interfaces.h"
#include "tests/fastpath/vm_link.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 53};

struct CopyCounts {
  std::size_t border = 0;
  std::size_t socket = 0;

  bool operator==(const CopyCounts&) const = default;
};

class BridgePortTest : public ProgramTest {
 protected:
  /// Returns once the attached program forwards `installed_packet_`.
  void attach_port() {
    link_.emplace(kEtherTypeAll);
    agent_.emplace(Backend::Kernel, nat::GatewayConfig{.id = GatewayId(1)});
    agent_->fast_path->attach_vm({.vm_id = VmId(1),
                                  .interface_index = kFirstVmInterface,
                                  .mtu = 1500,
                                  .bridge_port_socket = link_->get_daemon_socket().get(),
                                  .gateway = &agent_->get_gateway(0)});
    ASSERT_TRUE(
        wait_until([this] { return send_packet(installed_packet_) == CopyCounts{.border = 1}; }));
  }

  CopyCounts send_packet(const Bytes& packet) {
    link_->send_packet(packet);
    CopyCounts counts;
    wait_until([&] {
      counts = {link_->receive_at_border().size(), link_->receive_at_daemon().size()};
      return counts != CopyCounts{};
    });
    return counts;
  }

  void expect_only_socket_receives() {
    for (const Bytes& packet : {installed_packet_, first_packet_, unsupported_packet_}) {
      EXPECT_EQ(send_packet(packet), CopyCounts{.socket = 1});
    }
  }

  const Bytes installed_packet_ = make_datagram({kVmAddress, 5000}, kServer);
  const Bytes first_packet_ = make_datagram({kVmAddress, 5001}, kServer);
  const Bytes unsupported_packet_ = Bytes(40);
  std::optional<VmLink> link_;
  std::optional<AgentUnderTest> agent_;
};

TEST_F(BridgePortTest, AttachedProgramForwardsAFrameOrPassesItToTheDaemonOnce) {
  attach_port();
  EXPECT_EQ(send_packet(first_packet_), CopyCounts{.border = 1});
  EXPECT_EQ(send_packet(unsupported_packet_), CopyCounts{.socket = 1});
}

TEST_F(BridgePortTest, ProgramTakesNoFrameBeforeTheSocketFilterIsReplaced) {
  attach_port();
  for (VmPort& port : agent_->get_maps().vm_ports.get_elements<VmPort>()) {
    port.may_take_every_frame = 0;
  }
  ASSERT_TRUE(attach_gateway_filter(link_->get_daemon_socket(), kGatewayMacAddress));
  expect_only_socket_receives();
}

TEST_F(BridgePortTest, SocketGetsEachFrameAfterForwardingStops) {
  attach_port();
  agent_->fast_path->disable_programs();
  expect_only_socket_receives();
}

TEST_F(BridgePortTest, SocketGetsAFrameThatItDeclinedJustBeforeThePortWasDisabled) {
  attach_port();
  agent_->fast_path->disable_vm(VmId(1));
  expect_only_socket_receives();
}

TEST_F(BridgePortTest, ProgramForwardsAfterTheSocketIsClosed) {
  attach_port();
  const auto ports = agent_->get_maps().vm_ports.get_elements<VmPort>();
  ASSERT_TRUE(wait_until([&] { return ports[1].may_take_every_frame != 0; }));
  link_->close_daemon_socket();
  EXPECT_EQ(send_packet(first_packet_), CopyCounts{.border = 1});
}

}  // namespace
}  // namespace blocknat::fastpath
