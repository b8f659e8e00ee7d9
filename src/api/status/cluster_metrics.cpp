#include "api/status/cluster_metrics.h"

#include <algorithm>

#include "api/status/cluster_summary.h"
#include "api/status/routing_summary.h"
#include "api/status/service_alerts.h"
#include "io/clock.h"
#include "state/resources/address_pools.h"

namespace blocknat::api {
namespace {

template <typename Alert>
void collect_conditions(std::span<const char* const> names, const std::vector<Alert>& alerts,
                        MetricsWriter& writer) {
  for (const char* name : names) {
    writer.add_gauge(
        "blocknat_cluster_condition", "1 while a condition that needs an operator holds.",
        std::ranges::count(alerts, name, &Alert::name) == 0 ? 0 : 1, {{"condition", name}});
  }
}

void collect_control_plane_metrics(const controller::ClusterStatus& cluster,
                                   MetricsWriter& writer) {
  writer.add_gauge("blocknat_cluster_has_leader", "1 if this controller hears a leader.",
                   cluster.leader.empty() ? 0 : 1);
  writer.add_gauge("blocknat_cluster_revision", "Sequence number of the last revealed log entry.",
                   cluster.revealed_revision.sequence);
  writer.add_gauge(
      "blocknat_cluster_unreachable_controllers", "Controllers that this controller does not hear.",
      std::ranges::count(cluster.controllers, false, &controller::ControllerStatus::is_reachable));
  collect_conditions(controller::kAlertNames, cluster.alerts, writer);
}

void collect_node_metrics(ApiContext& context, MetricsWriter& writer) {
  const HostCounts hosts = count_hosts(context.control_plane);
  for (const auto& [state, count] : {std::pair{"in_sync", hosts.in_sync},
                                     {"syncing", hosts.connected - hosts.in_sync},
                                     {"disconnected", hosts.total - hosts.connected}}) {
    writer.add_gauge("blocknat_cluster_hosts", "Declared hosts by state.", count,
                     {{"state", state}});
  }
  const std::vector<BorderSummary> borders = summarize_borders(context.control_plane);
  collect_conditions(kServiceAlertNames, list_service_alerts(context.control_plane, borders),
                     writer);
  for (const BorderSummary& summary : borders) {
    const MetricsWriter::Labels labels{{"border", summary.border->name()}};
    writer.add_gauge("blocknat_cluster_border_connected",
                     "1 if the border reports to this controller.",
                     summary.report.is_connected ? 1 : 0, labels);
    writer.add_gauge("blocknat_cluster_border_in_sync",
                     "1 if the border has the committed lease map.", summary.is_in_sync ? 1 : 0,
                     labels);
    writer.add_gauge("blocknat_cluster_border_drained", "1 if an operator has drained the border.",
                     summary.border->drained() ? 1 : 0, labels);
    writer.add_gauge("blocknat_cluster_border_lag_seconds",
                     "Age of the oldest log entry that the border has not applied.",
                     to_seconds(summary.report.lag), labels);
    if (const std::optional<Duration> detection_time = get_detection_time(summary)) {
      writer.add_gauge("blocknat_cluster_border_detection_time_seconds",
                       "Time after which the router withdraws the border if it falls silent.",
                       to_seconds(*detection_time), labels);
    }
  }
}

void collect_pool_metrics(ApiContext& context, const proto::Gateway& gateway,
                          const MetricsWriter::Labels& labels, MetricsWriter& writer) {
  const controller::PoolStatus pool =
      context.control_plane.get_pool_status(GatewayId(gateway.uid()));
  writer.add_gauge("blocknat_gateway_blocks", "Blocks of the gateway's active addresses.",
                   pool.total_blocks, labels);
  writer.add_gauge("blocknat_gateway_leased_blocks", "Blocks leased to hosts.", pool.leased_blocks,
                   labels);
  writer.add_gauge("blocknat_gateway_available_blocks",
                   "Free blocks that are not reserved for floors.", count_available_blocks(pool),
                   labels);
  writer.add_gauge("blocknat_gateway_floor_deficit_ports",
                   "min_ports_per_vm minus the floor in force.", get_floor_deficit(gateway, pool),
                   labels);
}

/// By the gateway's UID.
using LiveFlowCounts = boost::unordered_flat_map<std::uint32_t, std::uint64_t>;

void count_live_flows(ApiContext& context, const proto::Host& host, LiveFlowCounts& counts) {
  const ResourceSet& resources = context.get_resources();
  const MonotonicTime current_time = get_monotonic_time();
  context.usage_cache.count_host(host.uid(), current_time);
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host.uid()))) {
    counts[vm->gateway_uid()] += context.usage_cache.get_vm_usage(*vm, current_time).live_flows();
  }
}

