#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/sim/run_command.h"
#include "io/daemon/daemon.h"
#include "sim/standin/processes/credentials.h"
#include "sim/standin/processes/participants/process_tree.h"

namespace blocknat::sim {
namespace {

void add_machine_options(CLI::App& command, RunOptions& options) {
  CLI::App& group = *command.add_option_group("Several machines");
  CLI::Option* credentials =
      group
          .add_option("--credentials", options.settings.credentials_directory,
                      "A copy of the directory that `sim credentials` created")
          ->check(CLI::ExistingDirectory);
  CLI::Option* index =
      group.add_option("--machine-index", options.settings.machine_index,
                       "This machine's index in --machines; machine 0 writes the report");
  group
      .add_option("--machines", options.machines,
                  "The IPv4 addresses of all machines, separated by commas")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->needs(credentials, index)
      ->excludes(command.get_option("--pin-cpus"));
  CLI::Option* rack_network =
      group
          .add_option(
              "--rack-network", options.rack_network,
              "An unused /16 that simulated switches route between the machines, in bundles")
          ->needs("--machines");
  group
      .add_option("--switch-interval", options.switch_interval,
                  "Minimum time between the bundles of a busy switch")
      ->capture_default_str()
      ->needs(rack_network);
  group
      .add_flag("--compress-bundles", options.settings.compresses_bundles,
                "Compress the bundles between switches, for a slow network")
      ->needs(rack_network);
}

/// Adds an option whose values are `names`, in the order of the enumerators.
template <typename Enum>
void add_choice_option(CLI::App& command, const std::string& option_name, Enum& value,
                       const std::vector<std::string>& names, const std::string& description) {
  const auto store_value = [&](const std::string& name) {
    value = static_cast<Enum>(std::ranges::find(names, name) - names.begin());
  };
  command.add_option_function<std::string>(option_name, store_value, description)
      ->check(CLI::IsMember(names))
      ->default_str(names.front());
}

void add_path_options(CLI::App& command, RunOptions& options) {
  RunSettings& settings = options.settings;
  add_choice_option(command, "--packet-path", settings.packet_path, kPacketPathNames,
                    "Carry packets in UDP datagrams, or on network devices (needs root)");
  add_choice_option(command, "--uplink", settings.uplink, kUplinkNames,
                    "The uplink of each host with --packet-path=vhost-user");
  command
      .add_option("--vhost-threads", settings.vhost_thread_count,
                  "The packet threads of each such host")
      ->check(CLI::Range(1, 16))
      ->capture_default_str();
  add_choice_option(command, "--nat", settings.nat, kNatNames,
                    "Run another NAT, or none, on the same devices for comparison");
  command.add_option("--egress", settings.egress, "Replace the scenario's egress setting")
      ->check(CLI::IsMember({"tunnel", "direct"}));
  command
      .add_option("--daemon-directory", settings.daemon_directory,
                  "Run the daemons in this directory, such as those of another release")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--interrupt-interval", options.interrupt_interval,
                  "Minimum time between the interrupts of a busy network device")
      ->capture_default_str();
}

void add_run_options(CLI::App& command, RunOptions& options) {
  RunSettings& settings = options.settings;
  command.add_option("scenario", settings.scenario_path, "Scenario file")->required();
  command.add_option("--report", options.report_path, "Write the JSON report to this file");
  command.add_option("--rate-scale", settings.rate_scale, "Multiply every rate by this factor")
      ->check(CLI::Range(0.0, 1e6));
  command
      .add_option("--hosts-per-process", settings.hosts_per_process,
                  "Run this many host agents in one process (default: by scenario, or 1)")
      ->check(CLI::Range(1, 30'000));
  command.add_option("--vm-workers", settings.vm_worker_count, "VM processes (default: by rate)")
      ->check(CLI::Range(1, 250));
  command
      .add_option("--internet-workers", settings.internet_worker_count,
                  "Router and server processes (default: by rate)")
      ->check(CLI::Range(1, 64));
  command.add_option("--work-directory", settings.work_directory,
                     "Keep the logs, the disks and context.yaml in this new directory");
  for (const auto& [kind, arguments] : {std::pair("agent", &settings.agent_arguments),
                                        std::pair("border", &settings.border_arguments),
                                        std::pair("controller", &settings.controller_arguments)}) {
    command
        .add_option(fmt::format("--{}-argument", kind), *arguments,
                    fmt::format("Append an argument to each {}'s command line", kind))
        ->allow_extra_args(false);
  }
  command
      .add_option("--batch-interval", options.batch_interval,
                  "Minimum time between the batches of a busy worker")
      ->capture_default_str();
  command.add_flag_function(
      "--pin-cpus,!--no-pin-cpus",
      [&options](std::int64_t count) { options.pins_cpus = count > 0; },
      "Divide the CPUs among the processes (default: for heavy runs)");
  add_path_options(command, options);
  add_machine_options(command, options);
}

Result<int> run_program(int argument_count, char** arguments) {
  CLI::App app(
      "Runs scenarios on a cluster of real blocknat daemons, with simulated VMs and servers",
      "blocknat sim");
  app.require_subcommand(1);
  RunOptions options;
  CLI::App* run = app.add_subcommand("run", "Run a scenario and check the promises");
  add_run_options(*run, options);

  std::string path;
  CLI::App* credentials =
      app.add_subcommand("credentials", "Create the certificates that the machines of a run share");
  credentials->add_option("directory", path, "New directory")
      ->required()
      ->check(CLI::NonexistentPath);

  std::string role;
  std::uint32_t index = 0;
  CLI::App* child = app.add_subcommand("child", "Started by `run`")->group("");
  child->add_option("role", role)->required();
  child->add_option("index", index)->required();
  child->add_option("settings", path)->required();
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitPassed : kExitError;
  }

  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  if (credentials->parsed()) {
    return create_run_credentials(path).map([] { return kExitPassed; });
  }
  return run->parsed() ? run_scenario(options) : run_child_process(role, index, path);
}

}  // namespace
}  // namespace blocknat::sim

int main(int argument_count, char** arguments) {
  try {
    const blocknat::Result<int> exit_status = blocknat::sim::run_program(argument_count, arguments);
    if (exit_status) {
      return *exit_status;
    }
    std::fprintf(stderr, "error: %s\n", exit_status.error().message.c_str());
  } catch (const std::exception& error) {
    std::fprintf(stderr, "error: %s\n", error.what());
  }
  return blocknat::sim::kExitError;
}
