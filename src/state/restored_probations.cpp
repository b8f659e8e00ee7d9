#include "state/restored_probations.h"

#include <map>

namespace blocknat {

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

Status inherit_probations(const proto::ProbationDurations& replaced_durations,
                          proto::Snapshot& backup) {
  // A snapshot stores a duration in 32 bits.
  const auto to_duration = [](std::uint64_t duration_ms) {
    return static_cast<std::uint32_t>(std::min<std::uint64_t>(duration_ms, UINT32_MAX)) * 1ms;
  };
  ProbationSet probations;
  BLOCKNAT_RETURN_IF_ERROR(probations.import_snapshot(backup));
  for (const proto::ProbationGroup& group : replaced_durations.groups()) {
    for (const std::uint32_t address : group.addresses()) {
      probations.insert_address(Ipv4Address(address), to_duration(group.duration_ms()));
    }
  }
  if (replaced_durations.has_new_address_duration_ms()) {
    probations.include_new_addresses(to_duration(replaced_durations.new_address_duration_ms()));
  }
  backup.clear_probations();
  probations.export_snapshot(backup);
  return {};
}

}  // namespace blocknat
