// `status`.

#include <fmt/format.h>

#include "apps/cli/command.h"
#include "apps/cli/output.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

std::string describe_unreachable_controllers(const json::value& status) {
  std::vector<std::string> names;
  for (const json::value& member : status.at_pointer("/controllers/members").as_array()) {
    if (!member.at("connected").as_bool()) {
      names.push_back(format_field(member, "/name"));
    }
  }
  return names.empty() ? "" : fmt::format(" (unreachable: {})", fmt::join(names, ", "));
}

std::string_view describe_health(const json::value& status) {
  if (format_field(status, "/outage") == "yes") {
    return "outage: tenants cannot connect";
  }
  return status.at("healthy").as_bool() ? "healthy" : "degraded";
}

std::string describe_disconnected_hosts(const json::value& status) {
  const std::string names = format_field(status, "/hosts/disconnected_names");
  if (names == "-") {
    return "";
  }
  const json::value& hosts = status.at("hosts");
  const bool is_truncated =
      hosts.at("disconnected_names").as_array().size() <
      hosts.at("total").to_number<std::size_t>() - hosts.at("connected").to_number<std::size_t>();
  return fmt::format(" (disconnected: {}{})", names, is_truncated ? ", ..." : "");
}

void print_versions(const json::value& status) {
  std::vector<std::string> versions;
  for (const json::value& member : status.at_pointer("/controllers/members").as_array()) {
    versions.push_back(format_field(member, "/name") + " " + format_field(member, "/version"));
  }
  fmt::print("Versions:     {}\n", fmt::join(versions, ", "));
  for (const json::value& feature : status.at("pending_features").as_array()) {
    fmt::print(
        "Upgrade:      feature {} waits for {}\n", format_field(feature, "/name"),
        feature.at("waiting_for").is_null() ? "the leader" : format_field(feature, "/waiting_for"));
  }
}

void print_zones(const json::value& status) {
  const json::value* zones = status.as_object().if_contains("zones");
  for (const json::value& zone : zones != nullptr ? zones->as_array() : json::array()) {
    const auto field = std::bind_front(format_field, std::cref(zone));
    fmt::print("Zone:         {}{}: {}/{} controllers, {}/{} borders, {}/{} hosts connected\n",
               field("/name"), zone.at("down").as_bool() ? " is down" : "",
               field("/controllers/connected"), field("/controllers/total"),
               field("/borders/connected"), field("/borders/total"), field("/hosts/connected"),
               field("/hosts/total"));
  }
}

void print_resource_counts(const json::value& status) {
  const auto field = std::bind_front(format_field, std::cref(status));
  if (field("/caught_up") == "no") {
    for (const char* label : {"Borders:", "Hosts:", "Gateways:", "VMs:", "Blocks:"}) {
      fmt::print("{:14}unknown\n", label);
    }
    return;
  }
  fmt::print("Borders:      {}/{} in sync\n", field("/borders/in_sync"), field("/borders/total"));
  fmt::print("Hosts:        {}/{} connected, {} in sync{}\n", field("/hosts/connected"),
             field("/hosts/total"), field("/hosts/in_sync"), describe_disconnected_hosts(status));
  print_zones(status);
  fmt::print("Gateways:     {}\n", field("/gateways"));
  fmt::print("VMs:          {}\n", field("/vms"));
  fmt::print("Blocks:       {} leased, {} free, {} fencing, {} quarantined\n",
             field("/blocks/leased"), field("/blocks/free"), field("/blocks/fencing"),
             field("/blocks/quarantined"));
}

void print_status(const json::value& status) {
  const auto field = std::bind_front(format_field, std::cref(status));
  const json::array& alerts = status.at("alerts").as_array();
  fmt::print("Cluster:      {}\n", describe_health(status));
  fmt::print("Leader:       {} (answered by {})\n", field("/leader"), field("/controller"));
  fmt::print("Revision:     epoch {}, sequence {}\n", field("/revision/epoch"),
             field("/revision/sequence"));
  fmt::print("Controllers:  {}/{} connected{}\n", field("/controllers/connected"),
             field("/controllers/total"), describe_unreachable_controllers(status));
  print_resource_counts(status);
  print_versions(status);
  for (const json::value& alert : alerts) {
    fmt::print("Alert:        {}: {}\n", format_field(alert, "/name"),
               format_field(alert, "/message"));
  }
  if (const json::value* risks = status.as_object().if_contains("risks")) {
    for (const json::value& risk : risks->as_array()) {
      fmt::print("Risk:         {}: {}\n", format_field(risk, "/name"),
                 format_field(risk, "/message"));
    }
  }
}

}  // namespace

void add_status_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& status = *app.add_subcommand("status", "Show the health of the cluster");
  set_query_action(status, options, std::make_shared<Query>(Query{.path = "/v1/status"}),
                   print_status);
}

}  // namespace blocknat::cli
