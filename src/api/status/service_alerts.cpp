#include "api/status/service_alerts.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "api/status/overload_report.h"
#include "api/status/routing_summary.h"
#include "api/status/zone_summary.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {
namespace {

using Alerts = std::vector<ServiceAlert>;

void add_gateway_alerts(controller::ControlPlane& control_plane,
                        std::span<const BorderSummary> borders, Alerts& alerts) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  const AnnouncedPrefixes prefixes(borders);
  std::vector<std::string> empty_pools;
  std::vector<std::string> missing_addresses;
  for (const proto::Gateway& gateway : resources.get_gateways()) {
    if (resources.get_gateway_vm_uids(gateway.uid()).empty()) {
      continue;
    }
    const controller::PoolStatus pool = control_plane.get_pool_status(GatewayId(gateway.uid()));
    if (lacks_usable_blocks(pool)) {
      empty_pools.push_back(pool.total_blocks == 0
                                ? fmt::format("gateway {} has no active address", gateway.name())
                                : fmt::format("{} of the {} blocks of gateway {} are fencing or "
                                              "quarantined, and none is free",
                                              pool.revoked_blocks, pool.total_blocks,
                                              gateway.name()));
    }
    for (const std::string& address : prefixes.list_missing_addresses(gateway)) {
      missing_addresses.push_back(fmt::format("{} (gateway {})", address, gateway.name()));
    }
  }
  if (!empty_pools.empty()) {
    alerts.push_back({.name = "NoUsableBlock",
                      .message = "tenants cannot connect: " + summarize_items(empty_pools),
                      .is_outage = true,
                      .names_gateways = true});
  }
  if (!missing_addresses.empty()) {
    alerts.push_back(
        {.name = "AddressNotAnnounced",
         .message = "tenants cannot connect from addresses that no border announces: " +
                    summarize_items(missing_addresses, ", "),
         .is_outage = true,
         .names_gateways = true});
  }
}

/// What the connected hosts with VMs report.
struct HostProblems {
  std::vector<std::string> borderless_hosts;
  std::vector<std::string> refusing_hosts;
  std::set<std::string> exhausted_gateways;
};

HostProblems collect_host_problems(controller::ControlPlane& control_plane) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  HostProblems problems;
  for (const proto::Host& host : resources.get_hosts()) {
    if (resources.get_host_vm_uids(host.uid()).empty()) {
      continue;
    }
    const controller::HostStatus status = control_plane.get_host_status(HostId(host.uid()));
    proto::HostSummary summary;
    if (!status.is_connected || !summary.ParseFromString(status.statistics)) {
      continue;
    }
    if (summary.lacks_border()) {
      problems.borderless_hosts.push_back(host.name());
    }
    if (!summary.lasting_refusal_reasons().empty()) {
      problems.refusing_hosts.push_back(
          fmt::format("{} ({})", host.name(), fmt::join(summary.lasting_refusal_reasons(), ", ")));
    }
    for (const std::uint32_t gateway_uid : summary.exhausted_gateway_uids()) {
      if (const proto::Gateway* gateway = resources.get_gateways().find_by_uid(gateway_uid)) {
        problems.exhausted_gateways.insert(gateway->name());
      }
    }
  }
  return problems;
}

