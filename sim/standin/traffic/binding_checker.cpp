#include "sim/standin/traffic/binding_checker.h"

#include <algorithm>
#include <bit>
#include <boost/describe/enum_to_string.hpp>

#include "sim/standin/scenario/sampling.h"
#include "sim/standin/traffic/address_plan.h"

namespace blocknat::sim {
namespace {

constexpr Tick kTimeWaitTicks = 60'000;
/// The longest interval between two SYNs of one connection.
constexpr Tick kMaxSynInterval = 4000;
/// The time in which the whole table is swept once.
constexpr Tick kSweepPeriod = 10'000;

std::uint64_t make_binding_key(const Packet& packet) {
  return std::uint64_t{pack_public_endpoint(packet.source)} << 32 |
         find_server_rank(packet.destination, packet.protocol).value_or(0) << 2 |
         (static_cast<std::uint64_t>(packet.protocol) + 1);
}

std::array<Tick, 3> list_idle_timeouts(const proto::Gateway& gateway) {
  return {to_ticks(gateway.tcp_established_timeout_ms() * 1ms),
          to_ticks(gateway.udp_timeout_ms() * 1ms), to_ticks(gateway.icmp_timeout_ms() * 1ms)};
}

int compute_block_shift(const Scenario& scenario) {
  std::uint32_t block_sizes = 0;
  for (const TenantGroup& group : scenario.groups) {
    block_sizes |= group.gateway_settings.block_size();
  }
  return std::countr_zero(block_sizes);
}

bool is_closed(const Binding& binding) {
  return binding.state == BindingState::Closed || binding.state == BindingState::TimeWait;
}

/// RFC 1122 4.2.2.13: TIME_WAIT accepts a SYN only above the old connection's sequence numbers.
bool conflicts_with_time_wait(const Binding& binding, const Packet& packet, Tick current_tick) {
  return binding.state == BindingState::TimeWait &&
         current_tick < binding.send_tick + kTimeWaitTicks &&
         static_cast<std::int32_t>(packet.sequence - binding.fin_sequence) <= 0;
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
    } else if (traffic_class.close_mode == CloseMode::ServerFin) {
      retention = std::max<Duration>(retention, (kTimeWaitTicks + kSweepPeriod) * 1ms);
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
  bindings_.prefetch_binding(make_binding_key(packet));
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
    return false;
  }
  if (packet.kind != PacketKind::Tagged || !has_valid_endpoints(packet) ||
      !has_valid_tag(packet, current_tick)) {
    statistics_.violations.add_violation(&ViolationCounts::corrupt_packets, current_tick, [&] {
      return "a server received " + describe_packet(packet);
    });
    return false;
  }
  Binding* binding = bindings_.insert_binding(make_binding_key(packet));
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
    update_binding(successor, packet);
    if (successor.expiry_tick <= current_tick + clock_tolerance_) {
      ++statistics_.events.expired_packets;
      return true;
    }
    if (!is_new && !is_same_socket) {
      check_takeover(*binding, packet, current_tick);
    }
    check_block_use(packet, current_tick);
    if (conflicts_with_time_wait(*binding, packet, current_tick)) {
      ++statistics_.events.time_wait_conflicts;
      return false;
    }
    *binding = successor;
  } else if (binding->serial == tag.serial && !is_closed(*binding)) {
    update_binding(*binding, packet);
  }
  return true;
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
         (tag.class_index < plan_.scenario.classes.size() || tag.class_index == kProbeClassIndex) &&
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

void BindingChecker::check_takeover(const Binding& previous, const Packet& packet,
                                    Tick current_tick) {
  const Tick latest_tick = current_tick + clock_tolerance_;
  const bool may_be_aborted =
      plan_.is_flow_exempt(previous.vm, get_public_address_index(packet.source.address),
                           previous.send_tick, latest_tick);
  // S10: an aborted UDP or ICMP flow is held for the rest of its timeout as well.
  const Tick end_tick = is_closed(previous) || (may_be_aborted && packet.protocol == Protocol::Tcp)
                            ? previous.send_tick
                            : previous.earliest_end_tick;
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
             latest_tick < end_tick + get_timeouts(previous.vm).reuse_delay) {
    statistics_.violations.add_violation(&ViolationCounts::early_reuse, current_tick, describe);
  }
}

std::size_t BindingChecker::get_block_index(const Packet& packet) const {
  return (pack_public_endpoint(packet.source) & -get_timeouts(packet.tag.vm).block_size) >>
         block_shift_;
}

/// S6 and S7: a block reaches another host no sooner than the reuse delay after its last flow.
void BindingChecker::check_block_use(const Packet& packet, Tick current_tick) {
  BlockUse& use = block_uses_[get_block_index(packet)];
  const std::uint32_t host = plan_.vms[packet.tag.vm].host;
  if (use.host != host && current_tick + clock_tolerance_ < use.release_tick) {
    statistics_.violations.add_violation(&ViolationCounts::early_reuse, current_tick, [&] {
      return fmt::format(
          "{}, sent from host={} at {} ms, uses a block that host={} must hold until {} ms",
          describe_packet(packet), host, packet.tag.observation, use.host, use.release_tick);
    });
  }
  use = {host, packet.tag.observation + get_timeouts(packet.tag.vm).reuse_delay};
}

void BindingChecker::update_binding(Binding& binding, const Packet& packet) const {
  const FlowTag& tag = packet.tag;
  const Tick hold = get_timeouts(binding.vm).reuse_delay + 1;
  binding.send_tick = std::max(binding.send_tick, tag.observation);
  if ((packet.tcp_flags & (kFin | kRst)) != 0) {
    const bool has_server_closed = (tag.flags & FlowTag::kServerClose) != 0;
    binding.state = has_server_closed ? BindingState::TimeWait : BindingState::Closed;
    binding.fin_sequence = packet.sequence;
    binding.expiry_tick =
        binding.send_tick + std::max(hold, has_server_closed ? kTimeWaitTicks : 0);
    return;
  }
  if ((tag.flags & FlowTag::kOpening) == 0) {
    binding.state = BindingState::Established;
  }
  const Tick idle_end_tick = binding.send_tick + get_idle_timeout(binding, packet.protocol);
  // The closing packet may pass the NAT and then be lost, so the server cannot wait to see it.
  binding.earliest_end_tick = (tag.flags & FlowTag::kWillClose) != 0
                                  ? std::clamp(tag.close_tick, binding.send_tick, idle_end_tick)
                                  : idle_end_tick;
  binding.expiry_tick = binding.earliest_end_tick + hold;
}

void BindingChecker::remove_expired(Tick current_tick) {
  // After a stall, the sweep resumes at its usual pace instead of causing another stall.
  const Tick elapsed = std::min<Tick>(current_tick - std::exchange(sweep_tick_, current_tick), 4);
  bindings_.remove_expired(current_tick, elapsed * (bindings_.get_capacity() / kSweepPeriod + 1));
}

}  // namespace blocknat::sim
