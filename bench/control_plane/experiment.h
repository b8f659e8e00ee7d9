#pragma once

#include "bench/control_plane/load_generator.h"
#include "launcher/local_cluster.h"
#include "sim/standin/processes/usage_meter.h"

namespace blocknat::bench {

/// The measurements on one running cluster. Each prints its results.
class Experiment {
 public:
  Experiment(const Workload& workload, const launcher::ClusterOptions& options,
             launcher::LocalCluster& cluster, LoadGenerator& load)
      : workload_(workload), options_(options), cluster_(cluster), load_(load) {}

  Status wait_for_leases();
  /// Prints the change rate, grant latency, CPU, memory and store size of each interval.
  Status measure_churn(Duration duration, Duration interval);
  /// Kills and restarts all controllers and their store members under load. With `is_full_resync`,
  /// every host also needs its full state and half of the borders restart with empty disks.
  Status measure_restart(bool is_full_resync);
  Status measure_empty_border();
  /// Under load, three quarters of the hosts reconnect for their full state as fast as they get it.
  /// Prints what that does to resyncs, to the heartbeats of the other hosts, and to the borders.
  Status measure_overload();

 private:
  std::vector<launcher::NodeSpec> list_nodes(launcher::NodeKind kind) const;
  /// Returns the controllers, the first border and the last one.
  std::vector<launcher::NodeSpec> list_probed_nodes() const;
  void sample_usage(sim::UsageMeter& meter, bool is_measured);
  /// Returns when the last host received its state, or kNoDeadline.
  MonotonicTime get_synchronization_time();

  const Workload& workload_;
  const launcher::ClusterOptions& options_;
  launcher::LocalCluster& cluster_;
  LoadGenerator& load_;
};

}  // namespace blocknat::bench
