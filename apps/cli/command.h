#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "api/client/api_client.h"
#include "base/result.h"

namespace blocknat::cli {

/// The options that every command shares.
struct GlobalOptions {
  std::string context_file;
  std::vector<std::string> servers;
  std::string credentials_directory;
  /// "table", "json", "yaml", or for `usage` also "csv".
  std::string output_format = "table";

  bool is_table_output() const { return output_format == "table"; }
};

/// Returns the cluster selected by the options, the environment or the default context file.
Result<api::ClientContext> resolve_context(const GlobalOptions& options);
Result<api::ApiClient> create_client(const GlobalOptions& options);

/// Runs `action` when `command` is selected. An error is printed and gives exit status 1; throw
/// CLI::RuntimeError for any other status.
void set_action(CLI::App& command, std::function<Status()> action);

/// Like set_action, for a command that calls the API. Afterwards it renews the client's
/// certificate, if that is due.
void set_api_action(CLI::App& command, const GlobalOptions& options,
                    std::function<Status(api::ApiClient&)> action);

/// A GET request whose parts are bound to command-line options.
struct Query {
  /// `{}` in the path stands for `name`.
  std::string path;
  std::string name;
  std::map<std::string, std::string> parameters;
};

/// Makes `command` send `query` and print the result, with `print_text` for the table format.
void set_query_action(CLI::App& command, const GlobalOptions& options,
                      std::shared_ptr<const Query> query,
                      std::function<void(const boost::json::value&)> print_text);

// Command groups, one per source file. main.cpp calls each of them.
void add_resource_commands(CLI::App& app, const GlobalOptions& options);
void add_change_commands(CLI::App& app, const GlobalOptions& options);
void add_patch_command(CLI::App& app, const GlobalOptions& options);
void add_status_commands(CLI::App& app, const GlobalOptions& options);
void add_maintenance_commands(CLI::App& app, const GlobalOptions& options);
void add_attach_command(CLI::App& app, const GlobalOptions& options);
/// Requires the group `host` of add_maintenance_commands.
void add_reload_command(CLI::App& app, const GlobalOptions& options);
void add_troubleshooting_commands(CLI::App& app, const GlobalOptions& options);
void add_usage_command(CLI::App& app, const GlobalOptions& options);
void add_install_commands(CLI::App& app, const GlobalOptions& options);
void add_credential_commands(CLI::App& app, const GlobalOptions& options);
void add_authority_command(CLI::App& app, const GlobalOptions& options);
void add_recovery_commands(CLI::App& app, const GlobalOptions& options);
void add_dev_commands(CLI::App& app, const GlobalOptions& options);
void add_ui_command(CLI::App& app, const GlobalOptions& options);
void add_sim_command(CLI::App& app);
void add_completion_commands(CLI::App& app, const GlobalOptions& options);

}  // namespace blocknat::cli
