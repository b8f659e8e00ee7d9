#include "controller/fencing/witness_planner.h"

#include <algorithm>

#include "base/hash.h"
#include "controller/fencing/witness_spread.h"
#include "controller/nodes/watermark.h"
#include "state/features.h"
#include "state/permit_rules.h"

namespace blocknat::controller {
namespace {

constexpr Duration kSelectionInterval = 250ms;
/// A new witness was heard this recently by a controller and by a border.
constexpr Duration kCandidateTimeout = 2500ms;
/// A witness that no border has heard for this long is replaced.
constexpr Duration kWitnessTimeout = 5s;
/// An entry waits this long for half of the borders' disks.
constexpr Duration kDurabilityTimeout = 300ms;

bool is_recent(std::optional<MonotonicTime> time, Duration timeout, MonotonicTime current_time) {
  return time && current_time - *time < timeout;
}

std::vector<proto::Witness> make_witnesses(std::span<const proto::Host* const> hosts) {
  std::vector<proto::Witness> witnesses;
  for (const proto::Host* host : hosts) {
    proto::Witness& witness = witnesses.emplace_back();
    witness.set_host_id(host->uid());
    witness.set_underlay_address(host->underlay_address());
  }
  return witnesses;
}

}  // namespace

bool WitnessPlanner::is_witnessed(std::uint64_t sequence) const {
  const std::uint64_t epoch = view_.log.get_committed_revision().epoch;
  return std::ranges::any_of(view_.borders.get_records(), [&](const auto& entry) {
    const proto::Revision& marker = entry.second.report.witnessed_marker();
    return marker.epoch() == epoch && marker.sequence() >= sequence;
  });
}

void WitnessPlanner::settle_witnesses() {
  proto::WitnessMarker marker = get_marker();
  marker.clear_previous_witnesses();
  marker.set_settled(true);
  output_.log_event(fmt::format("{} hosts are witnesses", marker.witnesses_size()));
  stage_marker(std::move(marker));
}

void WitnessPlanner::track_borders(MonotonicTime current_time) {
  const auto& members = view_.get_member_borders();
  const auto silent_count = std::ranges::count_if(members, [&](const proto::Border& member) {
    const BorderRecord* border = view_.borders.find_record(member.name());
    return border == nullptr || !border->has_recent_liveness(current_time);
  });
  observation_timer_.record_condition(
      !members.empty() &&
          silent_count <= count_skippable_borders(view_.get_state().get_border_membership()),
      current_time);
}

void WitnessPlanner::plan_witnesses(MonotonicTime current_time) {
  if (current_time < next_selection_time_ || is_changing() ||
      !observation_timer_.has_held_for(0s, current_time) ||
      !has_feature(view_.get_state().get_enabled_features(), Feature::Witnesses)) {
    return;
  }
  next_selection_time_ = current_time + kSelectionInterval;
  const std::vector<proto::Witness> witnesses = select_witnesses(current_time);
  const auto get_identity = [](const proto::Witness& witness) {
    return std::pair(witness.host_id(), witness.underlay_address());
  };
  if (witnesses.empty() ||
      std::ranges::equal(witnesses, get_marker().witnesses(), {}, get_identity, get_identity)) {
    return;
  }
  proto::WitnessMarker marker = get_marker();
  marker.mutable_previous_witnesses()->Swap(marker.mutable_witnesses());
  marker.mutable_witnesses()->Add(witnesses.begin(), witnesses.end());
  marker.set_settled(false);
  stage_marker(std::move(marker));
}

std::vector<proto::Witness> WitnessPlanner::select_witnesses(MonotonicTime current_time) const {
  const auto& hosts = view_.get_state().get_resources().get_hosts();
  const bool can_detect_silence = observation_timer_.has_held_for(kWitnessTimeout, current_time);
  // A new cluster does not wait for the borders' reports: one of them may fail before it has a
  // marker.
  const auto reaches_borders = [&](const HostRecord& record, Duration timeout) {
    return !can_detect_silence || is_recent(record.border_report_time, timeout, current_time);
  };
  std::vector<const proto::Host*> selected_hosts;
  for (const proto::Witness& witness : get_marker().witnesses()) {
    const proto::Host* host = hosts.find_by_uid(witness.host_id());
    const HostRecord& record = view_.hosts.get_record(HostId(witness.host_id()));
    const bool is_downgraded = record.applied_revision != Revision() &&
                               !has_feature(record.node_version.features(), Feature::Witnesses);
    if (host != nullptr && host->underlay_address() == witness.underlay_address() &&
        !is_downgraded && reaches_borders(record, kWitnessTimeout)) {
      selected_hosts.push_back(host);
    }
  }
  if (!can_improve_witnesses(selected_hosts)) {
    return make_witnesses(selected_hosts);
  }
  std::vector<const proto::Host*> candidates;
  for (const proto::Host& host : hosts) {
    const HostRecord& record = view_.hosts.get_record(HostId(host.uid()));
    if (has_feature(record.node_version.features(), Feature::Witnesses) &&
        is_recent(record.report_time, kCandidateTimeout, current_time) &&
        reaches_borders(record, kCandidateTimeout) &&
        std::ranges::count(selected_hosts, &host) == 0) {
      candidates.push_back(&host);
    }
  }
  // Hosts with adjacent IDs often share a rack.
  std::ranges::sort(candidates, {},
                    [](const proto::Host* host) { return combine_hashes(host->uid(), 0); });
  selected_hosts.insert(selected_hosts.end(), candidates.begin(), candidates.end());
  return make_witnesses(spread_witnesses(selected_hosts));
}

void WitnessPlanner::plan_durability(MonotonicTime current_time) {
  const int member_count = view_.get_member_borders().size();
  if (get_marker().reduced_durability() &&
      2 * count_durable_borders(get_marker().position().sequence(), current_time) >= member_count) {
    stage_durability(false);
  } else if (reduction_sequence_) {
    if (!confirmation_sequence_ && is_witnessed(*reduction_sequence_)) {
      confirmation_sequence_ = repeat_marker();
    }
  } else if (const RetainedEntry* entry =
                 view_.log.find_entry(view_.log.get_revealed_revision().sequence + 1);
             entry != nullptr && current_time - entry->commit_time >= kDurabilityTimeout &&
             get_marker().has_position()) {
    const int durable_count = count_durable_borders(entry->revision.sequence, current_time);
    if (2 * durable_count < member_count && 3 * durable_count >= member_count) {
      stage_durability(true);
    }
  }
}

bool WitnessPlanner::may_reduce_durability() const {
  return confirmation_sequence_ &&
         view_.log.get_committed_revision().sequence >= *confirmation_sequence_;
}

void WitnessPlanner::stage_durability(bool is_reduced) {
  output_.log_event(fmt::format("entries need the disks of {} of the borders",
                                is_reduced ? "only a third" : "half"));
  proto::WitnessMarker marker = get_marker();
  marker.set_reduced_durability(is_reduced);
  const std::uint64_t sequence = stage_marker(std::move(marker));
  reduction_sequence_ = is_reduced ? std::optional(sequence) : std::nullopt;
  confirmation_sequence_.reset();
}

std::uint64_t WitnessPlanner::stage_marker(proto::WitnessMarker marker) {
  const Revision& committed = view_.log.get_committed_revision();
  *marker.mutable_position() = to_proto({committed.epoch, committed.sequence + 1});
  proto::LogRecord record;
  *record.mutable_witness_marker() = std::move(marker);
  builder_.stage_record(std::move(record));
  return committed.sequence + 1;
}

int WitnessPlanner::count_durable_borders(std::uint64_t sequence,
                                          MonotonicTime current_time) const {
  return static_cast<int>(
      std::ranges::count_if(view_.get_member_borders(), [&](const proto::Border& member) {
        const BorderRecord* border = view_.borders.find_heard_record(member.name(), current_time);
        return border != nullptr && get_durable_sequence(view_.log, *border) >= sequence;
      }));
}

}  // namespace blocknat::controller
