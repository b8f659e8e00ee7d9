#include "store/recovery_core.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace blocknat::store {
namespace {

using proto::RecoveryStatus;

/// How long a bare majority waits for the remaining controllers before it proposes a cold start.
constexpr Duration kAbsentControllerTimeout = 300ms;
/// The same for an override, where an absent log is lost.
constexpr Duration kOverrideTimeout = 3s;
/// How long a voter without a quorum waits for an election before it stops for a cold start.
constexpr Duration kQuorumLossTimeout = 1500ms;
/// How long an override waits for a border's next entries before it gives them up.
constexpr Duration kBorderEntryTimeout = 2s;
/// The same while a border can send its snapshot.
constexpr Duration kBorderSnapshotTimeout = 30s;
/// A seed lets its peers try to join for at least this long.
constexpr Duration kMinJoinDuration = 5s;
/// How long it then offers no log, and the limit on that while another controller seeds.
constexpr Duration kMinWithdrawalDuration = 5s;
constexpr Duration kMaxWithdrawalDuration = 30s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSaveRetryDelay = 2s;
constexpr std::size_t kMaxRetryDoublings = 5;

LogPosition from_proto(const proto::StoreLogPosition& position) {
  return {position.epoch(), position.term(), position.index()};
}

Duration get_retry_delay(std::size_t retry_count) {
  return kRetryDelay * (1 << std::min(retry_count, kMaxRetryDoublings));
}

std::optional<LogPosition> get_position(const RecoveryStatus& status) {
  if (!status.has_log_position()) {
    return std::nullopt;
  }
  return from_proto(status.log_position());
}

bool is_voting(const RecoveryStatus& status) {
  return status.phase() == RecoveryStatus::VOTING;
}

bool offers_log(const RecoveryStatus& status) {
  return status.has_log_position();
}

bool has_quorum_in(const RecoveryStatus& status, std::uint64_t epoch) {
  return status.has_quorum() && status.promised_epoch() == epoch;
}

}  // namespace

RecoveryCore::RecoveryCore(RecoveryConfig config, RecoveryActions& actions)
    : config_(std::move(config)),
      actions_(actions),
      random_(config_.random_seed),
      boot_id_(random_()),
      peers_(config_.name, config_.controller_names) {}

void RecoveryCore::handle_peer_status(const std::string& peer_name, const RecoveryStatus& status,
                                      MonotonicTime current_time) {
  const bool was_joining = is_peer_joining(peer_name);
  if (peers_.record_status(peer_name, status, current_time)) {
    if (is_voting(status)) {
      failed_joiner_names_.erase(peer_name);
    } else if (was_joining && status.phase() != RecoveryStatus::JOINING) {
      failed_joiner_names_.insert(peer_name);
    }
    reconcile(current_time);
  }
}

void RecoveryCore::handle_peer_disconnected(const std::string& peer_name,
                                            MonotonicTime current_time) {
  peers_.remove_peer(peer_name, current_time);
  reconcile(current_time);
}

void RecoveryCore::handle_recovery_reports(std::vector<BorderRecoveryReport> recovery_reports,
                                           MonotonicTime current_time) {
  recovery_reports_ = std::move(recovery_reports);
  reconcile(current_time);
}

void RecoveryCore::handle_member_stopped(std::optional<LogPosition> position,
                                         MonotonicTime current_time) {
  phase_ = RecoveryStatus::STOPPED;
  log_position_ = position;
  reconcile(current_time);
}

void RecoveryCore::handle_seed_ready(SeedContents contents, MonotonicTime current_time) {
  seed_contents_ = std::move(contents);
  reconcile(current_time);
}

void RecoveryCore::handle_member_promoted(MonotonicTime current_time) {
  if (phase_ == RecoveryStatus::JOINING) {
    begin_voting(current_time);
  }
  reconcile(current_time);
}

void RecoveryCore::handle_member_health(bool has_quorum, MonotonicTime current_time) {
  has_quorum_ = has_quorum && phase_ == RecoveryStatus::VOTING;
  reconcile(current_time);
}

