#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "agent/nat/host_services.h"
#include "agent/nat/lease.h"
#include "agent/nat/lease_owner_index.h"

namespace blocknat::nat {

/// The leases of one host, from the grant to the release, and the VMs that own their ports.
class LeaseTable {
 public:
  explicit LeaseTable(HostServices& host) : host_(host) {}

  const Lease* find_lease(LeaseId lease_id) const {
    const auto entry = leases_.find(lease_id);
    return entry != leases_.end() ? entry->second.get() : nullptr;
  }
  void prefetch_members() const { __builtin_prefetch(&only_owners_); }
  void prefetch_owner(LeaseId lease_id) const { only_owners_.prefetch_owner(lease_id); }
  /// Returns the VM that most likely has the flows of `port` under the lease, or null.
  [[gnu::always_inline]] Vm* find_owner(LeaseId lease_id, std::uint16_t port) const {
    Vm* const vm = only_owners_.find_owner(lease_id);
    return vm != nullptr ? vm : find_slice_owner(lease_id, port);
  }
  /// Adds or updates a lease. A new one gives ports to those of `vms` that it names.
  void add_lease(const LeaseConfig& config, const GatewayConfig& gateway, std::span<Vm* const> vms);
  void withdraw_lease(LeaseId lease_id);
  /// Gives `vm` its ports of each lease that names it.
  void offer_all_leases(Vm& vm);
  /// Takes `vm`, whose table has no records, out of its leases.
  void remove_owner(Vm& vm);
  /// Notes an inbound datagram that has no record.
  void record_unsolicited_packet(LeaseId lease_id, const flow::Key& key);
  /// See Translator::record_port_loss.
  void record_port_loss(Duration duration, Endpoint endpoint);

  /// Keeps the lease for at least `duration`, for packets that no record accounts for.
  void extend_hold(LeaseId lease_id, Duration duration);

  /// Ends the probations of the VM's leases that are over.
  void end_probations(const Vm& vm);
  /// See the methods of Translator.
  void restart_probation(LeaseId lease_id);
  std::optional<ProbationProgress> find_probation_progress(LeaseId lease_id, bool is_routed,
                                                           bool expects_probes) const;
  void resume_probation(LeaseId lease_id, ProbationProgress progress);

  /// These three are for moves (S13), and ignore an unknown lease.
  void mark_sealed(LeaseId lease_id);
  /// Gives a transferred lease the probation that it had on its source: `remaining_duration` of
  /// `probation`, or none.
  void continue_probation(LeaseId lease_id, Duration probation,
                          std::optional<Duration> remaining_duration);
  /// Counts all time until now as loss for the holds of the lease, because the source's losses and
  /// those of the relay are unknown (S10).
  void discount_earlier_silence(LeaseId lease_id);

  /// Releases the lease if no owner needs it, and returns whether it did.
  bool release_if_idle(LeaseId lease_id);
  /// Releases the leases without owners whose holds have ended.
  void release_unowned_leases();
  std::vector<ReleasedLease> take_released_leases() { return std::exchange(released_leases_, {}); }

  std::vector<LeaseConfig> list_leases() const;
  std::vector<Ipv4Address> list_addresses() const { return {addresses_.begin(), addresses_.end()}; }
  bool has_borrowed_lease(Ipv4Address address) const {
    return std::ranges::any_of(list_overlapping_leases({address, 0}, 1 << 16), &Lease::is_borrowed);
  }
  bool has_overlapping_lease(Endpoint first_endpoint, std::uint32_t port_count) const {
    return !list_overlapping_leases(first_endpoint, port_count).empty();
  }

 private:
  Vm* find_slice_owner(LeaseId lease_id, std::uint16_t port) const;
  Lease* find_mutable_lease(LeaseId lease_id) { return const_cast<Lease*>(find_lease(lease_id)); }
  Lease& get_lease(LeaseId lease_id) { return *leases_.at(lease_id); }
  std::vector<Lease*> list_overlapping_leases(Endpoint first_endpoint,
                                              std::uint32_t port_count) const;
  void update_lease(Lease& lease, const LeaseConfig& config);
  void offer_lease(Lease& lease, Vm& vm);
  void publish_owners(const Lease& lease);

  HostServices& host_;
  /// The leases that have exactly one owner.
  LeaseOwnerIndex only_owners_{host_.store.get_memory()};
  boost::unordered_flat_map<LeaseId, std::unique_ptr<Lease>> leases_;
  /// By address and first port.
  std::multimap<Endpoint, Lease*> leases_by_block_;
  /// The addresses of those leases.
  boost::container::flat_set<Ipv4Address> addresses_;
  std::vector<LeaseId> unowned_ids_;
  std::vector<ReleasedLease> released_leases_;
};

}  // namespace blocknat::nat
