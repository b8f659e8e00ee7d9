#pragma once

#include <map>
#include <optional>

#include "controller/interface/control_plane.h"
#include "state/resources/move_table.h"

namespace blocknat::api {

/// Returns what this controller expects of the leader's. The result refers to `control_plane`.
MoveConditions make_move_conditions(controller::ControlPlane& control_plane);

/// The same for use on another thread.
class MoveConditionsCopy {
 public:
  explicit MoveConditionsCopy(controller::ControlPlane& control_plane);

  /// The result refers to this object.
  MoveConditions get_conditions() const;

 private:
  std::optional<MoveTable> moves_;
  std::map<HostId, HostMoveSupport> hosts_;
};

}  // namespace blocknat::api
