// What the agent's programs must refuse by themselves, as when the daemon is paused.

#include "agent/flow/shared_memory.h"
#include "agent/flow/tcp_state_machine.h"
#include "io/clock.h"
#include "packet/build.h"
#include "packet/checksum.h"
#include "protocol/tunnel.h"
#include "tests/fastpath/agent_under_test.h"
#include "tests/support/recording_sink.h"

namespace blocknat::fastpath {
namespace {

constexpr Endpoint kServer{Ipv4Address(198, 51, 100, 1), 443};

class AgentProgramTest : public ProgramTest {
 protected:
  /// Opens one UDP flow of VM 0.
  void open_flow(Duration udp_timeout = 120s, Endpoint server = kServer) {
    request_.packet = make_datagram({kVmAddress, 5000}, server);
    agent_.emplace(Backend::Kernel,
                   nat::GatewayConfig{.id = GatewayId(1), .udp_timeout = udp_timeout});
    agent_->send_from_vm(0, request_.packet);
    const SentPacket sent = agent_->take_sent_packets().at(0);
    ParsedPacket parsed;
    ASSERT_EQ(parse_packet(sent.bytes, parsed), ParseStatus::Ok);
    reply_ = {kBorder.address, kLocalUnderlay, kHostId, sent.lease_id,
              make_datagram(server, parsed.source)};
    ASSERT_TRUE(forwards_request(request_) && forwards_reply(reply_));
  }

  bool forwards_request(const Frame& frame, unsigned interface_index = kFirstVmInterface) {
    return run_program(agent_->get_programs(), "forward_outbound", interface_index, frame)
        .has_value();
  }

  bool forwards_reply(const TunnelPacket& reply) {
    return run_program(agent_->get_programs(), "forward_inbound", kUnderlayInterface,
                       {.packet = encapsulate_packet(reply)})
        .has_value();
  }

  bool forwards_flow() { return forwards_request(request_) || forwards_reply(reply_); }

