#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "io/transport/tls_context.h"

namespace CLI {
class App;
}

namespace blocknat {

/// Command-line options that every daemon has.
struct DaemonOptions {
  std::filesystem::path credentials_directory;
  std::filesystem::path data_directory;
  /// "ADDRESS[:PORT]", or empty for the daemon's default.
  std::string metrics_endpoint;
  std::string log_level = "info";
  std::filesystem::path link_faults_path;
  /// Empty by default, because only the operator knows which CPUs are spare. Set it if the process
  /// is pinned: it removes millisecond stalls of the packet threads
  /// (journal/measurements/region-peak.md).
  std::vector<unsigned> background_cpus;
};

/// Adds --config and --version.
void add_config_options(CLI::App& app);

/// Adds --config, --credentials, --data-directory, --metrics, --log-level, --link-faults,
/// --background-cpus and --version.
void add_daemon_options(CLI::App& app, DaemonOptions& options);

/// Configures logging, ignores SIGPIPE, raises the descriptor limit, creates the data directory,
/// closes the daemon's files to other users, attaches the link faults and loads the credentials.
Result<TlsContext> initialize_daemon(const DaemonOptions& options);

/// Parses the value of --metrics. An empty `text` selects `default_endpoint`.
inline Result<Endpoint> parse_metrics_endpoint(std::string_view text, Endpoint default_endpoint) {
  if (text.empty()) {
    return default_endpoint;
  }
  return parse_endpoint(text, default_endpoint.port).map_error([](const Error& error) {
    return Error{"--metrics: " + error.message};
  });
}

/// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();

}  // namespace blocknat
