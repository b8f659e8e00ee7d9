// Views of live traffic, which agents supply: flows, top and diagnosis.

#include <algorithm>

#include "api/move_status.h"
#include "api/server/routes.h"
#include "api/server/vm_scope.h"
#include "api/status/diagnosis.h"
#include "api/status/routing_summary.h"
#include "api/status/service_alerts.h"
#include "api/status/status_encoding.h"
#include "config/destination_rules.h"
#include "packet/parse.h"
#include "state/resources/vm_policy.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Bounds the flows that all queried hosts together may return.
constexpr std::size_t kMaxFetchedFlows = 20'000;

std::uint64_t count_bytes(const proto::VmUsage& usage) {
  return usage.outbound_bytes() + usage.inbound_bytes();
}

std::uint64_t count_live_flows(const proto::VmUsage& usage) {
  return usage.live_flows();
}

std::string_view get_protocol_name(std::uint32_t protocol) {
  return protocol <= UINT8_MAX ? to_string(static_cast<IpProtocol>(protocol)) : "other";
}

/// Rows in descending order of their key.
using RankedRows = std::multimap<std::uint64_t, json::object, std::greater<>>;

json::array take_top_rows(RankedRows rows, std::size_t limit) {
  json::array top_rows;
  for (auto row = rows.begin(); row != rows.end() && top_rows.size() < limit; ++row) {
    top_rows.emplace_back(std::move(row->second));
  }
  return top_rows;
}

json::array encode_destinations(VmScope& scope, const AgentResponses& result, std::size_t limit) {
  RankedRows rows;
  for (const auto& [host_id, response] : result.responses) {
    for (const proto::DestinationEntry& destination : response.destinations()) {
      if (const ScopedVm* entry = scope.find_vm(host_id, destination.vm_id())) {
        rows.emplace(destination.port_count(),
                     json::object{{"vm", entry->vm.name()},
                                  {"protocol", get_protocol_name(destination.protocol())},
                                  {"destination", format_endpoint(destination.remote_address(),
                                                                  destination.remote_port())},
                                  {"ports", destination.port_count()}});
      }
    }
  }
  return take_top_rows(std::move(rows), limit);
}

/// Lists the reason of the last refusal first.
json::array encode_refusal_reasons(const DiagnosisInput& input) {
  json::array reasons;
  for (const auto& [reason, count] : std::map<std::string, std::uint64_t>(
           input.usage.refusals().begin(), input.usage.refusals().end())) {
    reasons.emplace(reason == input.usage.last_refusal_reason() ? reasons.begin() : reasons.end(),
                    json::object{{"reason", reason},
                                 {"description", describe_refusal(input, reason)},
                                 {"count", count},
                                 {"recent", has_recent_refusal(input.usage, reason)}});
  }
  return reasons;
}

json::object encode_top_vm(ApiContext& context, const ScopedVm& entry,
                           const AgentResponses& result) {
  json::object row = encode_usage(entry.usage);
  row["name"] = entry.vm.name();
  row["gateway"] = entry.vm.gateway();
  row["host"] = entry.vm.host();
  row["suspended"] = is_suspended(context.get_resources(), entry.vm);
  row["stale"] = !result.responses.contains(HostId(entry.vm.host_uid())) ||
                 find_switched_move(context.control_plane.get_state(), entry.vm) != nullptr;
  const proto::Gateway* gateway =
      context.get_resources().get_gateways().find_by_uid(entry.vm.gateway_uid());
  if (gateway != nullptr && !entry.usage.refusals().empty()) {
    const DiagnosisInput input{
        .vm = entry.vm,
        .gateway = *gateway,
        .policy = collect_operator_policy(context.get_resources(), entry.vm, *gateway),
        .pool = context.control_plane.get_pool_status(GatewayId(gateway->uid())),
        .usage = entry.usage};
    row["last_refusal"] =
        json::object{{"reason", entry.usage.last_refusal_reason()},
                     {"description", describe_refusal(input, entry.usage.last_refusal_reason())},
                     {"age_ms", entry.usage.last_refusal_age_ms()},
                     {"recent", has_recent_refusal(entry.usage)}};
    row["refusal_reasons"] = encode_refusal_reasons(input);
  }
  return row;
}

json::array encode_top_vms(ApiContext& context, const VmScope& scope, const AgentResponses& result,
                           UsageMetric get_metric, std::size_t limit) {
  std::multimap<std::uint64_t, const ScopedVm*, std::greater<>> ranked_vms;
  for (const auto& [attachment_id, entry] : scope.vms) {
    if (const std::uint64_t metric = get_metric(entry.usage); metric != 0) {
      ranked_vms.emplace(metric, &entry);
    }
  }
  json::array rows;
  for (auto ranked = ranked_vms.begin(); ranked != ranked_vms.end() && rows.size() < limit;
       ++ranked) {
    rows.emplace_back(encode_top_vm(context, *ranked->second, result));
  }
  return rows;
}

