#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "agent/nat/config.h"
#include "agent_runtime/agent_memory.h"
#include "agent_runtime/uplink_sampler.h"
#include "fastpath/mode.h"
#include "io/daemon/daemon.h"

namespace blocknat::agent {

/// The command line of blocknat-agent. Endpoints are "ADDRESS[:PORT]".
struct AgentOptions {
  DaemonOptions daemon;
  /// The directories of the second and later --credentials options, one for each further host.
  std::vector<std::filesystem::path> additional_credentials;
  std::vector<std::string> controllers;
  std::string underlay;
  /// 0 for the result of choose_socket_port.
  std::uint16_t socket_port = 0;
  /// Empty without stand-in VMs.
  std::string link;
  /// Empty for flows.jsonl in the data directory.
  std::filesystem::path flow_log_path;
  nat::TranslatorOptions translator;
  fastpath::Mode fast_path_mode = fastpath::Mode::Auto;
  MemoryOptions memory{.memory_file = "/run/blocknat/agent.memory"};
  /// Threads that send packets. They raise the peak rate of the user-space path, at the cost of
  /// more CPU per packet, and do nothing for the fast path; hence 0. Set 2 on a host without the
  /// fast path whose agent saturates a core. See journal/decisions/agent-device-path.md.
  std::size_t worker_count = 0;
  /// See BatchPacer.
  std::string batch_interval = "400us";
  FairSharingOptions fair_sharing;
  bool is_check_only = false;
  bool should_detach = false;
};

struct CommandLine {
  std::vector<std::string> arguments;
  /// An equivalent command line that reads no configuration file.
  std::vector<std::string> effective_arguments;
};

void add_agent_options(CLI::App& app, AgentOptions& options);

/// Requires that `app` has parsed `arguments`, whose first element is the program.
CommandLine get_command_line(const CLI::App& app, std::vector<std::string> arguments);

}  // namespace blocknat::agent
