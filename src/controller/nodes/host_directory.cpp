#include "controller/nodes/host_directory.h"

#include "state/features.h"

namespace blocknat::controller {
namespace {

constexpr Duration kRelayInterval = 500ms;

}  // namespace

bool HostDirectory::claim_relay(const proto::HostHeartbeat& heartbeat, MonotonicTime current_time) {
  HostRecord& record = records_[HostId(heartbeat.host_id())];
  if (record.relay_time && current_time - *record.relay_time < kRelayInterval &&
      heartbeat.applied_revision().epoch() == record.applied_revision.epoch &&
      heartbeat.is_opening_interfaces() == record.is_opening_interfaces &&
      heartbeat.config_digest() == record.config_digest && heartbeat.statistics().empty()) {
    return false;
  }
  record.relay_time = current_time;
  return true;
}

HostMoveSupport HostDirectory::get_move_support(HostId host_id, bool is_registered,
                                                MonotonicTime current_time) const {
  const HostRecord& record = get_record(host_id);
  const bool is_connected = record.is_connected(current_time);
  if (is_registered && !record.has_heartbeat &&
      (is_connected || current_time - start_time_ < kHostConnectionTimeout)) {
    return {.has_feature = true, .is_connected = true};
  }
  return {has_feature(record.node_version.features(), Feature::Migration), is_connected};
}

void HostDirectory::record_heartbeat(const proto::HostHeartbeat& heartbeat,
                                     MonotonicTime current_time) {
  HostRecord& record = records_[HostId(heartbeat.host_id())];
  record.report_time = current_time;
  record.has_heartbeat = true;
  record.applied_revision = from_proto(heartbeat.applied_revision());
  record.config_digest = heartbeat.config_digest();
  record.lease_digest = heartbeat.lease_digest();
  record.is_opening_interfaces = heartbeat.is_opening_interfaces();
  record.node_version = heartbeat.node_version();
  if (has_feature(record.node_version.features(), Feature::GuestIds)) {
    outdated_hosts_.erase(HostId(heartbeat.host_id()));
  } else {
    outdated_hosts_.emplace(heartbeat.host_id());
  }
  if (!heartbeat.statistics().empty()) {
    if (statistics_observer_) {
      statistics_observer_(HostId(heartbeat.host_id()), record.statistics, heartbeat.statistics());
    }
    record.statistics = heartbeat.statistics();
  }
}

void HostDirectory::record_border_liveness(const proto::BorderLiveness& liveness,
                                           MonotonicTime current_time) {
  for (const std::uint32_t host_id : liveness.heard_host_ids()) {
    records_[HostId(host_id)].border_report_time = current_time;
  }
  for (const std::uint32_t host_id : liveness.forwarding_host_ids()) {
    records_[HostId(host_id)].kernel_report_time = current_time;
  }
}

void HostDirectory::remove_undeclared_hosts(const ResourceSet& resources) {
  if (records_.size() > resources.get_hosts().size()) {
    erase_if(records_, [&](const auto& entry) {
      return resources.get_hosts().find_by_uid(entry.first.get_value()) == nullptr;
    });
    std::erase_if(outdated_hosts_, [&](HostId host_id) { return !records_.contains(host_id); });
  }
}

const HostRecord& HostDirectory::get_record(HostId host_id) const {
  const auto iterator = records_.find(host_id);
  return iterator == records_.end() ? empty_record_ : iterator->second;
}

}  // namespace blocknat::controller
