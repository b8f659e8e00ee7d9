#include "api/usage_cache.h"

#include <functional>
#include <unordered_set>

#include "base/hash.h"

namespace blocknat::api {
namespace {

constexpr Duration kRefreshInterval = 500ms;
constexpr Duration kCleanupInterval = 1min;
constexpr std::uint64_t kRecentRefusalMs = 60'000;
/// Bounds the number of metric series, whatever reason names agents send.
constexpr std::size_t kMaxReasonCount = 16;
/// Cleanups for which a VM's host may still report its final counters.
constexpr int kMaxAbsentCount = 10;
/// An agent that does not send HostUsage.is_complete cuts its report at 16 KiB.
constexpr std::size_t kMaxUncutReportSize = 14 << 10;

const proto::VmUsage& find_usage(const auto& usages, std::uint64_t attachment_id) {
  const auto entry = usages.find(attachment_id);
  return entry == usages.end() ? proto::VmUsage::default_instance() : entry->second;
}

/// Stores `value` in `previous`. A lower value means that the counter restarted from zero.
std::uint64_t take_increase(std::uint64_t& previous, std::uint64_t value) {
  const std::uint64_t increase = value < previous ? value : value - previous;
  previous = value;
  return increase;
}

}  // namespace

bool has_recent_refusal(const proto::VmUsage& usage) {
  return !usage.refusals().empty() && usage.last_refusal_age_ms() < kRecentRefusalMs;
}

bool has_recent_refusal(const proto::VmUsage& usage, const std::string& reason) {
  const auto entry = usage.earlier_refusal_ms().find(reason);
  return entry != usage.earlier_refusal_ms().end()
             ? usage.last_refusal_age_ms() + entry->second < kRecentRefusalMs
             : reason == usage.last_refusal_reason() && has_recent_refusal(usage);
}

bool has_recent_spoofing(const proto::VmUsage& usage) {
  return usage.has_last_spoofed_age_ms() && usage.last_spoofed_age_ms() < kRecentRefusalMs;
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

UsageCache::UsageCache(controller::ControlPlane& control_plane) : control_plane_(control_plane) {
  control_plane.add_state_observer(*this);
  control_plane.set_statistics_observer(std::bind_front(&UsageCache::count_final_usage, this));
}

const proto::VmUsage& UsageCache::get_vm_usage(const proto::Vm& vm, MonotonicTime current_time) {
  return find_usage(get_refreshed_host(vm.host_uid(), current_time).vms, vm.attachment_id());
}

bool UsageCache::is_vm_stale(const proto::Vm& vm) {
  const HostEntry& host = hosts_[vm.host_uid()];
  return !host.is_connected || !(host.is_complete || host.vms.contains(vm.attachment_id()));
}

void UsageCache::count_host(std::uint32_t host_uid, MonotonicTime current_time) {
  is_counting_ = true;
  get_refreshed_host(host_uid, current_time);
}

void UsageCache::handle_entry_revealed(const DecodedEntry& entry, const StateChanges& /*changes*/,
                                       const ClusterState& /*state*/) {
  if (!is_counting_) {
    return;
  }
  // A VM may be created and deleted between two refreshes.
  for (const proto::LogRecord& record : entry.entry.records()) {
    for (const proto::ResourceChange& change : record.resource_changes().changes()) {
      if (change.has_vm()) {
        const proto::Vm& vm = change.vm();
        hosts_[vm.host_uid()].counted_vms.try_emplace(
            vm.attachment_id(), CountedVm{.gateway_uid = vm.gateway_uid(), .has_baseline = true});
      }
    }
  }
}

UsageCache::HostEntry& UsageCache::get_refreshed_host(std::uint32_t host_uid,
                                                      MonotonicTime current_time) {
  if (current_time >= cleanup_time_) {
    cleanup_time_ = current_time + kCleanupInterval;
    erase_deleted_resources();
  }
  HostEntry& host = hosts_[host_uid];
  if (current_time >= host.refresh_time) {
    refresh_host(host_uid, host,
                 host.vms.empty() ? 0s : current_time - host.refresh_time + kRefreshInterval);
    host.refresh_time = current_time + kRefreshInterval;
  }
  return host;
}

void UsageCache::refresh_host(std::uint32_t host_uid, HostEntry& host, Duration elapsed) {
  const controller::HostStatus status = control_plane_.get_host_status(HostId(host_uid));
  const std::string& statistics = status.statistics;
  host.is_connected = status.is_connected;
  const ResourceSet& resources = control_plane_.get_state().get_resources();
  for (const proto::Vm* vm : resources.list_vms(resources.get_host_vm_uids(host_uid))) {
    const CountedVm initial{.gateway_uid = vm->gateway_uid(), .has_baseline = host.is_complete};
    host.counted_vms.try_emplace(vm->attachment_id(), initial).first->second.absent_count = 0;
  }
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
  host.vms = std::move(vms);
  host.statistics_hash = statistics_hash;
  host.is_complete =
      report.has_is_complete() ? report.is_complete() : statistics.size() <= kMaxUncutReportSize;
  for (auto& [attachment_id, vm] : host.counted_vms) {
    if (host.vms.contains(attachment_id)) {
      add_to_totals(vm, host.vms[attachment_id]);
    } else if (host.is_complete) {
      // The VM has had no traffic since its attachment or its host's boot.
      add_to_totals(vm, proto::VmUsage::default_instance());
    }
  }
}

void UsageCache::count_final_usage(HostId host_id, const std::string& previous,
                                   const std::string& next) {
  const auto host = hosts_.find(host_id.get_value());
  proto::HostUsage previous_report;
  proto::HostUsage next_report;
  if (!is_counting_ || host == hosts_.end() || previous == next ||
      !previous_report.ParseFromString(previous) || !next_report.ParseFromString(next)) {
    return;
  }
  std::unordered_set<std::uint64_t> listed_ids;
  for (const proto::VmUsage& usage : next_report.vms()) {
    listed_ids.insert(usage.vm_id());
  }
  for (const proto::VmUsage& usage : previous_report.vms()) {
    const auto vm = host->second.counted_vms.find(usage.vm_id());
    if (vm != host->second.counted_vms.end() && !listed_ids.contains(usage.vm_id())) {
      add_to_totals(vm->second, usage);
    }
  }
}

void UsageCache::add_to_totals(CountedVm& vm, const proto::VmUsage& current) {
  const bool has_baseline = std::exchange(vm.has_baseline, true);
  RefusalTotals previous_refusals = std::exchange(vm.refusals, {});
  for (const auto& [reason, count] : current.refusals()) {
    RefusalTotals& totals = refusals_by_gateway_[vm.gateway_uid];
    if (totals.size() < kMaxReasonCount || totals.contains(reason)) {
      const std::uint64_t increase = take_increase(previous_refusals[reason], count);
      totals[reason] += has_baseline ? increase : 0;
      vm.refusals[reason] = count;
    }
  }
}

void UsageCache::erase_deleted_resources() {
  const ResourceSet& resources = control_plane_.get_state().get_resources();
  std::erase_if(hosts_, [&](const auto& entry) {
    return resources.get_hosts().find_by_uid(entry.first) == nullptr;
  });
  for (auto& [host_uid, host] : hosts_) {
    for (auto entry = host.counted_vms.begin(); entry != host.counted_vms.end();) {
      int& absent_count = entry->second.absent_count;
      absent_count = host.vms.contains(entry->first) ? 0 : absent_count + 1;
      entry = absent_count > kMaxAbsentCount ? host.counted_vms.erase(entry) : std::next(entry);
    }
  }
  std::erase_if(refusals_by_gateway_, [&](const auto& entry) {
    return resources.get_gateways().find_by_uid(entry.first) == nullptr;
  });
}

}  // namespace blocknat::api
