#include "attachment/guest_identity.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "packet/headers.h"

namespace blocknat::attachment {
namespace {

constexpr Ipv4Address kVmAddress(0x0a000005);
constexpr Ipv4Address kNextHop(0xa9fe0101);
constexpr MacAddress kFirstAddress{0x06, 0, 0, 0, 0, 1};
constexpr MacAddress kSecondAddress{0x06, 0, 0, 0, 0, 2};

/// Drives a GuestIdentity and its gateway as a GuestPort does.
class Guest {
 public:
  explicit Guest(GuestEvidence initial_evidence, const std::optional<FlowOwner>& owner = {})
      : evidence(initial_evidence), identity(evidence, owner, time) {}

  GuestActions change_device(DeviceStatus status, bool has_lost_guest = false) {
    gateway = EthernetGateway(kVmAddress, kNextHop);
    status.identity.device_id = has_lost_guest ? ++device_id : device_id;
    return identity.handle_device_change(
        {.evidence = evidence, .device = status, .has_lost_guest = has_lost_guest}, &gateway, time);
  }

  GuestActions send_packet(const MacAddress& source, bool has_same_port = true) {
    std::array<std::uint8_t, sizeof(EthernetHeader) + sizeof(Ipv4Header)> frame{};
    auto& ethernet = view_header<EthernetHeader>(frame.data());
    ethernet = {get_gateway_mac_address(kVmAddress), source};
    ethernet.type.set(kEtherTypeIpv4);
    view_header<Ipv4Header>(&frame[sizeof ethernet]).source.set(kVmAddress.get_value());
    gateway.accept_ipv4_frame(frame);
    return identity.handle_frames(gateway, has_same_port, time);
  }

  GuestActions answer_arp(const MacAddress& source) {
    ArpFrame reply{.ethernet = {.source = source}, .sender_mac_address = source};
    reply.ethernet.type.set(kEtherTypeArp);
    reply.kind.set(ArpFrame::kReply);
    reply.sender_address.set(kVmAddress.get_value());
    gateway.answer_arp_request({reinterpret_cast<const std::uint8_t*>(&reply), sizeof reply});
    return identity.handle_frames(gateway, /*has_same_port=*/true, time);
  }

  /// The station with the address `responder` answers the ARP requests that reach it.
  void run_for(Duration duration, const std::optional<MacAddress>& responder = {},
               bool is_reading = true) {
    const MonotonicTime end_time = time + duration;
    while (identity.get_next_deadline() <= end_time) {
      time = std::max(time, identity.get_next_deadline());
      const GuestActions actions = identity.handle_timeout(gateway, is_reading, time);
      flow_end_count += actions.ends_flows ? 1 : 0;
      request_count += actions.arp_frame ? 1 : 0;
      if (actions.arp_frame && actions.arp_frame->ethernet.destination == responder) {
        answer_arp(*responder);
      }
    }
    time = end_time;
  }

  GuestState get_state() const { return identity.get_state(time); }

