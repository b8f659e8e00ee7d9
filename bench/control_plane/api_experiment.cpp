#include "bench/control_plane/api_experiment.h"

#include <fmt/ranges.h>

#include <mutex>
#include <ranges>
#include <thread>

#include "api/client/api_client.h"
#include "base/hash.h"
#include "bench/control_plane/stall_probe.h"
#include "io/child_process.h"
#include "io/clock.h"
#include "io/file.h"
#include "io/http/http.h"
#include "state/resources/defaults.h"

namespace blocknat::bench {
namespace {

constexpr const char* kGatewayName = "large";
constexpr std::uint64_t kVmCount = 10'000;
constexpr std::uint32_t kAddressCount = 32;
/// Divides kVmCount, so that each client deletes only the VMs that it has created.
constexpr std::uint64_t kClientCount = 50;

}  // namespace

ApiExperiment::ApiExperiment(const Workload& workload, const launcher::ClusterOptions& options,
                             const launcher::LocalCluster& cluster, LoadGenerator& load)
    : workload_(workload),
      directory_(options.directory),
      context_{cluster.get_api_endpoints(), cluster.get_admin_credentials_directory()},
      load_(load) {
  for (const launcher::NodeSpec& node : options.nodes) {
    if (node.kind == launcher::NodeKind::Controller) {
      controllers_.push_back(node);
    } else if (node.kind == launcher::NodeKind::Agent) {
      host_names_.push_back(node.name);
    }
  }
}

proto::Vm ApiExperiment::make_vm(std::uint64_t index) const {
  proto::Vm vm;
  vm.set_name(fmt::format("large-{}", index));
  vm.set_gateway(kGatewayName);
  vm.set_host(host_names_[mix_bits(index) % host_names_.size()]);
  vm.set_address(Ipv4Address(10, 128, 0, 0).get_value() + index);
  vm.set_interface(fmt::format("large{}", index));
  return vm;
}

Status ApiExperiment::declare_large_gateway() const {
  proto::ApplyRequest request;
  proto::Gateway& gateway = *request.add_gateways() = make_default_gateway();
  gateway.set_name(kGatewayName);
  gateway.set_tenant(kGatewayName);
  gateway.set_block_size(kBlockSize);
  for (std::uint32_t index = 0; index < kAddressCount; ++index) {
    gateway.add_addresses(kFirstPublicAddress.get_value() + workload_.get_max_address_count() - 1 -
                          index);
  }
  for (std::uint64_t index = 0; index < kVmCount; ++index) {
    *request.add_vms() = make_vm(index);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(client, api::ApiClient::create(context_));
  BLOCKNAT_RETURN_IF_ERROR(client.apply(request, 60s));
  return {};
}

Status ApiExperiment::measure_vm_replacements(double replacements_per_second, Duration duration) {
  BLOCKNAT_RETURN_IF_ERROR(declare_large_gateway());
  std::this_thread::sleep_for(2s);
  load_.set_change_rate(workload_.changes_per_second);
  load_.take_counters();
  StallProbe probe(controllers_);
  const MonotonicTime start_time = get_monotonic_time() + 500ms;
  std::mutex mutex;
  sim::Histogram latency;
  std::uint64_t replacement_count = 0;
  const auto run_client = [&](std::uint64_t first_index) -> Status {
    api::ClientContext context = context_;
    std::ranges::rotate(context.servers,
                        context.servers.begin() + first_index % context.servers.size());
    BLOCKNAT_ASSIGN_OR_RETURN(client, api::ApiClient::create(context));
    BLOCKNAT_RETURN_IF_ERROR(client.get("/v1/version"));
    for (std::uint64_t index = first_index; get_monotonic_time() < start_time + duration;
         index += kClientCount) {
      const MonotonicTime scheduled_time =
          start_time + std::chrono::duration_cast<Duration>(index / replacements_per_second * 1s);
      std::this_thread::sleep_for(scheduled_time - get_monotonic_time());
      proto::ApplyRequest request;
      proto::ResourceReference& deletion = *request.add_deletions();
      deletion.set_kind(proto::RESOURCE_KIND_VM);
      deletion.set_name(make_vm(index).name());
      *request.add_vms() = make_vm(kVmCount + index);
      BLOCKNAT_RETURN_IF_ERROR(client.apply(request));
      const std::scoped_lock lock(mutex);
      latency.record_value(to_microseconds(get_monotonic_time() - scheduled_time));
      ++replacement_count;
    }
    return {};
  };
  std::vector<Status> statuses(kClientCount);
  std::vector<std::jthread> threads;
  threads.reserve(kClientCount);
  for (std::uint64_t index = 0; index < kClientCount; ++index) {
    threads.emplace_back([&, index] { statuses[index] = run_client(index); });
  }
  threads.clear();
  const LoadCounters counters = load_.take_counters();
  load_.set_change_rate(0);
  fmt::print("VM replacements: {:.0f}/s | request_ms{} | floor_grant_ms{} | other_grant_ms{}\n{}\n",
             replacement_count / to_seconds(get_monotonic_time() - start_time),
             format_quantiles(latency), format_quantiles(counters.floor_grant_latency),
             format_quantiles(counters.grant_latency), probe.finish_probing());
  const auto failure = std::ranges::find(statuses, false, &Status::has_value);
  return failure != statuses.end() ? *failure : Status();
}

Status ApiExperiment::run_cli(std::vector<std::string> arguments) const {
  const std::filesystem::path log_path = directory_ / "cli.log";
  std::filesystem::remove(log_path);
  arguments.insert(arguments.begin(), get_sibling_program("blocknat"));
  BLOCKNAT_ASSIGN_OR_RETURN(
      process, ChildProcess::start(
                   {.arguments = arguments,
                    .environment = {"BLOCKNAT_CONTEXT=" + (directory_ / "context.yaml").string()},
                    .log_path = log_path}));
  if (const std::optional<int> exit_code = process.wait_for_exit(60s); exit_code != 0) {
    return make_error("`{}` has exit_code={}; see {}", fmt::join(arguments, " "),
                      exit_code.value_or(-1), log_path.string());
  }
  return {};
}

Status ApiExperiment::time_action(std::string_view label,
                                  const std::function<Status()>& run_action) const {
  StallProbe probe(controllers_);
  std::this_thread::sleep_for(600ms);  // The controllers' caches expire.
  std::vector<std::int64_t> milliseconds;
  for (int count = 0; count < 3; ++count) {
    const MonotonicTime start_time = get_monotonic_time();
    BLOCKNAT_RETURN_IF_ERROR(run_action());
    milliseconds.push_back(to_milliseconds(get_monotonic_time() - start_time));
  }
  fmt::print("{}: {} ms;{}\n", label, fmt::join(milliseconds, " "), probe.finish_probing());
  return {};
}

Status ApiExperiment::measure_policy_changes(api::ApiClient& client) const {
  BLOCKNAT_RETURN_IF_ERROR(time_action("region rule --dry-run", [&] {
    return client
        .post("/v1/apply?dry_run=true", R"({"settings": {"denied_destinations": [{"ports": 25}]}})")
        .map([](const auto&) {});
  }));
  // Each request differs from the previous one, and waits for the hosts that it concerns.
  int value = 1000;
  const auto time_request = [&](std::string_view label, const std::string& manifest_format) {
    return time_action(label, [&]() -> Status {
      BLOCKNAT_ASSIGN_OR_RETURN(result,
                                client.post("/v1/apply?confirm=true&wait=30s",
                                            fmt::format(fmt::runtime(manifest_format), ++value)));
      return result.at("synchronized").as_bool() ? Status()
                                                 : make_error("{}: a host is pending", label);
    });
  };
  BLOCKNAT_RETURN_IF_ERROR(time_request(
      "region rule --wait", R"({{"settings": {{"denied_destinations": [{{"ports": {}}}]}}}})"));
  BLOCKNAT_RETURN_IF_ERROR(
      time_request("tenant ceiling --wait",
                   R"({{"tenants": [{{"name": "gateway-7", "max_flows_per_vm": {}}}]}})"));
  return time_request("VM limit --wait",
                      R"({{"vm_limits": [{{"name": "vm-7", "max_flows": {}}}]}})");
}

Status ApiExperiment::measure_commands() {
  BLOCKNAT_RETURN_IF_ERROR(
      write_file_durably(directory_ / "context.yaml", api::format_context(context_)));
  BLOCKNAT_ASSIGN_OR_RETURN(client, api::ApiClient::create(context_));
  load_.visit_hosts([](SyntheticHost& host) { host.start_statistics(); });
  load_.set_change_rate(workload_.changes_per_second);
  std::this_thread::sleep_for(6s);
  const std::string endpoint = to_string(Endpoint{kFirstPublicAddress, 30000});
  const std::vector<std::vector<std::string>> commands{
      {"status"},
      {"get", "gateways"},
      {"get", "hosts"},
      {"get", "vms"},
      {"get", "vms", "--gateway", "gateway-7"},
      {"get", "leases", "--gateway", "gateway-7"},
      {"lookup", endpoint},
      {"lookup", endpoint, "--at", "2s"},
      {"usage"},
      {"backup", "save", directory_ / "region.backup"}};
  for (const std::vector<std::string>& command : commands) {
    const std::string label = fmt::format(
        "{}", fmt::join(command | std::views::take(command.front() == "backup" ? 2 : 3), " "));
    BLOCKNAT_RETURN_IF_ERROR(time_action(label, [&] { return run_cli(command); }));
  }
  std::uint64_t vm_index = 10 * kVmCount;
  BLOCKNAT_RETURN_IF_ERROR(time_action("apply --wait", [&] {
    proto::ApplyRequest request;
    (*request.add_vms() = make_vm(++vm_index)).set_gateway("gateway-7");
    return client.apply(request, 10s).map([](const auto&) {});
  }));
  BLOCKNAT_RETURN_IF_ERROR(measure_policy_changes(client));
  BLOCKNAT_RETURN_IF_ERROR(time_action("refused VMs of the status page", [&] {
    return client.get("/v1/top?sort=refused&limit=6").map([](const auto&) {});
  }));
  BLOCKNAT_RETURN_IF_ERROR(time_action("metrics", [&] {
    return send_http_request({.server = controllers_.front().get_metrics_endpoint()},
                             {.target = "/metrics"}, 60s)
        .map([](const auto&) {});
  }));
  load_.set_change_rate(0);
  return {};
}

}  // namespace blocknat::bench
