#include "agent/control/usage_reporter.h"

#include <algorithm>
#include <set>
#include <utility>

#include "agent/overload/overload_summary.h"
#include "protocol/statistics.h"

namespace blocknat::agent {
namespace {

/// An upper bound of the tag and length that precede an embedded message, and of two flags.
constexpr std::size_t kFieldOverhead = 4;
constexpr std::size_t kMaxRemovedVmCount = 2048;
/// Covers the loss of one keepalive or its reply.
constexpr Duration kMaxBorderReplyAge = 3s;
/// Summaries are 5 s apart. A count, unlike an age, does not grow while the agent is paused.
constexpr int kMinBorderlessCount = 3;

proto::VmUsage to_vm_usage(const nat::VmStatus& vm, MonotonicTime current_time) {
  proto::VmUsage usage;
  usage.set_vm_id(vm.config.id.get_value());
  usage.set_live_flows(vm.live_flow_count);
  usage.set_held_tuples(vm.held_tuple_count);
  usage.set_created_flows(vm.created_flows);
  usage.set_idle_expired_flows(vm.idle_expired_flows);
  usage.set_spoofed_packets(vm.spoofed_packets);
  usage.set_outbound_packets(vm.outbound_packets);
  usage.set_outbound_bytes(vm.outbound_bytes);
  usage.set_inbound_packets(vm.inbound_packets);
  usage.set_inbound_bytes(vm.inbound_bytes);
  for (std::size_t index = 0; index < vm.refusals.values.size(); ++index) {
    if (vm.refusals.values[index] != 0) {
      const std::string reason(to_string(static_cast<nat::RefusalReason>(index)));
      (*usage.mutable_refusals())[reason] = vm.refusals.values[index];
    }
  }
  for (const auto& [reason, drops] : vm.drops) {
    proto::DropRecord& record = (*usage.mutable_drops())[std::string(reason)];
    record.set_count(drops.count);
    record.set_last_age_ms(to_milliseconds(std::max(current_time - drops.last_time, Duration{})));
  }
  if (!usage.refusals().empty()) {
    usage.set_last_refusal_reason(std::string(to_string(vm.last_refusal_reason)));
    usage.set_last_refusal_age_ms(to_milliseconds(current_time - vm.last_refusal_time));
    usage.set_last_refused_address(vm.last_refused_destination.address.get_value());
    usage.set_last_refused_port(vm.last_refused_destination.port);
  }
  return usage;
}

bool reaches_forwarding_border(const BorderMonitor& borders, MonotonicTime current_time) {
  const std::optional<MonotonicTime> reply_time = borders.get_last_reply_time();
  return borders.count_forwarding_borders() != 0 && reply_time &&
         current_time - *reply_time < kMaxBorderReplyAge;
}

bool has_only_id(const proto::VmUsage& usage) {
  proto::VmUsage empty_usage;
  empty_usage.set_vm_id(usage.vm_id());
  return usage.ByteSizeLong() == empty_usage.ByteSizeLong();
}

}  // namespace

std::vector<proto::VmUsage> list_vm_usage(const HostComponents& host, MonotonicTime current_time) {
  std::vector<proto::VmUsage> usages;
  for (const auto& [vm_id, attachment] : host.vms.get_attachments()) {
    if (!attachment.error.empty()) {
      usages.emplace_back().set_vm_id(vm_id.get_value());
      usages.back().set_attachment_error(attachment.error);
    }
  }
  std::vector<nat::VmStatus> vms = host.translator.list_vms();
  std::ranges::sort(vms, std::greater(), [](const nat::VmStatus& vm) {
    return std::pair(vm.refusals.get_total(), vm.live_flow_count + vm.held_tuple_count);
  });
  for (const nat::VmStatus& vm : vms) {
    usages.push_back(to_vm_usage(vm, current_time));
    for (const auto& [reason, time] : host.refusal_times.find_times(vm)) {
      if (reason != vm.last_refusal_reason) {
        (*usages.back().mutable_earlier_refusal_ms())[std::string(to_string(reason))] =
            to_milliseconds(std::max(vm.last_refusal_time - time, Duration{}));
      }
    }
    if (const std::optional<MonotonicTime> time =
            std::max(host.refusal_times.find_spoofed_time(vm, current_time),
                     host.devices.find_undeclared_request_time(vm.config.id))) {
      usages.back().set_last_spoofed_age_ms(
          to_milliseconds(std::max(current_time - *time, Duration{})));
    }
    usages.back().set_attachment_error(host.devices.get_device_error(vm.config.id));
  }
  host.devices.add_queue_drops(usages, current_time);
  return usages;
}

bool UsageReporter::record_removed_vms(const HostComponents& host, const proto::HostConfig& config,
                                       MonotonicTime current_time) {
  std::set<VmId> declared_ids;
  for (const HostVm& host_vm : list_host_vms(config)) {
    declared_ids.emplace(host_vm.vm->attachment_id());
    removed_vms_.erase(VmId(host_vm.vm->attachment_id()));
  }
  const std::size_t previous_count = removed_vms_.size();
  for (nat::VmStatus& status : host.translator.list_vms()) {
    if (const VmId vm_id = status.config.id; !declared_ids.contains(vm_id)) {
      status.live_flow_count = status.held_tuple_count = 0;
      removed_vms_[vm_id] = {std::move(status), current_time + kFinalCounterRetention};
    }
  }
  const bool has_removed_vm = removed_vms_.size() != previous_count;
  while (removed_vms_.size() > kMaxRemovedVmCount) {
    removed_vms_.erase(std::ranges::min_element(
        removed_vms_, {}, [](const auto& entry) { return entry.second.expiry_time; }));
  }
  return has_removed_vm;
}

proto::HostUsage UsageReporter::summarize_usage(const HostComponents& host,
                                                MonotonicTime current_time) {
  std::erase_if(removed_vms_,
                [&](const auto& entry) { return current_time >= entry.second.expiry_time; });
  std::vector<proto::VmUsage> usages = list_vm_usage(host, current_time);
  for (const auto& [vm_id, vm] : removed_vms_) {
    usages.push_back(to_vm_usage(vm.status, current_time));
  }
  std::erase_if(usages, has_only_id);
  proto::HostUsage host_usage;
  for (const nat::VmStatus& vm : host.translator.list_vms()) {
    refusal_summary_.record_refusals(vm.config.gateway_id, host.refusal_times.find_times(vm));
  }
  refusal_summary_.add_summary(current_time, host_usage);
  std::size_t encoded_size =
      kFieldOverhead + OverloadSummary::kMaxEncodedSize + host_usage.ByteSizeLong();
  for (proto::VmUsage& usage : usages) {
    encoded_size += usage.ByteSizeLong() + kFieldOverhead;
    if (encoded_size > kMaxStatisticsBytes) {
      break;
    }
    *host_usage.add_vms() = std::move(usage);
  }
  host_usage.set_is_complete(encoded_size <= kMaxStatisticsBytes);
  host_usage.set_reaches_forwarding_border(reaches_forwarding_border(host.borders, current_time));
  update_borderless_count(host.borders);
  host_usage.set_lacks_border(borderless_count_ == kMinBorderlessCount);
  return host_usage;
}

bool UsageReporter::has_regained_border(const HostComponents& host) const {
  return borderless_count_ == kMinBorderlessCount &&
         host.borders.get_last_reply_time() != last_reply_time_;
}

void UsageReporter::update_borderless_count(const BorderMonitor& borders) {
  if (std::exchange(last_reply_time_, borders.get_last_reply_time()) !=
      borders.get_last_reply_time()) {
    borderless_count_ = 0;
  }
  borderless_count_ = borders.count_forwarding_borders() == 0
                          ? std::min(borderless_count_ + 1, kMinBorderlessCount)
                          : 0;
}

}  // namespace blocknat::agent
