// blocknat dev: a real cluster in network namespaces on this machine.
#include <boost/json.hpp>
#include <fstream>

#include "apps/cli/command.h"
#include "apps/cli/output.h"
#include "apps/cli/usage.h"
#include "config/manifest.h"
#include "config/yaml_reader.h"
#include "dev/dev_control.h"
#include "launcher/local_cluster.h"

namespace blocknat::cli {
namespace {

using launcher::NodeKind;

struct UpArguments {
  dev::DevOptions options;
  std::string manifest_path;
  bool is_foreground = false;
};

dev::DevDirectory get_directory() {
  return {std::filesystem::absolute(api::get_dev_directory())};
}

void print_ready_message() {
  fmt::print(
      "The cluster is ready. Its logs are in {}.\n"
      "Next: blocknat status | blocknat dev exec VM -- ping 198.51.100.1 | blocknat dev down\n",
      (get_directory().get_cluster_directory() / "logs").string());
  std::ignore = std::fflush(stdout);
}

Status run_up(UpArguments& arguments) {
  dev::DevOptions& options = arguments.options;
  options.directory = get_directory();
  if (!arguments.manifest_path.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(document, config::read_yaml_file(arguments.manifest_path));
    BLOCKNAT_ASSIGN_OR_RETURN(manifest,
                              config::decode_document(*document, config::decode_manifest));
    options.manifest = manifest;
  }
  if (arguments.is_foreground) {
    return dev::run_dev_cluster(options, print_ready_message);
  }
  return dev::start_dev_cluster(options).map(print_ready_message);
}

void add_up_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("up", "Start a cluster and return when it is ready");
  const auto arguments = std::make_shared<UpArguments>();
  dev::DevOptions& options = arguments->options;
  const auto add_number = [&](const char* name, auto& value, int minimum, int maximum,
                              const char* description) {
    command.add_option(name, value, description)
        ->check(CLI::Range(minimum, maximum))
        ->capture_default_str();
  };
  add_number("--hosts", options.size.host_count, 1, 900, "Hosts, unless the manifest lists them");
  add_number("--borders", options.size.border_count, 1, 62,
             "Borders, unless the manifest lists them");
  add_number("--controllers", options.size.controller_count, 1, 7, "Controllers");
  add_number("--underlay-mtu", options.underlay_mtu, 1280, 65535, "MTU between hosts and borders");
  command.add_option("-f,--file", arguments->manifest_path,
                     "Manifest that replaces the default region");
  command.add_flag("--foreground", arguments->is_foreground, "Run until Ctrl-C or `dev down`");
  command.add_flag("--external-routing", options.has_external_routing,
                   "Leave the router's routes to your own routing daemon");
  for (const auto& [name, kind] : {std::pair{"agent", NodeKind::Agent},
                                   {"border", NodeKind::Border},
                                   {"controller", NodeKind::Controller}}) {
    command.add_option(fmt::format("--{}-argument", name), options.extra_arguments[kind],
                       fmt::format("Extra argument of each {}; repeatable", name));
  }
  set_action(command, [arguments] { return run_up(*arguments); });
}

/// Returns this process's arguments after the first "--". CLI11 would split one such as "[a,b]".
std::vector<std::string> read_trailing_arguments() {
  std::ifstream command_line("/proc/self/cmdline");
  std::vector<std::string> arguments;
  bool is_trailing = false;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (is_trailing) {
      arguments.push_back(argument);
    }
    is_trailing |= argument == "--";
  }
  return arguments;
}

void add_exec_command(CLI::App& group) {
  CLI::App& command =
      *group.add_subcommand("exec", "Run a program in a namespace: exec NAME -- PROGRAM...");
  const auto name = std::make_shared<std::string>();
  const auto program = std::make_shared<std::vector<std::string>>();
  command.add_option("name", *name, "A VM, a node, internet, router or underlay")->required();
  command.add_option("program", *program, "The program and its arguments")
      ->type_name(kVerbatimTypeName)
      ->required();
  set_action(command, [name, program] {
    const std::vector<std::string> trailing = read_trailing_arguments();
    return dev::execute_in_namespace(get_directory(), *name,
                                     trailing.empty() ? *program : trailing);
  });
}

void add_node_command(CLI::App& group, const std::string& verb, const char* description) {
  CLI::App& command = *group.add_subcommand(verb, description);
  const auto words = std::make_shared<launcher::Command>();
  const auto disk = std::make_shared<std::string>("keep");
  command.add_option("node", *words, "Nodes, such as border-0, controller-1 or host-2")->required();
  if (verb == "start") {
    command.add_option("--disk", *disk, "old is the copy taken by save-disk")
        ->check(CLI::IsMember({"keep", "empty", "old"}))
        ->capture_default_str();
  }
  set_action(command, [verb, words, disk] {
    words->insert(words->begin(), verb == "start" ? "start-" + *disk : verb);
    return dev::control_nodes(get_directory(), *words);
  });
}

/// The controllers of a local cluster run this hidden command as their fence command.
void add_fence_command(CLI::App& group) {
  CLI::App& command = *group.add_subcommand("fence")->group("");
  const auto words = std::make_shared<launcher::Command>();
  command.add_option("arguments", *words, "The cluster directory, then the borders")->required();
  set_action(command, [words]() -> Status {
    const std::string directory = std::exchange(words->front(), "fence");
    BLOCKNAT_RETURN_IF_ERROR(
        launcher::send_command(launcher::get_node_socket_path(directory), *words));
    return {};
  });
}

Status print_nodes(const GlobalOptions& options) {
  BLOCKNAT_ASSIGN_OR_RETURN(text, dev::list_nodes(get_directory()));
  const boost::json::value nodes = boost::json::parse(text);
  if (options.is_table_output()) {
    print_table(nodes, {{"NAME", "/name"},
                        {"STATE", "/state"},
                        {"PID", "/pid"},
                        {"ADDRESS", "/address"},
                        {"METRICS", "/metrics"}});
  } else {
    print_document(nodes, options.output_format);
  }
  return {};
}

}  // namespace

void add_dev_commands(CLI::App& app, const GlobalOptions& options) {
  CLI::App& group = *app.add_subcommand("dev", "Run a cluster in network namespaces (needs root)");
  group.require_subcommand(1);
  group.footer(
      "BLOCKNAT_DEV_DIR selects the cluster's directory; each directory holds one cluster.");
  add_up_command(group);
  set_action(*group.add_subcommand("down", "Stop the cluster and everything in its namespaces"),
             [] { return dev::stop_dev_cluster(get_directory()); });
  add_exec_command(group);
  set_action(*group.add_subcommand("nodes", "List the cluster's processes"),
             [&options] { return print_nodes(options); });
  add_node_command(group, "kill", "Kill nodes with SIGKILL");
  add_node_command(group, "start", "Start stopped nodes");
  add_node_command(group, "pause", "Pause nodes with SIGSTOP");
  add_node_command(group, "resume", "Resume paused nodes");
  add_node_command(group, "power-off",
                   "Kill nodes, and discard their BPF programs and flow tables");
  add_node_command(group, "save-disk", "Copy the disks of nodes, for `start --disk old`");
  add_fence_command(group);
}

}  // namespace blocknat::cli
