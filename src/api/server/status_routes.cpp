// The version, the cluster's status and the status page.

#include <algorithm>

#include "api/server/routes.h"
#include "api/status/service_alerts.h"
#include "api/status/status_encoding.h"
#include "api/status/zone_summary.h"
#include "api/status_page/status_page.h"
#include "base/version.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

json::object encode_controllers(const controller::ClusterStatus& cluster) {
  json::array members;
  for (const controller::ControllerStatus& member : cluster.controllers) {
    members.emplace_back(
        json::object{{"name", member.name},
                     {"zone", member.zone.empty() ? json::value() : json::value(member.zone)},
                     {"connected", member.is_reachable},
                     {"version", encode_release(member.release)},
                     {"committed_sequence", member.committed_revision.sequence},
                     {"durable_sequence", member.durable_revision.sequence}});
  }
  return {{"total", cluster.controllers.size()},
          {"connected",
           std::ranges::count_if(cluster.controllers, &controller::ControllerStatus::is_reachable)},
          {"members", std::move(members)}};
}

json::array encode_zones(ApiContext& context, std::span<const BorderSummary> borders) {
  const auto encode_counts = [](const NodeCounts& counts) {
    return json::object{{"total", counts.total}, {"connected", counts.connected}};
  };
  json::array zones;
  if (context.has_caught_up) {
    for (const ZoneSummary& zone : summarize_zones(context.control_plane, borders)) {
      zones.emplace_back(json::object{{"name", zone.name},
                                      {"down", zone.is_down},
                                      {"controllers", encode_counts(zone.controllers)},
                                      {"borders", encode_counts(zone.borders)},
                                      {"hosts", encode_counts(zone.hosts)}});
    }
  }
  return zones;
}

json::array encode_pending_features(const controller::ClusterStatus& cluster) {
  json::array features;
  for (const controller::PendingFeature& feature : cluster.pending_features) {
    features.emplace_back(json::object{
        {"name", feature.name},
        {"waiting_for",
         feature.unsupporting_node ? json::value(*feature.unsupporting_node) : json::value()}});
  }
  return features;
}

/// A store member that is stopped or catching up has no durable revision.
std::vector<std::string> list_nonvoting_controllers(const controller::ClusterStatus& cluster) {
  std::vector<std::string> names;
  for (const controller::ControllerStatus& member : cluster.controllers) {
    if (member.is_reachable && member.durable_revision.sequence == 0) {
      names.push_back(member.name);
    }
  }
  return names;
}

json::array encode_alerts(ApiContext& context, const Request& request,
                          const controller::ClusterStatus& cluster,
                          std::span<const BorderSummary> borders) {
  json::array alerts;
  // Before that, the state may come from an old disk and the borders may not have reported.
  if (context.has_caught_up) {
    const bool is_viewer = has_access(request.peer->role, Access::Viewer);
    for (const ServiceAlert& alert : list_service_alerts(context.control_plane, borders)) {
      alerts.emplace_back(json::object{
          {"name", alert.name},
          {"message",
           is_viewer || !alert.names_gateways ? alert.message : "some tenants cannot connect"},
          {"outage", alert.is_outage},
          {"capacity", alert.is_capacity_alert}});
    }
  }
  for (const controller::Alert& alert : cluster.alerts) {
    alerts.emplace_back(
        json::object{{"name", alert.name}, {"message", alert.message}, {"outage", false}});
  }
  if (const auto names = list_nonvoting_controllers(cluster);
      !names.empty() && !cluster.leader.empty()) {
    alerts.emplace_back(json::object{
        {"name", "StoreMemberNotVoting"},
        {"message", fmt::format("the store member of {} is not voting, so the store tolerates "
                                "fewer failures",
                                summarize_items(names, ", "))},
        {"outage", false}});
  }
  return alerts;
}

