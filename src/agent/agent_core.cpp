#include "agent/agent_core.h"

#include <algorithm>

namespace blocknat::agent {
namespace {

/// One call of handle_timeout runs one host, and another for each such delay of their timers.
constexpr Duration kDelayPerExtraHost = 2ms;

}  // namespace

AgentCore::AgentCore(std::vector<HostOptions> hosts, AgentEnvironment& environment,
                     DatagramSink& tunnel_sink, DatagramSink* link_sink, MonotonicTime current_time)
    : environment_(environment),
      tunnel_(tunnel_sink),
      border_selector_(tunnel_),
      borders_(tunnel_, border_selector_, environment),
      ports_(link_sink, environment),
      host_slots_(hosts.size()),
      last_event_time_(current_time),
      loss_check_time_(current_time) {
  const SharedServices services{environment_, border_selector_, borders_,
                                ports_,       tunnel_,          admission_.get_summary()};
  for (HostIndex index = 0; index < hosts.size(); ++index) {
    hosts_.push_back(
        std::make_unique<HostAgent>(index, std::move(hosts[index]), services, current_time));
    schedule_host(index, hosts_.back()->get_next_deadline());
  }
}

void AgentCore::handle_session_open(HostIndex host_index, MonotonicTime current_time) {
  begin_event(current_time);
  hosts_.at(host_index)->handle_session_open();
  run_host(host_index, current_time);
  finish_event(current_time);
}

void AgentCore::handle_session_close(HostIndex host_index, MonotonicTime current_time) {
  begin_event(current_time);
  hosts_.at(host_index)->handle_session_close(current_time);
  run_host(host_index, current_time);
  finish_event(current_time);
}

void AgentCore::handle_update(HostIndex host_index, const proto::AgentUpdate& update,
                              MonotonicTime current_time) {
  begin_event(current_time);
  hosts_.at(host_index)->handle_update(update, current_time);
  index_host(host_index);
  run_host(host_index, current_time);
  finish_event(current_time);
}

bool AgentCore::has_peer(std::string_view name) const {
  return std::ranges::any_of(hosts_, [&](const auto& host) {
    return std::ranges::any_of(
        host->get_view().get_config().moves(),
        [&](const proto::HostMove& move) { return move.peer().name() == name; });
  });
}

void AgentCore::handle_peer_message(std::string_view sender, proto::MigrationMessage message,
                                    MonotonicTime current_time) {
  begin_event(current_time);
  if (const auto host = host_indexes_.find(HostId(message.recipient_host_id()));
      host != host_indexes_.end()) {
    hosts_[host->second]->get_migrator().handle_message(sender, std::move(message), current_time);
    run_host(host->second, current_time);
  }
  finish_event(current_time);
}

void AgentCore::handle_guest_change(MonotonicTime current_time) {
  begin_event(current_time);
  for (HostIndex host_index = 0; host_index < hosts_.size(); ++host_index) {
    if (host_slots_[host_index].has_moves) {
      run_host(host_index, current_time);
    }
  }
  finish_event(current_time);
}

void AgentCore::handle_device_loss(VmId vm_id, MonotonicTime current_time) {
  begin_event(current_time);
  if (const PortOwner* owner = ports_.find_owner(get_device_port(vm_id))) {
    const HostIndex host_index = owner->host_index;
    hosts_[host_index]->get_migrator().handle_guest_loss(vm_id, current_time);
    run_host(host_index, current_time);
  }
  finish_event(current_time);
}

void AgentCore::request_report(VmId vm_id, MonotonicTime current_time) {
  begin_event(current_time);
  if (const PortOwner* owner = ports_.find_owner(get_device_port(vm_id))) {
    hosts_[owner->host_index]->request_report();
    run_host(owner->host_index, current_time);
  }
  finish_event(current_time);
}

void AgentCore::handle_kernel_signal(HostIndex host_index, MonotonicTime current_time) {
  begin_event(current_time);
  hosts_[host_index]->get_translator().poll_signals(current_time);
  run_host(host_index, current_time);
  finish_event(current_time);
}

void AgentCore::handle_kernel_traffic(HostIndex host_index, MonotonicTime current_time) {
  begin_event(current_time);
  hosts_[host_index]->handle_traffic(current_time);
  finish_event(current_time);
}

void AgentCore::update_limits(const nat::LimitUpdater& update) {
  for (const auto& host : hosts_) {
    host->get_translator().update_limits(update);
  }
}

bool AgentCore::has_pending_packets() const {
  return std::ranges::any_of(
      hosts_, [](const auto& host) { return host->get_translator().has_pending_packets(); });
}

void AgentCore::flush_pending_packets(MonotonicTime current_time) {
  begin_event(current_time);
  for (HostIndex host_index = 0; host_index < hosts_.size(); ++host_index) {
    if (nat::Translator& translator = hosts_[host_index]->get_translator();
        translator.has_pending_packets()) {
      translator.flush_pending_packets(current_time);
      run_host(host_index, current_time);
    }
  }
  finish_event(current_time);
}

void AgentCore::handle_timeout(MonotonicTime current_time) {
  begin_event(current_time);
  borders_.handle_timeout(current_time);
  admission_.handle_timeout(current_time);
  if (const auto round = repeat_schedule_.take_round(current_time)) {
    repeat_first_packets(*round);
  }
  // Packets get a turn after each host, unless the hosts' timers are falling behind. A host that is
  // due again at once waits for the next call.
  std::vector<HostIndex> due_hosts;
  for (; !timers_.empty(); timers_.pop()) {
    const auto [deadline, host_index] = timers_.top();
    if (deadline != host_slots_[host_index].scheduled_deadline) {
      continue;
    }
    if (deadline + kDelayPerExtraHost * std::ssize(due_hosts) > current_time) {
      break;
    }
    host_slots_[host_index].scheduled_deadline = kNoDeadline;
    due_hosts.push_back(host_index);
  }
  for (const HostIndex host_index : due_hosts) {
    run_host(host_index, current_time);
  }
  finish_event(current_time);
}

MonotonicTime AgentCore::get_next_deadline() const {
  const MonotonicTime host_deadline = timers_.empty() ? kNoDeadline : timers_.top().first;
  return std::max(last_event_time_,
                  std::min({host_deadline, borders_.get_next_deadline(),
                            repeat_schedule_.get_next_deadline(), admission_.get_next_deadline()}));
}

void AgentCore::apply_stored_declaration(HostIndex host_index, const proto::HostConfig& config,
                                         MonotonicTime current_time) {
  hosts_.at(host_index)->apply_stored_declaration(config, current_time);
  schedule_host(host_index, current_time);
}

bool AgentCore::begin_event(MonotonicTime current_time) {
  border_selector_.get_first_packets().advance_time(current_time);
  const MonotonicTime deadline = get_next_deadline();
  const Duration lateness = current_time > deadline ? current_time - deadline : 0s;
  // The stall may have begun at any time after the last event.
  const Duration stall_duration = current_time - std::exchange(last_event_time_, current_time);
  if (lateness < kMinStallDuration) [[likely]] {
    if (current_time - loss_check_time_ >= kLossCheckInterval) [[unlikely]] {
      check_tunnel_loss(current_time);
    }
    return true;
  }
  ++counters_.stalls;
  loss_check_time_ = std::min(loss_check_time_ + stall_duration, current_time);
  check_tunnel_loss(current_time);
  borders_.handle_stall(lateness, current_time);
  for (const auto& host : hosts_) {
    host->handle_stall(stall_duration);
  }
  if (lateness < kDiscardStallDuration) {
    return true;
  }
  environment_.log_event(fmt::format("the process did not run for {} ms: discarding queued packets",
                                     to_milliseconds(stall_duration)));
  counters_.drops[IngressDrop::Stalled] += environment_.discard_queued_packets();
  return false;
}

void AgentCore::check_tunnel_loss(MonotonicTime current_time) {
  const Duration interval = current_time - std::exchange(loss_check_time_, current_time);
  const std::uint64_t loss_count = environment_.query_tunnel_loss_count();
  const auto ports = flood_limiter_.take_limited_ports();
  // An overflow is reported only by the next read, so the count may have changed an interval ago.
  const bool had_loss = std::exchange(had_confined_loss_, false);
  if (std::exchange(tunnel_loss_count_, loss_count) == loss_count && (ports || !had_loss)) {
    return;
  }
  had_confined_loss_ = ports.has_value();
  for (const auto& host : hosts_) {
    host->get_losses().handle_tunnel_loss(interval, ports, current_time);
  }
}

void AgentCore::finish_event(MonotonicTime current_time) {
  apply_border_changes(current_time);
  if (!hosts_with_traffic_.empty()) {
    hosts_[hosts_with_traffic_.front()]->handle_traffic(current_time);
  }
  for (const HostIndex host_index : hosts_with_traffic_) {
    host_slots_[host_index].has_traffic = false;
    HostAgent& host = *hosts_[host_index];
    const MonotonicTime deadline = host_slots_[host_index].has_moves
                                       ? host.get_next_deadline()
                                       : host.get_translator().get_next_deadline();
    // A host whose timer is due already waits for its turn in handle_timeout.
    if (deadline <= current_time && host_slots_[host_index].scheduled_deadline > current_time)
        [[unlikely]] {
      run_host(host_index, current_time);
    } else {
      schedule_host(host_index, deadline);
    }
  }
  hosts_with_traffic_.clear();
  tunnel_.flush();
  ports_.flush();
}

void AgentCore::run_host(HostIndex host_index, MonotonicTime current_time) {
  apply_border_changes(current_time);
  hosts_[host_index]->handle_timeout(current_time);
  host_slots_[host_index].has_moves = hosts_[host_index]->get_migrator().is_active();
  schedule_host(host_index, hosts_[host_index]->get_next_deadline());
}

void AgentCore::index_host(HostIndex host_index) {
  const HostId host_id = hosts_[host_index]->get_host_id();
  if (const HostId previous_id = std::exchange(host_slots_[host_index].host_id, host_id);
      previous_id != host_id) {
    host_indexes_.erase(previous_id);
    host_indexes_[host_id] = host_index;
  }
}

void AgentCore::schedule_host(HostIndex host_index, MonotonicTime deadline) {
  if (deadline < host_slots_[host_index].scheduled_deadline) {
    host_slots_[host_index].scheduled_deadline = deadline;
    timers_.emplace(deadline, host_index);
  }
}

void AgentCore::apply_border_changes(MonotonicTime current_time) {
  if (border_generation_ == borders_.get_generation()) [[likely]] {
    return;
  }
  border_generation_ = borders_.get_generation();
  if (std::exchange(border_failure_count_, borders_.get_failure_count()) !=
      borders_.get_failure_count()) {
    repeat_schedule_.record_failure(current_time);
  }
  for (HostIndex index = 0; index < hosts_.size(); ++index) {
    hosts_[index]->get_losses().handle_border_change(current_time);
    schedule_host(index, hosts_[index]->get_translator().get_next_deadline());
  }
}

}  // namespace blocknat::agent
