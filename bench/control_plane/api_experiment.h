#pragma once

#include "api/client/api_client.h"
#include "bench/control_plane/load_generator.h"
#include "launcher/local_cluster.h"

namespace blocknat::bench {

/// The measurements of the API on one running cluster, beside the lease changes of the workload.
/// Each prints its results.
class ApiExperiment {
 public:
  ApiExperiment(const Workload& workload, const launcher::ClusterOptions& options,
                const launcher::LocalCluster& cluster, LoadGenerator& load);

  /// Declares a gateway of 10,000 VMs, and replaces `replacements_per_second` of them. Each
  /// replacement is one request with a deletion and a creation on random hosts.
  Status measure_vm_replacements(double replacements_per_second, Duration duration);
  /// Times the CLI's commands and the requests of the status page and of Prometheus, while every
  /// VM reports traffic.
  Status measure_commands();

 private:
  proto::Vm make_vm(std::uint64_t index) const;
  Status declare_large_gateway() const;
  Status measure_policy_changes(api::ApiClient& client) const;
  Status run_cli(std::vector<std::string> arguments) const;
  /// Prints the time of each of three runs, and the controllers' longest stall.
  Status time_action(std::string_view label, const std::function<Status()>& run_action) const;

  const Workload& workload_;
  std::filesystem::path directory_;
  api::ClientContext context_;
  LoadGenerator& load_;
  std::vector<launcher::NodeSpec> controllers_;
  std::vector<std::string> host_names_;
};

}  // namespace blocknat::bench
