#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "controller/fencing/silence_monitor.h"

namespace blocknat::controller {

/// Finds the leases of silent hosts whose VMs have all been deleted or declared elsewhere (S7).
/// Their fence ends no flow of a declared VM, so a mass silence does not suspend it.
class AbandonedLeaseFinder {
 public:
  AbandonedLeaseFinder(ClusterView view, const SilenceMonitor& silence_monitor)
      : view_(view), silence_monitor_(silence_monitor) {}

  /// Must get the hosts whose VMs or moves have changed.
  void record_changes(const std::vector<HostId>& host_ids);
  /// Returns at most `max_count` blocks, which the caller must fence.
  proto::BlockList find_blocks(std::size_t max_count, MonotonicTime current_time);

 private:
  /// Returns false if `blocks` has reached `max_count` first.
  bool append_host_blocks(HostId host_id, std::size_t max_count, proto::BlockList& blocks) const;

  ClusterView view_;
  const SilenceMonitor& silence_monitor_;
  /// They have no abandoned lease until their next change.
  boost::unordered_flat_set<HostId> checked_hosts_;
};

}  // namespace blocknat::controller
