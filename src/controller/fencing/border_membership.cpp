#include "controller/fencing/border_membership.h"

#include <algorithm>

#include "state/features.h"
#include "state/member_addresses.h"
#include "state/permit_rules.h"
#include "state/resources/underlay.h"
#include "state/resources/zones.h"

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

/// A member that is not running at its address, or cannot apply the log, would block every fence.
bool can_add_border(const ClusterView& view, const proto::Border& border,
                    MonotonicTime current_time) {
  const BorderRecord* record = view.borders.find_heard_record(border.name(), current_time);
  return record != nullptr && !record->runs_at_other_address(border) &&
         supports_enabled_features(view.get_state(), *record);
}

void add_member(const proto::Border& border, proto::BorderMembership& membership) {
  auto& members = *membership.mutable_members();
  *members.Add() = border;
  std::sort(members.begin(), members.end(),
            [](const auto& first, const auto& second) { return first.uid() < second.uid(); });
}

void remove_member(const std::string& name, proto::BorderMembership& membership) {
  auto& members = *membership.mutable_members();
  const auto member = std::ranges::find(members, name, &proto::Border::name);
  if (member != members.end()) {
    members.erase(member);
  }
}

/// Adds the running borders to `membership`, and returns whether it has changed.
bool add_borders(const ClusterView& view, MonotonicTime current_time,
                 proto::BorderMembership& membership) {
  bool has_changed = false;
  for (const proto::Border& border : view.get_state().get_resources().get_borders()) {
    // A name stands for one certificate, so a border that is declared again is the same node.
    const proto::Border* member = view.get_state().find_member_border(border.name());
    if (member != nullptr ? member->uid() != border.uid()
                          : can_add_border(view, border, current_time)) {
      remove_member(border.name(), membership);
      add_member(border, membership);
      has_changed = true;
    }
  }
  return has_changed;
}

/// Removes the deleted borders from `membership`, and returns whether it has changed. The last
/// member, a running one if possible, leaves in a step of its own once no border is declared.
bool remove_borders(const ClusterView& view, MonotonicTime current_time,
                    proto::BorderMembership& membership) {
  const auto& declared_borders = view.get_state().get_resources().get_borders();
  const int member_count = membership.members_size();
  const int min_member_count = member_count == 1 && declared_borders.empty() ? 0 : 1;
  for (const bool is_heard : {false, true}) {
    for (const proto::Border& member : view.get_member_borders()) {
      if (membership.members_size() > min_member_count &&
          declared_borders.find_by_name(member.name()) == nullptr &&
          view.is_border_heard(member, current_time) == is_heard &&
          can_remove_border(view, member, current_time)) {
        remove_member(member.name(), membership);
      }
    }
  }
  return membership.members_size() != member_count;
}

/// Returns the size of the largest zone that a fence may lack, or 0 if a third covers it.
std::uint32_t plan_skippable_count(const ClusterState& state,
                                   const proto::BorderMembership& membership) {
  if (!has_feature(state.get_enabled_features(), Feature::Zones)) {
    return 0;
  }
  const int member_count = membership.members_size();
  int skippable_count = 0;
  for (const auto& [zone, count] : count_nodes_by_zone(membership.members())) {
    if (count > member_count / 3 && can_skip_zone(member_count, count)) {
      skippable_count = std::max(skippable_count, count);
    }
  }
  return skippable_count;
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
  const bool has_additions = add_borders(view, current_time, membership);
  const bool has_removals = remove_borders(view, current_time, membership);
  membership.set_previous_skippable_count(
      view.get_state().get_border_membership().skippable_count());
  membership.set_skippable_count(plan_skippable_count(view.get_state(), membership));
  // With a count below the silent members, no fence could pass, nor a change that raises it again.
  const auto silent_count = std::ranges::count_if(
      membership.members(),
      [&](const proto::Border& member) { return !view.is_border_heard(member, current_time); });
  if (silent_count > count_skippable_borders(membership)) {
    membership.set_skippable_count(
        std::max(membership.skippable_count(), membership.previous_skippable_count()));
  }
  return has_additions || has_removals ||
                 membership.skippable_count() != membership.previous_skippable_count()
             ? std::optional(membership)
             : std::nullopt;
}

std::optional<proto::BorderMembership> plan_redeclarations(const ClusterState& state) {
  std::optional<proto::BorderMembership> membership;
  for (const proto::Border& member : state.get_border_membership().members()) {
    const proto::Border* border = state.get_resources().get_borders().find_by_name(member.name());
    if (border != nullptr && border->uid() != member.uid() &&
        get_underlay(*border) == get_underlay(member)) {
      if (!membership) {
        membership = state.get_border_membership();
      }
      remove_member(member.name(), *membership);
      add_member(*border, *membership);
    }
  }
  return membership;
}

Status check_member_addresses(const ClusterState& state, const proto::ResourceChangeSet& changes) {
  for (const proto::ResourceChange& change : changes.changes()) {
    const proto::Border& border = change.border();
    if (change.has_border() &&
        has_member_at_other_address(state, border.name(), Ipv4Address(border.underlay_address()))) {
      return make_error(
          "border {0} is a member at another address, where it may still forward: declare the "
          "machine under a new name, or delete {0} and wait until it has left (if it is silent, "
          "power it off and run `blocknat border confirm-down {0}`)",
          border.name());
    }
  }
  return {};
}

}  // namespace blocknat::controller
