#include "api/changes/move_conditions.h"

#include "state/features.h"

namespace blocknat::api {

MoveConditions make_move_conditions(controller::ControlPlane& control_plane) {
  const ClusterState& state = control_plane.get_state();
  if (!has_feature(state.get_enabled_features(), Feature::Migration)) {
    return {};
  }
  return {&state.get_moves(),
          std::bind_front(&controller::ControlPlane::get_move_support, &control_plane)};
}

MoveConditionsCopy::MoveConditionsCopy(controller::ControlPlane& control_plane) {
  const MoveConditions conditions = make_move_conditions(control_plane);
  if (conditions.moves == nullptr) {
    return;
  }
  moves_ = *conditions.moves;
  for (const proto::Host& host : control_plane.get_state().get_resources().get_hosts()) {
    hosts_[HostId(host.uid())] = conditions.get_host_support(HostId(host.uid()));
  }
}

MoveConditions MoveConditionsCopy::get_conditions() const {
  return {moves_ ? &*moves_ : nullptr, [this](HostId host_id) {
            const auto entry = hosts_.find(host_id);
            return entry != hosts_.end() ? entry->second : HostMoveSupport();
          }};
}

}  // namespace blocknat::api