/// A stale view would contradict the other controllers' series.
bool is_current(const controller::ClusterStatus& cluster) {
  return cluster.is_ready && !cluster.leader.empty();
}

void collect_traffic_metrics(ApiContext& context, const proto::Gateway& gateway,
                             std::uint64_t live_flow_count, const MetricsWriter::Labels& labels,
                             MetricsWriter& writer) {
  writer.add_gauge("blocknat_gateway_live_flows",
                   "Live flows of the gateway's VMs, as last reported.", live_flow_count, labels);
  const UsageCache::RefusalTotals& refusals =
      context.usage_cache.get_gateway_refusals(gateway.uid());
  // Other reasons concern a host, whose agent exports them. rate() needs the initial zeros.
  std::vector reasons{"pool_exhausted", "vm_port_limit", "vm_flow_limit", "vm_rate_limit"};
  if (!gateway.source_rules().empty()) {
    reasons.push_back("source_rule_exhausted");
  }
  for (const char* reason : reasons) {
    const std::uint64_t count = refusals.contains(reason) ? refusals.at(reason) : 0;
    MetricsWriter::Labels reason_labels = labels;
    reason_labels.push_back({"reason", reason});
    writer.add_counter("blocknat_gateway_refusals_total",
                       "Refused connections of the gateway's VMs.", count,
                       std::move(reason_labels));
  }
}

}  // namespace

void collect_cluster_metrics(ApiContext& context, MetricsWriter& writer) {
  const controller::ClusterStatus cluster = context.control_plane.get_cluster_status();
  collect_control_plane_metrics(cluster, writer);
  if (!is_current(cluster)) {
    return;
  }
  collect_node_metrics(context, writer);
  const BlockCounts blocks = count_blocks(context.get_leases());
  for (const BlockState state : kBlockStates) {
    writer.add_gauge("blocknat_cluster_blocks", "Blocks of all gateways by state.", blocks[state],
                     {{"state", std::string(to_string(state))}});
  }
  for (const proto::AddressPool& pool : context.get_resources().get_address_pools()) {
    writer.add_gauge("blocknat_address_pool_free_addresses", "Addresses that no gateway has.",
                     count_pool_usage(context.get_resources(), pool).free_count,
                     {{"address_pool", pool.name()}});
  }
}

void collect_gateway_metrics(ApiContext& context, MetricsWriter& writer,
                             std::function<void()> finish) {
  if (!is_current(context.control_plane.get_cluster_status())) {
    finish();
    return;
  }
  const auto live_flow_counts = std::make_shared<LiveFlowCounts>();
  const auto count_host = [&context, live_flow_counts](const proto::Host& host) {
    count_live_flows(context, host, *live_flow_counts);
    return true;
  };
  const auto collect_gateway = [&context, &writer,
                                live_flow_counts](const proto::Gateway& gateway) {
    const MetricsWriter::Labels labels{{"gateway", gateway.name()}, {"tenant", gateway.tenant()}};
    collect_pool_metrics(context, gateway, labels, writer);
    collect_traffic_metrics(context, gateway, (*live_flow_counts)[gateway.uid()], labels, writer);
    return true;
  };
  context.steps.visit_resources<proto::Host>(
      "", count_host, [&context, collect_gateway, finish = std::move(finish)] {
        context.steps.visit_resources<proto::Gateway>("", collect_gateway, finish);
      });
}

}  // namespace blocknat::api
