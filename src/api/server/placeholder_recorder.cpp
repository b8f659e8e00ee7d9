#include "api/server/placeholder_recorder.h"

#include "io/clock.h"

namespace blocknat::api {
namespace {

/// Hosts report every 5 s, so few are missing this long after a start or the start of an hour.
constexpr Duration kCheckInterval = 15s;
/// Bounds the time of one check on the controller's loop.
constexpr std::size_t kMaxCheckedVmCount = 10'000;

}  // namespace

PlaceholderRecorder::PlaceholderRecorder(EventLoop& loop,
                                         const controller::ControlPlane& control_plane,
                                         usage::UsageService& service)
    : loop_(loop),
      control_plane_(control_plane),
      service_(service),
      check_time_(get_monotonic_time() + kCheckInterval) {
  service_.submit_job([this, &loop](usage::UsageReplica& replica) {
    replica.access_store(
        [&](usage::UsageStore& store) {
          loop.post([this, hour = store.get_inherited_hour()] { unchecked_hour_ = hour; });
        },
        get_monotonic_time());
  });
}

void PlaceholderRecorder::handle_timeout(WallTime wall_time, MonotonicTime current_time) {
  if (current_time < check_time_ || wall_time.uncertainty_ms != 0 ||
      wall_time.unix_ms % kMillisecondsPerHour * 1ms < kCheckInterval ||
      !control_plane_.get_cluster_status().is_ready) {
    return;
  }
  check_time_ = kNoDeadline;
  const std::int64_t hour = wall_time.unix_ms / kMillisecondsPerHour;
  service_.submit_job([this, &loop = loop_, hour](usage::UsageReplica& replica) {
    HostKeys host_keys;
    const bool is_known =
        replica.is_current(get_monotonic_time()) &&
        replica.access_store(
            [&](usage::UsageStore& store) { host_keys = store.list_reporting_hosts(hour); },
            get_monotonic_time());
    loop.post([=, this, host_keys = std::move(host_keys)] {
      if (is_known) {
        record_placeholders(hour, host_keys);
      }
      check_time_ = get_monotonic_time() + (last_host_name_.empty() ? kCheckInterval : 0s);
    });
  });
}

void PlaceholderRecorder::record_placeholders(std::int64_t hour, const HostKeys& reporting_hosts) {
  const ClusterState& state = control_plane_.get_state();
  const ResourceSet& resources = state.get_resources();
  std::vector<proto::UsagePeriod> placeholders;
  std::size_t vm_count = 0;
  auto host = resources.get_hosts().upper_bound(last_host_name_);
  for (; host != resources.get_hosts().end() && vm_count < kMaxCheckedVmCount; ++host) {
    last_host_name_ = host->name();
    if (reporting_hosts.contains(usage::get_host_key(host->name())) ||
        state.get_leases().get_host_blocks(HostId(host->uid())).empty()) {
      continue;
    }
    UsageByGateway gateways;
    for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host->uid())) {
      const proto::Gateway& gateway = *resources.get_gateways().find_by_uid(
          resources.get_vms().find_by_uid(vm_uid)->gateway_uid());
      gateways[{gateway.tenant(), gateway.name()}];
      ++vm_count;
    }
    if (!gateways.empty()) {
      proto::UsagePeriod& placeholder = placeholders.emplace_back();
      placeholder.set_host(host->name());
      placeholder.set_hour(hour);
      *placeholder.mutable_gateways() = encode_usage(gateways);
    }
  }
  // While no controller ran, no lease ended and no VM moved.
  const std::int64_t start_hour =
      std::clamp(unchecked_hour_.value_or(hour), hour - kUsageRetentionHours, hour);
  if (host == resources.get_hosts().end()) {
    last_host_name_.clear();
    unchecked_hour_ = hour + 1;
  }
  service_.submit_job(
      [placeholders = std::move(placeholders), start_hour](usage::UsageReplica& replica) {
        const auto add_placeholders = [&](usage::UsageStore& store) {
          for (const proto::UsagePeriod& placeholder : placeholders) {
            store.add_placeholders(placeholder, start_hour);
          }
        };
        replica.access_store(add_placeholders, get_monotonic_time());
      });
}

}  // namespace blocknat::api
