#include "apps/agent/options.h"

#include <CLI/CLI.hpp>

#include "base/bandwidth.h"
#include "io/link_faults.h"

namespace blocknat::agent {

void add_agent_options(CLI::App& app, AgentOptions& options) {
  add_daemon_options(app, options.daemon);
  if (is_test_program()) {
    CLI::Option* credentials = app.get_option("--credentials")->take_first();
    credentials->description(credentials->get_description() +
                             "; repeat it to serve several simulated hosts");
    app.callback([credentials, &options] {
      options.additional_credentials.assign(credentials->results().begin() + 1,
                                            credentials->results().end());
    });
  }
  app.add_option("--controller", options.controllers,
                 "ADDRESS[:PORT] of a controller; repeat it for each one")
      ->required();
  app.add_option("--underlay", options.underlay,
                 "Local ADDRESS[:PORT] of the tunnel, as declared for this host")
      ->required();
  app.add_option("--socket-port", options.socket_port,
                 "UDP port to bind if an overlay network has the tunnel's; needs the fast path "
                 "(default: 16081 beside OVN)")
      ->check(CLI::Range(1, 65535));
  app.add_option("--link", options.link, "Local ADDRESS[:PORT] for stand-in VMs");
  app.add_option("--vm-mtu", options.translator.vm_mtu, "MTU of the VMs' interfaces")
      ->check(CLI::Range(576, 65535))
      ->capture_default_str();
  app.add_option("--max-flows", options.translator.max_flows, "Limit on the live flows of a host")
      ->check(CLI::Range(1, 16'000'000))
      ->capture_default_str();
  fastpath::add_mode_option(app, options.fast_path_mode);
  fastpath::add_pin_option(app, options.memory.pin_directory, "agent");
  app.add_option("--memory-file", options.memory.memory_file,
                 "File on a tmpfs that keeps the flows across restarts, where BPF is unavailable")
      ->envname("BLOCKNAT_MEMORY_FILE")
      ->capture_default_str();
  // A configuration file of release 0.1.0 may have it. Tables now grow and shrink by themselves.
  app.add_option("--fast-path-flows")->group("");
  app.add_option("--flow-log", options.flow_log_path,
                 "File for the flows of gateways with flow_log "
                 "(default: flows.jsonl in the data directory)");
  app.add_option("--workers", options.worker_count,
                 "Extra threads that send the packets of the user-space path")
      ->check(CLI::Range(0, 64))
      ->capture_default_str();
  app.add_option("--batch-interval", options.batch_interval,
                 "Minimum time between batches on a busy stand-in link")
      ->type_name("DURATION")
      ->capture_default_str();
  app.add_option("--fair-sharing", options.fair_sharing.is_enabled,
                 "Share a congested uplink equally among the VMs (default: on)")
      ->type_name("on|off");
  app.add_option_function<std::string>(
         "--uplink-bandwidth",
         [&options](const std::string& text) {
           const Result<std::uint32_t> bandwidth = parse_bandwidth(text);
           if (!bandwidth) {
             throw CLI::ValidationError("--uplink-bandwidth", bandwidth.error().message);
           }
           options.fair_sharing.uplink_kbit_per_second = *bandwidth;
         },
         "Bandwidth of the host's uplinks, such as 10Gbit, if it is below their link speed")
      ->type_name("BANDWIDTH");
  app.add_flag("--check", options.is_check_only, "Validate the options and credentials, then exit");
  app.add_flag("--detach", options.should_detach,
               "Stop the kernel programs and end the flows of a stopped agent, then exit");
  app.footer(
      "SIGHUP restarts the agent from its program file without losing a flow.\n"
      "`blocknat-agent --reload PID` sends it, waits, and fails unless the reload succeeds.");
}

CommandLine get_command_line(const CLI::App& app, std::vector<std::string> arguments) {
  std::vector<std::string> effective_arguments = {arguments.front()};
  for (const CLI::Option* option : app.get_options()) {
    if (option == app.get_config_ptr()) {
      continue;
    }
    for (const std::string& value : option->results()) {
      if (value.empty()) {
        // CLI11 would take the argument after "--name=" as its value.
        effective_arguments.insert(effective_arguments.end(), {option->get_name(), value});
      } else {
        effective_arguments.push_back(option->get_name() + "=" + value);
      }
    }
  }
  return {std::move(arguments), std::move(effective_arguments)};
}

}  // namespace blocknat::agent
