#include <cstdio>

#include "apps/cli/command.h"
#include "apps/cli/usage.h"
#include "base/version.h"

namespace blocknat::cli {
namespace {

constexpr int kUsageExitStatus = 2;

void add_global_options(CLI::App& app, GlobalOptions& options) {
  app.set_version_flag("--version", fmt::format("blocknat {}", get_version()));
  app.add_option("--context", options.context_file, "File that names the servers and credentials")
      ->type_name("FILE");
  app.add_option("--server", options.servers, "API endpoints of the controllers, comma-separated")
      ->type_name("HOST[:PORT]")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--credentials", options.credentials_directory,
                 "Directory with ca.crt, node.crt and node.key")
      ->type_name("DIRECTORY");
  app.add_option("-o,--output", options.output_format, "Output format; csv only for usage")
      ->transform(CLI::IsMember({"table", "json", "yaml", "csv"}, CLI::ignore_case))
      ->each([&app](const std::string& format) {
        if (format == "csv" && !app.got_subcommand("usage")) {
          throw CLI::ValidationError("csv is a format of `blocknat usage` only");
        }
      });
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Operates a blocknat cluster.", "blocknat");
  app.fallthrough();
  app.require_subcommand(0, 1);
  GlobalOptions options;
  add_global_options(app, options);

  add_status_commands(app, options);
  add_resource_commands(app, options);
  add_change_commands(app, options);
  add_patch_command(app, options);
  add_maintenance_commands(app, options);
  add_attach_command(app, options);
  add_reload_command(app, options);
  add_troubleshooting_commands(app, options);
  add_usage_command(app, options);
  add_install_commands(app, options);
  add_credential_commands(app, options);
  add_authority_command(app, options);
  add_recovery_commands(app, options);
  add_dev_commands(app, options);
  add_ui_command(app, options);
  add_sim_command(app);
  add_completion_commands(app, options);
  reject_empty_values(app);
  app.failure_message(format_usage_error);

  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  if (app.get_subcommands().empty()) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitStatus;
  }
  return 0;
}

}  // namespace
}  // namespace blocknat::cli

int main(int argc, char** argv) {
  try {
    const int exit_status = blocknat::cli::run_command_line(argc, argv);
    if (std::fflush(stdout) != 0) {
      std::perror("error: cannot write to standard output");
      return 1;
    }
    return exit_status;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
    return 1;
  }
}
