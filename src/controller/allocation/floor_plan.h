#pragma once

#include <cstdint>

#include "controller/interface/vm_distribution.h"
#include "protocol/resources.pb.h"

namespace blocknat::controller {

/// The floor in force in one gateway.
struct FloorPlan {
  /// Returns whether each VM and each host has the same floor under both plans.
  bool has_same_floors(const FloorPlan& other) const {
    return ports_per_vm == other.ports_per_vm && leases_per_vm == other.leases_per_vm &&
           slice_count == other.slice_count && is_oversubscribed == other.is_oversubscribed;
  }

  /// At most the gateway's `min_ports_per_vm`.
  std::uint32_t ports_per_vm = 0;
  std::uint32_t leases_per_vm = 0;
  /// Up to this many VMs of one host share a floor lease, each with its own slice.
  std::uint32_t slice_count = 1;
  /// The blocks do not suffice for one slice per VM, so nothing is reserved.
  bool is_oversubscribed = false;
  /// The blocks that the floors reserve.
  std::uint64_t block_count = 0;
};

/// Returns the blocks of the gateway's declared addresses that are not draining.
std::uint32_t count_declared_blocks(const proto::Gateway& gateway);

/// Keeps the declared floor if it fits the gateway's addresses, and otherwise lowers it. Where
/// there is a choice, half of the pool remains for growth.
FloorPlan plan_floors(const proto::Gateway& gateway, const VmDistribution& vms);

}  // namespace blocknat::controller
