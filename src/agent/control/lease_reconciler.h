#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <set>
#include <vector>

#include "agent/control/long_hold_reporter.h"
#include "agent/nat/translator.h"
#include "protocol/handover.pb.h"
#include "protocol/tunnel.h"
#include "state/host_view.h"

namespace blocknat::agent {

/// Keeps a Translator's leases equal to the committed ones, and guarantees that a lease that was
/// released or fenced is never used again (S6): it is remembered until the committed state, whose
/// revision never decreases, no longer lists it.
class LeaseReconciler {
 public:
  struct HeldLease {
    proto::Lease lease;
    /// A revision at which the host held the lease.
    tunnel::LogPosition revision;
    bool is_withdrawn = false;
    /// The withdrawal is not that of the committed state, so no later state reverses it.
    bool is_fenced = false;
  };

  LeaseReconciler(nat::Translator& translator, LongHoldReporter& long_holds)
      : translator_(translator), long_holds_(long_holds) {}

  /// Applies a lease that is new, or has a new state, at `revision`. A withdrawn lease is usable
  /// again if its address has returned to the gateway before its release.
  void update_lease(const proto::Lease& lease, tunnel::LogPosition revision,
                    MonotonicTime current_time);
  /// Ends the flows of a lease that is no longer committed, and forgets it.
  void remove_lease(LeaseId lease_id, MonotonicTime current_time);
  void remove_all_leases(MonotonicTime current_time);
  /// Ends the flows of a lease for good. It is released when their holds have ended.
  void withdraw_lease(LeaseId lease_id, MonotonicTime current_time);

  /// Records the leases that the translator has given up. Returns true if any must be reported.
  /// The caller then saves all leases, so a host with very many collects them less often.
  bool collect_releases(MonotonicTime current_time);
  /// Sets `released_leases` of `report`. With `awaits_long_holds`, a release waits until the log
  /// has the long holds of its block (S6).
  void fill_report(proto::AgentReport& report, bool awaits_long_holds) const;
  bool is_released(LeaseId lease_id) const { return released_ids_.contains(lease_id); }
  bool has_unconfirmed_releases() const { return !released_ids_.empty(); }

  /// Returns null if the lease is unknown, withdrawn or released.
  const HeldLease* find_usable_lease(LeaseId lease_id) const;
  const std::map<LeaseId, HeldLease>& get_leases() const { return leases_; }
  /// Returns an upper bound of HeldLease::revision.
  tunnel::LogPosition get_newest_revision() const { return newest_revision_; }
  bool has_lease_on_address(Ipv4Address address) const {
    return lease_count_by_address_.contains(address);
  }

  void export_state(proto::HandoverHost& state) const;
  /// Adds the unreleased leases to the translator, whose VMs are declared already.
  void import_state(const proto::HandoverHost& state, tunnel::LogPosition revision,
                    MonotonicTime current_time);

 private:
  /// Returns the lease's entry, which is unchanged if it exists.
  HeldLease& insert_lease(const proto::Lease& lease, tunnel::LogPosition revision);

  nat::Translator& translator_;
  LongHoldReporter& long_holds_;
  std::map<LeaseId, HeldLease> leases_;
  /// A subset of the keys of `leases_`.
  std::set<LeaseId> released_ids_;
  boost::container::flat_map<Ipv4Address, std::size_t> lease_count_by_address_;
  tunnel::LogPosition newest_revision_;
  MonotonicTime next_collection_time_;
};

}  // namespace blocknat::agent
