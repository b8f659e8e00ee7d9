#include "sim/standin/processes/coordinator/table_monitor.h"

#include <regex>
#include <sstream>

#include "io/clock.h"

namespace blocknat::sim {
namespace {

using launcher::NodeSpec;

constexpr Duration kStatusTimeout = 500ms;
constexpr Duration kRequiredPageTimeout = 30s;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kConvergencePollInterval = 10ms;
constexpr Duration kAuditInterval = 500ms;
/// Listing a larger table would delay grants, so it is audited only after the traffic.
constexpr std::uint64_t kMaxPeriodicAuditSize = 20'000;

}  // namespace

TableMonitor::TableMonitor(const RunContext& context, MonotonicTime start_time)
    : context_(context),
      start_time_(start_time),
      thread_(std::bind_front(&TableMonitor::run_monitor, this)) {}

void TableMonitor::set_fault_state(FaultState fault_state) {
  const std::scoped_lock lock(mutex_);
  fault_state_ = std::move(fault_state);
}

std::optional<std::uint32_t> TableMonitor::find_leader() {
  const std::scoped_lock lock(mutex_);
  const NodeSpec* leader = leader_;
  if (leader == nullptr || fault_state_.unavailable_nodes.contains(leader)) {
    return std::nullopt;
  }
  return leader - context_.layout.controllers.data();
}

void TableMonitor::run_monitor(const std::stop_token& stop_token) {
  // After an aborted run, reading thousands of unreachable agents would take minutes.
  const std::stop_callback on_stop(stop_token, [this] { reader_.cancel_reads(); });
  MonotonicTime poll_time;
  MonotonicTime audit_time;
  MonotonicTime end_time = start_time_ + context_.plan.get_end_time();
  while (!stop_token.stop_requested()) {
    const bool is_last_round = is_final_audit_requested_;
    const MonotonicTime current_time = get_monotonic_time();
    follow_fault_state();
    if (current_time >= std::min(poll_time, end_time)) {
      poll_time = current_time + kPollInterval;
      poll_controllers();
    }
    if (current_time >= end_time) {
      end_time = kNoDeadline;
      measure_end_state();
    }
    const NodeSpec* leader = leader_;
    if (current_time >= audit_time && !convergence_ && leader != nullptr &&
        lease_count_ <= kMaxPeriodicAuditSize) {
      audit_time = current_time + kAuditInterval;
      auditor_.check_table(leader->name, read_leases({leader}, false), get_tick());
    }
    if (is_last_round && !convergence_ && end_time == kNoDeadline) {
      run_final_audit(stop_token);
      read_refusal_counts();
      break;
    }
    std::this_thread::sleep_for(kConvergencePollInterval);
  }
  is_finished_ = true;
}

NodeReader::Nodes TableMonitor::list_available(const std::vector<NodeSpec>& nodes) {
  const std::scoped_lock lock(mutex_);
  NodeReader::Nodes available;
  for (const NodeSpec& node : nodes) {
    if (!fault_state_.unavailable_nodes.contains(&node)) {
      available.push_back(&node);
    }
  }
  return available;
}

Tick TableMonitor::get_tick() const {
  return to_ticks(std::max<Duration>(get_monotonic_time() - start_time_, 0s));
}

void TableMonitor::poll_controllers() {
  const NodeReader::Nodes controllers = list_available(context_.layout.controllers);
  const auto statuses = reader_.read_statuses(controllers, kStatusTimeout);
  const NodeSpec* leader = nullptr;
  Revision leader_revision;
  Revision newest_revision;
  for (std::size_t index = 0; index < controllers.size(); ++index) {
    const Result<NodeStatus>& status = statuses[index];
    if (!status || !status->is_ready) {
      continue;
    }
    check_digest(*controllers[index], *status);
    if (status->revision >= newest_revision) {
      newest_revision = status->revision;
      lease_count_ = status->lease_count;
    }
    if (status->is_leader && status->revision >= leader_revision) {
      leader = controllers[index];
      leader_revision = status->revision;
    }
  }
  leader_ = leader;
  const bool has_quorum = 2 * controllers.size() > context_.layout.controllers.size();
  committed_revision_ =
      leader != nullptr || !has_quorum ? std::optional(newest_revision) : std::nullopt;
  observations_.peak_lease_count =
      std::max<std::uint64_t>(observations_.peak_lease_count, lease_count_);
}

/// Every node must hold the same lease table at the same revision.
void TableMonitor::check_digest(const NodeSpec& node, const NodeStatus& status) {
  constexpr std::size_t kMaxFailureCount = 10;
  const std::string& expected =
      digest_by_revision_.try_emplace(status.revision, status.digest).first->second;
  if ((status.digest.empty() || status.digest != expected) &&
      observations_.failures.size() < kMaxFailureCount) {
    observations_.failures.push_back(fmt::format(
        "{} has digest={} at revision {}.{}, where another node has digest={}", node.name,
        status.digest, status.revision.first, status.revision.second, expected));
  }
}

/// Times the convergence after each group of faults. The next group ends the measurement early.
void TableMonitor::follow_fault_state() {
  const std::optional<MonotonicTime> start_time = [this] {
    const std::scoped_lock lock(mutex_);
    return fault_state_.recovery_start_time;
  }();
  if (std::exchange(last_recovery_start_time_, start_time) != start_time) {
    convergence_.reset();
    if (start_time) {
      convergence_ = {.start_time = *start_time,
                      .lagging_borders = list_available(context_.layout.borders)};
    }
  }
  if (convergence_) {
    const bool has_ended = poll_convergence(*convergence_);
    observations_.max_convergence =
        std::max(observations_.max_convergence, get_monotonic_time() - convergence_->start_time);
    if (has_ended) {
      convergence_.reset();
    }
  }
}

/// Returns true if the borders have converged or the wait has timed out.
bool TableMonitor::poll_convergence(Convergence& convergence) {
  poll_controllers();
  if (!convergence.target_revision) {
    convergence.target_revision = committed_revision_;
  }
  if (convergence.target_revision) {
    const NodeReader::Nodes borders = std::exchange(convergence.lagging_borders, {});
    const auto statuses = reader_.read_statuses(borders, kStatusTimeout);
    for (std::size_t index = 0; index < borders.size(); ++index) {
      if (statuses[index] && statuses[index]->is_ready &&
          statuses[index]->revision >= *convergence.target_revision) {
        check_digest(*borders[index], *statuses[index]);
      } else {
        convergence.lagging_borders.push_back(borders[index]);
      }
    }
  }
  if (convergence.lagging_borders.empty()) {
    return true;
  }
  const Duration timeout =
      std::max<Duration>(context_.plan.scenario.expectations.max_convergence, 10s) + 5s;
  if (get_monotonic_time() < convergence.start_time + timeout) {
    return false;
  }
  observations_.failures.push_back(
      fmt::format("{} did not converge within {}{}", convergence.lagging_borders.front()->name,
                  format_duration(timeout),
                  convergence.target_revision ? "" : ": no controller is the leader"));
  return true;
}

void TableMonitor::measure_end_state() {
  observations_.lease_count = lease_count_;
  double leased_port_count = 0;
  double used_port_count = 0;
  for (const auto& status :
       reader_.read_statuses(list_available(context_.layout.agents), kRequiredPageTimeout)) {
    leased_port_count += status ? status->leased_port_count : 0;
    used_port_count += status ? status->used_port_count : 0;
  }
  observations_.leased_port_utilization = used_port_count / std::max(leased_port_count, 1.0);
}

void TableMonitor::read_refusal_counts() {
  const std::regex sample(R"re(^blocknat_agent_refusals_total\{reason="(\w+)"\} ([1-9]\S*))re");
  for (const auto& page : reader_.read_pages(list_available(context_.layout.agents), "/metrics",
                                             kRequiredPageTimeout)) {
    std::istringstream lines(page.value_or(""));
    std::smatch match;
    for (std::string line; std::getline(lines, line);) {
      if (std::regex_match(line, match, sample)) {
        observations_.refusal_counts[match[1]] += std::stod(match[2]);
      }
    }
  }
}

void TableMonitor::run_final_audit(const std::stop_token& stop_token) {
  const Layout& layout = context_.layout;
  Convergence convergence{.start_time = get_monotonic_time(),
                          .lagging_borders = list_available(layout.borders)};
  while (!stop_token.stop_requested() && !poll_convergence(convergence)) {
    std::this_thread::sleep_for(kConvergencePollInterval);
  }
  NodeReader::Nodes nodes = list_available(layout.borders);
  if (leader_ != nullptr) {
    nodes.push_back(leader_);
  }
  for (const NodeSpec* node : nodes) {
    auditor_.check_table(node->name, read_leases({node}, true), get_tick());
  }
  // An agent whose fault ended with the run needs time to restart, or to learn of its fence.
  std::this_thread::sleep_until(last_recovery_start_time_.value_or(MonotonicTime{}) + 3s);
  const NodeReader::Nodes agents = list_available(layout.agents);
  std::vector<LeaseRow> first_scan = read_leases(agents, true);
  auditor_.check_agent_scans(std::move(first_scan), read_leases(agents, true), get_tick());
}

/// Returns the concatenated tables of `nodes`. If `is_required`, an unreadable one fails the run.
std::vector<LeaseRow> TableMonitor::read_leases(const NodeReader::Nodes& nodes, bool is_required) {
  const auto pages =
      reader_.read_pages(nodes, "/leases", is_required ? kRequiredPageTimeout : kStatusTimeout);
  std::vector<LeaseRow> all_rows;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (const auto rows = pages[index].and_then(parse_lease_table)) {
      all_rows.insert(all_rows.end(), rows->begin(), rows->end());
    } else if (std::exchange(is_required, false)) {
      observations_.failures.push_back(fmt::format("cannot audit the leases of {}: {}",
                                                   nodes[index]->name, rows.error().message));
    }
  }
  return all_rows;
}

}  // namespace blocknat::sim