void add_host_alerts(controller::ControlPlane& control_plane,
                     std::span<const BorderSummary> borders, Alerts& alerts) {
  const HostProblems problems = collect_host_problems(control_plane);
  // Without a border that is known to forward, the fault is not the hosts'.
  if (!problems.borderless_hosts.empty() &&
      !std::ranges::all_of(borders, [](const BorderSummary& border) {
        return find_forwarding_obstacle(border).has_value();
      })) {
    alerts.push_back({.name = "HostWithoutBorder",
                      .message = "tenants cannot connect from hosts that reach no border: " +
                                 summarize_items(problems.borderless_hosts, ", "),
                      .is_outage = true});
  }
  if (const auto& names = problems.exhausted_gateways; !names.empty()) {
    alerts.push_back(
        {.name = "PoolExhausted",
         .message = "gateways had no block left for some connections in the last 5 minutes: " +
                    summarize_items(std::vector(names.begin(), names.end()), ", "),
         .names_gateways = true,
         .is_capacity_alert = true});
  }
  if (!problems.refusing_hosts.empty()) {
    alerts.push_back({.name = "HostRefusingConnections",
                      .message = "hosts have been refusing connections for 2 minutes: " +
                                 summarize_items(problems.refusing_hosts, ", "),
                      .is_capacity_alert = true});
  }
}

void add_border_alerts(std::span<const BorderSummary> borders, bool has_hosts, Alerts& alerts) {
  std::map<std::string, std::vector<std::string>> problems;
  for (const BorderSummary& border : borders) {
    if (border.border->drained()) {
      continue;
    }
    const std::string& condition = border.health.condition();
    if (!condition.empty() && condition != "healthy" && has_hosts) {
      problems["BorderDegraded"].push_back(
          fmt::format("{} reports {}", border.border->name(), condition));
    }
    for (const controller::Alert& problem : list_router_problems(border)) {
      problems[problem.name].push_back(problem.message);
    }
  }
  for (const auto& [name, descriptions] : problems) {
    alerts.push_back({.name = name, .message = summarize_items(descriptions)});
  }
}

void add_zone_alert(controller::ControlPlane& control_plane, std::span<const BorderSummary> borders,
                    Alerts& alerts) {
  std::vector<std::string> names;
  for (const ZoneSummary& zone : summarize_zones(control_plane, borders)) {
    if (zone.is_down) {
      names.push_back(zone.name);
    }
  }
  if (!names.empty()) {
    alerts.push_back(
        {.name = "ZoneDown",
         .message = "no node of these zones is connected: " + summarize_items(names, ", ")});
  }
}

}  // namespace

std::vector<ServiceAlert> list_service_alerts(controller::ControlPlane& control_plane,
                                              std::span<const BorderSummary> borders) {
  const ResourceSet& resources = control_plane.get_state().get_resources();
  Alerts alerts;
  if (const auto outage = describe_border_outage(control_plane, borders);
      outage && !resources.get_vms().empty()) {
    alerts.push_back({.name = "NoHealthyBorder",
                      .message = "tenants cannot connect: " + *outage,
                      .is_outage = true});
  }
  add_gateway_alerts(control_plane, borders, alerts);
  add_host_alerts(control_plane, borders, alerts);
  add_zone_alert(control_plane, borders, alerts);
  add_border_alerts(borders, !resources.get_hosts().empty(), alerts);
  return alerts;
}

