#include "agent/control/lease_reconciler.h"

namespace blocknat::agent {
namespace {

/// Twice what a controller takes from one report. The rest follow when these are confirmed.
constexpr int kMaxReleasesPerReport = 4096;
/// Saving this many leases takes about a tenth of the delay that they add to the next collection.
constexpr std::size_t kLeasesPerCollectionDelay = 8192;
constexpr Duration kCollectionDelay = 100ms;

nat::LeaseState to_lease_state(proto::Lease::State state) {
  return state == proto::Lease::ACTIVE     ? nat::LeaseState::Active
         : state == proto::Lease::DRAINING ? nat::LeaseState::Draining
                                           : nat::LeaseState::Withdrawn;
}

nat::LeaseConfig to_lease_config(const proto::Lease& lease) {
  nat::LeaseConfig config{.id = LeaseId(lease.lease_id()),
                          .gateway_id = GatewayId(lease.gateway_id()),
                          .address = Ipv4Address(lease.address()),
                          .first_port = static_cast<std::uint16_t>(lease.first_port()),
                          .port_count = static_cast<std::uint16_t>(lease.port_count()),
                          .state = to_lease_state(lease.state()),
                          .needs_probation = lease.needs_probation(),
                          .min_probation = lease.probation_ms() * 1ms,
                          .is_reissued = lease.is_reissued()};
  for (const std::uint64_t vm_id : lease.vm_ids()) {
    config.vm_ids.emplace_back(vm_id);
  }
  return config;
}

}  // namespace

LeaseReconciler::HeldLease& LeaseReconciler::insert_lease(const proto::Lease& lease,
                                                          tunnel::LogPosition revision) {
  const auto [entry, is_new] = leases_.try_emplace(LeaseId(lease.lease_id()));
  if (is_new) {
    entry->second = {lease, revision};
    ++lease_count_by_address_[Ipv4Address(lease.address())];
    newest_revision_ = std::max(newest_revision_, revision);
  }
  return entry->second;
}

void LeaseReconciler::update_lease(const proto::Lease& lease, tunnel::LogPosition revision,
                                   MonotonicTime current_time) {
  const LeaseId lease_id(lease.lease_id());
  HeldLease& held = insert_lease(lease, revision);
  if (held.is_fenced || is_released(lease_id) ||
      (held.is_withdrawn && lease.state() != proto::Lease::ACTIVE)) {
    return;
  }
  long_holds_.import_lease(lease, current_time);
  held.lease.clear_long_holds();
  held.lease.set_state(lease.state());
  nat::LeaseConfig config = to_lease_config(held.lease);
  config.reverses_withdrawal =
      std::exchange(held.is_withdrawn, config.state == nat::LeaseState::Withdrawn);
  translator_.add_lease(config, current_time);
}

void LeaseReconciler::remove_lease(LeaseId lease_id, MonotonicTime current_time) {
  withdraw_lease(lease_id, current_time);
  if (const auto node = leases_.extract(lease_id)) {
    const Ipv4Address address(node.mapped().lease.address());
    if (--lease_count_by_address_[address] == 0) {
      lease_count_by_address_.erase(address);
    }
  }
  released_ids_.erase(lease_id);
}

void LeaseReconciler::remove_all_leases(MonotonicTime current_time) {
  while (!leases_.empty()) {
    remove_lease(leases_.begin()->first, current_time);
  }
}

void LeaseReconciler::withdraw_lease(LeaseId lease_id, MonotonicTime current_time) {
  if (find_usable_lease(lease_id) != nullptr) {
    HeldLease& held = leases_.at(lease_id);
    held.is_withdrawn = held.is_fenced = true;
    translator_.withdraw_lease(lease_id, current_time);
  }
}

bool LeaseReconciler::collect_releases(MonotonicTime current_time) {
  if (current_time < next_collection_time_) {
    return false;
  }
  bool has_new_release = false;
  for (const nat::ReleasedLease& released : translator_.take_released_leases()) {
    if (const auto entry = leases_.find(released.id); entry != leases_.end()) {
      proto::Lease& lease = entry->second.lease;
      lease.set_needs_probation(released.needs_probation);
      has_new_release |= released_ids_.insert(released.id).second;
    }
  }
  if (has_new_release) {
    next_collection_time_ =
        current_time +
        static_cast<int>(leases_.size() / kLeasesPerCollectionDelay) * kCollectionDelay;
  }
  return has_new_release;
}

void LeaseReconciler::fill_report(proto::AgentReport& report, bool awaits_long_holds) const {
  for (const LeaseId lease_id : released_ids_) {
    if (report.released_leases_size() == kMaxReleasesPerReport) {
      break;
    }
    const proto::Lease& lease = leases_.at(lease_id).lease;
    if (awaits_long_holds &&
        translator_.get_long_holds().has_unconfirmed_hold(
            {Ipv4Address(lease.address()), static_cast<std::uint16_t>(lease.first_port())},
            lease.port_count())) {
      continue;
    }
    proto::ReleasedLease& released = *report.add_released_leases();
    released.set_lease_id(lease.lease_id());
    released.set_address(lease.address());
    released.set_first_port(lease.first_port());
    released.set_needs_probation(lease.needs_probation());
  }
}

const LeaseReconciler::HeldLease* LeaseReconciler::find_usable_lease(LeaseId lease_id) const {
  const auto entry = leases_.find(lease_id);
  const bool is_usable =
      entry != leases_.end() && !entry->second.is_withdrawn && !released_ids_.contains(lease_id);
  return is_usable ? &entry->second : nullptr;
}

void LeaseReconciler::export_state(proto::HandoverHost& state) const {
  for (const auto& [lease_id, held] : leases_) {
    proto::HandoverLease& exported = *state.add_leases();
    *exported.mutable_lease() = held.lease;
    if (held.is_withdrawn) {
      exported.mutable_lease()->set_state(proto::Lease::WITHDRAWN);
      exported.set_is_withdrawal_reversible(!held.is_fenced);
    }
    exported.set_released(released_ids_.contains(lease_id));
  }
}

void LeaseReconciler::import_state(const proto::HandoverHost& state, tunnel::LogPosition revision,
                                   MonotonicTime current_time) {
  for (const proto::HandoverLease& exported : state.leases()) {
    const LeaseId lease_id(exported.lease().lease_id());
    if (exported.released()) {
      insert_lease(exported.lease(), revision);
      released_ids_.insert(lease_id);
    } else {
      update_lease(exported.lease(), revision, current_time);
      HeldLease& held = leases_.at(lease_id);
      held.is_fenced = held.is_withdrawn && !exported.is_withdrawal_reversible();
    }
  }
}

}  // namespace blocknat::agent
