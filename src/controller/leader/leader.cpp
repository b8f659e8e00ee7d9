#include "controller/leader/leader.h"

#include "controller/leader/feature_rollout.h"
#include "controller/leader/host_requests.h"

namespace blocknat::controller {
namespace {

constexpr std::uint64_t kMaxUnrevealedEntryCount = 1024;
/// Requests, releases and grants. Small entries keep a burst from delaying other hosts.
constexpr std::size_t kMaxChangesPerEntry = 8192;
/// Leaves space for one more request, which changes at most 4,096 blocks.
constexpr std::size_t kMaxBytesBeforeRequest = store::kMaxEntryBytes - (std::size_t{1} << 20);

}  // namespace

Leader::Leader(const Dependencies& dependencies)
    : dependencies_(dependencies),
      term_(dependencies.random() | 1),
      epoch_(dependencies.loader.get_epoch()),
      writer_(dependencies.store, dependencies.log, epoch_, term_ >> 1),
      builder_(dependencies.log, writer_),
      addresses_(dependencies.view) {}

void Leader::add_host_request(proto::HostRequest request, MonotonicTime current_time) {
  // A registration belongs to no gateway.
  RequestPriority priority = request.report().incarnation() == 0 ? RequestPriority::FrequentUrgent
                                                                 : RequestPriority::AheadOfNeed;
  if (!request.report().moves().empty()) {
    priority = RequestPriority::OccasionalUrgent;
  }
  for (const proto::BlockDemand& demand : request.report().demands()) {
    address_scaler_.record_demand(GatewayId(demand.gateway_id()));
    priority = std::max(priority, pacer_.record_demand(GatewayId(demand.gateway_id()),
                                                       demand.urgent(), current_time));
  }
  if (host_requests_.add_request(std::move(request))) {
    queued_priority_ = std::max(queued_priority_, priority);
  }
}

void Leader::append_next_entry(WallTime wall_time, MonotonicTime current_time) {
  if (writer_.get_append_time()) {
    return;
  }
  const LogReplica& log = dependencies_.log;
  const std::uint64_t unrevealed_count =
      log.get_committed_revision().sequence - log.get_revealed_revision().sequence;
  if (!is_established()) {
    plan_takeover(current_time);
  } else if (unrevealed_count >= kMaxUnrevealedEntryCount) {
    revoker_->plan_durability(current_time);
    if (!writer_.has_staged_records()) {
      return;
    }
  } else if (!plan_entry(wall_time, current_time)) {
    return;
  }
  pacer_.record_entry(current_time);
  writer_.append_entry(wall_time, current_time);
}

void Leader::handle_commit(MonotonicTime current_time) {
  commands_.handle_commit(dependencies_.log.get_committed_revision());
  if (!revoker_) {
    revoker_ = std::make_unique<Revoker>(dependencies_.view, builder_, dependencies_.output,
                                         dependencies_.random, dependencies_.options,
                                         dependencies_.has_current_config, current_time);
    dependencies_.output.log_event(fmt::format(
        "leading from revision {}", to_string(dependencies_.log.get_committed_revision())));
  }
}

MonotonicTime Leader::get_next_deadline() const {
  return writer_.get_append_time() || host_requests_.is_empty()
             ? kNoDeadline
             : pacer_.get_next_entry_time(queued_priority_);
}

void Leader::stage_takeover(std::uint64_t enabled_features) {
  proto::LogRecord record;
  proto::Takeover& takeover = *record.mutable_takeover();
  takeover.set_controller(dependencies_.options.name);
  takeover.set_term(term_);
  takeover.set_enabled_features(enabled_features);
  builder_.stage_record(std::move(record));
}

void Leader::plan_features() {
  const std::uint64_t features = compute_available_features(dependencies_.view);
  if (features != builder_.get_state().get_enabled_features()) {
    dependencies_.output.log_event(fmt::format("enabling features {:#x}", features));
    stage_takeover(features);
  }
}

void Leader::plan_takeover(MonotonicTime current_time) {
  stage_takeover(compute_available_features(dependencies_.view));
  if (builder_.get_state().get_revoke_all_epoch() < dependencies_.loader.get_forced_epoch()) {
    builder_.stage_records(
        dependencies_.override_planner.plan_revocation(epoch_, dependencies_.random, current_time));
  }
}

bool Leader::plan_entry(WallTime wall_time, MonotonicTime current_time) {
  const bool is_maintenance_due = current_time >= maintenance_time_;
  if (is_maintenance_due) {
    maintenance_time_ = current_time + kTickInterval / 2;
    plan_features();
    long_holds_.plan_clock(current_time);
    revoker_->plan_revocations(current_time);
    moves_.end_abandoned_moves(current_time);
    builder_.stage_records(addresses_.plan_inactive_addresses(wall_time, current_time));
    address_scaler_.scale_next_gateways(wall_time, current_time);
  }
  plan_history_loss();
  const bool has_command_results = commands_.plan_commands(
      builder_, *revoker_, moves_.get_conditions(current_time), wall_time, current_time);
  // The addresses that wait for a RevokeAll are checked again at each maintenance.
  if (builder_.has_gateway_change() || (is_maintenance_due && addresses_.has_waiting_addresses())) {
    plan_new_assignments(current_time);
  }
  if (has_command_results || writer_.has_staged_records() || has_backlog_ ||
      current_time >= get_next_deadline()) {
    plan_host_requests(wall_time, current_time);
  }
  // An entry without records tells the history that the times of its predecessors are doubtful.
  const bool was_clock_contradicted =
      std::exchange(is_clock_contradicted_, wall_time.uncertainty_ms != 0);
  return has_command_results || writer_.has_staged_records() ||
         (is_clock_contradicted_ && !was_clock_contradicted);
}

void Leader::plan_host_requests(WallTime wall_time, MonotonicTime current_time) {
  // Borders that have lost every controller keep forwarding, and would drop a new lease's packets.
  const auto& members = dependencies_.view.get_member_borders();
  const bool may_grant =
      members.empty() || std::ranges::any_of(members, [&](const proto::Border& border) {
        return dependencies_.view.is_border_heard(border, current_time);
      });
  std::size_t change_count = 0;
  const std::uint64_t build_limit = builder_.get_pool_build_count() + kMaxPoolBuildsPerStep;
  while (!host_requests_.is_empty() && change_count < kMaxChangesPerEntry &&
         builder_.get_pool_build_count() < build_limit &&
         builder_.get_staged_bytes() < kMaxBytesBeforeRequest) {
    proto::HostRequest request = host_requests_.take_request();
    if (!may_grant) {
      request.mutable_report()->clear_demands();
    }
    change_count +=
        1 + plan_host_request(builder_, long_holds_, request, dependencies_.random, current_time);
    change_count += moves_.plan_reports(request, may_grant, wall_time.unix_ms, current_time);
  }
  queued_priority_ = RequestPriority::AheadOfNeed;
  has_backlog_ = !host_requests_.is_empty();
  if (address_scaler_.scale_busy_gateways(has_backlog_, wall_time, current_time)) {
    plan_new_assignments(current_time);
  }
}

void Leader::plan_new_assignments(MonotonicTime current_time) {
  builder_.clear_gateway_change();
  builder_.stage_records(addresses_.plan_new_assignments(current_time));
}

void Leader::plan_history_loss() {
  const HistoryLossEvidence* evidence = dependencies_.history.find_evidence();
  if (evidence != nullptr && !builder_.get_state().get_history_loss()) {
    dependencies_.output.log_event("history was lost: " + evidence->description);
    proto::LogRecord record;
    record.mutable_history_loss()->set_evidence(evidence->description);
    builder_.stage_record(std::move(record));
  }
}

}  // namespace blocknat::controller