std::vector<ServiceAlert> list_service_risks(controller::ControlPlane& control_plane,
                                             std::span<const BorderSummary> borders,
                                             bool names_vms) {
  std::vector<std::string> low_pools;
  std::vector<std::string> reduced_floors;
  for (const proto::Gateway& gateway : control_plane.get_state().get_resources().get_gateways()) {
    const controller::PoolStatus pool = control_plane.get_pool_status(GatewayId(gateway.uid()));
    if (10 * count_available_blocks(pool) < 3 * std::uint64_t{pool.total_blocks}) {
      low_pools.push_back(gateway.name());
    }
    if (get_floor_deficit(gateway, pool) != 0) {
      reduced_floors.push_back(gateway.name());
    }
  }
  std::vector<std::string> small_tables;
  OverloadReport overloads;
  for (const proto::Host& host : control_plane.get_state().get_resources().get_hosts()) {
    overloads.add_host(control_plane, host);
  }
  for (const BorderSummary& border : borders) {
    if (border.health.excluded_address_count() != 0) {
      small_tables.push_back(border.border->name());
    }
    if (border.health.is_overloaded()) {
      overloads.borders.try_emplace(border.border->name());
    }
  }
  Alerts risks;
  const auto add_risk = [&](const char* name, const char* description,
                            const std::vector<std::string>& subjects, bool names_gateways) {
    if (!subjects.empty()) {
      risks.push_back(
          {.name = name,
           .message = fmt::format("{}: {}", description, summarize_items(subjects, ", ")),
           .names_gateways = names_gateways});
    }
  };
  add_risk("PoolLow", "gateways have under 30% of their blocks available", low_pools, true);
  add_risk("FloorReduced", "gateways cannot guarantee min_ports_per_vm", reduced_floors, true);
  add_risk("FastPathBlocksExceeded",
           "borders forward some addresses in user space, because --fast-path-blocks is too low",
           small_tables, false);
  for (std::string& message : list_zone_risks(get_zone_layout(control_plane))) {
    risks.push_back({.name = "ZoneNotRedundant", .message = std::move(message)});
  }
  for (const auto& [name, kind, nodes] :
       {std::tuple{"BorderOverloaded", "borders", &overloads.borders},
        {"HostOverloaded", "hosts", &overloads.hosts}}) {
    if (!nodes->empty()) {
      risks.push_back(
          {.name = name,
           .message = fmt::format("{} were overloaded in the last minute: {}", kind,
                                  summarize_items(describe_overloads(*nodes, names_vms)))});
    }
  }
  return risks;
}

std::uint64_t count_available_blocks(const controller::PoolStatus& pool) {
  return pool.free_blocks - std::min(pool.free_blocks, pool.reserved_blocks);
}

std::uint32_t get_floor_deficit(const proto::Gateway& gateway, const controller::PoolStatus& pool) {
  const std::uint32_t declared_floor = pool.host_count == 0 ? 0 : gateway.min_ports_per_vm();
  return declared_floor - std::min(declared_floor, pool.floor_ports_per_vm);
}

bool are_borders_isolated(controller::ControlPlane& control_plane,
                          std::span<const BorderSummary> borders) {
  const auto is_connected = [](const BorderSummary& border) { return border.report.is_connected; };
  if (borders.empty() || std::ranges::any_of(borders, is_connected)) {
    return false;
  }
  for (const proto::Host& host : control_plane.get_state().get_resources().get_hosts()) {
    const controller::HostStatus status = control_plane.get_host_status(HostId(host.uid()));
    proto::HostUsage usage;
    if (status.is_connected && usage.ParseFromString(status.statistics) &&
        usage.reaches_forwarding_border()) {
      return true;
    }
  }
  return false;
}

std::optional<std::string> describe_border_outage(controller::ControlPlane& control_plane,
                                                  std::span<const BorderSummary> borders) {
  if (are_borders_isolated(control_plane, borders)) {
    return std::nullopt;
  }
  std::vector<std::string> obstacles;
  for (const BorderSummary& border : borders) {
    const std::optional<std::string> obstacle = find_forwarding_obstacle(border);
    if (!obstacle || border.is_state_uncertain) {
      return std::nullopt;
    }
    obstacles.push_back(fmt::format("{} {}", border.border->name(), *obstacle));
  }
  return borders.empty() ? "no border is declared" : summarize_items(obstacles);
}

bool lacks_usable_blocks(const controller::PoolStatus& pool) {
  return pool.free_blocks == 0 &&
         (pool.leased_blocks == 0 || (pool.revoked_blocks != 0 && pool.reserved_blocks != 0));
}

std::string summarize_items(std::span<const std::string> items, std::string_view separator) {
  constexpr std::size_t kMaxItemCount = 5;
  const std::size_t count = std::min(items.size(), kMaxItemCount);
  return fmt::format(
      "{}{}", fmt::join(items.first(count), separator),
      count < items.size() ? fmt::format("{}and {} more", separator, items.size() - count) : "");
}

}  // namespace blocknat::api
