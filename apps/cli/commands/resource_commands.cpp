// `get` and `describe`.

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "apps/cli/paged_list.h"
#include "apps/cli/resource_collections.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

struct ReadOptions {
  std::string kind;
  std::string name;
  std::map<std::string, std::string> filters;
};

const std::vector<Column>& get_columns(const std::string& collection) {
  static const std::map<std::string, std::vector<Column>> kColumns{
      {"settings", {{"HOST_TIMEOUT", "/host_timeout"}, {"EGRESS", "/egress"}}},
      {"tenants",
       {{"NAME", "/name"},
        {"SUSPENDED", "/status/suspended"},
        {"GATEWAYS", "/status/gateways"},
        {"MAX_GATEWAYS", "/max_gateways"},
        {"ADDRESSES", "/status/addresses"},
        {"MAX_ADDRESSES", "/max_addresses"},
        {"VMS", "/status/vms"},
        {"MAX_VMS", "/max_vms"}}},
      {"address_pools",
       {{"NAME", "/name"},
        {"ADDRESSES", "/status/addresses"},
        {"FREE", "/status/free_addresses"},
        {"PREFIXES", "/prefixes"}}},
      {"vm_limits",
       {{"NAME", "/name"},
        {"MAX_PORTS", "/max_ports"},
        {"MAX_FLOWS", "/max_flows"},
        {"MAX_CONNECTION_RATE", "/max_connection_rate"},
        {"MAX_BANDWIDTH", "/max_bandwidth"},
        {"VMS", "/status/vms"}}},
      {"borders",
       {{"NAME", "/name"},
        {"UNDERLAY", "/underlay"},
        {"STATE", "/status/state"},
        {"IN_SYNC", "/status/in_sync"},
        {"CONDITION", "/status/condition"},
        {"DETECTION_TIME", "/status/detection_time"},
        {"LAG", "/status/lag"},
        {"VERSION", "/status/version"},
        {"ZONE", "/zone"}}},
      {"hosts",
       {{"NAME", "/name"},
        {"UNDERLAY", "/underlay"},
        {"STATE", "/status/state"},
        {"IN_SYNC", "/status/in_sync"},
        {"VMS", "/status/vms"},
        {"LEASES", "/status/leases"},
        {"VERSION", "/status/version"},
        {"ZONE", "/zone"}}},
      {"gateways",
       {{"NAME", "/name"},
        {"TENANT", "/tenant"},
        {"VMS", "/status/vms"},
        {"LEASED", "/status/blocks/leased"},
        {"FREE", "/status/blocks/free"},
        {"FLOOR", "/status/floor_ports_per_vm"},
        {"ADDRESSES", "/addresses"}}},
      {"vms",
       {{"NAME", "/name"},
        {"GATEWAY", "/gateway"},
        {"HOST", "/host"},
        {"ADDRESS", "/address"},
        {"INTERFACE", "/interface"},
        {"FLOWS", "/status/live_flows"},
        {"REFUSED", "/status/refused"},
        {"SUSPENDED", "/status/suspended"},
        {"STALE", "/status/stale"}}},
      {"leases",
       {{"ID", "/id"},
        {"ADDRESS", "/address"},
        {"FIRST_PORT", "/first_port"},
        {"LAST_PORT", "/last_port"},
        {"STATE", "/state"},
        {"GATEWAY", "/gateway"},
        {"HOST", "/host"},
        {"VMS", "/vms"}}},
  };
  return kColumns.at(collection);
}

Status check_filters(const ReadOptions& read, const std::string& collection) {
  static const std::map<std::string, std::set<std::string>> kCollectionsByFilter{
      {"tenant", {"gateways", "vms"}},
      {"gateway", {"leases", "vms"}},
      {"host", {"leases", "vms"}},
      {"address", {"leases"}},
      {"guest_id", {"vms"}},
      {"prefix", {"address_pools", "borders", "gateways", "hosts", "tenants", "vm_limits", "vms"}}};
  for (const auto& [filter, value] : read.filters) {
    const std::set<std::string>& collections = kCollectionsByFilter.at(filter);
    if (!value.empty() && (!read.name.empty() || !collections.contains(collection))) {
      return make_error("--{} applies only to a list of {}",
                        boost::replace_all_copy(filter, "_", "-"), fmt::join(collections, " or "));
    }
  }
  return {};
}

Status print_resources(api::ApiClient& client, const ReadOptions& read,
                       std::string_view output_format) {
  BLOCKNAT_ASSIGN_OR_RETURN(collection, parse_collection(read.kind));
  BLOCKNAT_RETURN_IF_ERROR(check_filters(read, collection));
  if (read.name.empty() && collection != "settings") {
    const ListRequest request{collection, read.filters};
    return output_format == "table" ? print_list_table(client, request, get_columns(collection))
                                    : print_list_document(client, request, output_format);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(document, client.get(make_resource_path(collection, read.name)));
  if (output_format == "table") {
    print_table(json::array(1, document), get_columns(collection));
  } else {
    print_document(document, output_format);
  }
  return {};
}

std::shared_ptr<ReadOptions> add_read_options(CLI::App& command) {
  auto read = std::make_shared<ReadOptions>();
  command.add_option("kind", read->kind, fmt::format("One of {}", fmt::join(kCollections, ", ")))
      ->required();
  command.add_option("name", read->name, "Resource name or lease ID (default: all)");
  command.add_option("--tenant", read->filters["tenant"], "Only gateways or VMs of this tenant");
  command.add_option("--gateway", read->filters["gateway"], "Only VMs or leases of this gateway");
  command.add_option("--host", read->filters["host"], "Only VMs or leases on this host");
  command.add_option("--address", read->filters["address"], "Only leases of this public address");
  command.add_option("--guest-id", read->filters["guest_id"], "Only VMs with this guest_id");
  command.add_option("--prefix", read->filters["prefix"], "Only names that start with this");
  return read;
}

}  // namespace

void add_resource_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& get = *app.add_subcommand("get", "List resources or leases");
  set_api_action(get, options, [&options, read = add_read_options(get)](api::ApiClient& client) {
    return print_resources(client, *read, options.output_format);
  });

  CLI::App& describe =
      *app.add_subcommand("describe", "Show every field and the status of a resource");
  set_api_action(describe, options,
                 [&options, read = add_read_options(describe)](api::ApiClient& client) {
                   return print_resources(
                       client, *read, options.is_table_output() ? "yaml" : options.output_format);
                 });
}

}  // namespace blocknat::cli
