#include "controller/fencing/fence_barrier.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>

#include "state/features.h"
#include "state/permit_rules.h"

namespace blocknat::controller {
namespace {

/// A round that takes longer starts again, which also adds the fences committed since.
constexpr Duration kRoundTimeout = 3s;
constexpr Duration kFenceRetryDelay = 10s;
/// When a partition heals, its borders reconnect one by one within this time.
constexpr Duration kReconnectDelay = 2s;
/// A border that is silent for longer is unlikely to answer the second round.
constexpr Duration kMaxSilenceInWait = 10s;
/// Running borders report a marker within this time.
constexpr Duration kReportDelay = 1s;
/// This many permit waits overlap at most, so a fence gets its own within 4 s.
constexpr int kMaxOverlapCount = 10;

std::vector<std::string> list_names(const std::vector<const proto::Border*>& borders) {
  std::vector<std::string> names;
  names.reserve(borders.size());
  for (const proto::Border* border : borders) {
    names.push_back(border->name());
  }
  return names;
}

}  // namespace

std::optional<BarrierResult> FenceBarrier::advance_rounds(std::uint64_t fence_serial,
                                                          MonotonicTime current_time) {
  waiting_time_ =
      has_requested_work() ? std::optional(waiting_time_.value_or(current_time)) : std::nullopt;
  if (!has_requested_work() && !witnesses_.is_changing()) {
    reset_rounds();
    return std::nullopt;
  }
  if (std::optional<BarrierResult> result = advance_earlier_rounds(current_time)) {
    waiting_time_.reset();
    return result;
  }
  if (should_overlap_rounds(fence_serial, current_time)) {
    // The barrier is idle until the next call, so that the witnesses can change.
    earlier_rounds_.push_back(*std::exchange(rounds_, std::nullopt));
    return std::nullopt;
  }
  if (!rounds_ || should_restart_rounds(fence_serial, current_time)) {
    start_rounds(fence_serial, current_time);
  }
  if (rounds_->round_token == 0 && rounds_->fence_id == 0) {
    advance_first_round(current_time);
  }
  const RoundState state = check_second_round(*rounds_);
  if (state == RoundState::Failed) {
    rounds_.reset();
  }
  if (state != RoundState::Complete) {
    return std::nullopt;
  }
  BarrierResult result = std::move(rounds_->result);
  reset_rounds();
  waiting_time_.reset();
  return result;
}

std::optional<BarrierResult> FenceBarrier::advance_earlier_rounds(MonotonicTime current_time) {
  std::erase_if(earlier_rounds_, [&](const Rounds& rounds) {
    return has_lost_border(*rounds.permit_wait, current_time) ||
           check_second_round(rounds) == RoundState::Failed;
  });
  const auto is_due = [&](std::size_t index) {
    return index < earlier_rounds_.size() &&
           current_time >= earlier_rounds_[index].permit_wait->end_time;
  };
  if (!is_due(0)) {
    return std::nullopt;
  }
  if (check_second_round(earlier_rounds_.front()) != RoundState::Complete) {
    while (is_due(1)) {
      earlier_rounds_.pop_front();
    }
    if (Rounds& rounds = earlier_rounds_.front(); rounds.round_token == 0) {
      rounds.boot_ids = rounds.permit_wait->boot_ids;
      start_second_round(rounds, current_time);
    }
    return std::nullopt;
  }
  BarrierResult result = std::move(earlier_rounds_.front().result);
  earlier_rounds_.pop_front();
  output_.log_event("an earlier fence has waited out the permits of the missing borders");
  // A change of the witnesses is settled only once, and the next one needs its own rounds.
  for (Rounds& rounds : earlier_rounds_) {
    rounds.result.settles_witnesses &= !result.settles_witnesses;
  }
  if (rounds_) {
    rounds_->result.settles_witnesses &= !result.settles_witnesses;
  }
  return result;
}

void FenceBarrier::reset_rounds() {
  rounds_.reset();
  earlier_rounds_.clear();
}

std::uint64_t FenceBarrier::get_round_token() const {
  if (rounds_ && rounds_->round_token != 0) {
    return rounds_->round_token;
  }
  return earlier_rounds_.empty() ? 0 : earlier_rounds_.front().round_token;
}

bool FenceBarrier::is_waiting_for_any(const std::vector<std::string>& names) const {
  return rounds_ && rounds_->round_token == 0 &&
         std::ranges::find_first_of(missing_borders_, names) != missing_borders_.end();
}

bool FenceBarrier::defers_membership_change(MonotonicTime current_time) const {
  if (!rounds_) {
    return witnesses_.is_changing();
  }
  return rounds_->permit_wait ? missing_borders_.empty()
                              : current_time - rounds_->phase_time < kReportDelay;
}

bool FenceBarrier::has_requested_work() const {
  return view_.get_state().get_leases().get_fencing_count() != 0 || view_.is_membership_changing();
}

bool FenceBarrier::should_restart_rounds(std::uint64_t fence_serial,
                                         MonotonicTime current_time) const {
  if (rounds_->fence_id != 0 || current_time - rounds_->phase_time <= kRoundTimeout) {
    return false;
  }
  const bool lacks_fences =
      !view_.is_membership_changing() && rounds_->fence_serial != fence_serial;
  // Later fences must not keep postponing the end of a wait.
  return rounds_->round_token != 0 ||
         (lacks_fences && (!rounds_->permit_wait || rounds_->result.fenced_leases.empty()));
}

bool FenceBarrier::should_overlap_rounds(std::uint64_t fence_serial,
                                         MonotonicTime current_time) const {
  if (!rounds_ || !rounds_->permit_wait || rounds_->round_token != 0 || rounds_->fence_id != 0 ||
      rounds_->fence_serial == fence_serial || rounds_->result.fenced_leases.empty() ||
      missing_borders_.empty()) {
    return false;
  }
  const Duration duration = get_permit_wait(options_.permit_duration);
  return current_time >= rounds_->permit_wait->end_time - duration + duration / kMaxOverlapCount;
}

void FenceBarrier::start_rounds(std::uint64_t fence_serial, MonotonicTime current_time) {
  rounds_ = Rounds{.target_sequence = view_.log.get_committed_revision().sequence,
                   .fence_serial = fence_serial,
                   .needs_marker = witnesses_.get_marker().has_position(),
                   .phase_time = current_time};
  if (!view_.is_membership_changing()) {
    rounds_->result = {
        .fenced_leases = list_revoked_leases(view_.get_state().get_leases(), BlockState::Fencing),
        .settles_witnesses = witnesses_.is_changing()};
  }
}

const google::protobuf::RepeatedPtrField<proto::Border>& FenceBarrier::get_participants() const {
  const proto::BorderMembership& membership = view_.get_state().get_border_membership();
  return view_.is_membership_changing() ? membership.previous_members() : membership.members();
}

int FenceBarrier::count_skippable_participants() const {
  const proto::BorderMembership& membership = view_.get_state().get_border_membership();
  return view_.is_membership_changing() ? count_skippable_previous_borders(membership)
                                        : count_skippable_borders(membership);
}

std::vector<const proto::Border*> FenceBarrier::collect_first_round(MonotonicTime current_time) {
  std::vector<const proto::Border*> missing_borders;
  rounds_->boot_ids.clear();
  for (const proto::Border& member : get_participants()) {
    const BorderRecord* border = view_.borders.find_heard_record(member.name(), current_time);
    // Established witnesses would bind a wrong address. A membership change may be its correction.
    if (border != nullptr && border->report.caught_up() &&
        (view_.is_membership_changing() || !border->runs_at_other_address(member)) &&
        view_.log.get_shared_sequence(from_proto(border->report.durable_revision())) >=
            rounds_->target_sequence) {
      rounds_->boot_ids[member.name()] = border->report.boot_id();
    } else if (!retired_borders_.contains(member.name())) {
      missing_borders.push_back(&member);
    }
  }
  missing_borders_ = list_names(missing_borders);
  return missing_borders;
}

void FenceBarrier::advance_first_round(MonotonicTime current_time) {
  const std::vector<const proto::Border*> missing_borders = collect_first_round(current_time);
  // The end of a partition can start a fence, or return its witnesses, before the borders
  // reconnect.
  rounds_->fence_command_timer.record_condition(
      has_requested_work() && is_witnessed() && can_skip_missing_borders(), current_time);
  if (rounds_->needs_marker) {
    // Borders that lack the witnesses' marker cannot start without a controller, so none is written
    // while the rounds cannot pass.
    const auto declared_count = std::ranges::count_if(
        missing_borders_, [&](const std::string& name) { return !is_deleted(name); });
    if (declared_count <= count_skippable_participants()) {
      rounds_->needs_marker = false;
      rounds_->target_sequence = witnesses_.repeat_marker();
    }
  } else if ((missing_borders.empty() && is_witnessed()) || advance_permit_wait(current_time)) {
    start_second_round(*rounds_, current_time);
  } else if (options_.has_fence_command && current_time >= fence_retry_time_ &&
             rounds_->fence_command_timer.has_held_for(kReconnectDelay, current_time) &&
             std::ranges::all_of(missing_borders, [&](const proto::Border* border) {
               return may_power_off(*border, current_time);
             })) {
    rounds_->fence_id = random_() | 1;
    output_.log_event(
        fmt::format("running the fence command for {}", fmt::join(missing_borders_, ", ")));
    output_.run_fence_command(rounds_->fence_id, missing_borders_);
  }
}

bool FenceBarrier::advance_permit_wait(MonotonicTime current_time) {
  std::optional<PermitWait>& wait = rounds_->permit_wait;
  if (wait && has_lost_border(*wait, current_time)) {
    wait.reset();
  }
  const auto forwards_without_permit = [&](const std::string& name) {
    const BorderRecord* border = view_.borders.find_record(name);
    const auto lacks_feature = [&](Feature feature) {
      return border != nullptr && !has_feature(border->report.node_version().features(), feature);
    };
    // Without zones, a border renews its permit from a third of the members.
    return lacks_feature(Feature::Witnesses) ||
           (lacks_feature(Feature::Zones) &&
            std::ssize(missing_borders_) > get_participants().size() / 3);
  };
  const bool can_skip_borders = is_established(witnesses_.get_marker()) && is_witnessed() &&
                                can_skip_missing_borders() &&
                                std::ranges::none_of(missing_borders_, forwards_without_permit);
  const bool can_skip_witnesses =
      missing_borders_.empty() &&
      view_.log.get_revealed_revision().sequence >= rounds_->target_sequence;
  if (!wait && (can_skip_borders || can_skip_witnesses)) {
    wait = {current_time + get_permit_wait(options_.permit_duration), rounds_->boot_ids};
  }
  if (!wait || current_time < wait->end_time) {
    return false;
  }
  output_.log_event(fmt::format("the fence rounds continue without {}",
                                missing_borders_.empty()
                                    ? "the witnesses"
                                    : fmt::to_string(fmt::join(missing_borders_, ", "))));
  rounds_->boot_ids = std::move(wait->boot_ids);
  return true;
}

void FenceBarrier::handle_fence_result(std::uint64_t fence_id, bool is_success,
                                       MonotonicTime current_time) {
  if (!rounds_ || rounds_->fence_id != fence_id) {
    return;
  }
  rounds_->fence_id = 0;
  if (is_success) {
    start_second_round(*rounds_, current_time);
  } else {
    fence_retry_time_ = current_time + kFenceRetryDelay;
  }
}

Status FenceBarrier::confirm_down(const std::vector<std::string>& names,
                                  MonotonicTime current_time) {
  if (!rounds_ || rounds_->round_token != 0) {
    return make_error("no fence or membership change is waiting for {}", fmt::join(names, ", "));
  }
  // A fence command in flight relies on the first round as it stood when the command began.
  rounds_->fence_id = 0;
  const auto is_border_deleted = [&](const std::string& name) { return is_deleted(name); };
  std::ranges::copy_if(names, std::inserter(retired_borders_, retired_borders_.end()),
                       is_border_deleted);
  if (std::ranges::all_of(names, is_border_deleted)) {
    return {};
  }
  for (const proto::Border* border : collect_first_round(current_time)) {
    if (std::ranges::count(names, border->name()) == 0) {
      return make_error("the fence is waiting for {}: confirm all that are down in one request",
                        fmt::join(missing_borders_, ", "));
    }
  }
  // Their disks and one old disk would form a quorum for a cold start.
  if (!can_skip_missing_borders()) {
    return make_error(
        "{} of {} borders are silent, and at most {} may be confirmed down: delete the others "
        "and erase their data directories first",
        missing_borders_.size(), get_participants().size(), count_skippable_participants());
  }
  if (!is_witnessed()) {
    return make_error(
        "too few witnesses have confirmed the fence: start the hosts that are down, or delete {} "
        "and erase its data directory first",
        fmt::join(names, ", "));
  }
  start_second_round(*rounds_, current_time);
  return {};
}

bool FenceBarrier::has_lost_border(const PermitWait& wait, MonotonicTime current_time) const {
  return std::ranges::any_of(wait.boot_ids, [&](const auto& entry) {
    const BorderRecord* border = view_.borders.find_record(entry.first);
    return border == nullptr || border->report.boot_id() != entry.second ||
           current_time - border->report_time > kMaxSilenceInWait;
  });
}

void FenceBarrier::start_second_round(Rounds& rounds, MonotonicTime current_time) {
  rounds.round_token = random_() | 1;
  rounds.phase_time = current_time;
}

FenceBarrier::RoundState FenceBarrier::check_second_round(const Rounds& rounds) const {
  if (rounds.round_token == 0) {
    return RoundState::Waiting;
  }
  bool is_complete = true;
  for (const auto& [name, boot_id] : rounds.boot_ids) {
    const BorderRecord* border = view_.borders.find_record(name);
    if (border == nullptr || border->report.boot_id() != boot_id || !border->report.caught_up()) {
      return RoundState::Failed;
    }
    is_complete &= border->report.round_token() == rounds.round_token;
  }
  return is_complete ? RoundState::Complete : RoundState::Waiting;
}

void FenceBarrier::track_silent_borders(MonotonicTime current_time) {
  std::map<std::string, MonotonicTime> silence_times;
  for (const proto::Border& member : get_participants()) {
    if (!view_.is_border_heard(member, current_time)) {
      silence_times.insert(*silence_times_.try_emplace(member.name(), current_time).first);
    } else if (has_timed_out(member, current_time)) {
      fence_retry_time_ = std::max(fence_retry_time_, current_time + kReconnectDelay);
    }
  }
  silence_times_ = std::move(silence_times);
  const auto is_still_retired = [&](const std::string& name) {
    return silence_times_.contains(name) && is_deleted(name);
  };
  // Rounds that have omitted a border are invalid once it may run.
  if (std::erase_if(retired_borders_, std::not_fn(is_still_retired)) != 0) {
    reset_rounds();
  }
}

bool FenceBarrier::can_skip_missing_borders() const {
  return std::ssize(missing_borders_) <= count_skippable_participants();
}

bool FenceBarrier::is_deleted(const std::string& border_name) const {
  return view_.get_state().get_resources().get_borders().find_by_name(border_name) == nullptr;
}

bool FenceBarrier::is_witnessed() const {
  // An unrevealed marker may be lost, and with it the witnesses that it names.
  return !witnesses_.get_marker().has_position() ||
         (!rounds_->needs_marker && witnesses_.is_witnessed(rounds_->target_sequence) &&
          view_.log.get_revealed_revision().sequence >= rounds_->target_sequence);
}

bool FenceBarrier::has_timed_out(const proto::Border& border, MonotonicTime current_time) const {
  const auto silence = silence_times_.find(border.name());
  return silence != silence_times_.end() &&
         current_time - silence->second >= view_.get_host_timeout();
}

bool FenceBarrier::may_power_off(const proto::Border& border, MonotonicTime current_time) const {
  return has_timed_out(border, current_time) && !view_.is_border_heard(border, current_time);
}

std::optional<Alert> FenceBarrier::get_alert(MonotonicTime current_time) const {
  // A wait for permits is expected, unless restarts keep starting it again.
  const Duration alert_delay = rounds_ && rounds_->permit_wait
                                   ? 3 * get_permit_wait(options_.permit_duration)
                                   : kFenceAlertDelay;
  if (!waiting_time_ || current_time - *waiting_time_ < alert_delay || missing_borders_.empty()) {
    return std::nullopt;
  }
  return Alert{
      "FenceBlocked",
      fmt::format("{} revoked blocks and any border membership change are waiting for {}: repair "
                  "them, or power them off and run `blocknat border confirm-down`",
                  view_.get_state().get_leases().get_fencing_count(),
                  fmt::join(missing_borders_, ", "))};
}

}  // namespace blocknat::controller
