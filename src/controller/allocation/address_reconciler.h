#pragma once

#include <map>
#include <vector>

#include "base/wall_time.h"
#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// Moves the assigned addresses toward the declared ones. An address changes gateway only when
/// all of its blocks are free, which is what separates tenants.
class AddressReconciler {
 public:
  explicit AddressReconciler(ClusterView view) : view_(view) {}

  /// Returns the assignments of declared addresses that have none. Scans every gateway.
  std::vector<proto::LogRecord> plan_new_assignments() const;
  /// Returns false while blocks from a RevokeAll remain: an unassigned address may then have
  /// leases in the lost history.
  bool can_assign_new_addresses() const;

  /// Returns the records that end drains, revoke the holders that ignore a withdrawal (S7) and
  /// reassign the withdrawn addresses that have become free.
  std::vector<proto::LogRecord> plan_inactive_addresses(WallTime wall_time,
                                                        MonotonicTime current_time);

 private:
  struct Withdrawal {
    /// A holder that has applied this revision knows of the withdrawal.
    Revision revision;
    MonotonicTime start_time;
  };

  void plan_revocations(const AddressBlocks& blocks, const Withdrawal& withdrawal,
                        MonotonicTime current_time, std::vector<proto::LogRecord>& records) const;

  ClusterView view_;
  std::map<Ipv4Address, Withdrawal> withdrawals_;
};

}  // namespace blocknat::controller
