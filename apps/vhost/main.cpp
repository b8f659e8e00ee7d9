#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/vhost/vhost_daemon.h"
#include "base/default_ports.h"
#include "fastpath/mode.h"
#include "io/daemon/daemon.h"
#include "io/daemon/logging.h"
#include "io/daemon/service_notifier.h"

namespace blocknat::vhost_path {
namespace {

constexpr Endpoint kDefaultMetricsEndpoint{Ipv4Address(127, 0, 0, 1), kVhostMetricsPort};

struct CommandLine {
  VhostOptions options;
  std::vector<std::string> uplinks;
  std::string metrics_endpoint;
  std::string log_level = "info";
};

void add_options(CLI::App& app, CommandLine& command_line) {
  VhostOptions& options = command_line.options;
  add_config_options(app);
  app.add_option("--socket-directory", options.socket_directory,
                 "Directory of the guests' sockets, each named like its TAP device")
      ->capture_default_str();
  app.add_option(
      "--uplink", command_line.uplinks,
      "af-xdp:INTERFACE or dpdk:INTERFACE:DEVICE; repeat it for each underlay interface");
  app.add_option("--threads", options.thread_count, "Packet threads")
      ->check(CLI::Range(1U, fastpath::kMaxExternalThreadCount))
      ->capture_default_str();
  app.add_option("--cpus", options.cpus, "CPU of each packet thread, such as 2,3")
      ->check(CLI::Range(0, CPU_SETSIZE - 1))
      ->delimiter(',');
  fastpath::add_pin_option(app, options.pin_directory, "agent");
  app.add_option("--metrics", command_line.metrics_endpoint, "ADDRESS[:PORT] of /metrics")
      ->default_str(to_string(kDefaultMetricsEndpoint));
  app.add_option("--log-level", command_line.log_level, "Lowest level that is logged")
      ->check(CLI::IsMember({"debug", "info", "warn", "error"}))
      ->capture_default_str();
}

Status run_daemon(CommandLine command_line) {
  configure_logging(command_line.log_level);
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  for (const std::string& text : command_line.uplinks) {
    const Result<UplinkOptions> uplink = parse_uplink(text);
    if (!uplink) {
      return make_error("--uplink: {}", uplink.error().message);
    }
    command_line.options.uplinks.push_back(*uplink);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(
      metrics, parse_metrics_endpoint(command_line.metrics_endpoint, kDefaultMetricsEndpoint));
  command_line.options.metrics = metrics;
  EventLoop loop;
  const SignalWatcher signals(loop, {SIGINT, SIGTERM}, [&loop](int) { loop.stop(); });
  const auto daemon = VhostDaemon::start(loop, std::move(command_line.options));
  BLOCKNAT_RETURN_IF_ERROR(daemon);
  const ServiceNotifier notifier(loop);
  loop.run();
  return {};
}

}  // namespace
}  // namespace blocknat::vhost_path

// NOLINTNEXTLINE(bugprone-exception-escape): only a defect in the option table throws.
int main(int argc, char** argv) {
  CLI::App app("Serves vhost-user guests, and translates their TCP and UDP for blocknat-agent.");
  blocknat::vhost_path::CommandLine command_line;
  blocknat::vhost_path::add_options(app, command_line);
  CLI11_PARSE(app, argc, argv);
  if (const blocknat::Status status = blocknat::vhost_path::run_daemon(std::move(command_line));
      !status) {
    spdlog::error("{}", status.error().message);
    return 1;
  }
  return 0;
}
