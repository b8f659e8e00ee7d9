// `host reload`: live handover of agents, one at a time.

#include <thread>

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "apps/cli/resource_collections.h"
#include "io/clock.h"

namespace blocknat::cli {
namespace {

namespace json = boost::json;

/// Longer than the agent's timeout for the check of the new program.
constexpr Duration kReloadTimeout = 60s;
constexpr Duration kPollInterval = 50ms;

/// Returns the status of a handover that has succeeded.
Result<json::value> reload_host(api::ApiClient& client, const std::string& host_name) {
  const std::string path = make_resource_path("hosts", host_name) + "/reload";
  BLOCKNAT_ASSIGN_OR_RETURN(status, client.post(path));
  const std::string reload_id = format_field(status, "/id");
  const MonotonicTime deadline = get_monotonic_time() + kReloadTimeout;
  while (format_field(status, "/state") == "running") {
    if (get_monotonic_time() >= deadline) {
      return make_error("host {} did not report the outcome of its reload within {}", host_name,
                        format_duration(kReloadTimeout));
    }
    std::this_thread::sleep_for(kPollInterval);
    // The agent has no session during the handover.
    status = client.get(path).value_or(status);
  }
  if (format_field(status, "/id") != reload_id) {
    return make_error("the agent of host {} restarted, or was reloaded again, during the reload",
                      host_name);
  }
  if (format_field(status, "/state") != "succeeded") {
    return make_error("host {} continues with its previous program: {}", host_name,
                      format_field(status, "/error"));
  }
  return std::move(status);
}

}  // namespace

void add_reload_command(CLI::App& app, const GlobalOptions& options) {
  auto host_names = std::make_shared<std::vector<std::string>>();
  CLI::App& group = *app.get_subcommand("host");
  CLI::App& command = *group.add_subcommand(
      "reload", "Switch agents to their installed program and options, keeping every flow");
  command.add_option("host", *host_names, "Reloaded in order, up to the first failure")->required();
  set_api_action(command, options, [&options, host_names](api::ApiClient& client) -> Status {
    json::array statuses;
    for (const std::string& host_name : *host_names) {
      BLOCKNAT_ASSIGN_OR_RETURN(status, reload_host(client, host_name));
      if (options.is_table_output()) {
        fmt::print("host/{} reloaded: version {}\n", host_name, format_field(status, "/version"));
      }
      statuses.push_back(std::move(status));
    }
    if (!options.is_table_output()) {
      print_document(statuses, options.output_format);
    }
    return {};
  });
}

}  // namespace blocknat::cli
