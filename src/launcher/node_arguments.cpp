#include "launcher/node_arguments.h"

#include <algorithm>

#include "io/child_process.h"
#include "io/file.h"

namespace blocknat::launcher {
namespace {

using Arguments = std::vector<std::string>;

void add_option(Arguments& arguments, const char* name, const std::string& value) {
  arguments.insert(arguments.end(), {name, value});
}

std::filesystem::path get_fence_command_path(const ClusterOptions& options) {
  return options.directory / "fence";
}

const char* get_program_name(NodeKind kind) {
  if (kind == NodeKind::Controller) {
    return "blocknat-controller";
  }
  return kind == NodeKind::Border ? "blocknat-border" : "blocknat-agent";
}

std::filesystem::path find_program(const ClusterOptions& options, NodeKind kind) {
  const std::filesystem::path daemon = options.program_directory.empty()
                                           ? get_sibling_program(get_program_name(kind))
                                           : options.program_directory / get_program_name(kind);
  const std::filesystem::path test_program = daemon.string() + "-sim";
  // The daemons of release 0.1.0 are their own test programs.
  return options.uses_test_programs && std::filesystem::exists(test_program) ? test_program
                                                                             : daemon;
}

void add_controller_options(Arguments& arguments, const ClusterOptions& options,
                            const NodeSpec& node) {
  add_option(arguments, "--credentials", options.get_credentials_directory(node.name));
  add_option(arguments, "--store-credentials", options.get_store_credentials_directory(node.name));
  if (options.has_fence_command) {
    add_option(arguments, "--fence-command", get_fence_command_path(options));
  }
  for (const NodeSpec& member : options.nodes) {
    if (member.kind == NodeKind::Controller) {
      add_option(arguments, "--member", member.name + "=" + to_string(member.address));
    }
  }
}

void add_underlay_options(Arguments& arguments, const ClusterOptions& options,
                          const NodeSpec& node) {
  add_option(arguments, "--underlay", to_string(node.get_tunnel_endpoint()));
  for (const NodeSpec& member : options.nodes) {
    if (member.kind == NodeKind::Controller) {
      add_option(arguments, "--controller", to_string(member.address));
    }
  }
}

void add_border_options(Arguments& arguments, const ClusterOptions& options, const NodeSpec& node) {
  add_underlay_options(arguments, options, node);
  add_option(arguments, "--credentials", options.get_credentials_directory(node.name));
  for (const Endpoint router : options.router_endpoints) {
    add_option(arguments, "--router", to_string(router));
  }
}

void add_agent_options(Arguments& arguments, const ClusterOptions& options, const NodeSpec& node) {
  add_underlay_options(arguments, options, node);
  for (const std::string& host_name : node.host_names) {
    add_option(arguments, "--credentials", options.get_credentials_directory(host_name));
  }
  if (!options.router_endpoints.empty()) {
    add_option(arguments, "--link", to_string(node.get_link_endpoint()));
  }
}

}  // namespace

Arguments make_node_arguments(const ClusterOptions& options, const NodeSpec& node,
                              bool is_first_start) {
  Arguments arguments = node.command_prefix;
  arguments.push_back(find_program(options, node.kind));
  add_option(arguments, "--data-directory", options.get_disk_directory(node.name));
  add_option(arguments, "--metrics", to_string(node.get_metrics_endpoint()));
  if (options.uses_test_programs) {
    add_option(arguments, "--link-faults", options.get_link_faults_path(node.name));
  }
  switch (node.kind) {
    case NodeKind::Controller:
      add_controller_options(arguments, options, node);
      if (is_first_start) {
        arguments.emplace_back("--bootstrap");
      }
      break;
    case NodeKind::Border:
      add_border_options(arguments, options, node);
      break;
    case NodeKind::Agent:
      add_agent_options(arguments, options, node);
      break;
  }
  arguments.insert(arguments.end(), node.extra_arguments.begin(), node.extra_arguments.end());
  return arguments;
}

// The script finds the CLI through a symbolic link, so that no path is quoted into shell code.
void limit_fast_path_blocks(NodeSpec& border, std::size_t block_count) {
  if (std::ranges::none_of(border.extra_arguments, [](const std::string& argument) {
        return argument.starts_with("--fast-path-blocks");
      })) {
    add_option(border.extra_arguments, "--fast-path-blocks", std::to_string(block_count));
  }
}

Status write_fence_command(const ClusterOptions& options) {
  const std::filesystem::path link = options.directory / "blocknat";
  unlink(link.c_str());
  if (symlink(get_sibling_program("blocknat").c_str(), link.c_str()) != 0) {
    return make_system_error("cannot create {}", link.string());
  }
  return write_file_durably(get_fence_command_path(options),
                            "#!/bin/sh\nexec \"${0%/*}/blocknat\" dev fence \"${0%/*}\" \"$@\"\n",
                            0755);
}

}  // namespace blocknat::launcher
