// The methods of Vm that translate, queue or refuse the guest's packets.

#include <numeric>

#include "agent/nat/error_replies.h"
#include "agent/nat/packet_rewrite.h"
#include "agent/nat/request_digest.h"
#include "packet/checksum.h"

namespace blocknat::nat {
namespace {

constexpr flow::Direction kOutbound = flow::Direction::Outbound;
/// The source of ICMP errors from a translator that has no address of its own (RFC 7600).
constexpr Ipv4Address kDummyAddress{192, 0, 0, 8};
/// Searches of all ports take about a twentieth of a CPU at most, after a burst.
constexpr Duration kSearchIntervalPerPort = 1us;
/// A VM without a free port would otherwise spend that whole allowance on searches that fail.
constexpr Duration kFailedSearchIntervalPerPort = 20us;
constexpr Duration kSearchBurst = 100ms;
/// Added to the burst if a port is known to have no live flow. It covers a failed search, and the
/// searches that fill N ports, which probe about N * ln(N) of them.
constexpr Duration kFreePortBurstPerPort =
    kFailedSearchIntervalPerPort + 16 * kSearchIntervalPerPort;
/// Bound a count of live flows once that allowance is spent.
constexpr std::uint32_t kMaxUnbudgetedLiveCount = 32;
constexpr std::uint32_t kMaxUnbudgetedProbeCount = 2048;
/// Bounds the races with kernel programs that open a flow for the same socket.
constexpr int kMaxOpenAttempts = 8;

/// A large datagram counts as several packets, which bounds the queue in bytes too.
std::uint32_t get_queue_cost(std::size_t packet_length) {
  constexpr std::size_t kBytesPerUnit = 2048;
  return static_cast<std::uint32_t>(1 + packet_length / kBytesPerUnit);
}

Packet make_packet(std::span<std::uint8_t> bytes) {
  return {.data = bytes.data(), .length = static_cast<std::uint32_t>(bytes.size())};
}

/// Returns an upper bound of the VM's live flows to the packet's destination.
std::int32_t get_max_live_count(const flow::Context& context, const flow::VmState& state) {
  const flow::DestinationGroup* const group =
      state.max_destination_count != 0 ? flow::find_destination_group(context, state) : nullptr;
  return flow::load_shared(group != nullptr ? group->live_count : state.live_count);
}

}  // namespace

/// The flow::FlowAccessor of one packet.
struct Vm::OutboundFlows {
  flow::Verdict track_packet() const {
    return flow::track_packet<kOutbound>(context, vm.get_state());
  }
  flow::OpenResult open_flow() const {
    return vm.open_flow(context, packet, parsed, is_overloaded);
  }
  static bool can_defer_packet() { return true; }

