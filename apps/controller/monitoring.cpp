#include "apps/controller/monitoring.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "api/status/status_encoding.h"
#include "io/daemon/lease_listing.h"

namespace blocknat::controller {
namespace {

void collect_activity_metrics(const ControllerCore& core, const TransitionCounter& transitions,
                              MetricsWriter& metrics) {
  const ControllerStatistics statistics = core.get_statistics();
  metrics.add_gauge("blocknat_controller_agent_sessions", "Agent sessions on this controller",
                    statistics.agent_session_count);
  metrics.add_counter("blocknat_controller_agent_reports_total", "Reports received from agents",
                      statistics.agent_report_count);
  metrics.add_counter("blocknat_controller_agent_resyncs_total", "Full states sent to agents",
                      statistics.agent_resync_count);
  metrics.add_counter("blocknat_controller_border_snapshots_total", "Snapshots sent to borders",
                      statistics.border_snapshot_count);
  metrics.add_counter("blocknat_controller_takeovers_total", "Attempts to become the leader",
                      statistics.takeover_count);
  metrics.add_gauge("blocknat_controller_long_holds",
                    "Long holds in the log, each for one destination and up to 64 ports",
                    core.get_state().get_long_holds().get_holds().get_hold_count());
  for (const BlockState state : api::kBlockStates) {
    metrics.add_counter("blocknat_controller_block_transitions_total",
                        "Blocks that entered each state", transitions.get_count(state),
                        {{"state", std::string(to_string(state))}});
  }
}

Status check_ready(const ControllerCore& core) {
  if (core.is_ready()) {
    return {};
  }
  std::string reason = "the log is not loaded and revealed";
  for (const Alert& alert : core.get_cluster_status().alerts) {
    reason += "; " + alert.message;
  }
  return make_error("{}", reason);
}

/// Describes the revealed state, as does list_leases.
std::string format_status(const ControllerCore& core) {
  const ClusterState& state = core.get_state();
  return boost::json::serialize(
      boost::json::object{{"ready", core.is_ready()},
                          {"leader", core.is_leader()},
                          {"epoch", state.get_revision().epoch},
                          {"sequence", state.get_revision().sequence},
                          {"digest", api::format_digest(state.get_leases().get_digest())},
                          {"lease_count", state.get_leases().get_leased_count()}});
}

std::string list_leases(const LeaseMap& leases) {
  std::string text;
  for (const auto& [address, blocks] : leases.get_addresses()) {
    const std::string address_text = to_string(address);
    for (std::size_t index = 0; index < blocks.blocks.size(); ++index) {
      if (const Block& block = blocks.blocks[index]; block.state == BlockState::Leased) {
        append_lease_line(text, block.lease_id, address_text, blocks.get_key(index).first_port,
                          blocks.block_size, block.host_id);
      }
    }
  }
  return text;
}

}  // namespace

void TransitionCounter::handle_entry_revealed(const DecodedEntry& /*entry*/,
                                              const StateChanges& changes,
                                              const ClusterState& /*state*/) {
  for (const BlockChange& change : changes.blocks) {
    ++counts_[static_cast<int>(change.state)];
  }
}

MonitoringHandlers make_monitoring_handlers(ControllerDaemon& daemon, api::ApiServer& api_server,
                                            const TransitionCounter& transitions) {
  ControllerCore& core = daemon.get_core();
  MonitoringHandlers handlers;
  handlers.collect_metrics = [&](MetricsWriter& metrics) {
    collect_activity_metrics(core, transitions, metrics);
    api_server.collect_metrics(metrics);
    daemon.get_store().collect_metrics(metrics);
  };
  handlers.collect_slow_metrics =
      std::bind_front(&api::ApiServer::collect_slow_metrics, &api_server);
  handlers.check_ready = [&core] { return check_ready(core); };
  handlers.get_status = [&core] { return format_status(core); };
  handlers.list_leases = [&core] { return list_leases(core.get_state().get_leases()); };
  return handlers;
}

}  // namespace blocknat::controller
