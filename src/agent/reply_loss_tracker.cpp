#include "agent/reply_loss_tracker.h"

#include <algorithm>
#include <utility>

namespace blocknat::agent {
namespace {

/// Each heartbeat renews the refusals, so they do not outlast the agent for long.
constexpr Duration kIsolationLifetime = 2500ms;

std::uint64_t count_replies(nat::Translator& translator) {
  std::uint64_t reply_count = 0;
  translator.update_limits([&](const flow::VmState& state, flow::VmLimits& /*limits*/) {
    for (const flow::TrafficCounters& lane : state.traffic) {
      reply_count += flow::load_shared(lane.packets[static_cast<int>(flow::Direction::Inbound)]);
    }
  });
  return reply_count;
}

}  // namespace

void ReplyLossTracker::handle_heartbeat(HostId host_id, const proto::HostConfig& config,
                                        std::uint64_t reply_count, MonotonicTime current_time) {
  check_unrouted_leases(current_time);
  const std::vector<Ipv4Address> addresses = select_probed_addresses(current_time);
  AddressMonitor::Heartbeat heartbeat{.host_id = host_id,
                                      .addresses = addresses,
                                      .reuse_delay = Duration::max(),
                                      .can_probe = borders_.can_probe_addresses(),
                                      .reply_count = reply_count,
                                      .are_uplinks_idle = borders_.are_uplinks_idle()};
  for (const proto::GatewayConfig& gateway : config.gateways()) {
    heartbeat.reuse_delay =
        std::min<Duration>({heartbeat.reuse_delay, gateway.gateway().reuse_delay_ms() * 1ms,
                            gateway.gateway().tcp_established_timeout_ms() * 1ms});
  }
  const AddressMonitor::Actions actions = addresses_.handle_heartbeat(heartbeat, current_time);
  for (const auto& [address, is_reachable] : actions.verdicts) {
    translator_.set_address_reachable(address, is_reachable, current_time);
  }
  for (const tunnel::AddressProbe& probe : actions.probes) {
    borders_.send_address_probe(probe);
  }
  if (addresses_.is_filtered()) {
    translator_.record_inbound_loss(AddressMonitor::kMaxProbeInterval, current_time);
  }
  check_reply_paths(host_id, heartbeat.reuse_delay, current_time);
  isolation_.record_reply_count(count_replies(translator_), current_time);
  update_isolation(current_time);
}

void ReplyLossTracker::update_isolation(MonotonicTime current_time) {
  isolation_.record_paths({.border_count = borders_.get_border_count(),
                           .forwarding_border_count = borders_.count_forwarding_borders(),
                           .are_addresses_unreachable = addresses_.are_all_unreachable()},
                          current_time);
  // Without a lease, the refusal has a more specific reason.
  const bool is_isolated = isolation_.is_isolated(current_time) && !leases_.get_leases().empty();
  if (std::exchange(is_isolated_, is_isolated) || is_isolated) {
    const std::uint64_t end_ns =
        is_isolated ? (current_time + kIsolationLifetime).time_since_epoch().count() : 0;
    translator_.update_limits([=](const flow::VmState& /*state*/, flow::VmLimits& limits) {
      flow::store_shared(limits.isolation_end_ns, end_ns);
    });
  }
}

void ReplyLossTracker::handle_stall(Duration duration) {
  translator_.postpone_expiry(duration);
  // Short stalls recur on a busy host, and must not end its refusals.
  if (!is_isolated_) {
    isolation_.handle_stall();
  }
}

void ReplyLossTracker::check_reply_paths(HostId host_id, Duration reuse_delay,
                                         MonotonicTime current_time) {
  const ReplyPathMonitor::Actions actions = reply_paths_.handle_heartbeat(
      {.host_id = host_id,
       .address = borders_.is_congested() ? std::nullopt : addresses_.find_reachable_address(),
       .can_probe = !addresses_.is_unverified(),
       .reuse_delay = reuse_delay,
       .border_count = borders_.get_border_count(),
       .failure_time = borders_.find_failure_time(),
       .failure_count = borders_.get_failure_count(),
       .are_uplinks_idle = borders_.are_uplinks_idle(),
       .suspects_uplink_outage = borders_.suspects_uplink_outage()},
      current_time);
  for (const tunnel::AddressProbe& probe : actions.probes) {
    borders_.send_address_probe(probe);
  }
  if (actions.loss_duration > 0s) {
    translator_.record_inbound_loss(actions.loss_duration, current_time);
  }
}

bool ReplyLossTracker::handle_probe_answer(Ipv4Address source, const tunnel::AddressProbe& probe,
                                           MonotonicTime current_time) {
  reply_paths_.handle_answer(probe);
  const bool had_answer = addresses_.has_answer();
  if (!addresses_.handle_answer(probe)) {
    return false;
  }
  borders_.record_router_use(source);
  translator_.set_address_reachable(probe.public_address, /*is_reachable=*/true, current_time);
  if (is_isolated_) {
    update_isolation(current_time);
  }
  return !had_answer;
}

void ReplyLossTracker::handle_border_change(MonotonicTime current_time) {
  const bool was_reachable =
      std::exchange(are_borders_reachable_, borders_.count_forwarding_borders() > 0);
  if (was_reachable && !are_borders_reachable_) {
    // The outage began before it was detected. The limit applies to a host that held no lease, and
    // so sent no probes.
    constexpr Duration kMaxDetectionDelay = 20s;
    const MonotonicTime last_reply_time = borders_.get_last_reply_time().value_or(current_time);
    translator_.postpone_expiry(std::min(current_time - last_reply_time, kMaxDetectionDelay));
  }
  translator_.set_borders_reachable(are_borders_reachable_, current_time);
  update_isolation(current_time);
}

void ReplyLossTracker::handle_tunnel_loss(Duration duration,
                                          const std::optional<LimitedPorts>& ports,
                                          MonotonicTime current_time) {
  if (!ports) {
    translator_.record_inbound_loss(duration, current_time);
    return;
  }
  for (const auto& [target, port] : *ports) {
    if (target.protocol == IpProtocol::Tcp) {
      continue;
    }
    if (port == FloodLimit::kAllPorts) {
      translator_.record_inbound_loss(duration, current_time, target.public_address);
    } else {
      translator_.record_port_loss(duration, current_time, {target.public_address, port});
    }
  }
}

void ReplyLossTracker::check_unrouted_leases(MonotonicTime current_time) {
  const tunnel::LogPosition routed_revision = borders_.get_routed_revision();
  const Duration interval = current_time - std::exchange(heartbeat_time_, current_time);
  const std::set<LeaseId> previous_ids = std::exchange(unrouted_lease_ids_, {});
  if (routed_revision >= leases_.get_newest_revision()) {
    return;
  }
  for (const auto& [lease_id, held] : leases_.get_leases()) {
    if (routed_revision >= held.revision) {
      continue;
    }
    if (routed_revision != tunnel::LogPosition{}) {
      unrouted_lease_ids_.insert(unrouted_lease_ids_.end(), lease_id);
      // A border's answer is up to a heartbeat old, so one observation shows no lag.
      if (previous_ids.contains(lease_id)) {
        translator_.record_port_loss(interval, current_time,
                                     {Ipv4Address(held.lease.address()),
                                      static_cast<std::uint16_t>(held.lease.first_port())});
      }
    }
    translator_.restart_probation(lease_id, current_time);
  }
}

std::vector<Ipv4Address> ReplyLossTracker::select_probed_addresses(MonotonicTime current_time) {
  std::vector<Ipv4Address> addresses;
  for (const Ipv4Address address : translator_.list_public_addresses()) {
    if (leases_.has_lease_on_address(address)) {
      addresses.push_back(address);
    } else if (!translator_.get_leases().has_borrowed_lease(address)) {
      translator_.set_address_reachable(address, /*is_reachable=*/true, current_time);
    }
  }
  return addresses;
}

}  // namespace blocknat::agent