  std::optional<AgentUnderTest> agent_;
  Frame request_{kGatewayMacAddress, get_vm_mac_address(0), {}};
  TunnelPacket reply_;
};

TEST_F(AgentProgramTest, RequestNeedsTheInterfaceAndMacAddressesOfItsVm) {
  open_flow();
  EXPECT_FALSE(forwards_request(request_, kFirstVmInterface + 1));
  EXPECT_FALSE(forwards_request({get_vm_mac_address(1), get_vm_mac_address(0), request_.packet}));
  EXPECT_FALSE(forwards_request({kGatewayMacAddress, get_vm_mac_address(1), request_.packet}));
}

TEST_F(AgentProgramTest, ReplyNeedsAMemberBorderThisHostAndTheLease) {
  open_flow();
  const auto& [border, underlay, host_id, lease_id, packet] = reply_;
  EXPECT_FALSE(forwards_reply({Ipv4Address(10, 2, 0, 2), underlay, host_id, lease_id, packet}));
  EXPECT_FALSE(forwards_reply({border, underlay, HostId(8), lease_id, packet}));
  EXPECT_FALSE(forwards_reply({border, underlay, host_id, LeaseId(99), packet}));
  EXPECT_TRUE(agent_->fast_path->get_border_routes().set_members({}));
  agent_->fast_path->get_border_routes().set_selected_borders({});
  EXPECT_FALSE(forwards_flow());
}

TEST_F(AgentProgramTest, MergedReplyReachesOnlyTheGuestForWhichItWasTranslated) {
  open_flow();
  const auto ports = agent_->get_maps().vm_ports.get_elements<VmPort>();
  const auto port = std::ranges::find(ports, 1, &VmPort::vm_id);
  const std::array<std::uint32_t, 3> label{0, static_cast<std::uint32_t>(port - ports.begin()),
                                           port->version};
  const auto addresses = std::bit_cast<std::array<MacAddress, 2>>(label);
  const std::uint32_t output_key = 1;
  ASSERT_TRUE(agent_->get_programs()
                  .get_map("merger_devices")
                  .store_value(&output_key, &kUnderlayInterface));
  const auto deliver_reply = [&] {
    return run_program(agent_->get_programs(), "deliver_merged", kUnderlayInterface,
                       {addresses[0], addresses[1], make_datagram(kServer, {kVmAddress, 5000})});
  };
  EXPECT_EQ(deliver_reply().value_or(Frame{}).destination, get_vm_mac_address(0));

  agent_->fast_path->disable_vm(VmId(1));
  EXPECT_FALSE(deliver_reply());
  agent_->fast_path->refresh_vm(VmId(1));
  ASSERT_TRUE(forwards_reply(reply_));
  EXPECT_FALSE(deliver_reply());
}

// The program reads the first layout in place, and scans the others, which differ in one byte.
TEST_F(AgentProgramTest, ReadsTheOptionsOfASynAsUserSpaceDoes) {
  const Bytes usual_options{2, 4, 5, 180, 4, 2, 8, 10, 1, 2, 3, 4, 0, 0, 0, 0, 1, 3, 3, 7};
  agent_.emplace(Backend::Kernel, nat::GatewayConfig{.id = GatewayId(1)});
  AgentUnderTest reference(Backend::UserSpace, {.id = GatewayId(1)});
  for (std::size_t index = 0; index <= usual_options.size(); ++index) {
    Bytes options = usual_options;
    if (index != 0) {
      options[index - 1] ^= 1U;
    }
    const Endpoint client{kVmAddress, static_cast<std::uint16_t>(6000 + index)};
    Bytes syn(sizeof(Ipv4Header) + sizeof(TcpHeader) + options.size());
    build_tcp_packet(
        syn, {.source = client, .destination = kServer, .flags = kTcpSyn, .options = options});
    const auto send_syn = [&](AgentUnderTest& agent) {
      agent.send_from_vm(0, syn);
      const Bytes sent = agent.take_sent_packets().at(0).bytes;
      EXPECT_TRUE(has_valid_checksums(sent));
      const flow::Flow& flow = *agent.find_flow(0, client, kServer);
      return std::tuple(Bytes(sent.end() - std::ssize(options), sent.end()), flow.vm_timestamp,
                        flow::unpack_connection(flow).vm.window_scale);
    };
    EXPECT_EQ(send_syn(*agent_), send_syn(reference)) << "index=" << index;
  }
  EXPECT_EQ(agent_->count_backend_work().opened_flow_count, usual_options.size() + 1);
}

TEST_F(AgentProgramTest, ReportsEachBorderWhoseReplyItHasReceivedOnce) {
  open_flow();
  EXPECT_EQ(agent_->fast_path->take_heard_borders(), std::vector{kBorder.address});

  reply_.source = Ipv4Address(10, 2, 0, 2);
  EXPECT_FALSE(forwards_reply(reply_));
  EXPECT_TRUE(agent_->fast_path->take_heard_borders().empty());
}

TEST_F(AgentProgramTest, CachedLeaseFollowsItsOwners) {
  open_flow();
  const BpfMap& lease_owners = agent_->get_maps().lease_owners;
  const std::uint64_t key = reply_.lease_id.get_value();
  const auto ports = agent_->get_maps().vm_ports.get_elements<VmPort>();
  const auto find_index = [&](std::uint64_t vm_id) -> std::uint16_t {
    return std::ranges::find(ports, vm_id, &VmPort::vm_id) - ports.begin();
  };
  const auto forwards_reply_with = [&](LeaseOwners owners) {
    return lease_owners.store_value(&key, &owners) && forwards_reply(reply_);
  };

  EXPECT_FALSE(forwards_reply_with({{find_index(2)}}));
  EXPECT_TRUE(forwards_reply_with({{find_index(2), find_index(1)}}));
  EXPECT_TRUE(forwards_reply_with({{find_index(1)}}));
  lease_owners.erase_key(&key);
  EXPECT_FALSE(forwards_reply(reply_));
}

Bytes make_echo_datagram(Endpoint source, Endpoint destination,
                         const std::vector<tunnel::Echo>& echoes) {
  RecordingSink sink;
  Bundler bundler(sink);
  for (const tunnel::Echo& echo : echoes) {
    tunnel::append_control(bundler, destination, echo);
  }
  bundler.flush();
  const Bytes& payload = sink.datagrams.at(0).bytes;
  Bytes datagram(sizeof(Ipv4Header) + sizeof(UdpHeader) + payload.size());
  build_udp_packet(datagram, source, destination, payload);
  return datagram;
}

TEST_F(AgentProgramTest, ReturnsOnlyASingleKernelEchoOfAMemberBorder) {
  open_flow();
  const auto send_echoes = [&](Endpoint source, const std::vector<tunnel::Echo>& echoes) {
    return run_program(agent_->get_programs(), "forward_inbound", kUnderlayInterface,
                       {.packet = make_echo_datagram(source, kLocalUnderlay, echoes)});
  };
  const Endpoint border{kBorder.address, 7000};
  const tunnel::Echo echo{.host_id = kHostId, .is_for_kernel = true};

  const std::optional<Frame> answer = send_echoes(border, {echo});

  ASSERT_TRUE(answer.has_value());
  EXPECT_EQ(answer->destination, kRouterMacAddress);
  EXPECT_EQ(answer->source, kLocalMacAddress);
  EXPECT_EQ(answer->packet, make_echo_datagram(kLocalUnderlay, border, {echo}));
  EXPECT_FALSE(send_echoes(border, {{.host_id = kHostId}}));
  EXPECT_FALSE(send_echoes(border, {{.host_id = HostId(8), .is_for_kernel = true}}));
  EXPECT_FALSE(send_echoes(border, {echo, echo}));
  EXPECT_FALSE(send_echoes({Ipv4Address(10, 2, 0, 2), 7000}, {echo}));
}

TEST_F(AgentProgramTest, IdleFlowExpiresWithoutTheDaemon) {
  open_flow(2s);
  std::this_thread::sleep_for(2050ms);  // Polling would keep the flow alive.
  EXPECT_FALSE(forwards_reply(reply_));
}

TEST_F(AgentProgramTest, WithdrawnLeaseStopsItsReplies) {
  open_flow();
  agent_->translator.withdraw_lease(reply_.lease_id, get_monotonic_time());
  agent_->run_timers();
  EXPECT_FALSE(forwards_reply(reply_));
}

TEST_F(AgentProgramTest, FlowContinuesOnTheNextInterfaceOfItsVm) {
  open_flow();
  agent_->fast_path->detach_vm(VmId(1));
  agent_->fast_path->detach_vm(VmId(2));
  EXPECT_FALSE(forwards_flow());
  agent_->fast_path->attach_vm({.vm_id = VmId(1),
                                .interface_index = kFirstVmInterface + 1,
                                .mtu = 1500,
                                .gateway = &agent_->get_gateway(0)});
  EXPECT_FALSE(forwards_request(request_));
  EXPECT_TRUE(forwards_request(request_, kFirstVmInterface + 1));
  EXPECT_TRUE(forwards_reply(reply_));
}

/// A reload changes the port like this. Without a second CPU, few packets meet a change.
class PortChangeTest : public AgentProgramTest,
                       public testing::WithParamInterface<std::uint16_t> {};

INSTANTIATE_TEST_SUITE_P(ServerPorts, PortChangeTest, testing::Values(53, 443));

TEST_P(PortChangeTest, ChangeOfThePortDuringATranslationDropsNoPacket) {
  open_flow(120s, {kServer.address, GetParam()});
  const std::jthread writer([this](const std::stop_token& stop_token) {
    const std::span ports = agent_->get_maps().vm_ports.get_elements<VmPort>();
    VmPort& port = *std::ranges::find(ports, 1U, &VmPort::vm_id);
    while (!stop_token.stop_requested()) {
      flow::add_shared(port.version, 2);  // An odd version keeps the port enabled.
    }
  });
  int request_race_count = 0;
  int reply_race_count = 0;
  for (int round = 0; round < 100'000 && std::min(request_race_count, reply_race_count) < 10;
       ++round) {
    request_race_count += forwards_request(request_) ? 0 : 1;
    reply_race_count += forwards_reply(reply_) ? 0 : 1;
  }
  EXPECT_EQ(agent_->read_program_counters().dropped_packets, 0U);
}

TEST_F(AgentProgramTest, SuccessorThatAppliesMoreRulesDoesNotChangeThePort) {
  open_flow();
  const std::span ports = agent_->get_maps().vm_ports.get_elements<VmPort>();
  const auto port = std::ranges::find(ports, 1U, &VmPort::vm_id);
  const std::uint32_t version = port->version;

  AgentFastPath successor(agent_->get_pins(), agent_->get_maps(),
                          {.underlay = kLocalUnderlay, .tunnel_mtu = kTunnelMtu});
  successor.attach_vm({.vm_id = VmId(1),
                       .interface_index = kFirstVmInterface,
                       .mtu = 1500,
                       .gateway = &agent_->get_gateway(0),
                       .applied_rules = kAllRuleKinds});

  EXPECT_EQ(port->version, version);
  const HostWatch& host_watch = agent_->get_maps().host_watch.get_elements<HostWatch>().front();
  EXPECT_EQ(host_watch.applied_rules[port - ports.begin()], kAllRuleKinds);
}

TEST_F(AgentProgramTest, DetachedVmGetsNothingEvenIfAnotherTakesItsInterface) {
  open_flow();
  agent_->fast_path->detach_vm(VmId(1));
  agent_->fast_path->attach_vm({.vm_id = VmId(2),
                                .interface_index = kFirstVmInterface,
                                .mtu = 1500,
                                .gateway = &agent_->get_gateway(0)});
  EXPECT_FALSE(forwards_reply(reply_));
}

TEST_F(AgentProgramTest, NextGuestOfAVmGetsNoReplyOfThePreviousOne) {
  open_flow();
  agent_->fast_path->disable_vm(VmId(1));
  EXPECT_FALSE(forwards_flow());
  agent_->translator.remove_vm(VmId(1), get_monotonic_time());
  ASSERT_TRUE(agent_->translator.add_vm({VmId(1), GatewayId(1), kVmAddress}, get_monotonic_time()));
  agent_->get_gateway(0).set_vm_mac_address(get_vm_mac_address(7));
  agent_->fast_path->refresh_vm(VmId(1));
  agent_->run_timers();

  EXPECT_FALSE(forwards_reply(reply_));
  EXPECT_TRUE(forwards_request({kGatewayMacAddress, get_vm_mac_address(7), request_.packet}));
  EXPECT_FALSE(forwards_reply(reply_));
  EXPECT_FALSE(forwards_flow());
}

TEST_F(AgentProgramTest, OtherStationWithTheVmsAddressStopsItsRepliesWithoutTheDaemon) {
  open_flow();
  EXPECT_FALSE(agent_->fast_path->take_guest_change(VmId(1)));

  EXPECT_FALSE(forwards_request({kGatewayMacAddress, get_vm_mac_address(7), request_.packet}));

  EXPECT_FALSE(forwards_reply(reply_));
  EXPECT_TRUE(agent_->fast_path->take_guest_change(VmId(1)));
  EXPECT_FALSE(forwards_reply(reply_));
}

TEST_F(AgentProgramTest, RequestNeedsAnAddressOfItsVm) {
  open_flow();
  const Ipv4Address pod_address(10, 7, 0, 9);
  const Frame request{kGatewayMacAddress, get_vm_mac_address(0),
                      make_datagram({pod_address, 5000}, kServer)};
  EXPECT_FALSE(forwards_request(request));
  ASSERT_TRUE(agent_->translator.add_vm(
      {VmId(1), GatewayId(1), kVmAddress, 0, {{pod_address.get_value(), 0xffffff00}}},
      get_monotonic_time()));
  agent_->run_timers();
  EXPECT_TRUE(forwards_request(request));
}

}  // namespace
}  // namespace blocknat::fastpath
