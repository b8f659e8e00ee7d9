// `backup save|verify|restore` and `controller replace|force-cold-start`.

#include <CLI/CLI.hpp>

#include "api/administration/backup_file.h"
#include "apps/cli/result_printer.h"
#include "io/file.h"
#include "state/replaced_state.h"

namespace blocknat::cli {
namespace {

/// Controllers that have just started elect a leader, or hear each other, within this time.
constexpr Duration kQuorumTimeout = 5s;

struct Arguments {
  const GlobalOptions& options;
  std::filesystem::path backup_path;
  std::string controller_name;
  std::string address;
  bool is_confirmed = false;
};

Result<boost::json::value> summarize_backup(const Arguments& arguments, std::string_view bytes) {
  const Result<api::Backup> backup = api::decode_backup(bytes);
  if (!backup) {
    return make_error("{}: {}", arguments.backup_path.native(), backup.error().message);
  }
  return api::describe_backup(*backup);
}

/// Follows symbolic links, because the backup replaces the directory entry of the result.
Result<std::filesystem::path> resolve_backup_path(const std::filesystem::path& path) {
  namespace fs = std::filesystem;
  std::error_code error;
  if (path != "-" && !fs::exists(fs::symlink_status(path, error))) {
    return fs::absolute(path);
  }
  fs::path target = fs::canonical(path, error);
  if (path == "-" || error || !fs::is_regular_file(target, error)) {
    return make_error("{}: expected a new path, a regular file or a symbolic link to one",
                      path.native());
  }
  return target;
}

Status save_backup(const Arguments& arguments, api::ApiClient& client) {
  BLOCKNAT_ASSIGN_OR_RETURN(path, resolve_backup_path(arguments.backup_path));
  BLOCKNAT_ASSIGN_OR_RETURN(body, client.get("/v1/backup"));
  const std::string_view bytes = body.as_string();
  BLOCKNAT_ASSIGN_OR_RETURN(summary, summarize_backup(arguments, bytes));
  BLOCKNAT_RETURN_IF_ERROR(write_file_durably(path, bytes, 0600));
  print_document(summary, arguments.options.output_format);
  return {};
}

Status verify_backup(const Arguments& arguments) {
  BLOCKNAT_ASSIGN_OR_RETURN(bytes, read_file(arguments.backup_path));
  BLOCKNAT_ASSIGN_OR_RETURN(summary, summarize_backup(arguments, bytes));
  print_document(summary, arguments.options.output_format);
  return {};
}

Status request_override(const Arguments& arguments, api::ApiClient& client, std::string_view path,
                        const std::string& body) {
  const std::string target =
      api::make_target(path, {{"confirm", arguments.is_confirmed ? "true" : ""}});
  if (arguments.is_confirmed) {
    // Every controller is safe, but one with a quorum spares UDP and ICMP the longest probation.
    client.select_current_server(kQuorumTimeout);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(result, client.post_at_most_once(target, body));
  std::string summary =
      "cold start begun; apply your manifests, and follow it with `blocknat status`";
  if (format_field(result, "/history_known") == "no") {
    summary += fmt::format(
        "\nThe latest state is unknown, so UDP and ICMP get a probation of at least {} minutes. "
        "Start every border with its disk.",
        kUnknownHistoryProbation / 1min);
  }
  print_result(arguments.options, result, summary);
  return {};
}

Status restore_backup(const Arguments& arguments, api::ApiClient& client) {
  BLOCKNAT_ASSIGN_OR_RETURN(bytes, read_file(arguments.backup_path));
  // The controller decodes and validates the state.
  if (const Status status = api::verify_backup_checksum(bytes); !status) {
    return make_error("{}: {}", arguments.backup_path.native(), status.error().message);
  }
  return request_override(arguments, client, "/v1/restore", bytes);
}

Status force_cold_start(const Arguments& arguments, api::ApiClient& client) {
  return request_override(arguments, client, "/v1/force-cold-start", {});
}

Status replace_controller(const Arguments& arguments, api::ApiClient& client) {
  const std::string& name = arguments.controller_name;
  const std::string token_target =
      api::make_target("/v1/tokens", {{"role", "controller"}, {"name", name}});
  // Nothing is revoked unless the cluster can issue the replacement's token.
  BLOCKNAT_RETURN_IF_ERROR(client.post(token_target));
  const std::string target =
      api::make_target(fmt::format("/v1/controllers/{}/replace", api::encode_url_component(name)),
                       {{"address", arguments.address}});
  BLOCKNAT_ASSIGN_OR_RETURN(replacement, client.post(target));
  print_warnings(replacement);
  BLOCKNAT_ASSIGN_OR_RETURN(result, client.post(token_target));
  print_result(arguments.options, result,
               fmt::format("Revoked the previous {}. On the new machine:\n  blocknat join {}", name,
                           format_field(result, "/token")));
  return {};
}

}  // namespace

void add_recovery_commands(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<Arguments>(Arguments{options});
  const auto add_api_command = [&](CLI::App& group, const char* name, const char* description,
                                   Status (*action)(const Arguments&, api::ApiClient&)) {
    CLI::App* command = group.add_subcommand(name, description);
    set_api_action(*command, options,
                   [=](api::ApiClient& client) { return action(*arguments, client); });
    return command;
  };

  CLI::App& backup =
      *app.add_subcommand("backup", "Save and restore the cluster's state")->require_subcommand(1);
  CLI::App* save = add_api_command(backup, "save", "Write a backup", save_backup);
  CLI::App* verify = backup.add_subcommand("verify", "Check a backup without a cluster");
  set_action(*verify, [arguments] { return verify_backup(*arguments); });
  CLI::App* restore = add_api_command(backup, "restore",
                                      "Replace the cluster's state with a backup", restore_backup);
  for (CLI::App* command : {save, verify, restore}) {
    command->add_option("file", arguments->backup_path, "The backup")
        ->type_name("FILE")
        ->required();
  }

  CLI::App& controller =
      *app.add_subcommand("controller", "Repair the control plane")->require_subcommand(1);
  CLI::App* replace = add_api_command(
      controller, "replace", "Move a stopped controller to a new machine", replace_controller);
  replace->add_option("name", arguments->controller_name, "The controller")->required();
  replace->add_option("--address", arguments->address, "The new address (default: unchanged)");
  CLI::App* force = add_api_command(controller, "force-cold-start",
                                    "Continue from the freshest reachable log without a quorum",
                                    force_cold_start);
  for (CLI::App* command : {restore, force}) {
    command->add_flag("-y,--yes", arguments->is_confirmed, "Accept that every flow is cut");
  }
}

}  // namespace blocknat::cli
