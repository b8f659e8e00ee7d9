#pragma once

#include <map>
#include <optional>
#include <vector>

#include "agent/migration/services.h"

namespace blocknat::migration {

/// Tells the leader when the log has every long hold that this host found on the aliases of a
/// failed move. Until then their blocks get no new lease (S13). A successor needs none of its
/// state.
class FailedArrivals {
 public:
  explicit FailedArrivals(Services& services) : services_(services) {}

  /// Call it after those moves have withdrawn their aliases.
  void set_move_ids(std::span<const std::uint64_t> move_ids);
  /// Call it after each sweep, and after the log has confirmed long holds.
  void check_long_holds();

  /// Returns the moves whose long holds the log has.
  std::vector<VmId> list_reported_moves() const;

 private:
  Services& services_;
  /// By move ID: the groups of ports that await the log. Absent until the VM has been swept.
  std::map<VmId, std::optional<std::vector<Endpoint>>> unconfirmed_groups_;
};

}  // namespace blocknat::migration