json::array encode_risks(ApiContext& context, const Request& request,
                         std::span<const BorderSummary> borders) {
  json::array risks;
  if (context.has_caught_up) {
    for (const ServiceAlert& risk : list_service_risks(
             context.control_plane, borders,
             has_access(request.peer->role, Access::Viewer) && is_unlimited(request.scope))) {
      if (!risk.names_gateways || has_access(request.peer->role, Access::Viewer)) {
        risks.emplace_back(json::object{{"name", risk.name}, {"message", risk.message}});
      }
    }
  }
  return risks;
}

bool is_capacity_alert(const json::value& alert) {
  const json::value* flag = alert.as_object().if_contains("capacity");
  return flag != nullptr && flag->as_bool();
}

void get_status(ApiContext& context, const Request& request, const Responder& respond) {
  const controller::ClusterStatus cluster = context.control_plane.get_cluster_status();
  const std::vector<BorderSummary> borders = summarize_borders(context.control_plane);
  const std::size_t in_sync_border_count =
      std::ranges::count_if(borders, &BorderSummary::is_in_sync);
  const HostCounts hosts = count_hosts(context.control_plane);
  json::array alerts = encode_alerts(context, request, cluster, borders);
  const bool lacks_borders = borders.empty() && !context.get_resources().get_vms().empty();
  const bool is_serving = cluster.is_ready && !lacks_borders && !cluster.leader.empty() &&
                          in_sync_border_count == borders.size();
  const bool has_all_controllers =
      std::ranges::all_of(cluster.controllers, &controller::ControllerStatus::is_reachable);
  const bool are_nodes_healthy = is_serving && has_all_controllers &&
                                 hosts.connected == hosts.total &&
                                 std::ranges::all_of(alerts, is_capacity_alert);
  respond(make_json_response({
      {"healthy", are_nodes_healthy && alerts.empty()},
      {"nodes_healthy", are_nodes_healthy},
      {"outage",
       std::ranges::any_of(alerts,
                           [](const json::value& alert) { return alert.at("outage").as_bool(); })},
      {"ready", is_serving && hosts.in_sync == hosts.total},
      {"caught_up", context.has_caught_up},
      {"controller", cluster.name},
      {"leader", cluster.leader},
      {"revision", encode_revision(context.control_plane.get_state().get_revision())},
      {"lease_digest", format_digest(context.get_leases().get_digest())},
      {"controllers", encode_controllers(cluster)},
      {"borders", json::object{{"total", borders.size()}, {"in_sync", in_sync_border_count}}},
      {"hosts", json::object{{"total", hosts.total},
                             {"connected", hosts.connected},
                             {"in_sync", hosts.in_sync},
                             {"disconnected_names", json::array(hosts.disconnected_names.begin(),
                                                                hosts.disconnected_names.end())}}},
      {"zones", encode_zones(context, borders)},
      {"gateways", context.get_resources().get_gateways().size()},
      {"vms", context.get_resources().get_vms().size()},
      {"blocks", encode_block_counts(count_blocks(context.get_leases()))},
      {"alerts", std::move(alerts)},
      {"risks", encode_risks(context, request, borders)},
      {"pending_features", encode_pending_features(cluster)},
  }));
}

void get_server_version(const Request& request, const Responder& respond) {
  respond(make_json_response({{"version", get_version()},
                              {"client", json::object{{"role", to_string(request.peer->role)},
                                                      {"name", request.peer->name}}}}));
}

}  // namespace

void add_status_routes(Router& router, ApiContext& context) {
  for (const auto& [path, asset] : get_status_page_assets()) {
    router.add_route("GET", path, Access::Viewer,
                     [&asset](Request&, const Responder& respond) { respond(asset); });
  }
  router.add_route("GET", "/v1/version", Access::Authenticated, get_server_version);
  router.add_route("GET", "/v1/status", Access::Authenticated,
                   std::bind_front(get_status, std::ref(context)));
}

}  // namespace blocknat::api