void RecoveryCore::handle_member_failure(MonotonicTime current_time) {
  const Duration delay = get_retry_delay(failure_count_++);
  retry_time_ = current_time + random_.draw_duration(delay, 2 * delay);
  stop_member();
  reconcile(current_time);
}

bool RecoveryCore::request_override(std::int64_t current_unix_ms, MonotonicTime current_time,
                                    std::uint64_t restored_epoch) {
  // An epoch counter advances by less than one a second, so this exceeds any that a lost disk held.
  const std::uint64_t clock_epoch = current_unix_ms / 1000 * kEpochStride;
  if (!promise_epoch(
          draw_next_epoch(std::max({config_.promised_epoch, clock_epoch, restored_epoch}), random_),
          current_time)) {
    return false;
  }
  requests_override_ = true;
  override_deadline_ = current_time + kOverrideLifetime;
  withdrawal_time_.reset();
  begin_stopping();
  reconcile(current_time);
  return true;
}

void RecoveryCore::handle_timeout(MonotonicTime current_time) {
  reconcile(current_time);
}

std::vector<std::string> RecoveryCore::get_serving_controllers() const {
  std::vector<std::string> names;
  if (has_quorum_) {
    names.push_back(config_.name);
  }
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    if (has_quorum_in(peer.status, config_.promised_epoch)) {
      names.push_back(name);
    }
  }
  return names;
}

StoreStatus RecoveryCore::get_store_status(const LogHead& member_head,
                                           bool is_member_leader) const {
  StoreStatus status{.epoch = get_serving_controllers().empty() ? 0 : config_.promised_epoch,
                     .wait_reason = wait_reason_};
  if (phase_ == RecoveryStatus::VOTING) {
    status.local_head = member_head;
    status.is_local_member_leader = is_member_leader;
  } else if (phase_ == RecoveryStatus::SEEDING) {
    status.requested_epoch_promise = config_.promised_epoch;
    status.round_token = rounds_.get_round_token();
    if (seed_contents_ && requests_entries_) {
      status.requested_entries_after = seed_contents_->head;
      status.snapshot_boot_id = snapshot_boot_id_;
    }
  }
  return status;
}

bool RecoveryCore::has_majority_promise() const {
  return 1 + peers_.count_peers([this](const RecoveryStatus& status) {
    return status.promised_epoch() == config_.promised_epoch;
  }) >= get_majority();
}

bool RecoveryCore::lacks_logs(bool ignores_stopping) const {
  const auto is_stopped = [=](RecoveryStatus::Phase phase) {
    return phase == RecoveryStatus::STOPPED ||
           (ignores_stopping && phase == RecoveryStatus::STOPPING);
  };
  return is_stopped(phase_) && count_logs() == 0 &&
         peers_.count_peers([&](const auto& status) { return !is_stopped(status.phase()); }) == 0;
}

bool RecoveryCore::is_peer_joining(const std::string& peer_name) const {
  const auto& peers = peers_.get_reachable_peers();
  const auto peer = peers.find(peer_name);
  return peer != peers.end() && peer->second.status.phase() == RecoveryStatus::JOINING;
}

void RecoveryCore::reconcile(MonotonicTime current_time) {
  peers_.remove_silent_peers(current_time);
  follow_newest_promise(current_time);
  // This controller may never vote, and the request must not force a later cold start.
  if (!get_serving_controllers().empty() || current_time >= override_deadline_) {
    cancel_override();
  }
  update_withdrawal(current_time);
  switch (phase_) {
    case RecoveryStatus::STOPPED:
      reconcile_stopped(current_time);
      break;
    case RecoveryStatus::SEEDING:
      reconcile_seeding(current_time);
      break;
    case RecoveryStatus::JOINING:
      if (has_persisted(get_serving_controllers().empty(), get_quorum_loss_timeout(),
                        current_time)) {
        stop_member();
      }
      break;
    default:
      break;
  }
  if (phase_ == RecoveryStatus::VOTING) {
    reconcile_voting(current_time);
  }
  const bool may_seed = phase_ == RecoveryStatus::STOPPED || phase_ == RecoveryStatus::SEEDING;
  minority_timer_.record_condition(may_seed && count_logs() < get_majority(), current_time);
  is_established_ = is_established_ || count_voters() >= get_majority();
  if (const auto status = peers_.prepare_broadcast(build_status(current_time), current_time)) {
    actions_.broadcast_status(*status);
  }
}