/// An agent of release 0.2.0 ignores the destination.
bool is_selected(const VmScope& scope, const proto::FlowEntry& flow) {
  return !scope.filter.has_flow_destination() ||
         matches_endpoint(
             scope.filter.flow_destination(),
             {Ipv4Address(flow.remote_address()), static_cast<std::uint16_t>(flow.remote_port())});
}

struct FlowCount {
  std::uint64_t count = 0;
  /// Some flows were not searched.
  bool is_lower_bound = false;
};

FlowCount count_selected_flows(const VmScope& scope, const AgentResponses& result) {
  FlowCount total{.is_lower_bound = scope.is_truncated};
  if (!scope.filter.has_flow_destination()) {
    for (const auto& [attachment_id, entry] : scope.vms) {
      total.count += entry.usage.live_flows();
    }
    return total;
  }
  for (const auto& [host_id, response] : result.responses) {
    if (response.has_matching_flow_count()) {
      total.count += response.matching_flow_count();
    } else {
      total.count += std::count_if(response.flows().begin(), response.flows().end(),
                                   std::bind_front(is_selected, std::cref(scope)));
      total.is_lower_bound |= std::cmp_equal(response.flows_size(), scope.filter.max_flows());
    }
  }
  return total;
}

json::array encode_flows(VmScope& scope, const AgentResponses& result, std::size_t limit) {
  json::array flows;
  for (const auto& [host_id, response] : result.responses) {
    for (const proto::FlowEntry& flow : response.flows()) {
      const ScopedVm* entry = scope.find_vm(host_id, flow.vm_id());
      if (entry != nullptr && flows.size() < limit && is_selected(scope, flow)) {
        flows.emplace_back(json::object{
            {"vm", entry->vm.name()},
            {"protocol", get_protocol_name(flow.protocol())},
            {"private", format_endpoint(flow.private_address(), flow.private_port())},
            {"public", format_endpoint(flow.public_address(), flow.public_port())},
            {"destination", format_endpoint(flow.remote_address(), flow.remote_port())},
            {"state", flow.state()},
            {"idle_ms", flow.idle_ms()}});
      }
    }
  }
  return flows;
}

void query_flows(ApiContext& context, std::size_t limit, const Responder& respond,
                 VmScope selected) {
  selected.filter.set_max_flows(
      std::min(limit, kMaxFetchedFlows / std::max<std::size_t>(selected.hosts.size(), 1)));
  query_scope(context, std::move(selected), respond,
              [&context, limit](VmScope& scope, const AgentResponses& result) -> json::object {
                json::array flows = encode_flows(scope, result, limit);
                const FlowCount total = count_selected_flows(scope, result);
                const bool is_truncated = total.is_lower_bound || flows.size() < total.count;
                const bool has_unsearched_hosts =
                    scope.filter.has_flow_destination() && !result.unanswered_hosts.empty();
                json::array warnings = describe_unanswered_hosts(context.get_resources(), result);
                for (const auto& [attachment_id, entry] : scope.vms) {
                  if (const proto::Move* move =
                          find_switched_move(context.control_plane.get_state(), entry.vm)) {
                    warnings.emplace_back(describe_switched_move(*move));
                  }
                }
                if (has_unsearched_hosts) {
                  warnings.emplace_back(
                      fmt::format("the answer is incomplete: {} host(s) did not answer, and may "
                                  "have flows to the destination",
                                  result.unanswered_hosts.size()));
                }
                if (is_truncated) {
                  warnings.emplace_back(fmt::format(
                      "showing {} of {}{} flows; select a VM, host or gateway, or raise the limit",
                      flows.size(), total.is_lower_bound || has_unsearched_hosts ? "at least " : "",
                      total.count));
                }
                return {{"flows", std::move(flows)},
                        {"truncated", is_truncated || has_unsearched_hosts},
                        {"warnings", std::move(warnings)}};
              });
}

