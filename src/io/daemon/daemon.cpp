#include "io/daemon/daemon.h"

#include <sched.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/version.h"
#include "io/background_cpus.h"
#include "io/daemon/config_file_parser.h"
#include "io/daemon/logging.h"
#include "io/file.h"
#include "io/file_permissions.h"
#include "io/link_faults.h"

namespace blocknat {
namespace {

/// Lets CLI11, which reports errors by exceptions, use read_config_file.
class ConfigFileReader final : public CLI::ConfigTOML {
 public:
  explicit ConfigFileReader(const CLI::App& app) : app_(app) {}

  std::vector<CLI::ConfigItem> from_config(std::istream& /*input*/) const override {
    const auto path = app_.get_config_ptr()->as<std::string>();
    const auto options = read_config_file(path);
    if (!options) {
      throw CLI::ConfigError(options.error().message);
    }
    std::vector<CLI::ConfigItem> items;
    for (const auto& [line_number, name, values] : *options) {
      if (app_.get_option_no_throw("--" + name) == nullptr) {
        throw CLI::ConfigError(fmt::format("{}:{}: unknown option {:?}", path, line_number, name));
      }
      // CLI11 would ignore a second item of the same name.
      auto item = std::ranges::find(items, name, &CLI::ConfigItem::name);
      if (item == items.end()) {
        item = items.insert(item, {.name = name});
      }
      item->inputs.insert(item->inputs.end(), values.begin(), values.end());
    }
    return items;
  }

 private:
  const CLI::App& app_;
};

Status prepare_directories(const DaemonOptions& options) {
  std::error_code error;
  const bool is_new = !std::filesystem::exists(options.data_directory, error);
  // Its parents precede the umask, because daemons of other users may share them.
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(options.data_directory));
  restrict_umask();
  // A directory that the operator has chosen may have other files, which keep their modes.
  if (is_new) {
    restrict_permissions(options.data_directory);
  }
  // Release 0.2.0 left these readable by every user.
  for (const char* name :
       {"guests", "border.state", "steady-traffic", "uplink-outage", "history", "store"}) {
    restrict_permissions(options.data_directory / name);
  }
  for (const char* name : {"clients.json", "identities.json"}) {
    restrict_permissions(options.credentials_directory / name);
  }
  return {};
}

}  // namespace

void add_config_options(CLI::App& app) {
  app.set_version_flag("--version", get_version());
  app.set_config("--config", "", "File of options, one 'name = value' per line");
  app.config_formatter(std::make_shared<ConfigFileReader>(app));
  app.allow_config_extras(false);
}

void add_daemon_options(CLI::App& app, DaemonOptions& options) {
  add_config_options(app);
  app.add_option("--credentials", options.credentials_directory,
                 "Directory with ca.crt, node.crt and node.key")
      ->required();
  app.add_option("--data-directory", options.data_directory, "Directory for this node's state")
      ->required();
  app.add_option("--metrics", options.metrics_endpoint,
                 "ADDRESS[:PORT] for /metrics, /healthz and /readyz");
  app.add_option("--log-level", options.log_level, "Lowest level that is logged")
      ->transform(CLI::IsMember({"debug", "info", "warn", "error"}, CLI::ignore_case))
      ->capture_default_str();
  if (is_test_program()) {
    app.add_option("--link-faults", options.link_faults_path,
                   "File of injected network faults, written by the simulator");
  }
  app.add_option("--background-cpus", options.background_cpus,
                 "CPUs for threads that carry no packets (default: those of the process)")
      ->delimiter(',')
      ->check(CLI::Range(0, CPU_SETSIZE - 1));
}

Result<TlsContext> initialize_daemon(const DaemonOptions& options) {
  configure_logging(options.log_level);
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  BLOCKNAT_RETURN_IF_ERROR(set_background_cpus(options.background_cpus));
  BLOCKNAT_RETURN_IF_ERROR(prepare_directories(options));
  if (!options.link_faults_path.empty()) {
    BLOCKNAT_RETURN_IF_ERROR(attach_link_faults(options.link_faults_path));
  }
  return TlsContext::load(options.credentials_directory);
}

void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace blocknat