// A seed that a majority has failed to join counts as down for a while. Its epoch has no commit.
void RecoveryCore::update_withdrawal(MonotonicTime current_time) {
  if (phase_ == RecoveryStatus::VOTING && !is_established_ &&
      failed_joiner_names_.size() >= get_majority() &&
      current_time - voting_start_time_ >= kMinJoinDuration) {
    withdrawal_time_ = current_time;
    stop_member();
  } else if (withdrawal_time_) {
    const bool is_peer_seeding = peers_.count_peers([](const RecoveryStatus& status) {
      return status.phase() == RecoveryStatus::SEEDING;
    }) > 0;
    if (!get_serving_controllers().empty() ||
        current_time - *withdrawal_time_ >=
            (is_peer_seeding ? kMaxWithdrawalDuration : kMinWithdrawalDuration)) {
      withdrawal_time_.reset();
    }
  }
}

void RecoveryCore::follow_newest_promise(MonotonicTime current_time) {
  std::uint64_t newest_epoch = config_.promised_epoch;
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    newest_epoch = std::max(newest_epoch, peer.status.promised_epoch());
  }
  for (const BorderRecoveryReport& recovery_report : recovery_reports_) {
    newest_epoch = std::max(newest_epoch, recovery_report.promised_epoch);
  }
  if (newest_epoch > config_.promised_epoch) {
    // A promise can arrive before the `seed_log_position` of the seed that asked for it.
    if (phase_ == RecoveryStatus::SEEDING) {
      next_proposal_time_ = current_time + get_retry_delay(superseded_seed_count_++);
    }
    stop_member();
    promise_epoch(newest_epoch, current_time);
    config_.promised_epoch = newest_epoch;
    is_established_ = false;
  } else if (save_retry_time_ && current_time >= *save_retry_time_) {
    promise_epoch(config_.promised_epoch, current_time);
  }
}

void RecoveryCore::reconcile_stopped(MonotonicTime current_time) {
  if (save_retry_time_) {
    wait_reason_ = "the promised epoch could not be saved: the disk is read-only or full";
    return;
  }
  if (current_time < retry_time_) {
    wait_reason_ = "the store member failed and will be started again";
    return;
  }
  if (const std::string* sponsor_name = find_sponsor()) {
    enter_phase(RecoveryStatus::JOINING);
    wait_reason_ = fmt::format("rejoining epoch {} as a learner", config_.promised_epoch);
    actions_.start_join(config_.promised_epoch, *sponsor_name);
    return;
  }
  const Status may_propose = check_proposal(current_time);
  const bool reaches_all = count_reachable_controllers() == config_.controller_names.size();
  const Duration absent_timeout =
      peers_.get_absence_duration(current_time) >= kAbsentControllerTimeout
          ? 0s
          : kAbsentControllerTimeout;
  const Duration timeout = is_override_requested() ? kOverrideTimeout : absent_timeout;
  if (has_persisted(may_propose.has_value(), reaches_all ? 0s : timeout, current_time)) {
    propose_cold_start(current_time);
  } else {
    wait_reason_ =
        may_propose ? "cold start: waiting for absent controllers" : may_propose.error().message;
  }
}