void list_flows(ApiContext& context, const Request& request, const Responder& respond) {
  const std::size_t limit = request.get_integer("limit", 200, 10'000);
  std::optional<proto::DestinationRule> destination;
  if (request.parameters.contains("destination")) {
    destination =
        require_valid("destination", config::parse_destination(request.get_text("destination")));
  }
  select_scope(context, request, count_live_flows,
               [&context, limit, respond, destination](VmScope scope) {
                 if (destination) {
                   *scope.filter.mutable_flow_destination() = *destination;
                 }
                 query_flows(context, limit, respond, std::move(scope));
               });
}

void query_top_users(ApiContext& context, std::size_t limit, UsageMetric get_metric,
                     const Responder& respond, VmScope selected) {
  selected.filter.set_max_destinations(limit);
  query_scope(
      context, std::move(selected), respond,
      [&context, limit, get_metric](VmScope& scope, const AgentResponses& result) -> json::object {
        return {{"vms", encode_top_vms(context, scope, result, get_metric, limit)},
                {"destinations", encode_destinations(scope, result, limit)},
                {"warnings", describe_unanswered_hosts(context.get_resources(), result)}};
      });
}

void list_top_users(ApiContext& context, const Request& request, const Responder& respond) {
  const std::size_t limit = request.get_integer("limit", 10, kMaxQueriedHosts);
  const std::string sort = request.get_text("sort");
  if (!sort.empty() && sort != "ports" && sort != "refused" && sort != "bytes") {
    throw ApiError(ErrorCode::Invalid, "sort: expected ports, refused or bytes, found {}",
                   config::quote_input(sort));
  }
  const UsageMetric get_metric = sort == "refused" ? rank_refusals
                                 : sort == "bytes" ? count_bytes
                                                   : count_ports;
  select_scope(context, request, get_metric,
               std::bind_front(query_top_users, std::ref(context), limit, get_metric, respond));
}

json::array encode_findings(const DiagnosisInput& input) {
  json::array findings;
  for (const Finding& finding : diagnose_vm(input)) {
    findings.emplace_back(json::object{{"severity", finding.is_active ? "error" : "warning"},
                                       {"code", finding.code},
                                       {"message", finding.message},
                                       {"remedy", finding.remedy}});
  }
  return findings;
}

void get_diagnosis(ApiContext& context, Request& request, const Responder& respond) {
  constexpr std::size_t kDestinationCount = 5;
  const auto& vm = context.require_resource<proto::Vm>(request.name, request.scope);
  const controller::ClusterStatus cluster = context.control_plane.get_cluster_status();
  const auto& gateway = context.require_resource<proto::Gateway>(vm.gateway());
  const std::vector<BorderSummary> borders = summarize_borders(context.control_plane);
  DiagnosisInput input{
      .vm = vm,
      .gateway = gateway,
      .policy = collect_operator_policy(context.get_resources(), vm, gateway),
      .pool = context.control_plane.get_pool_status(GatewayId(vm.gateway_uid())),
      .alerts = cluster.alerts,
      .border_outage = describe_border_outage(context.control_plane, borders),
      .are_borders_isolated = are_borders_isolated(context.control_plane, borders),
      .unannounced_addresses = AnnouncedPrefixes(borders).list_missing_addresses(gateway),
      .border_drops = collect_border_drops(context.get_leases(), vm, borders),
      .names_vms = has_access(request.peer->role, Access::Viewer) && is_unlimited(request.scope),
      .has_leader = !cluster.leader.empty(),
      .is_host_connected =
          context.control_plane.get_host_status(HostId(vm.host_uid())).is_connected,
      .do_new_addresses_need_probation = context.get_leases().do_new_addresses_need_probation()};
  if (const proto::Move* move = find_switched_move(context.control_plane.get_state(), vm)) {
    input.switched_move = describe_switched_move(*move);
  }
  input.overloads.add_host(context.control_plane, context.require_resource<proto::Host>(vm.host()));
  request.parameters["vm"] = vm.name();
  VmScope selected;
  select_scope(context, request, count_ports, [&](VmScope scope) { selected = std::move(scope); });
  selected.filter.set_max_destinations(kDestinationCount);
  query_scope(context, std::move(selected), respond,
              [input = std::move(input)](VmScope& scope,
                                         const AgentResponses& result) mutable -> json::object {
                input.usage = scope.vms.at(input.vm.attachment_id()).usage;
                if (!result.responses.empty()) {
                  input.agent_response = result.responses.begin()->second;
                }
                return {{"vm", input.vm.name()},
                        {"gateway", input.vm.gateway()},
                        {"host", input.vm.host()},
                        {"findings", encode_findings(input)},
                        {"usage", encode_usage(input.usage)},
                        {"destinations", encode_destinations(scope, result, kDestinationCount)}};
              });
}

}  // namespace

void add_traffic_routes(Router& router, ApiContext& context) {
  router.add_route("GET", "/v1/flows", Access::ScopedViewer,
                   std::bind_front(list_flows, std::ref(context)),
                   {"vm", "gateway", "host", "limit", "destination"});
  router.add_route("GET", "/v1/top", Access::ScopedViewer,
                   std::bind_front(list_top_users, std::ref(context)),
                   {"vm", "gateway", "host", "limit", "sort"});
  router.add_route("GET", "/v1/vms/{}/diagnosis", Access::ScopedViewer,
                   std::bind_front(get_diagnosis, std::ref(context)));
}

}  // namespace blocknat::api
