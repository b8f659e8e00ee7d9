// The frames and packets that a Forwarder originates.
#include <algorithm>

#include "border/forwarding/forwarder.h"
#include "border/forwarding/looped_probe.h"
#include "packet/address_class.h"
#include "packet/build.h"

namespace blocknat::border {
namespace {

/// After a round with fewer answers, echoes go to kEchoBurstSize hosts instead of one.
constexpr std::uint32_t kMinAnsweredPercent = 75;
/// While most agents are silent, one of this many rounds asks the hosts' kernel programs instead,
/// which deliver replies without an agent.
constexpr std::uint64_t kRoundsPerKernelRound = 4;
/// Early enough for the answers to arrive before the hosts count as unreachable.
constexpr std::uint64_t kFirstKernelRound = 2;
/// A border without replies to lose need not wake the few agents of a small region more often.
constexpr Duration kIdleEchoInterval = 1s;
constexpr std::size_t kMaxProbeSourceTries = 8;

}  // namespace

void Forwarder::handle_timeout(MonotonicTime current_time) {
  // The view must be at least as new as their confirmation.
  std::vector<DeferredReset> resets = shared_state_.get_resets().take_confirmed_resets();
  begin_batch(current_time);
  send_resets(resets);
  const std::vector<HostId> silent_host_ids = shared_state_.take_kernel_echo_requests(current_time);
  send_kernel_echoes(silent_host_ids);
  // A host could merge two adjacent echoes (GRO), and its kernel program would return neither.
  send_echoes(/*excluded_host_ids=*/silent_host_ids);
  for (const auto& [destination, query] : shared_state_.get_witness_mailbox().take_queries()) {
    tunnel::append_control(tunnel_bundler_, destination, query);
  }
  counters_.count_drop(DropReason::ReassemblyTimeout, shared_state_.expire_fragments(current_time));
}

void Forwarder::handle_control_frame(tunnel::Frame frame, Ipv4Address sender) {
  if (frame.get_kind() == tunnel::FrameKind::PathCheck) {
    handle_path_check(frame.get_path_check(), sender);
    return;
  }
  if (frame.get_kind() == tunnel::FrameKind::AddressProbe && forward_relayed_frame(frame, sender)) {
    return;
  }
  const Endpoint* underlay = authenticate_host(frame.get_host_id(), sender);
  if (underlay == nullptr) {
    return;
  }
  if (frame.get_kind() == tunnel::FrameKind::Echo && frame.get_echo().is_for_kernel) {
    shared_state_.record_kernel_echo(frame.get_host_id());
  } else if (frame.get_kind() == tunnel::FrameKind::Echo) {
    shared_state_.record_echo(frame.get_host_id());
  } else if (frame.get_kind() == tunnel::FrameKind::Probe) {
    const tunnel::Probe probe = frame.get_probe();
    shared_state_.record_probe(probe);
    const SharedState::UplinkStatus uplink_status = shared_state_.get_uplink_status();
    tunnel::append_control(
        tunnel_bundler_, *underlay,
        tunnel::ProbeReply{
            .host_id = probe.host_id,
            .border_id = view_.border_id,
            .sequence = probe.sequence,
            .is_forwarding = view_.is_forwarding && view_.is_uplink_up,
            .prefers_others = view_.prefers_others,
            .revision = view_.revision,
            .loops_address_probes = uplink_.can_loop_packets(),
            .membership_digest = view_.membership_digest,
            .is_uplink_idle = uplink_status.is_idle,
            .suspects_uplink_outage = uplink_status.suspects_outage,
            .lacks_router_hop = uplink_.lacks_router_hop(),
            .uplink_history = shared_state_.get_uplink_history(),
            .is_congested = shared_state_.get_flow_rate_limits().is_congested(current_time_)});
  } else if (frame.get_kind() == tunnel::FrameKind::FlowRateReport) {
    tunnel::append_control(tunnel_bundler_, *underlay,
                           shared_state_.get_flow_rate_limits().answer_report(
                               frame.get_flow_rate_report(), current_time_));
  } else if (frame.get_kind() == tunnel::FrameKind::UplinkReport) {
    shared_state_.record_uplink_report(frame.get_uplink_report());
  } else if (frame.get_kind() == tunnel::FrameKind::WitnessReply) {
    shared_state_.get_witness_mailbox().post_reply({sender, frame.get_witness_reply()});
  } else if (frame.get_kind() == tunnel::FrameKind::MembershipQuery) {
    send_members(frame.get_host_id(), *underlay);
  } else if (frame.get_kind() == tunnel::FrameKind::EgressRequest) {
    answer_egress_request(frame.get_egress_request(), *underlay);
  } else if (frame.get_kind() == tunnel::FrameKind::AddressProbe) {
    loop_address_probe(frame.get_address_probe());
  } else {
    counters_.count_drop(DropReason::MalformedFrame);
  }
}

void Forwarder::send_members(HostId host_id, Endpoint underlay) {
  if (!membership_limiter_.admit_event(host_id.get_value(), current_time_)) {
    return;
  }
  for (tunnel::BorderMember member : view_.members) {
    member.host_id = host_id;
    tunnel::append_control(tunnel_bundler_, underlay, member);
  }
}

void Forwarder::answer_egress_request(const tunnel::EgressRequest& request, Endpoint underlay) {
  counters_.unanswered_direct_packets.increment(request.unanswered_count);
  const std::vector<Ipv4Address>& addresses = view_.table->addresses.get_keys();
  if (view_.is_forwarding && view_.revocations != nullptr && !addresses.empty() &&
      request.revision >= view_.revocations->get_revision(request.host_id)) {
    tunnel::append_control(
        tunnel_bundler_, underlay,
        tunnel::EgressPermit{request.host_id, request.token,
                             addresses[echo_random_.draw_below(addresses.size())]});
  }
}

void Forwarder::send_kernel_echoes(std::span<const HostId> host_ids) {
  for (const HostId host_id : host_ids) {
    if (const Endpoint* underlay = view_.table->host_underlays.find_value(host_id)) {
      tunnel::append_control(tunnel_bundler_, *underlay,
                             tunnel::Echo{.host_id = host_id, .is_for_kernel = true});
    }
  }
}

void Forwarder::send_echoes(std::span<const HostId> excluded_host_ids) {
  const bool is_answered = shared_state_.finish_echo_round() >= kMinAnsweredPercent;
  const HostObservations observations = shared_state_.get_observations();
  if (is_answered && observations.reach_percent >= kMinAnsweredPercent && shared_state_.is_idle() &&
      current_time_ < last_echo_time_ + kIdleEchoInterval) {
    return;
  }
  const std::vector<HostId>& host_ids = view_.table->host_underlays.get_keys();
  low_reach_round_count_ =
      is_most_hosts(observations.reach_percent) ? 0 : low_reach_round_count_ + 1;
  const bool is_kernel_round =
      !is_answered && low_reach_round_count_ % kRoundsPerKernelRound == kFirstKernelRound;
  std::vector<HostId> targets;
  if (is_answered && !host_ids.empty()) {
    targets.push_back(host_ids[echo_random_.draw_below(host_ids.size())]);
  } else {
    std::ranges::sample(host_ids, std::back_inserter(targets), kEchoBurstSize, echo_random_);
    // When most hosts are down, this one still shows that the underlay works.
    const HostId last_host_id = observations.last_echo_host_id;
    if (view_.table->host_underlays.contains(last_host_id) &&
        std::ranges::count(targets, last_host_id) == 0) {
      targets.push_back(last_host_id);
    }
  }
  const auto is_excluded = [&](HostId host_id) {
    return std::ranges::binary_search(excluded_host_ids, host_id);
  };
  if (std::erase_if(targets, is_excluded) != 0 && targets.empty()) {
    return;
  }
  last_echo_time_ = current_time_;
  shared_state_.start_echo_round(static_cast<std::uint32_t>(targets.size()), is_kernel_round);
  for (const HostId host_id : targets) {
    tunnel::append_control(tunnel_bundler_, *view_.table->host_underlays.find_value(host_id),
                           tunnel::Echo{.host_id = host_id, .is_for_kernel = is_kernel_round});
  }
}

void Forwarder::loop_address_probe(const tunnel::AddressProbe& probe) {
  if (!check_forwarding(1)) {
    return;
  }
  if (!uplink_.can_loop_packets() || !view_.table->addresses.contains(probe.public_address)) {
    counters_.count_drop(DropReason::ForbiddenDestination);
    return;
  }
  auto packet = build_looped_probe(probe, select_probe_source(probe));
  uplink_.loop_packet(packet);
  counters_.sent_address_probes.increment();
}

Ipv4Address Forwarder::select_probe_source(const tunnel::AddressProbe& probe) {
  const std::vector<Ipv4Address>& addresses = view_.table->addresses.get_keys();
  const std::size_t first_index =
      probe.token / kProbePortCount % kProbeSourceCount * addresses.size() / kProbeSourceCount;
  // Unannounced addresses are usually adjacent.
  const std::size_t stride = (addresses.size() + kMaxProbeSourceTries - 1) / kMaxProbeSourceTries;
  std::optional<Ipv4Address> first_source;
  for (std::size_t offset = 0; offset < addresses.size(); offset += stride) {
    const Ipv4Address source = addresses[(first_index + offset) % addresses.size()];
    if (source == probe.public_address) {
      continue;
    }
    if (uplink_.check_probe_source(source, current_time_)) {
      return source;
    }
    first_source = first_source.value_or(source);
  }
  // Some routers drop a packet whose source equals its destination, and others drop every test.
  return !first_source || uplink_.check_probe_source(probe.public_address, current_time_)
             ? probe.public_address
             : *first_source;
}

bool Forwarder::return_address_probe(std::span<const std::uint8_t> packet) {
  if (!is_looped_probe(packet)) {
    return false;
  }
  tunnel::AddressProbe probe = parse_looped_probe(packet);
  probe.revision = view_.revision;
  const Endpoint* underlay = view_.table->host_underlays.find_value(probe.host_id);
  const Ipv4Address source(view_header<Ipv4Header>(packet.data()).source.get());
  if (underlay == nullptr || !view_.table->addresses.contains(source)) {
    return false;
  }
  // A probe takes the path of the replies that it stands for.
  tunnel::append_control(tunnel_bundler_, select_next_hop(*underlay), probe);
  counters_.returned_address_probes.increment();
  return true;
}

void Forwarder::reject_outbound(tunnel::Frame frame, BlockRoute route, Ipv4Address sender) {
  if (forward_relayed_frame(frame, sender)) {
    return;
  }
  const Endpoint* underlay = authenticate_host(frame.get_host_id(), sender);
  if (underlay == nullptr) {
    return;
  }
  if (route.lease_id == frame.get_lease_id() && route.host_id == frame.get_host_id()) {
    // The host's address is being changed; its lease is alive.
    counters_.count_drop(DropReason::UnknownSender);
    return;
  }
  counters_.count_drop(DropReason::LeaseMismatch);
  if (fenced_limiter_.admit_event(frame.get_lease_id().get_value(), current_time_)) {
    tunnel::append_control(
        tunnel_bundler_, *underlay,
        tunnel::Fenced{frame.get_host_id(), frame.get_lease_id(), view_.revision});
  }
}

void Forwarder::reject_inbound(std::span<const std::uint8_t> packet, bool is_revoked) {
  if (return_address_probe(packet)) {
    return;
  }
  counters_.count_drop(is_revoked ? DropReason::RevokedBlock : DropReason::NoLease);
  // The peer of a revoked flow is told to stop before the block gets its next holder.
  ParsedPacket parsed;
  if (!is_revoked || parse_packet(packet, parsed) != ParseStatus::Ok ||
      !is_public_unicast(parsed.source.address.get_value()) ||
      view_.table->addresses.contains(parsed.source.address) ||
      !unreachable_limiter_.admit_event(
          combine_hashes(hash_value(parsed.source), hash_value(parsed.destination)),
          current_time_)) {
    return;
  }
  std::array<std::uint8_t, kMaxIcmpErrorLength> buffer{};
  const std::span<std::uint8_t> rejection = build_rejection(buffer, packet, parsed);
  if (rejection.empty()) {
    return;
  }
  if (parsed.protocol != IpProtocol::Tcp) {
    uplink_.send_packets({&rejection, 1});
  } else if (view_header<TcpHeader>(packet.data() + parsed.ip_header_length).flags & kTcpAck) {
    // A SYN is never answered (RFC 5382, REQ-4).
    DeferredReset reset{.public_endpoint = parsed.destination};
    std::ranges::copy(rejection.first(reset.packet.size()), reset.packet.begin());
    shared_state_.get_resets().add_reset(reset);
  }
}

void Forwarder::send_resets(std::span<DeferredReset> resets) {
  for (DeferredReset& reset : resets) {
    if (view_.is_forwarding &&
        Lookup{.slot = view_.table->find_slot(reset.public_endpoint)}.load_route() ==
            kRevokedRoute) {
      const std::span<std::uint8_t> packet = reset.packet;
      uplink_.send_packets({&packet, 1});
    }
  }
}

}  // namespace blocknat::border