Status RecoveryCore::check_proposal(MonotonicTime current_time) const {
  if (!get_serving_controllers().empty()) {
    return make_error("epoch {} does not have a majority of voters yet", config_.promised_epoch);
  }
  if (withdrawal_time_) {
    return make_error(
        "cold start: no majority could join this controller's member; check TCP port 7403");
  }
  // An isolated controller would later overrule a majority that is still running.
  if (is_override_requested() && !reaches_majority()) {
    return make_error("override: waiting for a majority of the controllers");
  }
  const std::size_t log_count = count_logs();
  if (log_count < (is_override_requested() ? 1 : get_majority())) {
    if (!peers_.get_incompatible_peer_name().empty()) {
      return make_error("controller {} has a different controller list or protocol version",
                        peers_.get_incompatible_peer_name());
    }
    return make_error(
        "cold start: {} of {} controllers offer a log and {} are required (empty disks do not "
        "count)",
        log_count, config_.controller_names.size(), get_majority());
  }
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    const RecoveryStatus::Phase phase = peer.status.phase();
    if (is_override_requested() && phase != RecoveryStatus::STOPPED) {
      return make_error("override: waiting for {} to stop its member", name);
    }
    const bool wins_tie = name < config_.name || phase == RecoveryStatus::SEEDING;
    const std::optional<LogPosition> position = get_position(peer.status);
    if (may_defer_to(peer.status) &&
        (position > log_position_ || (position && position == log_position_ && wins_tie))) {
      return make_error("cold start: waiting for {}, which has the freshest log", name);
    }
    if (peer.status.has_seed_log_position() && !is_override_requested() &&
        from_proto(peer.status.seed_log_position()) >= log_position_) {
      return make_error("cold start: waiting for the seed that {} has promised to", name);
    }
  }
  if (!log_position_) {
    return make_error("cold start: waiting for a controller that has a log and hears a majority");
  }
  if (current_time < next_proposal_time_) {
    return make_error("cold start: waiting for the seed of epoch {}", config_.promised_epoch);
  }
  return {};
}

void RecoveryCore::propose_cold_start(MonotonicTime current_time) {
  const std::uint64_t highest_epoch = std::max(config_.promised_epoch, log_position_->epoch);
  if (!promise_epoch(draw_next_epoch(highest_epoch, random_), current_time)) {
    return;
  }
  enter_phase(RecoveryStatus::SEEDING);
  wait_timer_.record_condition(true, current_time);
  is_forced_ = is_override_requested();
  wait_reason_ = fmt::format("cold start: seeding epoch {}", config_.promised_epoch);
  actions_.start_seed(config_.promised_epoch, is_forced_);
}

void RecoveryCore::reconcile_seeding(MonotonicTime current_time) {
  const auto is_fresher = [&](const auto& status) { return get_position(status) > log_position_; };
  if (peers_.count_peers(
          [&](const auto& status) { return is_fresher(status) && may_defer_to(status); }) > 0) {
    stop_member();
    return;
  }
  participant_boot_ids_.clear();
  std::vector<EpochPromise> peer_promises;
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    if (offers_log(peer.status) && !is_fresher(peer.status) &&
        peer.status.promised_epoch() == config_.promised_epoch) {
      participant_boot_ids_.push_back(peer.status.boot_id());
      peer_promises.push_back({peer.status.boot_id(), peer.status.round_token()});
    }
  }
  if (!seed_contents_ || recover_border_entries(current_time)) {
    return;
  }
  const Status round_status =
      rounds_.advance_rounds(*seed_contents_,
                             {.new_epoch = config_.promised_epoch,
                              .source_epoch = log_position_->epoch,
                              .controller_count = config_.controller_names.size(),
                              .peer_promises = peer_promises,
                              .recovery_reports = recovery_reports_,
                              .elapsed = wait_timer_.get_elapsed_time(current_time)},
                             random_);
  if (!round_status && !is_forced_) {
    wait_reason_ = "cold start: " + round_status.error().message;
  } else if ((!is_forced_ || reaches_majority()) && actions_.adopt_seed()) {
    begin_voting(current_time);
  } else {
    stop_member();
  }
}

