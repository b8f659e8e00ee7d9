#include "controller/fencing/border_membership.h"

#include <algorithm>

#include "state/features.h"

namespace blocknat::controller {
namespace {

bool can_remove_border(const ClusterView& view, const proto::Border& member,
                       MonotonicTime current_time) {
  const BorderRecord* record = view.borders.find_heard_record(member.name(), current_time);
  return (record != nullptr && record->report.drained()) ||
         !view.is_border_heard(member, current_time);
}

bool supports_enabled_features(const ClusterState& state, const BorderRecord& border) {
  return std::ranges::all_of(kFeatureDefinitions, [&](const FeatureDefinition& definition) {
    return !definition.concerns_borders ||
           !has_feature(state.get_enabled_features(), definition.feature) ||
           has_feature(border.report.node_version().features(), definition.feature);
  });
}

/// A member that is not running, or cannot apply the log, would block every fence.
bool can_add_border(const ClusterView& view, const proto::Border& border,
                    MonotonicTime current_time) {
  const BorderRecord* record = view.borders.find_heard_record(border.name(), current_time);
  return view.get_state().find_member_border(border.name()) == nullptr && record != nullptr &&
         supports_enabled_features(view.get_state(), *record);
}

void add_member(const proto::Border& border, proto::BorderMembership& membership) {
  auto& members = *membership.mutable_members();
  *members.Add() = border;
  std::sort(members.begin(), members.end(),
            [](const auto& first, const auto& second) { return first.uid() < second.uid(); });
}

/// Applies one addition, replacement or removal to `membership`, and returns whether it did.
bool apply_next_step(const ClusterView& view, MonotonicTime current_time,
                     proto::BorderMembership& membership) {
  const auto& declared_borders = view.get_state().get_resources().get_borders();
  for (const proto::Border& border : declared_borders) {
    if (can_add_border(view, border, current_time)) {
      add_member(border, membership);
      return true;
    }
  }
  for (int index = 0; index < membership.members_size(); ++index) {
    const proto::Border& member = membership.members(index);
    const proto::Border* declared = declared_borders.find_by_name(member.name());
    // A name stands for one certificate, so a border that is declared again is the same node.
    if (declared != nullptr && declared->uid() != member.uid()) {
      membership.mutable_members()->DeleteSubrange(index, 1);
      add_member(*declared, membership);
      return true;
    }
    const bool is_last_required = membership.members_size() == 1 && !declared_borders.empty();
    if (declared == nullptr && !is_last_required && can_remove_border(view, member, current_time)) {
      membership.mutable_members()->DeleteSubrange(index, 1);
      return true;
    }
  }
  return false;
}

}  // namespace

std::optional<proto::BorderMembership> plan_membership_change(const ClusterView& view,
                                                              MonotonicTime current_time) {
  if (view.is_membership_changing()) {
    return std::nullopt;
  }
  proto::BorderMembership membership;
  if (view.get_member_borders().empty()) {
    for (const proto::Border& border : view.get_state().get_resources().get_borders()) {
      add_member(border, membership);
    }
    membership.set_settled(true);
    return membership.members().empty() ? std::nullopt : std::optional(membership);
  }
  *membership.mutable_members() = view.get_member_borders();
  *membership.mutable_previous_members() = view.get_member_borders();
  return apply_next_step(view, current_time, membership) ? std::optional(membership) : std::nullopt;
}

}  // namespace blocknat::controller
