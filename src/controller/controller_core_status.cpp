// The methods of ControllerCore that describe the cluster to peers, the API and metrics.

#include "base/version.h"
#include "controller/allocation/block_allocator.h"
#include "controller/controller_core.h"
#include "controller/leader/feature_rollout.h"
#include "controller/log/hash_chain.h"
#include "state/features.h"

namespace blocknat::controller {
namespace {

constexpr Duration kWatermarkAlertDelay = 2s;

std::optional<Duration> get_age(std::optional<MonotonicTime> time, MonotonicTime current_time) {
  return time ? std::optional(current_time - *time) : std::nullopt;
}

}  // namespace

ControllerStatistics ControllerCore::get_statistics() const {
  return {.agent_session_count = agent_publisher_.get_session_count(),
          .agent_report_count = agent_report_count_,
          .agent_resync_count = agent_publisher_.get_resync_count(),
          .border_snapshot_count = border_publisher_.get_sent_snapshot_count(),
          .takeover_count = takeover_count_};
}

ClusterStatus ControllerCore::get_cluster_status() const {
  ClusterStatus status{.name = options_.name,
                       .is_ready = is_ready_,
                       .committed_revision = log_.get_committed_revision(),
                       .revealed_revision = log_.get_revealed_revision(),
                       .alerts = get_alerts(),
                       .pending_features = list_pending_features({log_, peers_, borders_, hosts_})};
  if (get_leader_term() != 0) {
    status.leader = log_.get_head_state().get_leader().controller();
  }
  status.controllers.push_back({.name = options_.name,
                                .is_reachable = true,
                                .committed_revision = log_.get_committed_revision(),
                                .durable_revision = to_revision(store_status_.local_head),
                                .revealed_revision = log_.get_revealed_revision(),
                                .release = get_version(),
                                .zone = options_.zone});
  for (const Peer& peer : peers_.get_peers()) {
    status.controllers.push_back(
        {.name = peer.name,
         .is_reachable = peer.is_reachable(current_time_),
         .committed_revision = from_proto(peer.status.committed_revision()),
         .durable_revision = from_proto(peer.status.durable_revision()),
         .revealed_revision = from_proto(peer.status.revealed_revision()),
         .release = peer.status.boot_id() != 0 ? get_release(peer.status.node_version()) : "",
         .zone = peer.status.zone()});
  }
  std::ranges::sort(status.controllers, {}, &ControllerStatus::name);
  return status;
}

HostStatus ControllerCore::get_host_status(HostId host_id) {
  const HostRecord& record = hosts_.get_record(host_id);
  HostStatus status{.report_age = get_age(record.report_time, current_time_),
                    .border_report_age = get_age(record.border_report_time, current_time_),
                    .is_opening_interfaces = record.is_opening_interfaces,
                    .applied_revision = record.applied_revision,
                    .statistics = record.statistics,
                    .release = record.config_digest != 0 ? get_release(record.node_version) : ""};
  status.is_connected = record.is_connected(current_time_);
  // Before the first heartbeat no digest can match, and computing them would build the host's
  // pools.
  if (const auto* host = get_state().get_resources().get_hosts().find_by_uid(host_id.get_value());
      host != nullptr && record.config_digest != 0) {
    HostViewBuilder& views = agent_publisher_.get_views();
    status.has_current_config = record.config_digest == views.get_config_digest(*host);
    status.has_current_state =
        status.has_current_config && record.lease_digest == views.compute_lease_digest(host_id);
  }
  return status;
}

HostMoveSupport ControllerCore::get_move_support(HostId host_id) const {
  return hosts_.get_move_support(host_id, get_state().get_incarnation(host_id).number != 0,
                                 current_time_);
}

std::vector<BorderStatus> ControllerCore::get_border_statuses() const {
  std::vector<BorderStatus> statuses;
  for (const auto& [name, border] : borders_.get_records()) {
    statuses.push_back({.name = name,
                        .release = get_release(border.report.node_version()),
                        .report_age = current_time_ - border.report_time,
                        .is_connected = border.session_id != 0 && border.is_heard(current_time_),
                        .is_member = get_state().find_member_border(name) != nullptr,
                        .is_caught_up = border.report.caught_up(),
                        .is_drained = border.report.drained(),
                        .applied_revision = from_proto(border.report.applied_revision()),
                        .durable_revision = from_proto(border.report.durable_revision()),
                        .lease_digest = border.report.lease_digest(),
                        .promised_epoch = border.report.promised_epoch(),
                        .lag = get_border_lag(log_, border, current_time_),
                        .health = border.report.health()});
  }
  return statuses;
}

std::vector<store::BorderRecoveryReport> ControllerCore::get_recovery_reports() const {
  std::vector<store::BorderRecoveryReport> recovery_reports;
  for (const BorderStatus& border : get_border_statuses()) {
    if (border.is_connected) {
      const proto::BorderReport& report = borders_.find_record(border.name)->report;
      recovery_reports.push_back(
          {.name = border.name,
           .promised_epoch = border.promised_epoch,
           .applied_revision = to_log_head(border.applied_revision),
           .is_caught_up = border.is_caught_up && !report.unconfirmed(),
           .agent_revision = to_log_head(from_proto(report.agent_revision())),
           .boot_id = report.boot_id(),
           .round_token = report.round_token(),
           .attested_round_token = report.attested_round_token(),
           .has_full_state = report.has_full_state()});
      if (report.boot_id() == store_status_.snapshot_boot_id) {
        recovery_reports.back().snapshot = border_snapshot_;
      }
      if (store_status_.requested_entries_after) {
        recovery_reports.back().entries = decode_border_entries(report);
      }
    }
  }
  return recovery_reports;
}

PoolStatus ControllerCore::get_pool_status(GatewayId gateway_id) {
  const Pool& pool = agent_publisher_.get_views().get_pool(gateway_id);
  PoolStatus status = pool.get_status();
  status.floor_ports_per_vm = compute_floor_in_force(get_state(), pool);
  return status;
}

proto::PeerStatus ControllerCore::make_peer_status() const {
  proto::PeerStatus status;
  status.set_boot_id(boot_id_);
  status.set_zone(options_.zone);
  *status.mutable_node_version() = make_node_version();
  *status.mutable_committed_revision() = to_proto(log_.get_committed_revision());
  *status.mutable_durable_revision() = to_proto(to_revision(store_status_.local_head));
  *status.mutable_revealed_revision() = to_proto(log_.get_revealed_revision());
  status.set_leader_term(leader_ ? leader_->get_term() : 0);
  status.set_hears_leader(peers_.find_leader(current_time_) != nullptr);
  for (const auto& [name, border] : borders_.get_records()) {
    // A follower records such a machine's report whenever that is ahead of its log.
    if (border.is_heard(current_time_) && !is_from_other_machine(name, border.report)) {
      status.add_heard_borders(name);
    }
  }
  override_.fill_status(status, current_time_);
  if (const HistoryLossEvidence* evidence = history_.find_evidence()) {
    status.mutable_history_loss()->set_evidence(evidence->description);
    status.set_history_loss_epoch(evidence->epoch);
  }
  for (const Alert& alert : get_leader_alerts()) {
    proto::LeaderAlert& output = *status.add_leader_alerts();
    output.set_name(alert.name);
    output.set_message(alert.message);
  }
  return status;
}

std::vector<Alert> ControllerCore::get_leader_alerts() const {
  return is_leader() ? leader_->find_revoker()->get_alerts(current_time_) : std::vector<Alert>();
}

std::vector<Alert> ControllerCore::get_alerts() const {
  std::vector<Alert> alerts = get_leader_alerts();
  if (get_leader_term() == 0) {
    alerts.push_back({"NoLeader", fmt::format("{} hears no leader", options_.name)});
  } else if (!is_leader()) {
    for (const auto& alert : peers_.find_leader(current_time_)->status.leader_alerts()) {
      alerts.push_back({alert.name(), alert.message()});
    }
  }
  if (!store_status_.wait_reason.empty()) {
    alerts.push_back({"StoreUnavailable", store_status_.wait_reason});
  }
  const RetainedEntry* entry = log_.find_entry(log_.get_revealed_revision().sequence + 1);
  if (entry != nullptr && current_time_ - entry->commit_time > kWatermarkAlertDelay) {
    alerts.push_back({"WatermarkStalled",
                      fmt::format("revision {} is not yet durable on a majority of the controllers "
                                  "plus one more controller or enough borders",
                                  to_string(entry->revision))});
  }
  if (auto alert = find_outdated_agent_alert({log_, peers_, borders_, hosts_})) {
    alerts.push_back(std::move(*alert));
  }
  if (auto alert = outdated_nodes_.find_alert(current_time_)) {
    alerts.push_back(std::move(*alert));
  }
  const HistoryLossEvidence* evidence = history_.find_evidence();
  if (const auto description =
          evidence != nullptr ? evidence->description : log_.get_head_state().get_history_loss()) {
    alerts.push_back({"HistoryLost", "grants are stopped: " + *description});
  }
  return alerts;
}

}  // namespace blocknat::controller
