// Measures real controllers, store members and borders under synthetic agent sessions.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "api/client/api_client.h"
#include "bench/control_plane/api_experiment.h"
#include "bench/control_plane/experiment.h"
#include "io/clock.h"
#include "io/daemon/daemon.h"
#include "tests/support/temporary_directory.h"

namespace blocknat::bench {
namespace {

struct Options {
  Workload workload;
  int duration_seconds = 20;
  int interval_seconds = 10;
  bool measures_restarts = true;
  bool measures_overload = true;
  bool measures_commands = false;
  double replacements_per_second = 0;
  std::filesystem::path directory;
};

Status start_cluster(const Workload& workload, launcher::LocalCluster& cluster) {
  BLOCKNAT_RETURN_IF_ERROR(cluster.start_nodes(launcher::NodeKind::Controller));
  BLOCKNAT_RETURN_IF_ERROR(cluster.wait_until_ready(launcher::NodeKind::Controller, 30s));
  BLOCKNAT_ASSIGN_OR_RETURN(
      client, api::ApiClient::create(
                  {cluster.get_api_endpoints(), cluster.get_admin_credentials_directory()}));
  const proto::ApplyRequest manifest = make_manifest(workload, cluster.get_nodes());
  const MonotonicTime start_time = get_monotonic_time();
  constexpr int kMaxVmsPerRequest = 60'000;
  for (int first = 0; first < manifest.vms_size(); first += kMaxVmsPerRequest) {
    proto::ApplyRequest request = manifest;
    const auto vms = manifest.vms().begin();
    request.mutable_vms()->Assign(vms + first,
                                  vms + std::min(first + kMaxVmsPerRequest, manifest.vms_size()));
    BLOCKNAT_RETURN_IF_ERROR(client.apply(request));
  }
  fmt::print("applied {} VMs in {:.2f} s\n", manifest.vms_size(),
             to_seconds(get_monotonic_time() - start_time));
  BLOCKNAT_RETURN_IF_ERROR(cluster.start_nodes(launcher::NodeKind::Border));
  return cluster.wait_until_ready(launcher::NodeKind::Border, 30s);
}

Status run_benchmark(const Options& options) {
  const Workload& workload = options.workload;
  const TemporaryDirectory temporary_directory;
  BLOCKNAT_ASSIGN_OR_RETURN(claim, launcher::AddressClaim::claim_loopback_range());
  BLOCKNAT_ASSIGN_OR_RETURN(nodes,
                            launcher::make_node_specs(claim, {.border_count = workload.border_count,
                                                              .host_count = workload.host_count}));
  const launcher::ClusterOptions cluster_options{
      .directory = options.directory.empty() ? temporary_directory.get_path() : options.directory,
      .nodes = nodes,
      .router_endpoints = {{claim.get_address(launcher::AddressGroup::Router, 0), kLinkPort}}};
  BLOCKNAT_ASSIGN_OR_RETURN(cluster, launcher::LocalCluster::create(cluster_options));
  BLOCKNAT_RETURN_IF_ERROR(start_cluster(workload, *cluster));

  LoadGenerator load(workload, cluster_options);
  Experiment experiment(workload, cluster_options, *cluster, load);
  BLOCKNAT_RETURN_IF_ERROR(experiment.wait_for_leases());
  fmt::print("{} hosts hold {} leases\n", workload.host_count, load.take_counters().grant_count);
  BLOCKNAT_RETURN_IF_ERROR(
      experiment.measure_churn(options.duration_seconds * 1s, options.interval_seconds * 1s));
  if (options.measures_restarts && options.measures_overload) {
    BLOCKNAT_RETURN_IF_ERROR(experiment.measure_overload());
  }
  if (options.measures_restarts) {
    BLOCKNAT_RETURN_IF_ERROR(experiment.measure_empty_border());
    BLOCKNAT_RETURN_IF_ERROR(experiment.measure_restart(/*is_full_resync=*/false));
    BLOCKNAT_RETURN_IF_ERROR(experiment.measure_restart(/*is_full_resync=*/true));
  }
  ApiExperiment api_experiment(workload, cluster_options, *cluster, load);
  if (options.replacements_per_second != 0) {
    BLOCKNAT_RETURN_IF_ERROR(api_experiment.measure_vm_replacements(options.replacements_per_second,
                                                                    options.duration_seconds * 1s));
  }
  return options.measures_commands ? api_experiment.measure_commands() : Status();
}

void add_options(CLI::App& app, Options& options) {
  Workload& workload = options.workload;
  const auto add_number = [&](const char* name, auto& value, const char* description = "") {
    app.add_option(name, value, description)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_number("--hosts", workload.host_count);
  add_number("--borders", workload.border_count);
  add_number("--gateways", workload.gateway_count);
  add_number("--vms-per-host", workload.vms_per_host);
  add_number("--leases", workload.lease_count);
  add_number("--rate", workload.changes_per_second, "Grants plus releases per second");
  add_number("--blocks-per-request", workload.blocks_per_request);
  add_number("--quiet-rate", workload.quiet_requests_per_second,
             "Urgent requests per second of tenants outside the churn");
  add_number("--replacement-rate", options.replacements_per_second,
             "Also replace this many VMs per second in a gateway of 10,000");
  app.add_flag("--commands", options.measures_commands, "Also time the CLI's commands");
  add_number("--threads", workload.thread_count, "Load generator threads");
  add_number("--duration", options.duration_seconds, "Seconds");
  add_number("--interval", options.interval_seconds, "Seconds per output line");
  app.add_flag("!--ahead-of-need", workload.is_urgent,
               "Let the leader delay requests to batch them");
  app.add_flag("!--no-restarts", options.measures_restarts, "Skip overload and restarts");
  app.add_flag("!--no-overload", options.measures_overload, "Skip overload");
  app.add_option("--directory", options.directory, "Keep the logs and disks here")
      ->check(CLI::NonexistentPath);
}

}  // namespace
}  // namespace blocknat::bench

// NOLINTNEXTLINE(bugprone-exception-escape): an exception ends the benchmark.
int main(int argc, char** argv) {
  CLI::App app("Measures the throughput, latency and recovery time of the control plane.");
  blocknat::bench::Options options;
  blocknat::bench::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  setlinebuf(stdout);
  blocknat::raise_descriptor_limit();
  if (const blocknat::Status status = blocknat::bench::run_benchmark(options); !status) {
    fmt::print(stderr, "{}\n", status.error().message);
    return 1;
  }
  return 0;
}
