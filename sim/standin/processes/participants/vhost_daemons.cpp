#include "sim/standin/processes/participants/vhost_daemons.h"

#include "io/file.h"
#include "sim/standin/processes/device_names.h"
#include "sim/standin/processes/network/run_network.h"

namespace blocknat::sim {

Status VhostDaemons::start_daemons(const RunContext& context, launcher::LocalCluster& cluster) {
  if (context.settings.packet_path != PacketPath::VhostUser) {
    return {};
  }
  for (std::uint32_t index = 0; index < context.plan.scenario.host_count; ++index) {
    if (context.layout.get_node(FaultTarget::Host, index).is_local) {
      BLOCKNAT_RETURN_IF_ERROR(start_daemon(context, cluster, index));
    }
  }
  return {};
}

Status VhostDaemons::start_daemon(const RunContext& context, launcher::LocalCluster& cluster,
                                  std::uint32_t host_index) {
  const RunSettings& settings = context.settings;
  const std::string& name = context.layout.get_node(FaultTarget::Host, host_index).name;
  const std::string device = get_device_name(settings, DeviceRole::HostUnderlay, host_index);
  const std::filesystem::path directory = get_socket_directory(settings, host_index);
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory));
  std::unique_ptr<VirtualNic> nic;
  if (settings.uplink == UplinkKind::Dpdk) {
    BLOCKNAT_ASSIGN_OR_RETURN(started, VirtualNic::start(settings, get_fabric_port_name(device),
                                                         directory.string() + "-nic"));
    nic = std::move(started);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(pin_directory, cluster.prepare_pin_directory(name));
  BLOCKNAT_ASSIGN_OR_RETURN(host_namespace, open_node_namespace(context, name));
  const auto log_path =
      std::filesystem::path(settings.work_directory) / "logs" / (name + "-vhost.log");
  const std::filesystem::path program =
      settings.daemon_directory.empty()
          ? get_sibling_program("blocknat-vhost")
          : std::filesystem::path(settings.daemon_directory) / "blocknat-vhost";
  BLOCKNAT_ASSIGN_OR_RETURN(
      process,
      ChildProcess::start(
          {.arguments = {program, "--socket-directory", directory, "--pin-directory", pin_directory,
                         "--threads", std::to_string(settings.vhost_thread_count), "--uplink",
                         nic ? fmt::format("dpdk:{}:{}", device, nic->get_device_arguments())
                             : "af-xdp:" + device},
           .log_path = log_path,
           .network_namespace = host_namespace.get_descriptor(),
           .new_process_group = true}));
  daemons_.push_back({std::move(nic), std::move(process), log_path});
  return {};
}

Status VhostDaemons::check_daemons() {
  for (Daemon& daemon : daemons_) {
    if (const std::optional<int> exit_code = daemon.process.wait_for_exit(0s)) {
      return make_error("blocknat-vhost has exited with code={}:\n{}", *exit_code,
                        launcher::read_log_tail(daemon.log_path));
    }
  }
  return {};
}

void VhostDaemons::sample_usage(UsageMeter& meter, bool is_measured) const {
  for (const Daemon& daemon : daemons_) {
    meter.sample_process("agent", daemon.process.get_pid(), is_measured);
  }
}

}  // namespace blocknat::sim
