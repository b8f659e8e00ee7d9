#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "apps/border/border_daemon.h"
#include "io/background_cpus.h"
#include "io/daemon/service_notifier.h"
#include "pki/credential_updater.h"

namespace blocknat::border {
namespace {

Status run_border(const BorderOptions& options) {
  BLOCKNAT_ASSIGN_OR_RETURN(tls, initialize_daemon(options.daemon));
  if (tls.get_identity().role != Role::Border) {
    return make_error("--credentials {}: the certificate has the role {}, expected border",
                      options.daemon.credentials_directory.string(),
                      to_string(tls.get_identity().role));
  }
  EventLoop loop;
  const auto credential_updater =
      CredentialUpdater::start(loop, {tls}, options.controllers, options.underlay.address);
  BLOCKNAT_RETURN_IF_ERROR(credential_updater);
  BLOCKNAT_ASSIGN_OR_RETURN(daemon, BorderDaemon::start(loop, tls, options));
  move_to_background_cpus();  // The workers have started, and keep the affinity of the process.
  const SignalWatcher signals(loop, {SIGINT, SIGTERM}, [&daemon](int) { daemon->shut_down(); });
  const ServiceNotifier notifier(loop);
  loop.run();
  return {};
}

}  // namespace
}  // namespace blocknat::border

/// jemalloc's options. Without the thread, the memory of a snapshot is returned only by later
/// calls.
extern "C" const char* const malloc_conf = "background_thread:true,dirty_decay_ms:200,narenas:2";

// NOLINTNEXTLINE(bugprone-exception-escape): only a defect in the option table throws.
int main(int argc, char** argv) {
  CLI::App app("Forwards packets between blocknat's hosts and the internet.");
  blocknat::border::BorderOptions options;
  blocknat::border::add_border_options(app, options);
  CLI11_PARSE(app, argc, argv);
  if (const blocknat::Status status = blocknat::border::run_border(options); !status) {
    spdlog::error("{}", status.error().message);
    return 1;
  }
  return 0;
}
