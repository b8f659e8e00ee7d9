#include "controller/allocation/floor_plan.h"

#include <algorithm>

#include "state/lease_owners.h"
#include "state/resources/block_layout.h"
#include "state/resources/source_rules.h"

namespace blocknat::controller {
namespace {

/// Returns the lowest slice count that needs at most half of the blocks, or else the highest one.
std::uint32_t select_slice_count(const VmDistribution& vms, std::uint32_t total_blocks,
                                 std::uint32_t max_slice_count) {
  std::uint32_t slice_count = 1;
  while (2 * slice_count <= std::min(max_slice_count, kMaxSliceCount) &&
         vms.count_sliced_blocks(slice_count) > total_blocks / 2) {
    slice_count *= 2;
  }
  return slice_count;
}

}  // namespace

std::uint32_t count_declared_blocks(const proto::Gateway& gateway) {
  return count_usable_addresses(gateway) * (kLeasedPortsPerAddress / gateway.block_size());
}

FloorPlan plan_floors(const proto::Gateway& gateway, const VmDistribution& vms) {
  const std::uint32_t total_blocks = count_declared_blocks(gateway);
  const std::uint32_t block_size = gateway.block_size();
  const std::uint32_t declared_ports = gateway.min_ports_per_vm();
  FloorPlan plan{.leases_per_vm = (declared_ports + block_size - 1) / block_size,
                 .slice_count = select_slice_count(vms, total_blocks,
                                                   block_size / std::max(declared_ports, 1U))};
  if (vms.count_sliced_blocks(plan.slice_count) * plan.leases_per_vm > total_blocks) {
    const std::uint64_t vm_count = vms.get_vm_count();
    plan.leases_per_vm = std::max<std::uint64_t>(1, total_blocks / 2 / vm_count);
    if (vm_count > total_blocks) {
      plan.slice_count = select_slice_count(vms, total_blocks, kMaxSliceCount);
    }
  }
  if (vms.count_sliced_blocks(plan.slice_count) > total_blocks) {
    plan.is_oversubscribed = true;
    plan.leases_per_vm = 0;
  }
  plan.ports_per_vm = std::min(declared_ports, plan.leases_per_vm * block_size / plan.slice_count);
  plan.block_count = vms.count_sliced_blocks(plan.slice_count) * plan.leases_per_vm;
  return plan;
}

}  // namespace blocknat::controller
