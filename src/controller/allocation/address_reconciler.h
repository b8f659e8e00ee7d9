#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/wall_time.h"
#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// Moves the assigned addresses toward the declared ones. An address changes gateway only when
/// all of its blocks are free, which is what separates tenants.
class AddressReconciler {
 public:
  explicit AddressReconciler(ClusterView view) : view_(view) {}

  /// Returns the assignments of declared addresses that have none. Scans every gateway. The history
  /// that a RevokeAll has replaced may have leased such an address, which therefore waits for that
  /// fence, and for its gateway's `reuse_delay` unless it is known to have been unused.
  std::vector<proto::LogRecord> plan_new_assignments(MonotonicTime current_time);
  /// Returns whether the last call of plan_new_assignments has left such an address waiting, or
  /// has preceded the end of that fence.
  bool has_waiting_addresses() const { return has_waiting_addresses_; }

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
  /// When this leader first saw that the fence of the last RevokeAll was complete.
  std::optional<MonotonicTime> fence_end_time_;
  bool has_waiting_addresses_ = false;
};

}  // namespace blocknat::controller
