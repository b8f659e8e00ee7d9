#include "apps/controller/startup_reporter.h"

#include <spdlog/spdlog.h>

#include "io/clock.h"

namespace blocknat::controller {
namespace {

constexpr Duration kCheckInterval = 25ms;
constexpr Duration kReportingPeriod = 30s;
constexpr Duration kMaxCheckDuration = 5ms;

}  // namespace

StartupReporter::StartupReporter(EventLoop& loop, ControllerCore& core,
                                 const TransitionCounter& transitions, MonotonicTime start_time)
    : core_(core),
      transitions_(transitions),
      start_time_(start_time),
      timer_(loop, [this] { check_milestones(); }) {
  timer_.set_timeout(kCheckInterval);
}

void StartupReporter::check_milestones() {
  if (get_monotonic_time() - start_time_ < kReportingPeriod) {
    timer_.set_timeout(kCheckInterval);
  }
  if (!core_.is_ready()) {
    return;
  }
  const std::uint64_t grant_count = transitions_.get_count(BlockState::Leased);
  if (!replayed_grant_count_) {
    replayed_grant_count_ = grant_count;
    ready_revision_ = core_.get_state().get_revision();
    for (const proto::Host& host : core_.get_state().get_resources().get_hosts()) {
      pending_hosts_.emplace_back(host.uid());
    }
  }
  const auto is_synchronized = [this](HostId host_id) {
    const HostStatus status = core_.get_host_status(host_id);
    return status.has_current_state || !status.applied_revision.is_before(ready_revision_);
  };
  const MonotonicTime deadline = get_monotonic_time() + kMaxCheckDuration;
  while (!pending_hosts_.empty() && get_monotonic_time() < deadline &&
         is_synchronized(pending_hosts_.back())) {
    pending_hosts_.pop_back();
  }
  report_milestone("ready", true);
  report_milestone("first grant", grant_count > *replayed_grant_count_);
  report_milestone("all hosts in sync", pending_hosts_.empty());
  report_milestone("all borders in sync", are_borders_synchronized());
}

void StartupReporter::report_milestone(const std::string& milestone, bool is_reached) {
  if (is_reached && !std::exchange(reached_milestones_[milestone], true)) {
    spdlog::info("start-up: {} after {} ms and {} full states to agents", milestone,
                 to_milliseconds(get_monotonic_time() - start_time_),
                 core_.get_statistics().agent_resync_count);
  }
}

bool StartupReporter::are_borders_synchronized() const {
  const auto is_synchronized = [this](const BorderStatus& border) {
    return border.is_member && border.is_caught_up &&
           !border.applied_revision.is_before(ready_revision_);
  };
  return std::ranges::count_if(core_.get_border_statuses(), is_synchronized) ==
         core_.get_state().get_border_membership().members_size();
}

}  // namespace blocknat::controller