  MonotonicTime time{1h};
  GuestEvidence evidence;
  GuestIdentity identity;
  EthernetGateway gateway{kVmAddress, kNextHop};
  std::uint64_t device_id = 1;
  int flow_end_count = 0;
  int request_count = 0;
};

Guest make_accepted_guest(GuestEvidence evidence, const DeviceStatus& status = {}) {
  Guest guest(evidence);
  guest.change_device(status);
  guest.send_packet(kFirstAddress);
  guest.identity.handle_request_sent(1);
  guest.identity.handle_pass(1);
  guest.identity.handle_save(1, /*is_durable=*/true);
  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
  return guest;
}

TEST(GuestIdentityTest, LabeledGuestNeedsNoPinSaveOrConfirmation) {
  Guest guest(GuestEvidence::Label);
  EXPECT_EQ(guest.get_state(), GuestState::Detached);
  guest.change_device({});
  EXPECT_FALSE(guest.send_packet(kFirstAddress).drops_batch);
  EXPECT_EQ(guest.get_state(), GuestState::Accepted);

  guest.run_for(1h);
  const GuestActions actions = guest.change_device({}, /*has_lost_guest=*/true);

  EXPECT_TRUE(actions.ends_flows);
  EXPECT_FALSE(actions.requests_confirmation);
  EXPECT_FALSE(guest.send_packet(kSecondAddress).drops_batch);
  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
  EXPECT_EQ(guest.request_count, 0);
}

TEST(GuestIdentityTest, OtherStationEndsTheFlowsAndItsBatchIsDropped) {
  for (const GuestEvidence evidence :
       {GuestEvidence::Label, GuestEvidence::InterfaceName, GuestEvidence::FirstMacAddress}) {
    Guest guest = make_accepted_guest(evidence);

    const GuestActions actions = guest.send_packet(kSecondAddress);

    EXPECT_TRUE(actions.ends_flows && actions.drops_batch);
    EXPECT_EQ(guest.identity.get_mac_address(),
              evidence == GuestEvidence::FirstMacAddress ? kFirstAddress : kSecondAddress);
  }
}

TEST(GuestIdentityTest, PinnedGuestWaitsForAWriteThatHasItsPin) {
  Guest guest(GuestEvidence::FirstMacAddress);
  guest.change_device({});
  guest.identity.handle_request_sent(1);
  EXPECT_EQ(guest.send_packet(kFirstAddress).request_delay, 0s);

  guest.identity.handle_save(1, /*is_durable=*/true);
  EXPECT_EQ(guest.get_state(), GuestState::SavingPin);
  guest.identity.handle_request_sent(2);
  EXPECT_TRUE(guest.identity.handle_save(2, /*is_durable=*/false).request_delay);
  EXPECT_EQ(guest.get_state(), GuestState::PinUnsaved);

  Guest successor(GuestEvidence::FirstMacAddress, guest.identity.get_owner());
  successor.change_device({});
  EXPECT_EQ(successor.get_state(), GuestState::SavingPin);
  successor.identity.handle_deferral_timeout();
  EXPECT_EQ(successor.get_state(), GuestState::PinUnsaved);

  guest.identity.handle_request_sent(3);
  guest.identity.handle_save(3, /*is_durable=*/true);
  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
}

TEST(GuestIdentityTest, SilentGuestOfAReusedNameIsQueriedUntilItAnswers) {
  Guest guest(GuestEvidence::FirstMacAddress);
  guest.change_device({});
  guest.run_for(2s);
  EXPECT_EQ(guest.request_count, 4);

  guest.answer_arp(kFirstAddress);
  guest.run_for(1h);

  EXPECT_EQ(guest.request_count, 4);
  EXPECT_EQ(guest.identity.get_mac_address(), kFirstAddress);
}

TEST(GuestIdentityTest, FirstGuestIdLiftsThePinAndKeepsTheFlows) {
  Guest guest = make_accepted_guest(GuestEvidence::FirstMacAddress);
  EXPECT_EQ(guest.identity.get_accepted_device_id(), guest.device_id);

  guest.evidence = GuestEvidence::Label;
  EXPECT_FALSE(guest.change_device({}).ends_flows);

  EXPECT_FALSE(guest.send_packet(kFirstAddress).ends_flows);
  guest.send_packet(kSecondAddress);
  EXPECT_EQ(guest.identity.get_mac_address(), kSecondAddress);
}

TEST(GuestIdentityTest, DeviceOfAnUnheardOrRefusedGuestIsNotAccepted) {
  Guest guest = make_accepted_guest(GuestEvidence::FirstMacAddress);

  guest.change_device({}, /*has_lost_guest=*/true);
  EXPECT_EQ(guest.identity.get_accepted_device_id(), 0);
  guest.send_packet(kFirstAddress);
  EXPECT_EQ(guest.identity.get_accepted_device_id(), guest.device_id);
  guest.send_packet(kSecondAddress);
  EXPECT_EQ(guest.identity.get_accepted_device_id(), 0);
}

TEST(GuestIdentityTest, SuccessorNeedsAnAnswerThatFollowsItsDevice) {
  for (const bool was_silent : {false, true}) {
    Guest guest(GuestEvidence::InterfaceName);
    guest.change_device({});
    if (!was_silent) {
      guest.send_packet(kFirstAddress);
    }
    guest.identity.handle_confirmation(guest.time);

    EXPECT_TRUE(guest.change_device({}, /*has_lost_guest=*/true).requests_confirmation);
    EXPECT_FALSE(get_permissions(guest.get_state()).may_read);
    guest.run_for(GuestIdentity::kMaxConfirmationWait);
    EXPECT_TRUE(get_permissions(guest.get_state()).may_read);
    EXPECT_TRUE(guest.send_packet(kSecondAddress).drops_batch);
    EXPECT_EQ(guest.gateway.get_outgoing_header().destination, MacAddress{});

    guest.identity.handle_confirmation(guest.time);
    guest.run_for(1h);
    EXPECT_FALSE(guest.send_packet(kSecondAddress).drops_batch);
  }
}

TEST(GuestIdentityTest, PreviousGuestReturnsAtOnceWithoutAController) {
  Guest guest = make_accepted_guest(GuestEvidence::InterfaceName);
  guest.run_for(1min);

  guest.change_device({}, /*has_lost_guest=*/true);

  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
  EXPECT_TRUE(guest.send_packet(kSecondAddress).drops_batch);
  EXPECT_FALSE(guest.send_packet(kFirstAddress).drops_batch);
}

TEST(GuestIdentityTest, AnswerWhileTheDeviceIsClosedConfirmsNoGuest) {
  Guest guest = make_accepted_guest(GuestEvidence::InterfaceName);
  guest.change_device({.is_closed = true}, /*has_lost_guest=*/true);
  guest.identity.handle_confirmation(guest.time);

  guest.change_device({});

  EXPECT_TRUE(guest.send_packet(kSecondAddress).drops_batch);
}

TEST(GuestIdentityTest, FramesOfAClosedDeviceAreDiscardedUnlessALaterPassFindsItOpen) {
  Guest guest(GuestEvidence::Label);
  guest.change_device({.is_closed = true});
  guest.identity.handle_request_sent(1);
  guest.identity.handle_closed_device_frames();
  guest.identity.handle_request_sent(2);
  EXPECT_FALSE(guest.identity.handle_pass(1).discards_queue);
  EXPECT_TRUE(guest.identity.handle_pass(2).discards_queue);

  guest.identity.handle_closed_device_frames();
  guest.identity.handle_request_sent(3);
  guest.change_device({});
  EXPECT_FALSE(guest.identity.handle_pass(3).discards_queue);
}

TEST(GuestIdentityTest, NewStationOnABridgeWaitsForItsStaticEntry) {
  Guest guest = make_accepted_guest(GuestEvidence::Label, {.needs_bridge_entry = true});

  EXPECT_TRUE(guest.send_packet(kSecondAddress, /*has_same_port=*/false).drops_batch);
  EXPECT_EQ(guest.gateway.get_outgoing_header().destination, kFirstAddress);

  guest.send_packet(kSecondAddress);
  guest.identity.handle_pass(1);
  EXPECT_EQ(guest.get_state(), GuestState::AwaitingBridgeEntry);
  guest.identity.handle_request_sent(2);
  guest.identity.handle_pass(2);
  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
}

TEST(GuestIdentityTest, GuestBehindASwitchGetsRepliesOnlyWhileItAnswers) {
  for (const GuestEvidence evidence :
       {GuestEvidence::Label, GuestEvidence::InterfaceName, GuestEvidence::FirstMacAddress}) {
    Guest guest = make_accepted_guest(evidence, {.is_behind_switch = true});
    guest.run_for(1min, kFirstAddress);
    EXPECT_EQ(guest.get_state(), GuestState::Accepted);

    guest.run_for(800ms);
    EXPECT_EQ(get_permissions(guest.get_state()).replies, Verdict::Defer);
    EXPECT_EQ(guest.flow_end_count, 0);
    guest.run_for(600ms);
    EXPECT_EQ(get_permissions(guest.get_state()).replies, Verdict::Drop);
    guest.answer_arp(kSecondAddress);
    guest.run_for(1min);
    EXPECT_EQ(guest.get_state(), GuestState::Absent);
    EXPECT_EQ(guest.flow_end_count, evidence == GuestEvidence::Label ? 0 : 1);

    guest.run_for(1s, kFirstAddress);
    EXPECT_EQ(guest.get_state(), GuestState::Accepted);
  }
}

TEST(GuestIdentityTest, PacketsShowThePresenceOfAGuestWhoseAnswersAreLost) {
  Guest guest = make_accepted_guest(GuestEvidence::InterfaceName, {.is_behind_switch = true});

  for (int count = 0; count < 100; ++count) {
    guest.run_for(500ms);
    EXPECT_EQ(guest.get_state(), GuestState::Accepted);
    guest.send_packet(kFirstAddress);
  }

  EXPECT_EQ(guest.flow_end_count, 0);
}

TEST(GuestIdentityTest, PauseOfTheAgentStopsRepliesAndEndsNoFlow) {
  Guest guest = make_accepted_guest(GuestEvidence::InterfaceName, {.is_behind_switch = true});
  guest.time += 1min;

  guest.answer_arp(kFirstAddress);  // It has waited in the queue.
  EXPECT_EQ(guest.get_state(), GuestState::Unresponsive);
  guest.run_for(1min, {}, /*is_reading=*/false);
  guest.run_for(200ms, kFirstAddress);

  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
  EXPECT_EQ(guest.flow_end_count, 0);
}

TEST(GuestIdentityTest, SuccessorOfTheAgentSendsNoReplyBehindASwitchBeforeAnAnswer) {
  const DeviceStatus status{.is_behind_switch = true};
  Guest guest(GuestEvidence::Label,
              make_accepted_guest(GuestEvidence::Label, status).identity.get_owner());

  guest.change_device(status);
  EXPECT_EQ(guest.get_state(), GuestState::Unresponsive);
  guest.run_for(0s, kFirstAddress);

  EXPECT_EQ(guest.get_state(), GuestState::Accepted);
}

TEST(GuestIdentityTest, RepliesNeverGoToAnotherStationThanTheOneThatOpenedTheFlows) {
  for (std::uint32_t seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    Guest guest(static_cast<GuestEvidence>(seed % 3));
    guest.change_device({});
    std::optional<std::pair<MacAddress, std::uint64_t>> flow_owner;
    for (std::uint64_t step = 1; step < 200; ++step) {
      const MacAddress station = random() % 4 == 0 ? kSecondAddress : kFirstAddress;
      const int flow_end_count = guest.flow_end_count;
      GuestActions actions;
      bool has_packet = false;
      switch (random() % 6) {
        case 0:
          actions = guest.change_device(
              {.is_behind_switch = random() % 2 == 0, .needs_bridge_entry = random() % 2 == 0},
              random() % 2 == 0);
          break;
        case 1:
          actions = guest.answer_arp(station);
          break;
        case 2:
          guest.identity.handle_confirmation(guest.time);
          guest.identity.handle_request_sent(step);
          guest.identity.handle_pass(step);
          guest.identity.handle_save(step, random() % 2 == 0);
          break;
        case 3:
          guest.run_for(random() % 2000 * 1ms);
          break;
        default:
          actions = guest.send_packet(station, random() % 8 != 0);
          has_packet = !actions.drops_batch && !guest.gateway.get_refused_station();
      }
      if (actions.ends_flows || guest.flow_end_count != flow_end_count) {
        flow_owner.reset();
      }
      const GuestPermissions permissions = get_permissions(guest.get_state());
      if (has_packet && !flow_owner && permissions.requests == Verdict::Forward) {
        flow_owner.emplace(station, guest.device_id);
      }
      if (flow_owner && permissions.replies == Verdict::Forward) {
        ASSERT_EQ(std::pair(guest.gateway.get_outgoing_header().destination, guest.device_id),
                  flow_owner)
            << "seed=" << seed << " step=" << step;
      }
    }
  }
}

}  // namespace
}  // namespace blocknat::attachment
