#include "apps/sim/run_command.h"

#include <unistd.h>

#include <csignal>
#include <fstream>

#include "apps/sim/work_directory.h"
#include "config/json_writer.h"
#include "io/file.h"
#include "sim/standin/processes/coordinator/coordinator.h"
#include "sim/standin/processes/cpu_assignment.h"
#include "sim/standin/processes/credentials.h"
#include "sim/standin/processes/participants/process_tree.h"
#include "sim/standin/report/expectations.h"

namespace blocknat::sim {
namespace {

constexpr Duration kMaxInterval = 20ms;
/// Every run in namespaces can use the same addresses.
constexpr Ipv4Address kNamespaceNetwork(10, 200, 0, 0);

Status check_packet_path(const RunSettings& settings) {
  const std::string& path_name = kPacketPathNames[static_cast<int>(settings.packet_path)];
  const bool has_machines = !settings.machine_addresses.empty();
  if (settings.nat != NatKind::Blocknat &&
      (settings.packet_path != PacketPath::Tap || has_machines)) {
    return make_error("--nat={} requires --packet-path=tap on one machine",
                      kNatNames[static_cast<int>(settings.nat)]);
  }
  if ((settings.uplink != UplinkKind::AfXdp || settings.vhost_thread_count != 1) &&
      settings.packet_path != PacketPath::VhostUser) {
    return make_error("--uplink and --vhost-threads require --packet-path=vhost-user");
  }
  if (settings.egress == "direct" &&
      (!settings.uses_namespaces() || settings.nat != NatKind::Blocknat)) {
    return make_error("--egress=direct requires --packet-path=tap and --nat=blocknat");
  }
  if (settings.uses_namespaces() && settings.hosts_per_process > 1) {
    return make_error("--packet-path={} requires --hosts-per-process=1", path_name);
  }
  if (settings.uses_namespaces() && has_machines && settings.rack_network == 0) {
    return make_error("--packet-path={} with --machines requires --rack-network", path_name);
  }
  return {};
}

Result<std::uint32_t> parse_rack_network(std::string_view text, const RunSettings& settings) {
  const Result<Ipv4Address> network = parse_ipv4_address(text.substr(0, text.rfind('/')));
  if (!network || !text.ends_with(".0.0/16") || *network == Ipv4Address()) {
    return make_error("--rack-network={} is not a /16 such as 10.200.0.0/16", text);
  }
  for (const std::uint32_t address : settings.machine_addresses) {
    if (address >> 16 == network->get_value() >> 16) {
      return make_error("--rack-network={} contains {} of --machines", text,
                        to_string(Ipv4Address(address)));
    }
  }
  return network->get_value();
}

Result<RunSettings> resolve_settings(const RunOptions& options) {
  RunSettings settings = options.settings;
  BLOCKNAT_ASSIGN_OR_RETURN(text, read_file(settings.scenario_path, 1 << 20));
  settings.scenario_text = text;
  BLOCKNAT_ASSIGN_OR_RETURN(
      batch_interval,
      parse_bounded_duration("--batch-interval", options.batch_interval, kMaxInterval));
  settings.batch_interval_us = to_microseconds(batch_interval);
  BLOCKNAT_ASSIGN_OR_RETURN(
      switch_interval,
      parse_bounded_duration("--switch-interval", options.switch_interval, kMaxInterval));
  settings.switch_interval_us = to_microseconds(switch_interval);
  BLOCKNAT_ASSIGN_OR_RETURN(
      interrupt_interval,
      parse_bounded_duration("--interrupt-interval", options.interrupt_interval, kMaxInterval));
  settings.interrupt_interval_us = to_microseconds(interrupt_interval);
  settings.launcher_id = getpid();
  if (!settings.daemon_directory.empty()) {
    settings.daemon_directory = std::filesystem::absolute(settings.daemon_directory);
  }
  settings.requires_pinning = options.pins_cpus.value_or(false);
  if (options.pins_cpus.value_or(options.machines.empty())) {
    settings.pinned_cpus = list_allowed_cpus();
  }
  for (const std::string& machine : options.machines) {
    BLOCKNAT_ASSIGN_OR_RETURN(address, parse_ipv4_address(machine));
    if (std::ranges::count(options.machines, machine) > 1) {
      return make_error("--machines lists {} twice", machine);
    }
    settings.machine_addresses.push_back(address.get_value());
  }
  if (settings.machine_index >= std::max<std::size_t>(options.machines.size(), 1)) {
    return make_error("--machine-index={} is not below the {} addresses of --machines",
                      settings.machine_index, options.machines.size());
  }
  if (!options.rack_network.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(network, parse_rack_network(options.rack_network, settings));
    settings.rack_network = network;
  }
  BLOCKNAT_RETURN_IF_ERROR(check_packet_path(settings));
  return settings;
}

/// Fails before the run rather than after it if the report cannot be written.
Status check_report_path(const std::filesystem::path& path) {
  if (path.empty()) {
    return {};
  }
  if (std::filesystem::is_directory(path)) {
    return make_error("--report={} is a directory", path.string());
  }
  const auto target =
      std::filesystem::exists(path) ? path : std::filesystem::absolute(path).parent_path();
  return access(target.c_str(), W_OK) == 0
             ? Status{}
             : make_system_error("cannot write --report={}", path.string());
}

Result<int> publish_results(const Plan& plan, const RunResults& results,
                            const std::string& report_path) {
  fmt::print("{}", format_summary(plan, results));
  if (!report_path.empty() &&
      !(std::ofstream(report_path) << config::format_json(make_report(plan, results)) << '\n'
                                   << std::flush)) {
    return make_system_error("cannot write --report={}", report_path);
  }
  return list_failures(plan, results).empty() ? kExitPassed : kExitFailed;
}

/// Runs this machine's processes and, on machine 0, the coordinator.
Result<int> run_processes(const RunContext& context, const std::string& report_path,
                          WorkDirectory& work_directory) {
  EventLoop loop;
  ParticipantGroup participants(loop, context);
  const SignalWatcher signals(loop, {SIGINT, SIGTERM, SIGHUP}, [&](int signal_number) {
    participants.abort_run(fmt::format("interrupted by signal {}", signal_number));
    work_directory.set_keeps_logs(false);
  });
  std::optional<int> child_exit_status;
  ProcessTree processes(loop, [&](const std::string& role, int exit_status) {
    child_exit_status = child_exit_status.value_or(exit_status);
    participants.abort_run(fmt::format("the {} process exited with status {}", role, exit_status));
  });
  work_directory.set_keeps_logs(true);
  BLOCKNAT_RETURN_IF_ERROR(processes.start_processes(context));
  if (context.settings.machine_index != 0) {
    // The children exit with the status that the coordinator commands.
    loop.run_until([&] { return !participants.get_status(); }, context.plan.get_end_time() + 1000h);
    return child_exit_status.value_or(kExitError) < kExitError
               ? Result<int>(*child_exit_status)
               : tl::make_unexpected(participants.get_status().error());
  }
  BLOCKNAT_ASSIGN_OR_RETURN(results, coordinate_run(loop, context, participants));
  BLOCKNAT_ASSIGN_OR_RETURN(exit_status, publish_results(context.plan, results, report_path));
  if (context.layout.machine_count > 1) {
    participants.stop_participants(exit_status);
  }
  return exit_status;
}

}  // namespace

Result<int> run_scenario(const RunOptions& options) {
  BLOCKNAT_ASSIGN_OR_RETURN(settings, resolve_settings(options));
  BLOCKNAT_RETURN_IF_ERROR(check_report_path(options.report_path));
  BLOCKNAT_ASSIGN_OR_RETURN(claim, launcher::AddressClaim::claim_loopback_range());
  if (options.machines.empty()) {
    settings.local_network =
        (settings.uses_namespaces() ? kNamespaceNetwork : claim.get_network()).get_value();
  }
  BLOCKNAT_ASSIGN_OR_RETURN(context, make_run_context(settings));

  WorkDirectory work_directory;
  BLOCKNAT_RETURN_IF_ERROR(work_directory.create_directory(settings.work_directory));
  context.settings.work_directory = work_directory.get_path();
  if (settings.credentials_directory.empty()) {
    context.settings.credentials_directory = work_directory.get_path() / "run-credentials";
    BLOCKNAT_RETURN_IF_ERROR(create_run_credentials(context.settings.credentials_directory));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(exit_status,
                            run_processes(context, options.report_path, work_directory));
  work_directory.set_keeps_logs(exit_status != kExitPassed);
  return exit_status;
}

}  // namespace blocknat::sim
