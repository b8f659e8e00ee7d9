#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "controller/interface/control_plane.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {

/// Returns whether the VM had a connection refused within the last minute.
bool has_recent_refusal(const proto::VmUsage& usage);
bool has_recent_refusal(const proto::VmUsage& usage, const std::string& reason);

/// Returns whether the guest has used an undeclared source address within the last minute.
bool has_recent_spoofing(const proto::VmUsage& usage);

std::uint64_t count_refusals(const proto::VmUsage& usage);

/// Orders VMs by their refusals, with those that have a recent one above all others.
std::uint64_t rank_refusals(const proto::VmUsage& usage);

/// Returns the VM's live flows plus held tuples.
std::uint64_t count_ports(const proto::VmUsage& usage);

/// A counter of VmUsage that is also summed per gateway. Their order is that of UsageCounts.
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
class UsageCache final : public controller::StateObserver {
 public:
  /// Totals by reason name.
  using RefusalTotals = std::map<std::string, std::uint64_t>;

  /// Registers the cache as an observer of `control_plane`.
  explicit UsageCache(controller::ControlPlane& control_plane);

  /// Returns zeros if the VM's own host has not reported it. The reference is valid until a call
  /// with a later `current_time`.
  const proto::VmUsage& get_vm_usage(const proto::Vm& vm, MonotonicTime current_time);

  /// Returns whether the last result of get_vm_usage is old or unknown: the host is disconnected,
  /// has not reported yet, or had no space for the VM in its report.
  bool is_vm_stale(const proto::Vm& vm);

  /// Adds the host's last report to the gateways' totals.
  void count_host(std::uint32_t host_uid, MonotonicTime current_time);

  /// Returns the refusals in the decoded reports. They do not decrease when a VM is deleted.
  const RefusalTotals& get_gateway_refusals(std::uint32_t gateway_uid) {
    return refusals_by_gateway_[gateway_uid];
  }

  void handle_state_reloaded(const ClusterState& /*state*/) override {}
  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override;

 private:
  /// What the gateway's totals include of one VM that is or was on a host.
  struct CountedVm {
    std::uint32_t gateway_uid = 0;
    /// If false, the next counters are the baseline, because they may be arbitrarily old.
    bool has_baseline = false;
    RefusalTotals refusals;
    /// The cleanups since the VM was last declared or reported.
    int absent_count = 0;
  };

  struct HostEntry {
    MonotonicTime refresh_time = MonotonicTime::min();
    std::uint64_t statistics_hash = 0;
    bool is_connected = false;
    /// A VM that is missing from `vms` has no traffic.
    bool is_complete = false;
    /// Both by attachment ID.
    std::unordered_map<std::uint64_t, proto::VmUsage> vms;
    std::unordered_map<std::uint64_t, CountedVm> counted_vms;
  };

  HostEntry& get_refreshed_host(std::uint32_t host_uid, MonotonicTime current_time);
  void refresh_host(std::uint32_t host_uid, HostEntry& host, Duration elapsed);
  /// Counts the VMs that `previous` lists and `next` does not, since no refresh can do so later.
  void count_final_usage(HostId host_id, const std::string& previous, const std::string& next);
  void add_to_totals(CountedVm& vm, const proto::VmUsage& current);
  void erase_deleted_resources();

  controller::ControlPlane& control_plane_;
  std::unordered_map<std::uint32_t, HostEntry> hosts_;
  std::unordered_map<std::uint32_t, RefusalTotals> refusals_by_gateway_;
  MonotonicTime cleanup_time_;
  /// Until the first count_host, nobody reads the totals, and revealed entries may be old ones.
  bool is_counting_ = false;
};

}  // namespace blocknat::api
