#pragma once

#include <optional>
#include <vector>

#include "apps/agent/options.h"
#include "fastpath/agent/agent_fast_path.h"

namespace blocknat::agent {

/// Validated options, with the credentials loaded.
struct Configuration {
  /// One for each host.
  std::vector<TlsContext> credentials;
  std::vector<Endpoint> controllers;
  /// Of the tunnel socket. `fast_path` has the tunnel's own endpoint, whose port may differ.
  Endpoint underlay;
  std::optional<Endpoint> link;
  Endpoint metrics;
  std::filesystem::path data_directory;
  std::filesystem::path flow_log_path;
  nat::TranslatorOptions translator;
  MemoryOptions memory;
  std::size_t worker_count = 0;
  Duration batch_interval{};
  fastpath::Mode fast_path_mode = fastpath::Mode::Off;
  fastpath::AgentFastPathOptions fast_path;
  FairSharingOptions fair_sharing;
};

/// Initializes the process and validates `options`. It does not disturb a running agent.
Result<Configuration> load_configuration(const AgentOptions& options);

}  // namespace blocknat::agent
