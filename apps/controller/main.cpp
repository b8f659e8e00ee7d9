#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "api/server/usage_api.h"
#include "apps/controller/administration.h"
#include "apps/controller/controller_daemon.h"
#include "apps/controller/monitoring.h"
#include "apps/controller/startup_reporter.h"
#include "base/default_ports.h"
#include "io/clock.h"
#include "io/daemon/service_notifier.h"
#include "io/file_descriptor.h"

namespace blocknat::controller {
namespace {

/// Each time Linux grows the descriptor table of a process with threads, every thread that opens a
/// descriptor waits for an RCU grace period. In a reconnect storm, that would happen eight times.
void reserve_descriptor_table() {
  constexpr rlim_t kDescriptorCount = 32768;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const auto last_descriptor = static_cast<int>(std::min(limit.rlim_cur, kDescriptorCount) - 1);
  const FileDescriptor duplicate(::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_descriptor));
}

Status run_controller(const ControllerDaemonOptions& options) {
  const MonotonicTime start_time = get_monotonic_time();
  BLOCKNAT_ASSIGN_OR_RETURN(initial_tls, initialize_daemon(options.daemon));
  reserve_descriptor_table();
  if (const Status status = renew_expired_certificates(initial_tls, options); !status) {
    spdlog::warn("the expired certificates were not renewed: {}", status.error().message);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(tls, TlsContext::load(options.daemon.credentials_directory));
  EventLoop loop;
  TransitionCounter transitions;
  BLOCKNAT_ASSIGN_OR_RETURN(daemon, ControllerDaemon::start(loop, tls, options));
  daemon->get_core().add_state_observer(transitions);
  StartupReporter startup_reporter(loop, daemon->get_core(), transitions, start_time);
  const history::HistoryOptions history_options{
      .directory = options.daemon.data_directory / "history",
      .max_total_bytes = options.history_bytes};
  BLOCKNAT_ASSIGN_OR_RETURN(
      api_server,
      api::ApiServer::create(
          loop, tls, {daemon->get_address(), kApiPort}, history_options, daemon->get_core(),
          std::bind_front(&api::MajorityClock::get_wall_time, &daemon->get_clock())));
  api::UsageApi usage_api(
      loop, api_server->get_router(), daemon->get_core(), daemon->get_usage_service(),
      std::bind_front(&api::MajorityClock::get_wall_time, &daemon->get_clock()));
  const auto administration =
      start_administration(loop, tls, options, *daemon, api_server->get_router());
  BLOCKNAT_RETURN_IF_ERROR(administration);
  BLOCKNAT_ASSIGN_OR_RETURN(
      metrics_endpoint, parse_metrics_endpoint(options.daemon.metrics_endpoint,
                                               {daemon->get_address(), kControllerMetricsPort}));
  MonitoringHandlers handlers = make_monitoring_handlers(*daemon, *api_server, transitions);
  handlers.collect_metrics = [&, collect_daemon_metrics =
                                     handlers.collect_metrics](MetricsWriter& writer) {
    collect_daemon_metrics(writer);
    usage_api.collect_metrics(writer);
    administration->identity_service->collect_metrics(writer);
    administration->client_inventory->collect_metrics(writer);
  };
  const auto monitoring_server = start_monitoring_server(loop, metrics_endpoint, handlers);
  BLOCKNAT_RETURN_IF_ERROR(monitoring_server);
  const SignalWatcher signals(loop, {SIGINT, SIGTERM}, [&loop](int) { loop.stop(); });
  const ServiceNotifier notifier(loop);
  loop.run();
  return {};
}

}  // namespace
}  // namespace blocknat::controller

/// jemalloc's options. glibc's per-thread arenas keep the memory of a large apply or checkpoint.
extern "C" const char* const malloc_conf = "background_thread:true,dirty_decay_ms:200,narenas:2";

// NOLINTNEXTLINE(bugprone-exception-escape): only a defect in the option table throws.
int main(int argc, char** argv) {
  CLI::App app("Stores blocknat's declared resources and leases port blocks to hosts.");
  blocknat::controller::ControllerDaemonOptions options;
  blocknat::controller::add_controller_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (const blocknat::Status status = blocknat::controller::run_controller(options); !status) {
    spdlog::error("{}", status.error().message);
    return 1;
  }
  return 0;
}
