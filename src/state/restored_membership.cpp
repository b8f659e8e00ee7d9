#include "state/restored_membership.h"

#include <algorithm>

#include "state/resources/underlay.h"

namespace blocknat {

void inherit_border_membership(const Revision& replaced_revision,
                               const proto::BorderMembership& replaced_membership,
                               proto::Snapshot& backup) {
  if (replaced_membership.members().empty() ||
      !from_proto(backup.revision()).is_before(replaced_revision)) {
    return;
  }
  proto::ResourceSnapshot& resources = *backup.mutable_resources();
  auto& declared_borders = *resources.mutable_borders();
  std::uint32_t last_uid = resources.last_border_uid();
  for (const auto* members :
       {&replaced_membership.members(), &replaced_membership.previous_members()}) {
    for (const proto::Border& member : *members) {
      last_uid = std::max(last_uid, member.uid());
    }
  }
  proto::BorderMembership& membership = *backup.mutable_border_membership() = replaced_membership;
  // The present members go last, so that a declaration gets their endpoint.
  for (auto* members : {membership.mutable_previous_members(), membership.mutable_members()}) {
    for (proto::Border& member : *members) {
      const auto declared =
          std::ranges::find(declared_borders, member.name(), &proto::Border::name);
      if (declared != declared_borders.end()) {
        set_underlay(*declared, get_underlay(member));
        member = *declared;
        continue;
      }
      member.set_drained(true);
      // The backup of another cluster may use the UID for another border.
      if (std::ranges::count(declared_borders, member.uid(), &proto::Border::uid) > 0) {
        member.set_uid(++last_uid);
      }
    }
    std::sort(members->begin(), members->end(),
              [](const auto& first, const auto& second) { return first.uid() < second.uid(); });
  }
  resources.set_last_border_uid(last_uid);
}

void inherit_address_binding(const Revision& replaced_revision, bool were_bound,
                             proto::Snapshot& backup) {
  proto::WitnessMarker& marker = *backup.mutable_witness_marker();
  // The RevokeAll that follows resets these two as well, but would keep their binding.
  marker.set_settled(false);
  marker.clear_previous_witnesses();
  marker.set_keeps_addresses_bound(were_bound &&
                                   !replaced_revision.is_before(from_proto(backup.revision())));
}

}  // namespace blocknat
