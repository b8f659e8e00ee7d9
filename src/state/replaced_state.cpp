#include "state/replaced_state.h"

#include <algorithm>
#include <map>

#include "state/member_addresses.h"
#include "state/resources/underlay.h"

namespace blocknat {
namespace {

proto::ProbationDurations collect_probation_durations(const LeaseMap& leases) {
  proto::ProbationDurations durations;
  std::map<Duration, proto::ProbationGroup*> groups;
  const auto add_address = [&](Ipv4Address address, Duration duration) {
    proto::ProbationGroup*& group = groups[duration];
    if (group == nullptr) {
      group = durations.add_groups();
      group->set_duration_ms(to_milliseconds(duration));
    }
    group->add_addresses(address.get_value());
  };
  for (const auto& [address, blocks] : leases.get_addresses()) {
    add_address(address, blocks.quarantine);
  }
  leases.get_probations().visit_durations(add_address);
  if (const auto duration = leases.get_probations().get_new_address_duration()) {
    durations.set_new_address_duration_ms(to_milliseconds(*duration));
  }
  return durations;
}

/// Matches `members` with the declared borders by name. `last_uid` is above every UID in use.
void adopt_members(const ResourceSet& resources, std::uint32_t& last_uid,
                   google::protobuf::RepeatedPtrField<proto::Border>& members) {
  for (proto::Border& member : members) {
    if (const proto::Border* declared = resources.get_borders().find_by_name(member.name())) {
      const Endpoint underlay = get_underlay(member);
      member = *declared;
      set_underlay(member, underlay);
      continue;
    }
    member.set_drained(true);
    // The backup of another cluster may use the UID for another border.
    if (resources.get_borders().find_by_uid(member.uid()) != nullptr) {
      member.set_uid(++last_uid);
    }
  }
  std::sort(members.begin(), members.end(),
            [](const auto& first, const auto& second) { return first.uid() < second.uid(); });
}

}  // namespace

Revision get_membership_revision(const ClusterState& state) {
  const proto::BorderMembership& membership = state.get_border_membership();
  return membership.has_verification() ? from_proto(membership.verification().source_revision())
                                       : state.get_revision();
}

proto::StateSummary summarize_state(const ClusterState& state) {
  proto::StateSummary summary;
  *summary.mutable_revision() = to_proto(get_membership_revision(state));
  *summary.mutable_membership() = state.get_border_membership();
  summary.mutable_membership()->clear_verification();
  proto::Inheritance& inheritance = *summary.mutable_inheritance();
  *inheritance.mutable_probations() = collect_probation_durations(state.get_leases());
  inheritance.set_are_addresses_bound(are_addresses_bound(state.get_witness_marker()));
  return summary;
}

void add_unknown_history_probations(const LeaseMap& leases, proto::ProbationDurations& durations) {
  const std::uint64_t duration_ms = to_milliseconds(kUnknownHistoryProbation);
  proto::ProbationGroup& group = *durations.add_groups();
  group.set_duration_ms(duration_ms);
  for (const auto& [address, blocks] : leases.get_addresses()) {
    group.add_addresses(address.get_value());
  }
  durations.set_new_address_duration_ms(std::max(durations.new_address_duration_ms(), duration_ms));
}

std::vector<proto::LogRecord> plan_inheritance(const ClusterState& state,
                                               proto::BorderMembership membership,
                                               proto::Inheritance inheritance) {
  const ResourceSet& resources = state.get_resources();
  const auto member_lists = {membership.mutable_previous_members(), membership.mutable_members()};
  std::uint32_t last_uid = resources.get_last_uids().border;
  for (const auto* members : member_lists) {
    for (const proto::Border& member : *members) {
      last_uid = std::max(last_uid, member.uid());
    }
  }
  // The present members go last, so that a declaration gets their endpoint.
  std::map<std::string, proto::Border*> members_by_name;
  for (auto* members : member_lists) {
    adopt_members(resources, last_uid, *members);
    for (proto::Border& member : *members) {
      members_by_name[member.name()] = &member;
    }
  }
  proto::ResourceChangeSet moves;
  for (const auto& [name, member] : members_by_name) {
    const proto::Border* declared = resources.get_borders().find_by_name(name);
    if (declared != nullptr && get_underlay(*declared) != get_underlay(*member)) {
      member->set_generation(member->generation() + 1);
      *moves.add_changes()->mutable_border() = *member;
    }
  }
  std::vector<proto::LogRecord> records;
  if (!moves.changes().empty()) {
    moves.set_actor("controller");
    *records.emplace_back().mutable_resource_changes() = std::move(moves);
  }
  proto::LogRecord& record = records.emplace_back();
  *record.mutable_border_membership() = std::move(membership);
  *record.mutable_inheritance() = std::move(inheritance);
  return records;
}

}  // namespace blocknat
