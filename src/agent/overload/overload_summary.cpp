#include "agent/overload/overload_summary.h"

#include <algorithm>
#include <vector>

#include "agent/nat/status.h"

namespace blocknat::agent {
namespace {

bool is_recent(std::uint64_t age_ms) {
  return std::cmp_less(age_ms, to_milliseconds(OverloadSummary::kLifetime));
}

/// Returns the VM's refusals as overloaded, or 0 unless one of them is recent.
std::uint64_t count_refusals(const proto::VmUsage& vm) {
  const std::string reason(to_string(flow::RefusalReason::Overloaded));
  const auto count = vm.refusals().find(reason);
  const auto earlier = vm.earlier_refusal_ms().find(reason);
  const bool has_recent_refusal =
      earlier != vm.earlier_refusal_ms().end()
          ? is_recent(vm.last_refusal_age_ms() + earlier->second)
          : vm.last_refusal_reason() == reason && is_recent(vm.last_refusal_age_ms());
  return count != vm.refusals().end() && has_recent_refusal ? count->second : 0;
}

/// The same for its packets above its share of the uplink.
std::uint64_t count_share_drops(const proto::VmUsage& vm) {
  const auto drops = vm.drops().find(std::string(to_string(nat::DropReason::FairShare)));
  return drops != vm.drops().end() && is_recent(drops->second.last_age_ms()) ? drops->second.count()
                                                                             : 0;
}

}  // namespace

void OverloadSummary::record_border_overload(Ipv4Address border, MonotonicTime current_time) {
  std::erase_if(border_times_,
                [=](const auto& entry) { return current_time >= entry.second + kLifetime; });
  border_times_[border] = current_time;
}

void OverloadSummary::add_summary(MonotonicTime current_time, proto::HostUsage& usage) const {
  proto::HostOverload overload;
  overload.set_is_own(current_time < host_time_ + kLifetime);
  for (const auto& [address, time] : border_times_) {
    if (current_time < time + kLifetime && overload.border_addresses_size() < kMaxBorderCount) {
      overload.add_border_addresses(address.get_value());
    }
  }
  std::vector<std::pair<std::uint64_t, std::uint64_t>> causes;
  for (const proto::VmUsage& vm : usage.vms()) {
    const std::uint64_t drop_count = count_share_drops(vm);
    overload.set_is_own(overload.is_own() || drop_count != 0);
    if (const std::uint64_t count = count_refusals(vm) + drop_count; count != 0) {
      causes.emplace_back(count, vm.vm_id());
    }
  }
  if (causes.empty() || (!overload.is_own() && overload.border_addresses().empty())) {
    return;
  }
  std::ranges::sort(causes, std::greater());
  causes.resize(std::min<std::size_t>(causes.size(), kMaxVmCount));
  for (const auto& [count, vm_id] : causes) {
    proto::HostOverload::Cause& cause = *overload.add_causes();
    cause.set_vm_id(vm_id);
    cause.set_excess_count(count);
  }
  *usage.mutable_overload() = std::move(overload);
}

}  // namespace blocknat::agent
