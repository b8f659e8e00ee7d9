#include "border/border_condition.h"

#include <array>

namespace blocknat::border {

std::string_view to_string(BorderCondition condition) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"catching_up", "not_member", "uplink_down", "drained", "lagging", "isolated", "lossy",
       "hosts_unreachable", "healthy"});
  static_assert(kNames.size() == static_cast<std::size_t>(BorderCondition::Healthy) + 1);
  return kNames[static_cast<std::size_t>(condition)];
}

link::HelloState get_routing_state(BorderCondition condition) {
  if (condition == BorderCondition::Healthy) {
    return link::HelloState::Up;
  }
  return condition <= BorderCondition::UplinkDown ? link::HelloState::Down
                                                  : link::HelloState::PreferOthers;
}

}  // namespace blocknat::border
