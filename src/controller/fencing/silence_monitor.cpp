#include "controller/fencing/silence_monitor.h"

#include <algorithm>
#include <utility>

#include "state/permit_rules.h"
#include "state/resources/vm_policy.h"

namespace blocknat::controller {
namespace {

constexpr Duration kStallThreshold = 1s;
/// Covers one probe of a host that has traffic or no controller.
constexpr Duration kMinGaplessPeriod = 1s;
/// An agent whose controller is unreachable needs up to 4 s to notice and to choose another.
constexpr Duration kMinMembershipDelay = 6s;
/// Running hosts are heard within this time, however short `host_timeout` is.
constexpr Duration kMaxReportInterval = 2s;
/// It exceeds a restart of an agent, and its change of controllers.
constexpr Duration kAbandonmentDelay = 5s;
constexpr int kEchoesPerHostTimeout = 10;

bool has_leased_block(const LeaseMap& leases, HostId host_id) {
  return std::ranges::any_of(leases.get_host_blocks(host_id), [](const HostBlock& block) {
    return block.state == BlockState::Leased;
  });
}

/// Returns true if `host` leases a block that may serve a deleted, moved or suspended VM.
bool has_lease_of_withdrawn_vm(const ClusterState& state, const proto::Host& host) {
  std::set<VmId> active_vm_ids;
  for (const std::uint64_t vm_uid : state.get_resources().get_host_vm_uids(host.uid())) {
    if (const proto::Vm& vm = *state.get_resources().get_vms().find_by_uid(vm_uid);
        !is_suspended(state.get_resources(), vm)) {
      active_vm_ids.emplace(vm.attachment_id());
    }
  }
  const auto is_withdrawn = [&](VmId vm_id) {
    return vm_id.is_valid() && !active_vm_ids.contains(vm_id);
  };
  const LeaseMap& leases = state.get_leases();
  return std::ranges::any_of(
      leases.get_host_blocks(HostId(host.uid())), [&](const HostBlock& block) {
        const LeaseOwners owners = leases.get_owners(block);
        return block.state == BlockState::Leased && std::ranges::any_of(owners, is_withdrawn);
      });
}

/// A failed rack stays below these limits in a large region, and a failed spine does not.
bool is_mass_silence(std::size_t silent_count, std::size_t holder_count) {
  return (silent_count >= 2 && silent_count * 2 > holder_count) ||
         (silent_count >= 50 && silent_count * 10 > holder_count);
}

Alert make_suspension_alert(std::size_t host_count, std::string_view reason) {
  return {"RevocationSuspended",
          fmt::format("{} silent hosts keep their leases, because {}", host_count, reason)};
}

}  // namespace

std::vector<HostId> SilenceMonitor::find_hosts_to_revoke(MonotonicTime current_time) {
  if (current_time - std::exchange(check_time_, current_time) > kStallThreshold) {
    observation_start_time_ = std::max(observation_start_time_, current_time);
  }
  // A host probes only the members that it knows, so it needs time to learn of a change.
  std::vector<std::uint32_t> member_uids;
  for (const proto::Border& member : view_.get_member_borders()) {
    member_uids.push_back(member.uid());
  }
  const Duration host_timeout = view_.get_host_timeout();
  if (member_uids_ != member_uids) {
    const Duration delay =
        member_uids_.empty() ? host_timeout : std::max(host_timeout, kMinMembershipDelay);
    observation_start_time_ = current_time + delay - host_timeout;
    member_uids_ = std::move(member_uids);
  }
  std::erase_if(hosts_without_agent_, [&](HostId host_id) {
    return get_agent_outage(host_id, current_time) < host_timeout ||
           !has_leased_block(view_.get_state().get_leases(), host_id);
  });
  update_silent_zones(current_time);
  auto [expired_hosts, holder_count, silent_count, overdue_count, exempt_count] =
      survey_holders(current_time);
  // The hosts are not all heard at the moment when their network returns.
  if (is_mass_silence(overdue_count, holder_count)) {
    recovery_end_time_ = current_time + std::max(host_timeout, kMaxReportInterval);
  }
  std::optional<std::string> suspension_reason =
      is_mass_silence(silent_count, holder_count)
          ? fmt::format("{} of {} lease holders are silent", silent_count, holder_count)
          : check_border_coverage(current_time);
  if (!suspension_reason && current_time < recovery_end_time_) {
    suspension_reason = "many lease holders were silent within the last host_timeout";
  }
  alert_.reset();
  if (suspension_reason && !expired_hosts.empty()) {
    alert_ = make_suspension_alert(expired_hosts.size() + exempt_count, *suspension_reason);
    expired_hosts.clear();
  } else if (exempt_count != 0) {
    alert_ = make_suspension_alert(exempt_count, "their whole zone is or was silent");
  }
  return exclude_forwarding_hosts(expired_hosts, current_time);
}

SilenceMonitor::HolderSurvey SilenceMonitor::survey_holders(MonotonicTime current_time) const {
  const Duration host_timeout = view_.get_host_timeout();
  HolderSurvey survey;
  for (const proto::Host& host : view_.get_state().get_resources().get_hosts()) {
    const HostId host_id(host.uid());
    if (!has_leased_block(view_.get_state().get_leases(), host_id)) {
      continue;
    }
    const Duration silence = get_silence(host_id, current_time);
    if (silent_zones_.contains(host.zone())) {
      survey.exempt_count += silence >= host_timeout ? 1 : 0;
      continue;
    }
    if (silence >= host_timeout) {
      survey.expired_hosts.push_back(host_id);
    }
    if (!hosts_without_agent_.contains(host_id)) {
      ++survey.holder_count;
      // Hosts that fell silent together expire at slightly different times.
      survey.silent_count += silence >= host_timeout / 2 ? 1 : 0;
      survey.overdue_count += silence >= std::max(host_timeout / 2, kMaxReportInterval) ? 1 : 0;
    }
  }
  return survey;
}

void SilenceMonitor::update_silent_zones(MonotonicTime current_time) {
  std::map<std::string_view, bool> are_zones_heard;
  for (const proto::Border& member : view_.get_member_borders()) {
    if (!member.zone().empty()) {
      are_zones_heard[member.zone()] |= view_.is_border_heard(member, current_time);
    }
  }
  const Duration host_timeout = view_.get_host_timeout();
  for (const auto& [zone, is_heard] : are_zones_heard) {
    const auto is_running_there = [&](const proto::Host& host) {
      return host.zone() == zone &&
             get_silence(HostId(host.uid()), current_time) < host_timeout / 2;
    };
    if (!is_heard &&
        std::ranges::none_of(view_.get_state().get_resources().get_hosts(), is_running_there)) {
      silent_zones_[std::string(zone)] = current_time + std::max(host_timeout, kMaxReportInterval);
    }
  }
  std::erase_if(silent_zones_, [&](const auto& entry) { return current_time >= entry.second; });
}

std::vector<HostId> SilenceMonitor::exclude_forwarding_hosts(
    const std::vector<HostId>& expired_hosts, MonotonicTime current_time) {
  std::vector<HostId> host_ids;
  for (const HostId host_id : expired_hosts) {
    if (is_kernel_program_heard(host_id, current_time)) {
      hosts_without_agent_.insert(host_id);
    } else {
      host_ids.push_back(host_id);
    }
  }
  return host_ids;
}

bool SilenceMonitor::is_kernel_program_heard(HostId host_id, MonotonicTime current_time) const {
  const std::optional<MonotonicTime>& time = view_.hosts.get_record(host_id).kernel_report_time;
  return time && current_time - *time < view_.get_host_timeout();
}

bool SilenceMonitor::may_release_blocks(HostId host_id, MonotonicTime current_time) const {
  const Duration silence = get_silence(host_id, current_time);
  if (silence >= view_.get_host_timeout() && !is_kernel_program_heard(host_id, current_time)) {
    return false;
  }
  return silence < kAbandonmentDelay || has_current_config_(host_id);
}

std::vector<HostId> SilenceMonitor::take_hosts_to_echo(MonotonicTime current_time) {
  const Duration host_timeout = view_.get_host_timeout();
  if (current_time < echo_time_ + host_timeout / kEchoesPerHostTimeout) {
    return {};
  }
  echo_time_ = current_time;
  const ClusterState& state = view_.get_state();
  std::vector<HostId> host_ids;
  for (const proto::Host& host : state.get_resources().get_hosts()) {
    const HostId host_id(host.uid());
    const Duration agent_outage = get_agent_outage(host_id, current_time);
    // Without the agent, only a fence stops the traffic of a withdrawn VM.
    if (agent_outage >= host_timeout / 3 && agent_outage < kMaxAgentOutage &&
        has_leased_block(state.get_leases(), host_id) &&
        (has_current_config_(host_id) || !has_lease_of_withdrawn_vm(state, host))) {
      host_ids.push_back(host_id);
    }
  }
  return host_ids;
}

Duration SilenceMonitor::get_agent_outage(HostId host_id, MonotonicTime current_time) const {
  const HostRecord& record = view_.hosts.get_record(host_id);
  return current_time -
         std::max(record.report_time, record.border_report_time).value_or(start_time_);
}

Duration SilenceMonitor::get_silence(HostId host_id, MonotonicTime current_time) const {
  const HostRecord& record = view_.hosts.get_record(host_id);
  return current_time -
         std::max({observation_start_time_, record.report_time.value_or(observation_start_time_),
                   record.border_report_time.value_or(observation_start_time_)});
}

std::optional<std::string> SilenceMonitor::check_border_coverage(MonotonicTime current_time) const {
  int silent_count = 0;
  // A host of another zone does not depend on these borders to be heard.
  int exempt_count = 0;
  for (const proto::Border& member : view_.get_member_borders()) {
    const BorderRecord* border = view_.borders.find_record(member.name());
    if (!view_.is_border_heard(member, current_time)) {
      ++silent_count;
      exempt_count += silent_zones_.contains(member.zone()) ? 1 : 0;
    } else if (border == nullptr || border->has_liveness_gap(kMinGaplessPeriod, current_time) ||
               current_time - border->liveness_start_time < view_.get_host_timeout() / 2) {
      return fmt::format("{} is running and has not reported which hosts it hears", member.name());
    }
  }
  const int member_count = view_.get_member_borders().size();
  if (silent_count - exempt_count > member_count / 3 ||
      silent_count > count_skippable_borders(view_.get_state().get_border_membership())) {
    return fmt::format("{} of {} borders are silent", silent_count, member_count);
  }
  return std::nullopt;
}

}  // namespace blocknat::controller
