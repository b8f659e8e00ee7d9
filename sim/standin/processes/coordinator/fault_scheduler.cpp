#include "sim/standin/processes/coordinator/fault_scheduler.h"

#include <fmt/ranges.h>

#include "io/clock.h"
#include "sim/standin/processes/coordinator/announcements.h"
#include "sim/standin/processes/manifests.h"

namespace blocknat::sim {
namespace {

/// New VMs start when their agents have them, or after this long.
constexpr Duration kAttachTimeout = 1s;
constexpr Duration kMigrationTimeout = 60s;

std::string format_nodes(const std::vector<const launcher::NodeSpec*>& nodes) {
  constexpr std::size_t kMaxNameCount = 8;
  std::vector<std::string> names;
  for (const auto* node : std::span(nodes).first(std::min(nodes.size(), kMaxNameCount))) {
    names.push_back(node->name);
  }
  if (nodes.size() > kMaxNameCount) {
    names.push_back(fmt::format("and {} more", nodes.size() - kMaxNameCount));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

bool makes_unavailable(const Fault& fault) {
  return fault.action == FaultAction::Kill || fault.action == FaultAction::Crash ||
         fault.action == FaultAction::Pause ||
         (fault.action == FaultAction::DropUpdates && fault.fraction == 1) ||
         std::ranges::find(fault.peers, PeerKind::Controller) != fault.peers.end();
}

}  // namespace

FaultScheduler::FaultScheduler(const RunContext& context, ParticipantGroup& participants,
                               TableMonitor& monitor, api::ApiClient& api_client)
    : context_(context),
      participants_(participants),
      monitor_(monitor),
      api_client_(api_client),
      entries_(context.plan.faults.size()) {}

void FaultScheduler::advance_time(Duration run_time) {
  const Tick tick = to_ticks(run_time);
  const auto& faults = context_.plan.faults;
  bool is_api_in_use = false;
  for (std::uint32_t index = 0; index < faults.size(); ++index) {
    const Entry& entry = entries_[index];
    if (entry.phase == Phase::Ended) {
      continue;
    }
    // Resource changes build on each other, so only the earliest unfinished one proceeds.
    const bool has_changed =
        faults[index].definition.uses_api()
            ? !std::exchange(is_api_in_use, true) && advance_resource_fault(index, tick)
            : faults[index].start_tick <= tick && advance_node_fault(index, tick);
    if (has_changed) {
      fmt::print(stderr, "{:6.1f}s fault {}: {} {}\n",
                 to_seconds(run_time - context_.plan.scenario.warmup),
                 entry.phase == Phase::Active ? "started" : "ended",
                 faults[index].definition.description, format_nodes(entry.nodes));
      publish_fault_state();
    }
  }
}

/// Returns true if the fault's phase has changed.
bool FaultScheduler::advance_node_fault(std::uint32_t index, Tick tick) {
  const PlannedFault& fault = context_.plan.faults[index];
  const Tick run_end_tick = to_ticks(context_.plan.get_end_time());
  Entry& entry = entries_[index];
  if (entry.phase == Phase::Active) {
    if (tick < entry.end_tick) {
      return false;
    }
    entry.phase = Phase::Ended;
    participants_.send_command({.type = CommandType::EndFault, .fault_index = index},
                               ParticipantKind::Supervisor);
    return true;
  }
  std::optional<std::uint32_t> leader;
  entry.end_tick = fault.end_tick;
  if (fault.definition.target == FaultTarget::Leader || fault.definition.includes_leader) {
    leader = monitor_.find_leader();
    if (!leader || tick >= run_end_tick) {
      return false;
    }
    // The outages of a zone's hosts are planned.
    if (fault.definition.length && fault.definition.target == FaultTarget::Leader) {
      entry.end_tick = std::min(tick + to_ticks(*fault.definition.length), run_end_tick);
    }
  }
  entry.phase = Phase::Active;
  entry.nodes = context_.layout.list_fault_nodes(context_.plan, fault, leader.value_or(0));
  participants_.send_command(
      {.type = CommandType::StartFault, .fault_index = index, .leader = leader.value_or(0)},
      ParticipantKind::Supervisor);
  return true;
}

/// Returns true once every migration of the fault is announced.
bool FaultScheduler::advance_announcement(std::uint32_t index) {
  Entry& entry = entries_[index];
  if (!entry.announcement.valid()) {
    entry.announcement = std::async(std::launch::async, announce_migrations, std::cref(context_),
                                    std::cref(context_.plan.faults[index]));
  }
  if (entry.announcement.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  const Status status = entry.announcement.get();
  if (!status) {
    entry.error = status.error().message;
    entry.announcement = {};
  }
  return status.has_value();
}

/// Returns true if the fault's phase has changed.
bool FaultScheduler::advance_resource_fault(std::uint32_t index, Tick tick) {
  const PlannedFault& fault = context_.plan.faults[index];
  const std::optional<Duration>& lead_time = fault.definition.announcement_lead_time;
  if (tick + to_ticks(lead_time.value_or(0s)) < fault.start_tick ||
      (lead_time && !advance_announcement(index)) || tick < fault.start_tick) {
    return false;
  }
  if (!request_.valid()) {
    if (tick < to_ticks(context_.plan.get_end_time()) && monitor_.find_leader()) {
      if (!fault.migrations.empty() && !entries_[index].migration_start_time) {
        entries_[index].migration_start_time = get_monotonic_time();
        participants_.send_command({.type = CommandType::StartFault, .fault_index = index},
                                   ParticipantKind::VmWorker);
      }
      request_ = std::async(std::launch::async, &FaultScheduler::send_request, this, index);
    }
    return false;
  }
  if (request_.wait_for(0s) != std::future_status::ready) {
    return false;
  }
  if (const auto response = request_.get(); !response) {
    entries_[index].error = response.error().message;
    return false;
  }
  entries_[index].phase = Phase::Ended;
  if (const auto& start_time = entries_[index].migration_start_time) {
    max_migration_ = std::max(max_migration_, get_monotonic_time() - *start_time);
  }
  participants_.send_command({.type = CommandType::EndFault, .fault_index = index},
                             ParticipantKind::VmWorker);
  return true;
}

Result<boost::json::value> FaultScheduler::send_request(std::uint32_t index) {
  const PlannedFault& fault = context_.plan.faults[index];
  if (fault.definition.action == FaultAction::ConfirmDown) {
    for (const std::uint32_t zone : fault.targets) {
      BLOCKNAT_RETURN_IF_ERROR(api_client_.post(
          fmt::format("/v1/zones/{}/confirm-down?confirm=true", get_zone_name(zone))));
    }
    return {};
  }
  const Duration attach_timeout = fault.replacements.empty() ? 0s : kAttachTimeout;
  return api_client_.apply(make_fault_manifest(context_, index),
                           fault.migrations.empty() ? attach_timeout : kMigrationTimeout);
}

/// A permanent fault ends its group at once: the remaining nodes must converge without its targets.
void FaultScheduler::publish_fault_state() {
  FaultState fault_state{.recovery_start_time = get_monotonic_time()};
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    const Fault& fault = context_.plan.faults[index].definition;
    if (entry.phase == Phase::Active && entry.end_tick != kNever) {
      fault_state.recovery_start_time.reset();
    }
    if (entry.phase == Phase::Active && makes_unavailable(fault)) {
      fault_state.unavailable_nodes.insert(entry.nodes.begin(), entry.nodes.end());
    }
  }
  monitor_.set_fault_state(std::move(fault_state));
}

bool FaultScheduler::is_busy() const {
  return request_.valid() || std::ranges::any_of(entries_, [](const Entry& entry) {
           return entry.phase == Phase::Active && entry.end_tick != kNever;
         });
}

std::vector<std::string> FaultScheduler::list_missed_faults() const {
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (entries_[index].phase == Phase::Waiting) {
      failures.push_back(fmt::format("{}: the fault was not injected: {}",
                                     context_.plan.faults[index].definition.location,
                                     entries_[index].error));
    }
  }
  return failures;
}

}  // namespace blocknat::sim
