#pragma once

#include <map>
#include <optional>
#include <set>

#include "history/segment.h"
#include "protocol/history.pb.h"
#include "state/lease_map.h"
#include "state/resources/resource_set.h"

namespace blocknat::history {

/// A fencing lease can still send through a border that has not applied the fence.
constexpr bool can_send(BlockState state) {
  return state == BlockState::Leased || state == BlockState::Fencing;
}

struct PortLease {
  BlockKey key;
  std::uint32_t block_size = 0;
  LeaseId lease_id;
  HostId host_id;
  GatewayId gateway_id;
  LeaseOwners owners;
};

/// Returns the VM that owns `port` of the lease, which is invalid for an unused slice. Returns
/// nothing for a block that a 0.1.0 agent shared.
std::optional<VmId> find_port_owner(const PortLease& lease, std::uint16_t port);

/// Returns the declared VMs that may use `port` of the lease: its owner, or in a shared block, the
/// gateway's VMs on the host.
std::vector<const proto::Vm*> list_lease_vms(const ResourceSet& resources, const PortLease& lease,
                                             std::uint16_t port);

/// The part of the cluster's state that concerns one public port, or all of an address: their
/// leases, and the declared resources without the VMs of hosts outside `hosts`.
class PortTracker {
 public:
  PortTracker(Endpoint endpoint, std::set<HostId> hosts)
      : address_(endpoint.address),
        first_port_(endpoint.port),
        last_port_(endpoint.port),
        hosts_(std::move(hosts)) {}
  explicit PortTracker(Ipv4Address address) : address_(address) {}

  Status load_snapshot(const Frame& frame);
  void apply_record(const proto::HistoryRecord& record);

  /// Returns the lease of the first port, or null.
  const PortLease* get_lease() const { return find_lease(first_port_); }
  const PortLease* find_lease(std::uint16_t port) const;
  /// Returns the first ports of the blocks whose lease or gateway has changed
  /// since the last call.
  std::set<std::uint16_t> take_changed_blocks() { return std::exchange(changed_blocks_, {}); }
  /// A RevokeAll has not fenced a port yet, so a holder of the lost history may still use it.
  bool is_holder_unknown() const { return !unknown_blocks_.empty(); }
  std::uint16_t get_port() const { return first_port_; }
  const ResourceSet& get_resources() const { return resources_; }

 private:
  bool overlaps_ports(std::uint32_t first_port, std::uint32_t port_count) const {
    return first_port <= last_port_ && first_port_ < first_port + port_count;
  }
  void update_lease(const PortLease& lease);
  void apply_change(const proto::ResourceChange& change);

  Ipv4Address address_;
  std::uint16_t first_port_ = 0;
  std::uint16_t last_port_ = UINT16_MAX;
  std::set<HostId> hosts_;
  /// These three are by the blocks' first ports.
  std::map<std::uint16_t, PortLease> leases_;
  std::set<std::uint16_t> changed_blocks_;
  /// The values are the blocks' sizes.
  std::map<std::uint16_t, std::uint32_t> unknown_blocks_;
  ResourceSet resources_;
};

}  // namespace blocknat::history
