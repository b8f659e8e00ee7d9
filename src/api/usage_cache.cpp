#include "api/usage_cache.h"

#include "base/hash.h"

namespace blocknat::api {
namespace {

constexpr Duration kRefreshInterval = 500ms;
constexpr Duration kCleanupInterval = 1min;
constexpr std::uint64_t kRecentRefusalMs = 60'000;
/// Bounds the number of metric series, whatever reason names agents send.
constexpr std::size_t kMaxReasonCount = 16;

const proto::VmUsage& find_usage(const auto& usages, const proto::Vm& vm) {
  const auto entry = usages.find(vm.attachment_id());
  return entry == usages.end() ? proto::VmUsage::default_instance() : entry->second;
}

}  // namespace

bool has_recent_refusal(const proto::VmUsage& usage) {
  return !usage.refusals().empty() && usage.last_refusal_age_ms() < kRecentRefusalMs;
}

std::uint64_t count_refusals(const proto::VmUsage& usage) {
  std::uint64_t total = 0;
  for (const auto& [reason, count] : usage.refusals()) {
    total += count;
  }
  return total;
}

std::uint64_t rank_refusals(const proto::VmUsage& usage) {
  constexpr std::uint64_t kRecentRank = std::uint64_t{1} << 63;
  return count_refusals(usage) | (has_recent_refusal(usage) ? kRecentRank : 0);
}

std::uint64_t count_ports(const proto::VmUsage& usage) {
  return std::uint64_t{usage.live_flows()} + usage.held_tuples();
}

const proto::VmUsage& UsageCache::get_vm_usage(const proto::Vm& vm, MonotonicTime current_time) {
  if (current_time >= cleanup_time_) {
    cleanup_time_ = current_time + kCleanupInterval;
    erase_deleted_resources();
  }
  HostEntry& host = hosts_[vm.host_uid()];
  if (current_time >= host.refresh_time) {
    refresh_host(vm.host_uid(), host,
                 host.vms.empty() ? 0s : current_time - host.refresh_time + kRefreshInterval);
    host.refresh_time = current_time + kRefreshInterval;
  }
  return find_usage(host.vms, vm);
}

void UsageCache::refresh_host(std::uint32_t host_uid, HostEntry& host, Duration elapsed) {
  const controller::HostStatus status = control_plane_.get_host_status(HostId(host_uid));
  const std::string& statistics = status.statistics;
  host.is_stale = !status.is_connected;
  // A refusal in the last report of a dead host must not stay recent.
  for (auto& [attachment_id, usage] : host.vms) {
    usage.set_last_refusal_age_ms(usage.last_refusal_age_ms() + to_milliseconds(elapsed));
  }
  const std::uint64_t statistics_hash = hash_bytes(statistics);
  proto::HostUsage report;
  if (statistics.empty() || statistics_hash == host.statistics_hash ||
      !report.ParseFromString(statistics)) {
    return;
  }
  decltype(host.vms) vms;
  for (proto::VmUsage& usage : *report.mutable_vms()) {
    usage.set_last_refusal_age_ms(usage.last_refusal_age_ms() +
                                  to_milliseconds(status.report_age.value_or(0s)));
    vms[usage.vm_id()].Swap(&usage);
  }
  // The first report is the baseline: its refusals may be arbitrarily old.
  const auto& previous_vms = host.statistics_hash == 0 ? vms : host.vms;
  const ResourceSet& resources = control_plane_.get_state().get_resources();
  decltype(host.vm_traffic) vm_traffic;
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_uid)) {
    const proto::Vm& vm = *resources.get_vms().find_by_uid(vm_uid);
    add_refusals(vm.gateway_uid(), find_usage(previous_vms, vm), find_usage(vms, vm));
    vm_traffic[vm.attachment_id()] = add_traffic(host, vm, find_usage(vms, vm));
  }
  host.vm_traffic = std::move(vm_traffic);
  host.vms = std::move(vms);
  host.statistics_hash = statistics_hash;
}

void UsageCache::add_refusals(std::uint32_t gateway_uid, const proto::VmUsage& previous,
                              const proto::VmUsage& current) {
  for (const auto& [reason, count] : current.refusals()) {
    const auto entry = previous.refusals().find(reason);
    // A lower count than before means that the agent restarted.
    const std::uint64_t previous_count =
        entry == previous.refusals().end() || entry->second > count ? 0 : entry->second;
    RefusalTotals& totals = refusals_by_gateway_[gateway_uid];
    if (totals.size() < kMaxReasonCount || totals.contains(reason)) {
      totals[reason] += count - previous_count;
    }
  }
}

TrafficTotals UsageCache::add_traffic(const HostEntry& host, const proto::Vm& vm,
                                      const proto::VmUsage& current) {
  const auto entry = host.vm_traffic.find(vm.attachment_id());
  TrafficTotals values = entry == host.vm_traffic.end() ? TrafficTotals{} : entry->second;
  if (current.vm_id() == 0) {
    return values;
  }
  TrafficTotals& totals = traffic_by_gateway_[vm.gateway_uid()];
  for (std::size_t index = 0; index < values.size(); ++index) {
    const std::uint64_t value = (current.*kTrafficCounters[index].get_value)();
    // The first report is the baseline, and a lower value means that the host rebooted.
    if (host.statistics_hash != 0) {
      totals[index] += value - (value < values[index] ? 0 : values[index]);
    }
    values[index] = value;
  }
  return values;
}

void UsageCache::erase_deleted_resources() {
  const ResourceSet& resources = control_plane_.get_state().get_resources();
  std::erase_if(hosts_, [&](const auto& entry) {
    return resources.get_hosts().find_by_uid(entry.first) == nullptr;
  });
  const auto is_deleted_gateway = [&](const auto& entry) {
    return resources.get_gateways().find_by_uid(entry.first) == nullptr;
  };
  std::erase_if(refusals_by_gateway_, is_deleted_gateway);
  std::erase_if(traffic_by_gateway_, is_deleted_gateway);
}

}  // namespace blocknat::api