// While a controller is absent, its log is the better source: it also covers a second old disk.
bool RecoveryCore::recover_border_entries(MonotonicTime current_time) {
  requests_entries_ = false;
  const bool reaches_all = count_reachable_controllers() == config_.controller_names.size();
  const auto is_ahead = [&](const LogHead& revision) {
    return is_border_ahead(revision, seed_contents_->head, log_position_->epoch);
  };
  // The empty logs of a new cluster prove nothing about the history that a border is part of.
  const bool may_replace_seed = is_forced_ || log_position_->epoch != kBootstrapEpoch;
  snapshot_boot_id_ = 0;
  LogHead snapshot_head;
  for (const BorderRecoveryReport& border : recovery_reports_) {
    const LogHead& revision = border.applied_revision;
    if (!(reaches_all || is_forced_) || !is_ahead(revision)) {
      continue;
    }
    requests_entries_ = true;
    if (auto appends = plan_seed_extension(*seed_contents_, border.entries); !appends.empty()) {
      wait_reason_ = fmt::format("cold start: recovering entries from border {}", border.name);
      discard_seed_contents();
      actions_.extend_seed(std::move(appends));
      return true;
    }
    // A state that is committed in the epoch of the seed's log, or in a later one, has every
    // revealed entry of that log.
    if (border.snapshot && is_ahead(border.snapshot->contents.head)) {
      wait_reason_ = fmt::format("cold start: recovering the state of border {}", border.name);
      discard_seed_contents();
      actions_.replace_seed(border.snapshot);
      return true;
    }
    if (may_replace_seed && border.has_full_state &&
        std::tie(revision.epoch, revision.sequence) >
            std::tie(snapshot_head.epoch, snapshot_head.sequence)) {
      snapshot_head = revision;
      snapshot_boot_id_ = border.boot_id;
    }
  }
  entry_request_timer_.record_condition(requests_entries_, current_time);
  const Duration timeout = snapshot_boot_id_ != 0 ? kBorderSnapshotTimeout : kBorderEntryTimeout;
  return is_forced_ && requests_entries_ &&
         !entry_request_timer_.has_held_for(timeout, current_time);
}

void RecoveryCore::discard_seed_contents() {
  seed_contents_.reset();
  entry_request_timer_ = {};
  rounds_ = {};
}

void RecoveryCore::reconcile_voting(MonotonicTime current_time) {
  const bool has_sponsor = !get_serving_controllers().empty();
  const auto is_recovering = [&](const RecoveryStatus& status) {
    return status.admits_all() || (has_sponsor && status.phase() == RecoveryStatus::JOINING);
  };
  const std::size_t stopped_log_count = peers_.count_peers(offers_log);
  const bool needs_cold_start =
      !admits_all() && peers_.count_peers(is_recovering) == 0 && stopped_log_count > 0 &&
      1 + peers_.count_peers(is_voting) + stopped_log_count >= get_majority();
  if (has_persisted(needs_cold_start, get_quorum_loss_timeout(), current_time)) {
    stop_member();
  } else if (!has_quorum_ || count_voters() < get_majority()) {
    wait_reason_ = fmt::format("the store has no quorum: {} of {} controllers are reachable voters",
                               count_voters(), config_.controller_names.size());
  } else {
    wait_reason_.clear();
  }
}

bool RecoveryCore::promise_epoch(std::uint64_t epoch, MonotonicTime current_time) {
  if (!actions_.save_promise(epoch)) {
    save_retry_time_ = current_time + kSaveRetryDelay;
    return false;
  }
  save_retry_time_.reset();
  is_established_ &= std::exchange(config_.promised_epoch, epoch) == epoch;
  return true;
}

void RecoveryCore::enter_phase(RecoveryStatus::Phase phase) {
  phase_ = phase;
  wait_timer_ = {};
}

void RecoveryCore::begin_voting(MonotonicTime current_time) {
  voting_start_time_ = current_time;
  failed_joiner_names_.clear();
  enter_phase(RecoveryStatus::VOTING);
  has_quorum_ = true;
  failure_count_ = 0;
  superseded_seed_count_ = 0;
  requests_override_ = false;
}

void RecoveryCore::stop_member() {
  if (phase_ != RecoveryStatus::STOPPING && phase_ != RecoveryStatus::STOPPED) {
    begin_stopping();
  }
}

void RecoveryCore::begin_stopping() {
  enter_phase(RecoveryStatus::STOPPING);
  has_quorum_ = false;
  is_forced_ = false;
  discard_seed_contents();
  participant_boot_ids_.clear();
  wait_reason_ = "the store member is stopping";
  actions_.stop_member();
}

