// `diagnose`, `flows`, `top` and `lookup`.

#include "apps/cli/command.h"
#include "apps/cli/output.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

void print_destinations(const json::value& result) {
  print_table(result.at("destinations"), {{"DESTINATION", "/destination"},
                                          {"PROTOCOL", "/protocol"},
                                          {"PORTS", "/ports"},
                                          {"VM", "/vm"}});
}

void print_top_vms(const json::value& result) {
  print_table(result.at("vms"), {{"VM", "/name"},
                                 {"GATEWAY", "/gateway"},
                                 {"HOST", "/host"},
                                 {"FLOWS", "/live_flows"},
                                 {"HELD", "/held_tuples"},
                                 {"CREATED", "/created_flows"},
                                 {"BYTES_OUT", "/outbound_bytes"},
                                 {"BYTES_IN", "/inbound_bytes"},
                                 {"REFUSED", "/refused"},
                                 {"REASONS", "/refusals"}});
}

void print_diagnosis(const json::value& result) {
  const auto field = std::bind_front(format_field, std::cref(result));
  fmt::print("vm {} (gateway {}, host {})\n", field("/vm"), field("/gateway"), field("/host"));
  if (result.as_object().contains("usage")) {
    fmt::print("{} live flows, {} held tuples, {} connections created, {} refused\n",
               field("/usage/live_flows"), field("/usage/held_tuples"),
               field("/usage/created_flows"), field("/usage/refused"));
  }
  const json::array& findings = result.at("findings").as_array();
  if (findings.empty()) {
    fmt::print("\nNo problem found.\n");
  }
  for (const json::value& finding : findings) {
    fmt::print("\n{} [{}]: {}\n  Fix: {}\n", format_field(finding, "/severity"),
               format_field(finding, "/code"), format_field(finding, "/message"),
               format_field(finding, "/remedy"));
  }
  if (!result.at("destinations").as_array().empty()) {
    fmt::print("\n");
    print_destinations(result);
  }
}

void print_gaps(const json::value& result) {
  for (const json::value& gap : result.at("gaps").as_array()) {
    fmt::print("The lease history has a gap from {} to {}.\n",
               gap.at("from").is_null() ? "the beginning" : format_field(gap, "/from"),
               gap.at("to").is_null() ? "now" : format_field(gap, "/to"));
  }
}

void print_holders(const json::value& result) {
  const auto field = std::bind_front(format_field, std::cref(result));
  fmt::print("{} from {} to {}\n", field("/address"), field("/from"), field("/to"));
  print_gaps(result);
  if (result.at("truncated").as_bool()) {
    fmt::print("The search stopped at its limit. Repeat it with --from {} for the rest.\n",
               field("/to"));
  }
  if (!result.at("holders").as_array().empty()) {
    fmt::print("\n");
    print_table(result.at("holders"), {{"TENANT", "/tenant"},
                                       {"GATEWAY", "/gateway"},
                                       {"HOST", "/host"},
                                       {"VM", "/vm/name"},
                                       {"UID", "/vm/uid"},
                                       {"ADDRESS", "/vm/address"},
                                       {"DELETED", "/vm/deleted"},
                                       {"FIRST_HELD", "/first_held_at"},
                                       {"LAST_HELD", "/last_held_at"}});
  } else if (result.at("complete").as_bool()) {
    fmt::print("No port of the address was leased to any host.\n");
  }
}

void print_port_leases(const json::value& result) {
  const json::array& leases = result.at("leases").as_array();
  fmt::print("{} at {}\n", format_field(result, "/endpoint"), format_field(result, "/at"));
  print_gaps(result);
  if (leases.empty() && result.at("complete").as_bool()) {
    fmt::print("The port was not leased to any host.\n");
  }
  for (const json::value& lease : leases) {
    const auto field = std::bind_front(format_field, std::cref(lease));
    fmt::print("\nTenant:   {}\nGateway:  {}\nHost:     {}\nLease:    {} (ports {}-{})\n\n",
               field("/tenant"), field("/gateway"), field("/host"), field("/id"),
               field("/first_port"), field("/last_port"));
    print_table(lease.at("candidate_vms"),
                {{field("/shared") == "no" ? "VM" : "CANDIDATE_VM", "/name"},
                 {"UID", "/uid"},
                 {"ADDRESS", "/address"},
                 {"DELETED", "/deleted"},
                 {"LEFT_AT", "/left_at"}});
    if (const std::string start_time = field("/candidates_since"); start_time != "-") {
      fmt::print("VMs that left the host before {} are not listed; use --at for an earlier time.\n",
                 start_time);
    }
  }
}

