#pragma once

#include "fastpath/agent/agent_map_set.h"
#include "fastpath/agent/region_table_store.h"

namespace blocknat::fastpath {

/// Keeps the flows in the maps of the agent's programs.
class KernelTableStore final : public RegionTableStore {
 public:
  /// `regions` is a PinnedRegions.
  KernelTableStore(RegionStore& regions, AgentMapSet maps);
  ~KernelTableStore() override { wait_for_tables(); }

  std::vector<nat::VmIndex> list_vms() override;
  flow::VmState* find_state(nat::VmIndex vm_index) override;
  flow::VmLimits& get_limits(nat::VmIndex vm_index) override {
    return maps_.vm_limits.get_elements<flow::VmLimits>()[vm_index];
  }
  void set_lease_owners(LeaseId lease_id, std::span<const nat::VmIndex> owners) override;
  void finish_recovery() override;
  bool is_shared() const override { return true; }

  /// Repeats the updates that have failed, and returns the number that fail again. Meanwhile the
  /// programs leave the replies of those leases to the daemon.
  std::size_t retry_updates();
  const AgentMapSet& get_maps() const { return maps_; }

 private:
  Status publish_table(std::uint32_t key, const Region* region) override;

  AgentMapSet maps_;
  std::set<std::uint64_t> inherited_lease_ids_;
  std::map<std::uint64_t, LeaseOwners> failed_updates_;
};

}  // namespace blocknat::fastpath
