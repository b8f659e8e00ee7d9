#pragma once

#include "launcher/local_cluster.h"
#include "sim/standin/processes/participants/virtual_nic.h"
#include "sim/standin/processes/run_context.h"
#include "sim/standin/processes/usage_meter.h"

namespace blocknat::sim {

/// The blocknat-vhost of each local host, in a run with vhost-user guests. Like the kernel
/// programs, it continues through the faults of its agent.
class VhostDaemons {
 public:
  /// Does nothing on another packet path. Call it before the agents start, which then find the
  /// guests' TAP devices open.
  Status start_daemons(const RunContext& context, launcher::LocalCluster& cluster);
  /// Fails, with the end of its log, if one has exited.
  Status check_daemons();
  /// Charges their CPU time to the agents.
  void sample_usage(UsageMeter& meter, bool is_measured) const;

 private:
  struct Daemon {
    /// Null with AF_XDP.
    std::unique_ptr<VirtualNic> nic;
    ChildProcess process;
    std::filesystem::path log_path;
  };

  Status start_daemon(const RunContext& context, launcher::LocalCluster& cluster,
                      std::uint32_t host_index);

  std::vector<Daemon> daemons_;
};

}  // namespace blocknat::sim
