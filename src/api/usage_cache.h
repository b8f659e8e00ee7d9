#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "controller/interface/control_plane.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {

/// Returns whether the VM had a connection refused within the last minute.
bool has_recent_refusal(const proto::VmUsage& usage);

std::uint64_t count_refusals(const proto::VmUsage& usage);

/// Orders VMs by their refusals, with those that have a recent one above all others.
std::uint64_t rank_refusals(const proto::VmUsage& usage);

/// Returns the VM's live flows plus held tuples.
std::uint64_t count_ports(const proto::VmUsage& usage);

/// A counter of VmUsage that is also summed per gateway.
struct TrafficCounter {
  const char* name;
  const char* description;
  std::uint64_t (proto::VmUsage::*get_value)() const;
};

inline constexpr std::array<TrafficCounter, 5> kTrafficCounters{{
    {"created_flows", "Connections opened", &proto::VmUsage::created_flows},
    {"outbound_bytes", "IP bytes sent", &proto::VmUsage::outbound_bytes},
    {"inbound_bytes", "IP bytes received", &proto::VmUsage::inbound_bytes},
    {"outbound_packets", "Packets sent", &proto::VmUsage::outbound_packets},
    {"inbound_packets", "Packets received", &proto::VmUsage::inbound_packets},
}};

/// The values of kTrafficCounters.
using TrafficTotals = std::array<std::uint64_t, kTrafficCounters.size()>;

/// The per-VM counters that agents report every few seconds, decoded on demand.
class UsageCache {
 public:
  /// Totals by reason name.
  using RefusalTotals = std::map<std::string, std::uint64_t>;

  explicit UsageCache(controller::ControlPlane& control_plane) : control_plane_(control_plane) {}

  /// Returns zeros if the VM's own host has not reported it. The reference is valid until a call
  /// with a later `current_time`.
  const proto::VmUsage& get_vm_usage(const proto::Vm& vm, MonotonicTime current_time);

  /// Returns whether the host was disconnected at the last get_vm_usage of one of its VMs.
  bool is_host_stale(std::uint32_t host_uid) { return hosts_[host_uid].is_stale; }

  /// Returns the refusals seen by get_vm_usage. They do not decrease when a VM is deleted.
  const RefusalTotals& get_gateway_refusals(std::uint32_t gateway_uid) {
    return refusals_by_gateway_[gateway_uid];
  }

  /// Returns the traffic seen by get_vm_usage. It does not decrease when a VM is deleted.
  const TrafficTotals& get_gateway_traffic(std::uint32_t gateway_uid) {
    return traffic_by_gateway_[gateway_uid];
  }

 private:
  struct HostEntry {
    MonotonicTime refresh_time = MonotonicTime::min();
    std::uint64_t statistics_hash = 0;
    bool is_stale = false;
    std::unordered_map<std::uint64_t, proto::VmUsage> vms;
    /// The last values of each VM, also of one that the last report had no space for.
    std::unordered_map<std::uint64_t, TrafficTotals> vm_traffic;
  };

  void refresh_host(std::uint32_t host_uid, HostEntry& host, Duration elapsed);
  void add_refusals(std::uint32_t gateway_uid, const proto::VmUsage& previous,
                    const proto::VmUsage& current);
  /// Returns the VM's new values.
  TrafficTotals add_traffic(const HostEntry& host, const proto::Vm& vm,
                            const proto::VmUsage& current);
  void erase_deleted_resources();

  controller::ControlPlane& control_plane_;
  std::unordered_map<std::uint32_t, HostEntry> hosts_;
  std::unordered_map<std::uint32_t, RefusalTotals> refusals_by_gateway_;
  std::unordered_map<std::uint32_t, TrafficTotals> traffic_by_gateway_;
  MonotonicTime cleanup_time_;
};

}  // namespace blocknat::api