  Vm& vm;
  flow::Context& context;
  const Packet& packet;
  const ParsedPacket& parsed;
  bool is_overloaded;
};

bool Vm::translate_outbound(Packet& packet, const ParsedPacket& parsed, bool is_overloaded) {
  // process_outbound drops the other fragments.
  if (parsed.is_fragment && flow::owns_address(get_state(), parsed.source.address.get_value()))
      [[unlikely]] {
    translate_outbound_fragment(packet);
    return false;
  }
  const Outcome outcome = process_outbound(packet, parsed, is_overloaded);
  if (outcome == Outcome::NeedsPort || outcome == Outcome::NeedsSpace) [[unlikely]] {
    queue_packet(packet, parsed, outcome == Outcome::NeedsSpace);
  }
  return outcome == Outcome::Opened;
}

Vm::Outcome Vm::process_outbound(Packet& packet, const ParsedPacket& parsed, bool is_overloaded) {
  flow::Context context = tables_.make_context();
  context.key = make_key(kOutbound, parsed);
  const flow::PacketCheck check = flow::check_outbound_packet(
      LinearPacket(packet), context, get_state(), host_.options.tunnel_mtu);
  if (check != flow::PacketCheck::Passed || parsed.protocol == IpProtocol::Icmp) [[unlikely]] {
    if (handle_special_packet(packet, parsed, check)) {
      return Outcome::Handled;
    }
  }
  read_packet<kOutbound>(context, packet, parsed);
  context.random_bits = static_cast<std::uint32_t>(host_.random());
  flow::FlowDecision decision = flow::FlowDecision::Contended;
  for (int attempt = 0; attempt < kMaxOpenAttempts && decision == flow::FlowDecision::Contended;
       ++attempt) {
    decision = flow::resolve_outbound_flow(
        OutboundFlows{*this, context, packet, parsed, is_overloaded}, context, get_state());
  }
  switch (decision) {
    [[likely]] case flow::FlowDecision::Forward:
    case flow::FlowDecision::Opened:
      rewrite_packet<kOutbound>(context.flow, packet, parsed, host_.options.tunnel_mtu);
      finish_outbound(context, packet);
      return decision == flow::FlowDecision::Opened ? Outcome::Opened : Outcome::Handled;
    case flow::FlowDecision::NeedsPort:
      return Outcome::NeedsPort;
    case flow::FlowDecision::NeedsSpace:
      return Outcome::NeedsSpace;
    case flow::FlowDecision::StraySegment:
      host_.count_drop(DropReason::NoFlow);
      [[fallthrough]];
    case flow::FlowDecision::Refused:
      reject_vm_packet(host_.sink, config_.port_handle, packet.get_bytes(), parsed);
      break;
    case flow::FlowDecision::StrayPacket:
      host_.count_drop(DropReason::NoFlow);
      break;
    case flow::FlowDecision::Contended:
    case flow::FlowDecision::Mismatch:
      host_.count_drop(DropReason::FlowContended);
      break;
  }
  return Outcome::Handled;
}

bool Vm::handle_special_packet(Packet& packet, const ParsedPacket& parsed,
                               flow::PacketCheck check) {
  if (check == flow::PacketCheck::SpoofedSource) {
    flow::add_shared(get_state().spoofed_packets, 1);
    host_.count_drop(DropReason::SpoofedSource);
  } else if (parsed.kind == PacketKind::EchoRequest && config_.next_hop != Ipv4Address() &&
             parsed.destination.address == config_.next_hop) {
    answer_echo_request(host_, config_.port_handle, packet, parsed);
  } else if (exceeds_router_limit(check)) {
    const IcmpErrorFields error = count_router_error(host_, check, host_.options.tunnel_mtu);
    if (parsed.kind != PacketKind::IcmpError &&
        is_answerable(parsed.destination.address.get_value())) {
      send_error(packet, error);
    }
  } else if (parsed.kind == PacketKind::IcmpError) {
    translate_outbound_error(packet, parsed);
  } else if (parsed.kind == PacketKind::EchoReply) {
    host_.count_drop(DropReason::NoFlow);
  } else {
    return false;
  }
  return true;
}

flow::OpenResult Vm::open_flow(flow::Context& context, const Packet& packet,
                               const ParsedPacket& parsed, bool is_overloaded) {
  const flow::VmState& state = get_state();
  flow::OpenResult result = flow::OpenResult::Refused;
  if (is_overloaded && std::cmp_greater_equal(state.live_count, gateway_.min_ports_per_vm)) {
    context.refusal_reason = RefusalReason::Overloaded;
  } else if (flow::is_near_destination_limit(context, state) && is_at_port_limit(context)) {
    context.refusal_reason = RefusalReason::VmPortLimit;
  } else {
    result = flow::open_flow(context, state, true);
  }
  if (result == flow::OpenResult::NeedsPort) {
    if (find_obstacle({kNoDeadline, parsed})) {
      permit_eviction(parsed.protocol);
    }
    result = search_all_ports(context);
  }
  if (result == flow::OpenResult::NeedsPort && ports_.get_probation_count() != 0) {
    result = open_verified_flow(context, packet, parsed);
  }
  return result;
}

/// Retries toward a destination at the limit get half of the budget's burst, so that they leave the
/// rest to the destinations that share its counter.
bool Vm::is_at_port_limit(const flow::Context& context) {
  const std::uint64_t hash =
      flow::compute_destination_hash(context.key, get_state().hash_seed).value;
  auto& hashes = limited_destination_hashes_;
  const auto entry = std::ranges::find(hashes, hash);
  const bool is_retry = entry != hashes.end();
  const bool has_budget = search_time_ <= host_.current_time + kSearchBurst / (is_retry ? 2 : 1);
  const bool is_limited = count_to_port_limit(context, has_budget);
  if (is_retry && !is_limited) {
    *entry = 0;
  } else if (!is_retry && is_limited && has_budget) {
    std::shift_right(hashes.begin(), hashes.end(), 1);
    hashes.front() = hash;
  }
  return is_limited;
}

/// Counts the live flows to the packet's destination, until too few ports remain to reach the
/// limit. Without a budget for searches, it assumes the limit for a destination that has many
/// flows.
bool Vm::count_to_port_limit(flow::Context context, bool has_budget) {
  std::uint32_t remaining_count = 0;
  for (const auto& [lease_id, range] : ports_.get_ranges()) {
    remaining_count += range.ports.count;
  }
  search_time_ = std::max(search_time_, host_.current_time);
  std::uint32_t live_count = 0;
  std::uint32_t probe_count = 0;
  for (const auto& [lease_id, range] : ports_.get_ranges()) {
    context.key.local_address = range.lease->config.address.get_value();
    for (std::uint16_t offset = 0; offset < range.ports.count; ++offset, ++probe_count) {
      if (live_count + remaining_count-- < gateway_.max_ports_per_vm) {
        return false;
      }
      if (has_budget) {
        search_time_ += kSearchIntervalPerPort;
      } else if (live_count == kMaxUnbudgetedLiveCount || probe_count == kMaxUnbudgetedProbeCount) {
        return true;
      }
      context.key.local_port = range.ports.first + offset;
      live_count += flow::find_flow<flow::Direction::Inbound>(context, get_state()) &&
                    flow::is_live(context.flow.control.state);
    }
  }
  return live_count >= gateway_.max_ports_per_vm;
}

flow::OpenResult Vm::search_all_ports(flow::Context& context) {
  flow::PortSearch search{.result = flow::OpenResult::NeedsPort};
  flow::start_search_stage(&context, &search,
                           static_cast<std::uint32_t>(flow::SearchStage::AllPorts));
  const std::uint32_t port_count = flow::get_port_count(get_state(), IpProtocol::Tcp) +
                                   flow::get_port_count(get_state(), IpProtocol::Udp);
  if (port_count > std::exchange(searched_port_count_, port_count)) {
    // The new ports are free.
    search_time_ = std::min(search_time_, host_.current_time);
  }
  if (search.port_count == 0) {
    return search.result;
  }
  const bool has_free_port =
      std::int64_t{get_max_live_count(context, get_state())} + sweep_result_.foreign_count <
      search.port_count;
  if (search_time_ > host_.current_time + kSearchBurst +
                         (has_free_port ? search.port_count * kFreePortBurstPerPort : Duration{})) {
    return search.result;
  }
  search.sufficient_rating = flow::kUnusable + 1;
  // TCP reaches the oldest tuple by going in turn. Other flows fill the VM's older ranges, which a
  // search in turn would have to cross. With a fixed stride, the used ports would form long runs.
  const std::uint32_t stride_offset = (context.random_bits >> 16U) % (search.port_count / 64 + 1);
  std::uint64_t stride =
      context.key.protocol == IpProtocol::Tcp ? 1 : search.port_count * 0.618 + stride_offset;
  while (std::gcd(stride, search.port_count) != 1) {
    ++stride;
  }
  std::uint32_t count = 0;
  while (count < search.port_count &&
         flow::try_port(&context, &search,
                        (search.first_index + count * stride) % search.port_count) == 0) {
    ++count;
  }
  search_time_ =
      std::max(search_time_, host_.current_time) +
      count * (count == search.port_count ? kFailedSearchIntervalPerPort : kSearchIntervalPerPort);
  return search.result;
}

flow::OpenResult Vm::open_verified_flow(flow::Context& context, const Packet& packet,
                                        const ParsedPacket& parsed) {
  const std::optional<std::uint64_t> digest =
      compute_request_digest(kOutbound, packet.get_bytes(), parsed, get_state().hash_seed);
  if (!digest) {
    return flow::OpenResult::NeedsPort;
  }
  const flow::OpenResult result = verified_flows_.record_request(context, *digest);
  // A block without a probation would serve the VM's other UDP too, and without the agent.
  if (result == flow::OpenResult::Opened && !pool_status_.lacks_ready_blocks) {
    planner_.record_shortage(parsed.protocol, host_.current_time);
    request_evaluation();
  }
  return result;
}

bool Vm::permit_eviction(IpProtocol protocol) {
  const bool was_permitted = get_state().may_evict_idle_flows;
  is_out_of_ports_ |= protocol != IpProtocol::Tcp && has_guest_;
  update_eviction_flag();
  return get_state().may_evict_idle_flows != was_permitted;
}

void Vm::translate_outbound_error(Packet& packet, const ParsedPacket& parsed) {
  ParsedPacket quoted;
  if (const ParseStatus status = parse_quoted_packet(packet.get_bytes(), parsed, quoted);
      status != ParseStatus::Ok) {
    ++host_.counters.parse_failures[status];
    return;
  }
  // The quoted packet travelled in the opposite direction.
  flow::Context context = tables_.make_context();
  context.key = make_key(flow::Direction::Inbound, quoted);
  // A VM that routes an additional prefix reports errors from its own address.
  const bool is_from_vm = parsed.source.address == quoted.destination.address ||
                          parsed.source.address == config_.address;
  if (quoted.kind == PacketKind::EchoRequest || !is_from_vm ||
      !flow::find_flow<kOutbound>(context, get_state())) {
    host_.count_drop(DropReason::NoFlow);
    return;
  }
  rewrite_icmp_error(packet.get_bytes(), parsed, quoted, EndpointRole::Source,
                     get_translated_endpoint(kOutbound, context.flow),
                     flow::get_tcp_shift(context.flow));
  finish_outbound(context, packet);
}

void Vm::translate_outbound_fragment(const Packet& fragment) {
  std::vector<std::uint8_t> datagram = host_.reassemble_datagram(
      host_.outbound_fragments, config_.id.get_value() << 4 | get_state().guest_epoch, fragment);
  Packet packet = make_packet(datagram);
  if (ParsedPacket parsed;
      !datagram.empty() && host_.parse_packet(packet, parsed) == ParseStatus::Ok) {
    translate_outbound(packet, parsed, false);
  }
  if (packet.should_forward) {
    // The VM knows of a smaller path MTU. finish_outbound has counted a larger datagram.
    fragmented_count_ += packet.length <= host_.options.vm_mtu;
    host_.sink.send_to_border(packet.lease_id, packet.get_bytes());
  }
}

void Vm::finish_outbound(const flow::Context& context, Packet& packet) {
  packet.should_forward = true;
  packet.lease_id = LeaseId(context.flow.lease_id);
  ++host_.counters.outbound_packets;
  host_.counters.outbound_bytes += packet.length;
  flow::count_traffic(get_state(), kOutbound, 0, 1, packet.length);
  const flow::IdentificationPlan plan =
      flow::plan_identification(LinearPacket(packet), get_state(), /*can_split_segments=*/true);
  if (plan == flow::IdentificationPlan::Keep) [[likely]] {
    return;
  }
  auto& ip = view_header<Ipv4Header>(packet.data);
  const flow::Identification identification =
      flow::choose_identification(context, get_state(), ip.identification.get());
  rewrite_identification(ip, identification.value);
  if (ip.protocol == IpProtocol::Tcp && planner_.record_fragmentable_segment()) {
    request_evaluation();
  }
  if (packet.length > std::min(host_.options.tunnel_mtu, host_.options.vm_mtu)) {
    ++fragmented_count_;
  }
  if (plan == flow::IdentificationPlan::ReplaceWithChecksum &&
      omits_udp_checksum(packet.get_bytes())) {
    fill_transport_checksum(packet.get_bytes());
  }
  if (packet.length > host_.options.tunnel_mtu) {
    packet.should_forward = false;
    LeaseId lease_id = packet.lease_id;
    fragment_packet(packet.get_bytes(), host_.options.tunnel_mtu, [&](auto fragment) {
      host_.sink.send_fragment_to_border(
          packet.lease_id, std::exchange(lease_id, LeaseId(identification.lease_id)), fragment);
    });
  }
}

void Vm::reject_protocol(const Packet& packet, const ParsedPacket& parsed) {
  if (flow::owns_address(get_state(), parsed.source.address.get_value()) && !parsed.is_fragment &&
      is_answerable(parsed.destination.address.get_value())) {
    send_error(packet, {.code = kIcmpProtocolUnreachable});
  }
}

void Vm::send_error(const Packet& packet, IcmpErrorFields fields) {
  fields.source = ports_.find_public_address().value_or(kDummyAddress);
  send_error_to_vm(host_.sink, config_.port_handle, packet.get_bytes(), fields);
}

void Vm::refuse_packet(std::span<const std::uint8_t> packet, const ParsedPacket& parsed,
                       RefusalReason reason) {
  flow::Context context = tables_.make_context();
  context.key = make_key(kOutbound, parsed);
  flow::count_refusal(context, get_state(), reason);
  reject_vm_packet(host_.sink, config_.port_handle, packet, parsed);
}

void Vm::queue_packet(const Packet& packet, const ParsedPacket& parsed, bool needs_space) {
  if (!needs_space) {
    planner_.record_shortage(parsed.protocol, host_.current_time);
  }
  request_evaluation();
  const std::uint32_t cost = get_queue_cost(packet.length);
  // A VM may queue as much as remains free, so one VM never fills the queue.
  if (host_.pending_cost + pending_cost_ + cost > host_.options.max_pending_packets) {
    permit_eviction(parsed.protocol);
    refuse_packet(packet.get_bytes(), parsed, RefusalReason::PendingQueueFull);
    return;
  }
  pending_packets_.push_back({host_.current_time + host_.options.pending_timeout,
                              parsed,
                              needs_space,
                              {packet.data, packet.data + packet.length}});
  host_.pending_cost += cost;
  pending_cost_ += cost;
  ++host_.counters.queued_packets;
}

void Vm::flush_pending_packets() {
  for (PendingPacket& pending : pending_packets_) {
    pending.deadline = host_.current_time;
  }
  process_pending_packets(true);
}

void Vm::process_pending_packets(bool should_retry) {
  pending_packets_.remove_if([&](PendingPacket& pending) {
    Outcome outcome = pending.needs_space ? Outcome::NeedsSpace : Outcome::NeedsPort;
    const auto retry_packet = [&] {
      Packet packet = make_packet(pending.bytes);
      outcome = process_outbound(packet, pending.parsed, false);
      if (packet.should_forward) {
        host_.sink.send_to_border(packet.lease_id, pending.bytes);
      }
    };
    // A later packet of the socket may have opened the flow, which a refusal would end.
    if (should_retry || (find_obstacle(pending) && has_flow(pending.parsed))) {
      retry_packet();
    }
    if (outcome == Outcome::NeedsPort && find_obstacle(pending) &&
        permit_eviction(pending.parsed.protocol)) {
      should_retry = true;
      retry_packet();
    }
    if (outcome == Outcome::NeedsPort || outcome == Outcome::NeedsSpace) {
      pending.needs_space = outcome == Outcome::NeedsSpace;
      const std::optional<RefusalReason> obstacle = find_obstacle(pending);
      if (!obstacle) {
        return false;
      }
      const bool is_held =
          *obstacle == RefusalReason::PoolExhausted && is_held_destination(pending.parsed);
      refuse_packet(pending.bytes, pending.parsed, is_held ? RefusalReason::StreamHold : *obstacle);
    }
    const std::uint32_t cost = get_queue_cost(pending.bytes.size());
    host_.pending_cost -= cost;
    pending_cost_ -= cost;
    return true;
  });
}

bool Vm::has_flow(const ParsedPacket& parsed) const {
  flow::Context context = tables_.make_context();
  context.key = make_key(kOutbound, parsed);
  return flow::find_flow<kOutbound>(context, get_state());
}

std::optional<RefusalReason> Vm::find_obstacle(const PendingPacket& pending) const {
  if (!has_guest_ || host_.current_time >= pending.deadline) {
    return pending.needs_space ? RefusalReason::FlowTableFull : RefusalReason::GrantTimeout;
  }
  const std::uint32_t active_count = ports_.get_active_count();
  if (pending.needs_space || tables_.is_creating()) {
    return std::nullopt;
  }
  if (gateway_.max_ports_per_vm != 0 &&
      flow::get_port_count(get_state(), pending.parsed.protocol) >=
          std::uint64_t{gateway_.max_ports_per_vm} + count_unavailable_ports()) {
    return RefusalReason::VmPortLimit;
  }
  const bool is_datagram = pending.parsed.protocol != IpProtocol::Tcp;
  const std::uint32_t usable_count = active_count - is_datagram * ports_.get_probation_count();
  if (ports_.get_open_count() < std::min(usable_count, get_block_limit())) {
    return std::nullopt;
  }
  if (is_datagram && pool_status_.lacks_ready_blocks && ports_.get_probation_count() != 0) {
    return RefusalReason::BlockProbation;
  }
  if (!host_.is_control_plane_reachable) {
    return RefusalReason::ControlPlaneDown;
  }
  if (pool_status_.is_grant_denied || active_count >= get_block_limit()) {
    return RefusalReason::PoolExhausted;
  }
  return std::nullopt;
}

}  // namespace blocknat::nat