bool RecoveryCore::has_persisted(bool condition, Duration duration, MonotonicTime current_time) {
  wait_timer_.record_condition(condition, current_time);
  return wait_timer_.has_held_for(duration, current_time);
}

RecoveryStatus RecoveryCore::build_status(MonotonicTime current_time) const {
  RecoveryStatus status;
  status.set_boot_id(boot_id_);
  status.set_phase(phase_);
  status.set_promised_epoch(config_.promised_epoch);
  status.set_has_quorum(has_quorum_);
  status.set_requests_override(requests_override_);
  status.set_admits_all(admits_all());
  status.set_round_token(get_round_token());
  status.set_lacks_majority(minority_timer_.has_held_for(kQuorumLossTimeout, current_time));
  // A controller whose member keeps failing must not make the others wait for its log.
  const bool is_failing = failure_count_ > 1 && current_time < retry_time_;
  if (log_position_ && !is_failing && !save_retry_time_ && !withdrawal_time_ &&
      (phase_ == RecoveryStatus::STOPPED || phase_ == RecoveryStatus::SEEDING)) {
    status.mutable_log_position()->set_epoch(log_position_->epoch);
    status.mutable_log_position()->set_term(log_position_->term);
    status.mutable_log_position()->set_index(log_position_->index);
  }
  if (const RecoveryStatus* seed = find_seed();
      seed != nullptr && !seed->lacks_majority() &&
      std::ranges::count(seed->participant_boot_ids(), boot_id_) > 0) {
    *status.mutable_seed_log_position() = seed->log_position();
  }
  for (const std::uint64_t boot_id : participant_boot_ids_) {
    status.add_participant_boot_ids(boot_id);
  }
  return status;
}

// A seed that was paused before anyone joined it still has a quorum of one after a later epoch has
// replaced it. Only a process that it counted can know that this has not happened.
const std::string* RecoveryCore::find_sponsor() const {
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    if (has_quorum_in(peer.status, config_.promised_epoch) &&
        (peer.status.admits_all() ||
         std::ranges::count(peer.status.participant_boot_ids(), boot_id_) > 0)) {
      return &name;
    }
  }
  return nullptr;
}

// No election is worth waiting for while most voters are gone. A seed's voters have yet to join.
Duration RecoveryCore::get_quorum_loss_timeout() const {
  return (has_quorum_ && !is_established_) || count_voters() >= get_majority()
             ? kQuorumLossTimeout
             : kAbsentControllerTimeout;
}

bool RecoveryCore::admits_all() const {
  return has_quorum_ && (count_voters() >= get_majority() || (is_forced_ && !is_established_));
}

const RecoveryStatus* RecoveryCore::find_seed() const {
  for (const auto& [name, peer] : peers_.get_reachable_peers()) {
    if (phase_ == RecoveryStatus::STOPPED && peer.status.phase() == RecoveryStatus::SEEDING &&
        peer.status.promised_epoch() == config_.promised_epoch) {
      return &peer.status;
    }
  }
  return nullptr;
}

std::uint64_t RecoveryCore::get_round_token() const {
  const RecoveryStatus* seed = find_seed();
  return seed != nullptr ? seed->round_token() : rounds_.get_round_token();
}

std::size_t RecoveryCore::count_voters() const {
  return (phase_ == RecoveryStatus::VOTING) + peers_.count_peers([&](const RecoveryStatus& status) {
    return is_voting(status) && status.promised_epoch() == config_.promised_epoch;
  });
}

std::size_t RecoveryCore::count_logs() const {
  return peers_.count_peers(offers_log) + log_position_.has_value();
}

// An override needs no majority, and loses what a fresher log has.
bool RecoveryCore::may_defer_to(const RecoveryStatus& status) const {
  return !status.lacks_majority() || is_forced_ || is_override_requested();
}

bool RecoveryCore::is_override_requested() const {
  return requests_override_ || peers_.count_peers([&](const RecoveryStatus& status) {
    // A log of a later epoch shows that the request has been served, unknown to its sender.
    return status.requests_override() &&
           (!log_position_ || log_position_->epoch <= status.promised_epoch());
  }) > 0;
}

}  // namespace blocknat::store
