#include "state/host_view.h"

#include <set>

#include "state/features.h"

namespace blocknat {

std::optional<HostViewChanges> HostView::apply_update(const proto::AgentUpdate& update) {
  if (!is_applicable(update)) {
    return std::nullopt;
  }
  HostViewChanges changes;
  revision_ = from_proto(update.revision());
  incarnation_ = update.incarnation();
  process_nonce_ = update.process_nonce();
  enabled_features_ = update.enabled_features();
  if (update.config_digest() != config_digest_) {
    config_digest_ = update.config_digest();
    config_ = update.config();
    changes.config_changed = true;
  }
  if (update.base_lease_digest() == 0) {
    remove_unlisted_leases(update, changes);
  }
  for (const std::uint64_t lease_id : update.removed_lease_ids()) {
    remove_lease(LeaseId(lease_id), changes);
  }
  for (const proto::Lease& lease : update.leases()) {
    update_lease(lease, changes);
  }
  return changes;
}

void HostView::fill_report(proto::AgentReport& report) const {
  *report.mutable_applied_revision() = to_proto(revision_);
  report.set_config_digest(config_digest_);
  report.set_lease_digest(lease_digest_);
  *report.mutable_node_version() = make_node_version();
}

proto::AgentUpdate HostView::export_update() const {
  proto::AgentUpdate update;
  *update.mutable_revision() = to_proto(revision_);
  update.set_incarnation(incarnation_);
  update.set_process_nonce(process_nonce_);
  update.set_enabled_features(enabled_features_);
  update.set_vm_leases_enabled(has_feature(enabled_features_, Feature::VmLeases));
  update.set_config_digest(config_digest_);
  *update.mutable_config() = config_;
  update.set_lease_digest(lease_digest_);
  for (const auto& [lease_id, lease] : leases_) {
    *update.add_leases() = lease;
  }
  return update;
}

bool HostView::is_applicable(const proto::AgentUpdate& update) const {
  if (from_proto(update.revision()).is_before(revision_)) {
    return false;
  }
  if (update.status() != proto::AgentUpdate::OK) {
    return update.status() == proto::AgentUpdate::UNKNOWN_HOST;
  }
  return (update.has_config() || update.config_digest() == config_digest_) &&
         (update.base_lease_digest() == 0 || update.base_lease_digest() == lease_digest_);
}

void HostView::remove_unlisted_leases(const proto::AgentUpdate& update, HostViewChanges& changes) {
  std::set<LeaseId> unlisted_ids;
  for (const auto& [lease_id, lease] : leases_) {
    unlisted_ids.insert(unlisted_ids.end(), lease_id);
  }
  for (const proto::Lease& lease : update.leases()) {
    unlisted_ids.erase(LeaseId(lease.lease_id()));
  }
  for (const LeaseId lease_id : unlisted_ids) {
    remove_lease(lease_id, changes);
  }
}

void HostView::remove_lease(LeaseId lease_id, HostViewChanges& changes) {
  if (auto node = leases_.extract(lease_id)) {
    lease_digest_ ^= compute_host_lease_hash(lease_id, node.mapped().state());
    changes.removed_leases.push_back(std::move(node.mapped()));
  }
}

void HostView::update_lease(const proto::Lease& lease, HostViewChanges& changes) {
  const LeaseId lease_id(lease.lease_id());
  const auto [iterator, inserted] = leases_.try_emplace(lease_id, lease);
  if (!inserted) {
    if (iterator->second.state() == lease.state()) {
      return;
    }
    lease_digest_ ^= compute_host_lease_hash(lease_id, iterator->second.state());
    iterator->second.set_state(lease.state());
  }
  lease_digest_ ^= compute_host_lease_hash(lease_id, lease.state());
  changes.updated_leases.push_back(iterator->second);
}

}  // namespace blocknat
