#include "sim/standin/traffic/binding_checker.h"

#include <algorithm>
#include <bit>
#include <boost/describe/enum_to_string.hpp>

#include "sim/standin/scenario/sampling.h"
#include "sim/standin/traffic/tcp_clocks.h"

namespace blocknat::sim {
namespace {

/// The longest interval between two SYNs of one connection.
constexpr Tick kMaxSynInterval = 4000;
/// A VM may reuse its tuple this long after the answer to its DNS query.
constexpr Tick kAnsweredQueryHold = 500;
/// A VM may evict its UDP or ICMP flow after this idle time, if the flow had no reply or lasted at
/// most kMaxEvictedFlowLength.
constexpr Tick kMinEvictionAge = 30'000;
constexpr Tick kMaxEvictedFlowLength = 2000;

std::array<Tick, 4> list_idle_timeouts(const proto::Gateway& gateway) {
  return {to_ticks(gateway.tcp_established_timeout_ms() * 1ms),
          to_ticks(gateway.udp_timeout_ms() * 1ms), to_ticks(gateway.icmp_timeout_ms() * 1ms),
          to_ticks(gateway.udp_timeout_ms() * 1ms)};
}

int compute_block_shift(const Scenario& scenario) {
  std::uint32_t block_sizes = 0;
  for (const TenantGroup& group : scenario.groups) {
    block_sizes |= group.gateway_settings.block_size();
  }
  return std::countr_zero(block_sizes);
}

std::uint8_t hash_timestamp_shift(const Packet& packet) {
  if (!packet.has_timestamps) {
    return 0;
  }
  const SocketKey key{packet.tag.vm, *find_server_rank(packet.destination, packet.protocol),
                      packet.tag.private_port};
  return mix_bits(packet.timestamp - get_timestamp(key, packet.tag.observation));
}

/// Returns, for each gateway, when the first of its VMs is deleted or has an outage.
std::vector<Tick> list_probation_ticks(const Plan& plan) {
  std::vector<Tick> ticks(plan.gateways.size(), kNever);
  for (std::uint32_t vm = 0; vm < plan.vms.size(); ++vm) {
    Tick& tick = ticks[plan.vms[vm].gateway];
    tick = std::min(tick, plan.vms[vm].deletion_tick);
    for (const HostOutage& outage : plan.get_outages(vm)) {
      tick = std::min(tick, outage.start_tick);
    }
  }
  return ticks;
}

/// An evacuated VM may take over its former blocks for TCP, DNS and ping (docs/zones.md).
bool is_same_guest(const Plan& plan, std::uint32_t first_vm, std::uint32_t second_vm) {
  return plan.get_name_index(first_vm) == plan.get_name_index(second_vm);
}

bool have_common_host(const Plan& plan, std::uint32_t first_vm, std::uint32_t second_vm) {
  const std::vector<std::uint32_t> hosts = plan.list_hosts(first_vm);
  return std::ranges::find_first_of(hosts, plan.list_hosts(second_vm)) != hosts.end();
}

}  // namespace

double estimate_binding_count(const Plan& plan) {
  double count = 0;
  for (const TrafficClass& traffic_class : plan.scenario.classes) {
    const proto::Gateway& gateway =
        plan.scenario.groups[traffic_class.group_index].gateway_settings;
    Duration retention =
        (gateway.reuse_delay_ms() + kSweepPeriod) * 1ms + traffic_class.reply_delay;
    if (traffic_class.close_mode == CloseMode::Abandon) {
      retention += list_idle_timeouts(gateway)[static_cast<int>(traffic_class.protocol)] * 1ms;
    }
    const double lifetime =
        LifetimeDistribution(traffic_class).compute_truncated_mean(plan.get_end_time()) +
        traffic_class.unanswered_fraction * 11;
    count += traffic_class.rate *
             std::min(lifetime + to_seconds(retention), to_seconds(plan.get_end_time()));
  }
  return count;
}

BindingChecker::BindingChecker(const Plan& plan, std::size_t capacity, Tick clock_tolerance,
                               TrafficStatistics& statistics)
    : plan_(plan),
      clock_tolerance_(clock_tolerance),
      probation_ticks_(list_probation_ticks(plan)),
      statistics_(statistics),
      bindings_(capacity),
      block_shift_(compute_block_shift(plan.scenario)),
      block_uses_(plan.initial_gateway_by_address.size() << (16 - block_shift_)) {
  for (const TenantGroup& group : plan.scenario.groups) {
    const proto::Gateway& gateway = group.gateway_settings;
    timeouts_by_group_.push_back({to_ticks(gateway.reuse_delay_ms() * 1ms),
                                  std::min(gateway.tcp_transitory_timeout_ms(), kMaxSynInterval),
                                  list_idle_timeouts(gateway), gateway.block_size()});
  }
}

void BindingChecker::prefetch_binding(const Packet& packet) const {
  bindings_.prefetch_entry(make_tuple_key(packet));
  if (packet.tag.vm < plan_.vms.size()) {
    __builtin_prefetch(&plan_.vms[packet.tag.vm]);
  }
  const std::size_t block_index = pack_public_endpoint(packet.source) >> block_shift_;
  if ((packet.tag.flags & FlowTag::kOpening) != 0 && block_index < block_uses_.size()) {
    __builtin_prefetch(&block_uses_[block_index], 1);
  }
}

bool BindingChecker::check_packet(const Packet& packet, Tick current_tick) {
  if (packet.kind == PacketKind::Rejection &&
      get_public_address_index(packet.source.address) < plan_.initial_gateway_by_address.size()) {
    ++statistics_.events.server_rejections;
    record_rejection(packet);
    return false;
  }
  if (packet.kind != PacketKind::Tagged || !has_valid_endpoints(packet) ||
      !has_valid_tag(packet, current_tick)) {
    statistics_.violations.add_violation(&ViolationCounts::corrupt_packets, current_tick, [&] {
      return "a server received " + describe_packet(packet);
    });
    return false;
  }
  Binding* binding = bindings_.insert_entry(make_tuple_key(packet));
  if (binding == nullptr) {
    ++statistics_.events.table_overflows;
    return true;
  }
  const FlowTag& tag = packet.tag;
  const bool is_new = binding->expiry_tick == 0;
  const bool is_same_socket = binding->vm == tag.vm && binding->private_port == tag.private_port;
  if (is_new || !is_same_socket || static_cast<std::int32_t>(tag.serial - binding->serial) > 0) {
    Binding successor{
        .key = binding->key, .vm = tag.vm, .serial = tag.serial, .private_port = tag.private_port};
    successor.start_tick = current_tick;
    update_binding(successor, packet);
    if (successor.expiry_tick <= current_tick + clock_tolerance_ ||
        (!is_new && !is_same_socket && is_overtaken(*binding, successor, packet, current_tick))) {
      ++statistics_.events.expired_packets;
      return true;
    }
    if (!is_new && !is_same_socket) {
      check_takeover(*binding, packet, current_tick);
    }
    check_block_use(packet, current_tick);
    *binding = successor;
  } else if (binding->serial == tag.serial && binding->state != BindingState::Closed) {
    if (!check_segment_numbers(*binding, packet, current_tick)) {
      return false;
    }
    update_binding(*binding, packet);
  }
  return true;
}

/// The NAT moves a SYN to another port if its answer may belong to a live connection, and resets
/// the server's end of the abandoned handshake.
void BindingChecker::record_rejection(const Packet& packet) {
  Binding* const binding =
      (packet.tcp_flags & kRst) != 0 ? bindings_.find_entry(make_tuple_key(packet)) : nullptr;
  if (binding != nullptr && binding->state == BindingState::Opening &&
      packet.sequence == binding->sequence + 1) {
    binding->state = BindingState::Retrying;
    binding->expiry_tick = binding->send_tick + get_timeouts(binding->vm).reuse_delay + 1;
  }
}

bool BindingChecker::has_valid_endpoints(const Packet& packet) const {
  return get_public_address_index(packet.source.address) <
             plan_.initial_gateway_by_address.size() &&
         packet.source.port >= 1024 && find_server_rank(packet.destination, packet.protocol);
}

/// Also requires the source to be a public address of the sender's own gateway.
bool BindingChecker::has_valid_tag(const Packet& packet, Tick current_tick) const {
  const FlowTag& tag = packet.tag;
  return tag.vm < plan_.vms.size() && (tag.flags & FlowTag::kInbound) == 0 &&
         (tag.class_index < plan_.scenario.classes.size() ||
          (tag.class_index == kProbeClassIndex && packet.protocol == Protocol::Udp)) &&
         plan_.has_owned_address(plan_.vms[tag.vm].gateway,
                                 get_public_address_index(packet.source.address),
                                 current_tick + clock_tolerance_);
}

Tick BindingChecker::get_idle_timeout(const Binding& binding, Protocol protocol) const {
  const Timeouts& timeouts = get_timeouts(binding.vm);
  return protocol == Protocol::Tcp && binding.state == BindingState::Opening
             ? timeouts.opening_timeout
             : timeouts.idle_timeout_by_protocol[static_cast<int>(protocol)];
}

/// Returns the earliest tick at which the VM's other sockets may take the tuple of its live flow.
Tick BindingChecker::get_own_reuse_tick(const Binding& binding, Protocol protocol) const {
  if (binding.state == BindingState::Answered) {
    // During a probation the NAT matches each answer to its query, and reuses the tuple at once.
    const bool may_be_verified =
        binding.answer_tick >= probation_ticks_[plan_.vms[binding.vm].gateway];
    return binding.answer_tick + (may_be_verified ? 0 : kAnsweredQueryHold);
  }
  // The NAT saw the first packet before the server did, and the last one after the VM sent it.
  const bool is_evictable =
      protocol != Protocol::Tcp &&
      (binding.state == BindingState::Opening ||
       binding.send_tick <= binding.start_tick + kMaxEvictedFlowLength + clock_tolerance_);
  return is_evictable ? binding.send_tick + kMinEvictionAge : kNever;
}

/// Returns true if `packet`, which alone makes up `flow`, can belong to an earlier flow of the VM
/// than `binding`: it was delayed or closes its flow, and that flow can have ended before the NAT
/// bound the other. Send times alone do not order the two, because a first packet may wait in the
/// NAT.
bool BindingChecker::is_overtaken(const Binding& binding, const Binding& flow, const Packet& packet,
                                  Tick current_tick) const {
  const FlowTag& tag = packet.tag;
  if (binding.vm != tag.vm ||
      ((tag.flags & FlowTag::kClosing) == 0 && tag.observation >= binding.send_tick)) {
    return false;
  }
  const bool is_tcp = packet.protocol == Protocol::Tcp;
  // The VM sends a segment after its SYN only once the NAT has bound the flow.
  const bool has_handshake = is_tcp && (binding.state == BindingState::Established ||
                                        binding.state == BindingState::Closed);
  const Tick latest_bind_tick = has_handshake ? binding.send_tick : current_tick + clock_tolerance_;
  Tick end_tick = get_earliest_end_tick(flow);
  // A reset may end a handshake at any time. Such a flow is checked at its next segment.
  if ((is_tcp && (tag.flags & FlowTag::kOpening) != 0) ||
      plan_.is_flow_exempt(tag.vm, get_public_address_index(packet.source.address), tag.observation,
                           current_tick + clock_tolerance_)) {
    end_tick = flow.send_tick;
  } else {
    end_tick = std::min(end_tick, get_own_reuse_tick(flow, packet.protocol));
  }
  return end_tick <= latest_bind_tick;
}

void BindingChecker::check_takeover(const Binding& previous, const Packet& packet,
                                    Tick current_tick) {
  const Tick latest_tick = current_tick + clock_tolerance_;
  const bool may_be_aborted =
      plan_.is_flow_exempt(previous.vm, get_public_address_index(packet.source.address),
                           previous.send_tick, latest_tick);
  // S10: an aborted UDP or ICMP flow is held for the rest of its timeout as well.
  Tick end_tick = may_be_aborted && packet.protocol == Protocol::Tcp
                      ? previous.send_tick
                      : get_earliest_end_tick(previous);
  if (previous.vm == packet.tag.vm) {
    end_tick = std::min(end_tick, get_own_reuse_tick(previous, packet.protocol));
  }
  const auto describe = [&] {
    return fmt::format(
        "{}, sent from host={} at {} ms, took the tuple of host={} vm={} port={} serial={} "
        "state={}, which last sent at {} ms and ends at {} ms or later",
        describe_packet(packet), plan_.vms[packet.tag.vm].host, packet.tag.observation,
        plan_.vms[previous.vm].host, previous.vm, previous.private_port, previous.serial,
        boost::describe::enum_to_string(previous.state, ""), previous.send_tick, end_tick);
  };
  if (latest_tick < end_tick && !may_be_aborted) {
    statistics_.violations.add_violation(&ViolationCounts::double_bound, current_tick, describe);
  } else if (previous.vm != packet.tag.vm &&
             (packet.protocol == Protocol::Udp ||
              !is_same_guest(plan_, previous.vm, packet.tag.vm)) &&
             latest_tick < end_tick + get_timeouts(previous.vm).reuse_delay) {
    statistics_.violations.add_violation(&ViolationCounts::early_reuse, current_tick, describe);
  }
}

/// Returns false if a server's TCP would discard `segment`, which belongs to the flow of `binding`.
bool BindingChecker::check_segment_numbers(const Binding& binding, const Packet& segment,
                                           Tick current_tick) {
  // The NAT may take each SYN for a new flow, and choose new offsets.
  if (segment.protocol != Protocol::Tcp || (segment.tag.flags & FlowTag::kOpening) != 0 ||
      (is_in_window(segment.sequence, binding.sequence) &&
       hash_timestamp_shift(segment) == binding.timestamp_shift_hash)) {
    return true;
  }
  statistics_.violations.add_violation(&ViolationCounts::corrupt_packets, current_tick, [&] {
    return fmt::format(
        "{} with sequence={} timestamp={} is not shifted like its predecessor with sequence={}",
        describe_packet(segment), segment.sequence, segment.timestamp, binding.sequence);
  });
  return false;
}

std::size_t BindingChecker::get_block_index(const Packet& packet) const {
  return (pack_public_endpoint(packet.source) & -get_timeouts(packet.tag.vm).block_size) >>
         block_shift_;
}

/// S6 and S7: a block reaches another host no sooner than the reuse delay after its last flow.
void BindingChecker::check_block_use(const Packet& packet, Tick current_tick) {
  BlockUse& use = block_uses_[get_block_index(packet)];
  const std::uint32_t host = plan_.vms[packet.tag.vm].host;
  const std::uint32_t previous_host = plan_.vms[use.vm].host;
  // A block follows a VM that migrates, and may pass to another VM of either host.
  if (previous_host != host && current_tick + clock_tolerance_ < use.release_tick &&
      !have_common_host(plan_, use.vm, packet.tag.vm) &&
      !is_same_guest(plan_, use.vm, packet.tag.vm)) {
    statistics_.violations.add_violation(&ViolationCounts::early_reuse, current_tick, [&] {
      return fmt::format(
          "{}, sent from host={} at {} ms, uses a block that host={} must hold until {} ms",
          describe_packet(packet), host, packet.tag.observation, previous_host, use.release_tick);
    });
  }
  use = {packet.tag.vm, packet.tag.observation + get_timeouts(packet.tag.vm).reuse_delay};
}

void BindingChecker::update_binding(Binding& binding, const Packet& packet) const {
  const FlowTag& tag = packet.tag;
  const Tick hold = get_timeouts(binding.vm).reuse_delay + 1;
  const bool is_opening = (tag.flags & FlowTag::kOpening) != 0;
  if (is_opening && binding.state == BindingState::Established &&
      packet.protocol == Protocol::Tcp) {
    return;  // A later segment has overtaken this one.
  }
  binding.send_tick = std::max(binding.send_tick, tag.observation);
  if ((packet.tcp_flags & (kFin | kRst)) != 0 || (tag.flags & FlowTag::kClosing) != 0) {
    binding.state = is_opening ? BindingState::Retrying : BindingState::Closed;
    binding.expiry_tick = binding.send_tick + hold;
    return;
  }
  if (!is_opening) {
    binding.state = BindingState::Established;
  } else if (binding.state == BindingState::Retrying) {
    binding.state = BindingState::Opening;
  }
  if (packet.protocol == Protocol::Tcp) {
    binding.sequence = packet.sequence;
    binding.timestamp_shift_hash = hash_timestamp_shift(packet);
  } else if (packet.protocol == Protocol::Dns && (tag.flags & FlowTag::kIgnore) == 0) {
    binding.state = BindingState::Answered;
    binding.answer_tick =
        binding.send_tick + to_ticks(plan_.scenario.classes[tag.class_index].reply_delay);
  }
  const Tick idle_end_tick = binding.send_tick + get_idle_timeout(binding, packet.protocol);
  // The closing packet may pass the NAT and then be lost, so the server cannot wait to see it.
  binding.expiry_tick = hold + ((tag.flags & FlowTag::kWillClose) != 0
                                    ? std::clamp(tag.close_tick, binding.send_tick, idle_end_tick)
                                    : idle_end_tick);
}

}  // namespace blocknat::sim
