// `border drain|undrain|confirm-down`, `zone confirm-down`, `address drain|undrain` and `vm`.

#include <boost/json/serialize.hpp>

#include "apps/cli/change_request.h"
#include "apps/cli/output.h"
#include "apps/cli/resource_collections.h"
#include "apps/cli/result_printer.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

/// Makes `command` post to /v1/COLLECTION/TARGET/VERB. Returns its query parameters.
std::map<std::string, std::string>& bind_verb_command(CLI::App& command,
                                                      const GlobalOptions& options,
                                                      std::string_view collection) {
  auto query = std::make_shared<Query>();
  const std::string target_kind = command.get_parent()->get_name();
  command.add_option(target_kind, query->name, "The " + target_kind)->required();
  set_api_action(command, options,
                 [&options, &command, collection, query,
                  change = add_change_options(command)](api::ApiClient& client) {
                   const std::string path = fmt::format(
                       "{}/{}", make_resource_path(collection, query->name), command.get_name());
                   return submit_change(client, {.path = path, .parameters = query->parameters},
                                        *change, options);
                 });
  return query->parameters;
}

void add_confirm_down_command(CLI::App& group, const GlobalOptions& options) {
  auto names = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *group.add_subcommand(
      "confirm-down",
      "State that borders are powered off now, so that revocations stop waiting for them");
  command.require_option(1);
  command.add_option("border", *names, "Every border that is down");
  command.add_flag("--unlisted")
      ->description("After a restore: every border that the alert does not name")
      ->disable_flag_override();
  set_api_action(command, options, [&options, names](api::ApiClient& client) -> Status {
    if (names->empty()) {
      BLOCKNAT_ASSIGN_OR_RETURN(result, client.post("/v1/confirm-down/unlisted"));
      print_result(options, result, "confirmed down: every border that is not a member");
      return {};
    }
    json::object body;
    body["borders"] = json::array(names->begin(), names->end());
    BLOCKNAT_ASSIGN_OR_RETURN(result, client.post("/v1/confirm-down", json::serialize(body)));
    print_result(options, result, "confirmed down: " + format_field(result, "/borders"));
    return {};
  });
}

void add_zone_command(CLI::App& app, const GlobalOptions& options) {
  const auto zone = std::make_shared<std::string>();
  const auto change = std::make_shared<ChangeOptions>();
  CLI::App& command =
      *app.add_subcommand("zone", "Recover from the loss of a zone")
           ->require_subcommand(1)
           ->add_subcommand("confirm-down",
                            "State that a zone's machines are off until this command returns, and "
                            "reclaim its hosts' blocks");
  command.add_option("zone", *zone, "The zone")->required();
  command.add_flag("--dry-run", change->dry_run, "Show what it would revoke; change nothing");
  command.add_flag("-y,--yes", change->confirmed, "Confirm it although VMs are declared there");
  set_api_action(command, options, [&options, zone, change](api::ApiClient& client) -> Status {
    const ChangeRequest request{.path = make_resource_path("zones", *zone) + "/confirm-down"};
    BLOCKNAT_ASSIGN_OR_RETURN(
        result, api::take_body(send_confirmed_request(client, request, *change, /*wait=*/20s)));
    const auto field = std::bind_front(format_field, std::cref(result));
    print_result(
        options, result,
        fmt::format("zone/{} confirmed down{}: {} borders, and {} hosts with {} blocks\n"
                    "{} VMs are still declared there, with {} flows at their last report",
                    field("/zone"), change->dry_run ? " (dry run)" : "", field("/borders"),
                    field("/hosts"), field("/blocks"), field("/vms"), field("/affected_flows")));
    return {};
  });
}

void add_migration_commands(CLI::App& group, const GlobalOptions& options) {
  for (CLI::App* command :
       {group.add_subcommand("migrate", "Declare the VM on another host, and move its flows there"),
        group.add_subcommand("announce-migration",
                             "Copy the VM's flows to the host on which its guest will run")}) {
    auto& parameters = bind_verb_command(*command, options, "vms");
    command->add_option("--host", parameters["host"], "The destination")->required();
    command->add_option("--interface", parameters["interface"],
                        "The VM's interface there (default: the announced or the current one)");
    command->add_option("--guest-id", parameters["guest_id"],
                        "Fail unless this is the VM's guest_id");
  }
  bind_verb_command(
      *group.add_subcommand("allow-migration",
                            "Let the credential of another hypervisor move the VM to that host"),
      options, "vms");
  bind_verb_command(
      *group.add_subcommand("cancel-migration", "Undo announce-migration and allow-migration"),
      options, "vms");
}

}  // namespace

void add_maintenance_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& border =
      *app.add_subcommand("border", "Take borders out of service and back")->require_subcommand(1);
  bind_verb_command(*border.add_subcommand("drain", "Move all traffic to the other borders"),
                    options, "borders");
  bind_verb_command(*border.add_subcommand("undrain", "Return a drained border to service"),
                    options, "borders");
  add_confirm_down_command(border, options);
  add_zone_command(app, options);

  CLI::App& vm = *app.add_subcommand("vm", "Suspend or migrate a VM")->require_subcommand(1);
  bind_verb_command(*vm.add_subcommand("suspend", "End the VM's flows, and refuse new ones"),
                    options, "vms");
  bind_verb_command(*vm.add_subcommand("resume", "Let a suspended VM connect again"), options,
                    "vms");
  add_migration_commands(vm, options);

  CLI::App& migrate =
      *app.add_subcommand("host", "Maintain hypervisors and their agents")
           ->require_subcommand(1)
           ->add_subcommand("migrate", "Run `vm migrate` for all VMs of the host, in one change");
  auto& migration_parameters = bind_verb_command(migrate, options, "hosts");
  migrate.add_option("--to", migration_parameters["host"], "The destination")->required();

  CLI::App& tenant = *app.add_subcommand("tenant", "Suspend a tenant")->require_subcommand(1);
  bind_verb_command(
      *tenant.add_subcommand("suspend", "Suspend all of the tenant's present and future VMs"),
      options, "tenants");
  bind_verb_command(*tenant.add_subcommand("resume", "Let a suspended tenant's VMs connect again"),
                    options, "tenants");

  CLI::App& address =
      *app.add_subcommand("address", "Retire public addresses")->require_subcommand(1);
  CLI::App& drain = *address.add_subcommand(
      "drain", "Stop new flows on an address, and remove it from its gateway when it is idle");
  auto& parameters = bind_verb_command(drain, options, "addresses");
  drain.add_option(
      "--deadline", parameters["deadline"],
      "When to cut the remaining flows: a duration or an RFC 3339 time (default: never)");
  bind_verb_command(*address.add_subcommand("undrain", "Cancel the drain of an address"), options,
                    "addresses");
}

}  // namespace blocknat::cli
