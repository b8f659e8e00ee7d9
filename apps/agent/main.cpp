#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "agent_runtime/handover.h"
#include "apps/agent/agent_daemon.h"
#include "apps/agent/reload_command.h"
#include "apps/agent/upgrader.h"
#include "attachment/guard.h"
#include "base/version.h"
#include "io/clock.h"
#include "io/daemon/service_notifier.h"

namespace blocknat::agent {
namespace {

/// Starts the daemon, from the state of a live handover if there is one. After a rollback, it
/// restores the `command_line` that names the configuration file. `last_reload` receives the
/// outcome.
Result<std::unique_ptr<AgentDaemon>> start_daemon(EventLoop& loop, const AgentOptions& options,
                                                  CommandLine& command_line,
                                                  proto::ReloadStatus& last_reload) {
  BLOCKNAT_ASSIGN_OR_RETURN(inherited, InheritedState::receive());
  auto daemon = load_configuration(options).and_then([&](Configuration&& configuration) {
    return AgentDaemon::start(loop, std::move(configuration),
                              inherited ? &inherited->get_state() : nullptr);
  });
  if (!inherited) {
    return daemon;
  }
  if (!daemon) {
    spdlog::error("live handover failed, returning to the previous program: {}",
                  daemon.error().message);
    return tl::make_unexpected(inherited->roll_back(daemon.error()));
  }
  inherited->commit();
  last_reload = inherited->get_outcome();
  const auto& first_arguments = inherited->get_state().arguments();
  command_line.arguments.assign(first_arguments.begin(), first_arguments.end());
  const MonotonicTime export_time(Duration(inherited->get_state().core().export_time_ns()));
  spdlog::info("live handover complete: pause_ms={}",
               to_milliseconds(get_monotonic_time() - export_time));
  return daemon;
}

Status check_fast_path(const Configuration& configuration) {
  if (configuration.fast_path_mode != fastpath::Mode::On) {
    return {};
  }
  return fastpath::Attachments::check_kernel_support()
      .and_then([] { return fastpath::AgentMapSet::open(/*pins=*/std::nullopt); })
      .and_then(fastpath::AgentFastPath::load_programs)
      .map([](const fastpath::BpfObject& /*programs*/) {})
      .map_error([](const Error& error) { return Error{"--fast-path on: " + error.message}; });
}

Status erase_memory(const Configuration& configuration) {
  const Result<FileDescriptor> lock = HostLock::lock_directory(configuration.data_directory);
  BLOCKNAT_RETURN_IF_ERROR(lock);
  BLOCKNAT_ASSIGN_OR_RETURN(memory, AgentMemory::open(configuration.memory, -1));
  erase_memory_keeping_usage(*memory, configuration.data_directory,
                             configuration.credentials.front().get_identity().name);
  return fastpath::ReplyMerger::delete_pair(configuration.underlay.address);
}

Status run_agent(const AgentOptions& options, CommandLine command_line) {
  if (options.is_check_only) {
    return load_configuration(options).and_then(check_fast_path);
  }
  if (options.should_detach) {
    return load_configuration(options).and_then(erase_memory);
  }
  set_handover_signal_blocked(true);
  EventLoop loop;
  proto::ReloadStatus last_reload;
  BLOCKNAT_ASSIGN_OR_RETURN(daemon, start_daemon(loop, options, command_line, last_reload));
  Upgrader upgrader(loop, *daemon, std::move(command_line), std::move(last_reload));
  const SignalWatcher stop_signals(loop, {SIGINT, SIGTERM}, [&](int /*signal*/) { loop.stop(); });
  spdlog::info("blocknat-agent {} started on underlay={}", get_version(), options.underlay);
  // With --fast-path on, programs that fail to load end the process.
  const ServiceNotifier notifier(loop, [&] { return daemon->get_fast_path_status().has_value(); });
  loop.run();
  daemon->stop_recording();
  return daemon->get_fast_path_status().value_or(Status());
}

}  // namespace
}  // namespace blocknat::agent

// NOLINTNEXTLINE(bugprone-exception-escape): an unexpected exception is a bug and aborts.
int main(int argc, char** argv) {
  CLI::App app("Translates the outbound connections of one hypervisor's VMs", "blocknat-agent");
  blocknat::agent::AgentOptions options;
  add_agent_options(app, options);
  blocknat::Status status;
  if (argc == 3 && argv[1] == blocknat::attachment::kGuardOption) {
    status = blocknat::attachment::run_guard(argv[2]);
  } else if (argc == 3 && argv[1] == blocknat::agent::kReloadOption) {
    status = blocknat::agent::reload_agent(argv[2]);
  } else {
    CLI11_PARSE(app, argc, argv);
    status = blocknat::agent::run_agent(
        options, blocknat::agent::get_command_line(app, {argv, argv + argc}));
  }
  if (!status) {
    fmt::print(stderr, "blocknat-agent: {}\n", status.error().message);
  }
  return status ? 0 : 1;
}