std::shared_ptr<Query> add_scope_options(CLI::App& command, const std::string& path) {
  auto query = std::make_shared<Query>(Query{.path = path});
  command.add_option("--gateway", query->parameters["gateway"], "Only the VMs of this gateway");
  command.add_option("--host", query->parameters["host"], "Only the VMs on this host");
  command.add_option("--limit", query->parameters["limit"], "Maximum number of rows")
      ->type_name("COUNT");
  return query;
}

void add_diagnose_command(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group =
      *app.add_subcommand("diagnose", "Explain why connections fail")->require_subcommand(1);
  CLI::App& command =
      *group.add_subcommand("vm", "Explain why a VM's connections fail and what to change");
  auto query = std::make_shared<Query>(Query{.path = "/v1/vms/{}/diagnosis"});
  command.add_option("vm", query->name, "VM name")->required();
  set_query_action(command, options, query, print_diagnosis);
}

void add_flows_command(CLI::App& app, const GlobalOptions& options) {
  CLI::App& command = *app.add_subcommand("flows", "List live flows");
  const auto query = add_scope_options(command, "/v1/flows");
  command.add_option("vm,--vm", query->parameters["vm"], "Only this VM");
  command
      .add_option("--destination", query->parameters["destination"],
                  "Only the flows to this address or prefix, to these ports, or to both, such as "
                  "192.0.2.0/24, :25 or 192.0.2.1:135-139")
      ->type_name("[PREFIX][:PORTS]");
  set_query_action(command, options, query, [](const json::value& result) {
    print_table(result.at("flows"), {{"VM", "/vm"},
                                     {"PROTOCOL", "/protocol"},
                                     {"PRIVATE", "/private"},
                                     {"PUBLIC", "/public"},
                                     {"DESTINATION", "/destination"},
                                     {"STATE", "/state"},
                                     {"IDLE_MS", "/idle_ms"}});
  });
}

void add_top_command(CLI::App& app, const GlobalOptions& options) {
  CLI::App& command =
      *app.add_subcommand("top", "Show the VMs and destinations that use the most ports");
  const auto query = add_scope_options(command, "/v1/top");
  command.add_option("--vm", query->parameters["vm"], "Only this VM");
  command.add_option("--sort", query->parameters["sort"], "Order of the VMs (default: ports)")
      ->check(CLI::IsMember({"ports", "refused", "bytes"}));
  set_query_action(command, options, query, [](const json::value& result) {
    print_top_vms(result);
    fmt::print("\n");
    print_destinations(result);
  });
}

void add_lookup_command(CLI::App& app, const GlobalOptions& options) {
  CLI::App& command = *app.add_subcommand(
      "lookup", "Find the tenant, host and VM behind a public port, or all holders of an address");
  auto query = std::make_shared<Query>();
  command.add_option("endpoint", query->name, "Public address, with or without a port")
      ->type_name("ADDRESS[:PORT]")
      ->required();
  const auto add_time_option = [&](const std::string& name, const std::string& description) {
    return command.add_option("--" + name, query->parameters[name], description)->type_name("TIME");
  };
  const std::array port_options{
      add_time_option("at",
                      "With a port: RFC 3339 time, Unix time in seconds, or a duration before now "
                      "(default: now)"),
      add_time_option("tolerance", "Also match this long before and after --at (default: 1s)")
          ->type_name("DURATION")};
  const std::array address_options{
      add_time_option("from", "Without a port: start of the period (default: 24h before --to)"),
      add_time_option("to", "End of the period (default: now)")};
  command.parse_complete_callback([=] {
    const bool has_port = query->name.find(':') != std::string::npos;
    query->path = has_port ? "/v1/lookup/{}" : "/v1/addresses/{}/holders";
    for (const CLI::Option* option : has_port ? address_options : port_options) {
      if (!option->empty()) {
        throw CLI::ValidationError(option->get_name(),
                                   has_port ? "needs an address without a port; use --at instead"
                                            : "needs ADDRESS:PORT; use --from and --to instead");
      }
    }
  });
  set_query_action(command, options, query, [](const json::value& result) {
    (result.as_object().contains("holders") ? print_holders : print_port_leases)(result);
  });
}

}  // namespace

void add_troubleshooting_commands(CLI::App& app, const GlobalOptions& options) {
  add_diagnose_command(app, options);
  add_flows_command(app, options);
  add_top_command(app, options);
  add_lookup_command(app, options);
}

}  // namespace blocknat::cli
