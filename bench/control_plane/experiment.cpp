#include "bench/control_plane/experiment.h"

#include <boost/json.hpp>
#include <span>
#include <thread>

#include "api/client/api_client.h"
#include "bench/control_plane/stall_probe.h"
#include "io/clock.h"
#include "io/http/http.h"

namespace blocknat::bench {
namespace {

using launcher::NodeKind;
using launcher::NodeSpec;

constexpr Duration kWaitTimeout = 60s;
constexpr Duration kOverloadDuration = 4s;
/// Grants plus releases at the region's worst case of a block per 64 of 1.5M connections/s.
constexpr double kMaxRestartChangeRate = 46'000;

double get_elapsed_seconds(MonotonicTime start_time) {
  return to_seconds(get_monotonic_time() - start_time);
}

Status wait_until(const char* description, const std::function<bool()>& predicate) {
  for (const MonotonicTime deadline = get_monotonic_time() + kWaitTimeout; !predicate();) {
    if (get_monotonic_time() > deadline) {
      return make_error("timed out waiting for {}", description);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

/// Returns the node's revision, or nothing unless it is ready.
std::optional<Revision> read_ready_revision(const NodeSpec& node) {
  const auto response =
      send_http_request({.server = node.get_metrics_endpoint()}, {.target = "/status"}, 1s);
  if (!response) {
    return std::nullopt;
  }
  const boost::json::value status = boost::json::parse(response->body);
  const Revision revision{.epoch = status.at("epoch").to_number<std::uint64_t>(),
                          .sequence = status.at("sequence").to_number<std::uint64_t>()};
  return status.at("ready").as_bool() ? std::optional(revision) : std::nullopt;
}

/// Waits until each of `borders` serves at the revision that `controller` has now, or a later one.
Status wait_for_borders(const NodeSpec& controller, std::vector<NodeSpec> borders) {
  std::optional<Revision> target;
  return wait_until("the borders", [&] {
    target = target ? target : read_ready_revision(controller);
    std::erase_if(borders, [&](const NodeSpec& border) {
      const std::optional<Revision> revision = read_ready_revision(border);
      return target && revision && !revision->is_before(*target);
    });
    return borders.empty();
  });
}

/// Returns the age of the oldest committed entry that some border has not acknowledged.
Result<Duration> read_max_border_lag(api::ApiClient& client) {
  BLOCKNAT_ASSIGN_OR_RETURN(borders, client.get("/v1/borders"));
  Duration max_lag{};
  for (const boost::json::value& border : borders.at("borders").as_array()) {
    if (const auto* text = border.at("status").at("lag").if_string()) {
      BLOCKNAT_ASSIGN_OR_RETURN(lag, parse_duration(*text));
      max_lag = std::max(max_lag, lag);
    }
  }
  return max_lag;
}

/// Returns the total size of the files under `directory` that are called `name`, or of all files.
double get_file_megabytes(const std::filesystem::path& directory, std::string_view name = {}) {
  double byte_count = 0;
  std::error_code error;  // Files disappear during the scan.
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::uintmax_t size = entry->file_size(error);
    byte_count += !error && (name.empty() || entry->path().filename() == name) ? size : 0;
  }
  return byte_count / 1e6;
}

}  // namespace

Status Experiment::wait_for_leases() {
  return wait_until("the leases", [&] {
    bool is_complete = true;
    load_.visit_hosts([&](const SyntheticHost& host) { is_complete &= host.has_all_leases(); });
    return is_complete;
  });
}

Status Experiment::measure_churn(Duration duration, Duration interval) {
  fmt::print(
      "time_s changes/s | grant_ms p50 p99 p99.9 max | cores, peak MB of one: border "
      "controller store | MB: database disk\n");
  const auto store_directory = options_.get_disk_directory("controller-0") / "store";
  load_.set_change_rate(workload_.changes_per_second);
  load_.take_counters();
  StallProbe probe(list_probed_nodes());
  MonotonicTime start_time = get_monotonic_time();
  for (Duration elapsed = interval; elapsed <= duration; elapsed += interval) {
    sim::UsageMeter meter;
    sample_usage(meter, /*is_measured=*/false);
    std::this_thread::sleep_for(interval);
    const LoadCounters counters = load_.take_counters();
    const double seconds = get_elapsed_seconds(std::exchange(start_time, get_monotonic_time()));
    sample_usage(meter, /*is_measured=*/true);
    fmt::print("{:6} {:9.0f} |", elapsed / 1s,
               (counters.grant_count + counters.release_count) / seconds);
    fmt::print("{} |", format_quantiles(counters.grant_latency));
    if (workload_.quiet_requests_per_second != 0) {
      fmt::print(" quiet{} |", format_quantiles(counters.quiet_grant_latency));
    }
    for (const auto& [kind, usage] : meter.get_usage()) {
      fmt::print(" {:.2f},{}", usage.cpu_seconds / seconds, usage.max_rss_bytes / 1'000'000);
    }
    fmt::print(" | {:.0f} {:.0f}\n", get_file_megabytes(store_directory, "db"),
               get_file_megabytes(store_directory));
  }
  fmt::print("{}\n", probe.finish_probing());
  load_.set_change_rate(0);
  return cluster_.check_nodes();
}

Status Experiment::measure_restart(bool is_full_resync) {
  // Without requests in flight, the first lease to arrive is one that the new leader granted.
  BLOCKNAT_RETURN_IF_ERROR(wait_for_leases());
  const std::vector<NodeSpec> controllers = list_nodes(NodeKind::Controller);
  const std::vector<NodeSpec> borders = list_nodes(NodeKind::Border);
  const std::span empty_borders(borders.data(), is_full_resync ? borders.size() / 2 : 0);
  for (const NodeSpec& controller : controllers) {
    BLOCKNAT_RETURN_IF_ERROR(cluster_.kill_node(controller.name));
  }
  for (const NodeSpec& border : empty_borders) {
    BLOCKNAT_RETURN_IF_ERROR(cluster_.kill_node(border.name));
  }
  std::this_thread::sleep_for(2s);
  if (is_full_resync) {
    load_.visit_hosts([](SyntheticHost& host) { host.discard_view(); });
  }
  load_.take_counters();
  load_.set_change_rate(std::min(workload_.changes_per_second, kMaxRestartChangeRate));

  StallProbe probe(list_probed_nodes());
  const MonotonicTime start_time = get_monotonic_time();
  BLOCKNAT_RETURN_IF_ERROR(cluster_.start_nodes(NodeKind::Controller));
  for (const NodeSpec& border : empty_borders) {
    BLOCKNAT_RETURN_IF_ERROR(cluster_.start_node(border.name, launcher::DiskState::Empty));
  }
  BLOCKNAT_RETURN_IF_ERROR(wait_for_borders(controllers.front(), borders));
  const double border_seconds = get_elapsed_seconds(start_time);
  BLOCKNAT_RETURN_IF_ERROR(
      wait_until("the hosts", [&] { return get_synchronization_time() != kNoDeadline; }));
  load_.set_change_rate(0);
  BLOCKNAT_RETURN_IF_ERROR(wait_for_leases());
  sim::UsageMeter meter;
  sample_usage(meter, /*is_measured=*/true);
  fmt::print(
      "restart{}: first grant {:.2f} s, all hosts {:.2f} s, all borders {:.2f} s, controller peak "
      "{} MB\n",
      is_full_resync ? " with full resync" : "",
      to_seconds(load_.take_counters().first_grant_time - start_time),
      to_seconds(get_synchronization_time() - start_time), border_seconds,
      meter.get_usage().at("controller").max_rss_bytes / 1'000'000);
  fmt::print("{}\n", probe.finish_probing());
  return {};
}

Status Experiment::measure_empty_border() {
  const NodeSpec border = list_nodes(NodeKind::Border).front();
  load_.set_change_rate(workload_.changes_per_second);
  BLOCKNAT_RETURN_IF_ERROR(cluster_.kill_node(border.name));
  StallProbe probe(list_probed_nodes());
  const MonotonicTime start_time = get_monotonic_time();
  BLOCKNAT_RETURN_IF_ERROR(cluster_.start_node(border.name, launcher::DiskState::Empty));
  BLOCKNAT_RETURN_IF_ERROR(wait_for_borders(list_nodes(NodeKind::Controller).front(), {border}));
  fmt::print("empty border: serving after {:.2f} s\n", get_elapsed_seconds(start_time));
  fmt::print("{}\n", probe.finish_probing());
  load_.set_change_rate(0);
  return {};
}

Status Experiment::measure_overload() {
  BLOCKNAT_ASSIGN_OR_RETURN(
      client, api::ApiClient::create(
                  {cluster_.get_api_endpoints(), cluster_.get_admin_credentials_directory()}));
  load_.set_change_rate(workload_.changes_per_second);
  load_.take_counters();
  Duration max_border_lag{};
  for (const MonotonicTime end_time = get_monotonic_time() + kOverloadDuration;
       get_monotonic_time() < end_time; std::this_thread::sleep_for(10ms)) {
    std::size_t host_index = 0;
    load_.visit_hosts([&](SyntheticHost& host) {
      if (host_index++ < workload_.host_count * 3 / 4) {
        host.force_resync();
      }
    });
    BLOCKNAT_ASSIGN_OR_RETURN(lag, read_max_border_lag(client));
    max_border_lag = std::max(max_border_lag, lag);
  }
  load_.set_change_rate(0);
  const LoadCounters counters = load_.take_counters();
  fmt::print("overload: {:.0f} resyncs/s | resync_ms{} | heartbeat_ms{} | border lag up to {} ms\n",
             counters.resync_count / to_seconds(kOverloadDuration),
             format_quantiles(counters.resync_latency),
             format_quantiles(counters.heartbeat_latency), to_milliseconds(max_border_lag));
  return wait_for_leases();
}

std::vector<NodeSpec> Experiment::list_nodes(NodeKind kind) const {
  std::vector<NodeSpec> nodes;
  std::ranges::copy_if(options_.nodes, std::back_inserter(nodes),
                       [&](const NodeSpec& node) { return node.kind == kind; });
  return nodes;
}

std::vector<NodeSpec> Experiment::list_probed_nodes() const {
  std::vector<NodeSpec> nodes = list_nodes(NodeKind::Controller);
  const std::vector<NodeSpec> borders = list_nodes(NodeKind::Border);
  nodes.insert(nodes.end(), {borders.front(), borders.back()});
  return nodes;
}

void Experiment::sample_usage(sim::UsageMeter& meter, bool is_measured) {
  const auto sample_process = [&](const char* kind, std::optional<pid_t> process_id) {
    if (process_id) {
      meter.sample_process(kind, *process_id, is_measured);
    }
  };
  for (const NodeSpec& node : list_nodes(NodeKind::Controller)) {
    sample_process("controller", cluster_.find_process_id(node.name));
    sample_process("store", cluster_.find_store_process_id(node.name));
  }
  for (const NodeSpec& node : list_nodes(NodeKind::Border)) {
    sample_process("border", cluster_.find_process_id(node.name));
  }
}

MonotonicTime Experiment::get_synchronization_time() {
  MonotonicTime time = MonotonicTime::min();
  load_.visit_hosts(
      [&](const SyntheticHost& host) { time = std::max(time, host.get_synchronization_time()); });
  return time;
}

}  // namespace blocknat::bench
