#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>
#include <span>
#include <vector>

#include "agent/flow/vm_limits.h"
#include "agent/nat/config.h"
#include "base/result.h"

namespace blocknat::nat {

/// The memory of one host's flows, which outlives a Translator. Only wait_for_tables may block.
class TableStore {
 public:
  virtual ~TableStore() = default;

  /// Returns the VMs whose VmState has a `vm_id`.
  virtual std::vector<VmIndex> list_vms() = 0;
  /// Returns memory that was zeroed at first and stays valid, or null if `vm_index` exceeds the
  /// store's capacity.
  virtual flow::VmState* find_state(VmIndex vm_index) = 0;
  /// The same for a `vm_index` within the capacity. Only a store that kernel programs share needs
  /// to keep the limits for a successor.
  virtual flow::VmLimits& get_limits(VmIndex vm_index) { return private_limits_[vm_index]; }

  /// Starts to create a zeroed table numbered `table` (0 or 1). Returns null until kernel programs
  /// can reach it, so the caller repeats the call with the same arguments.
  virtual Result<flow::Bucket*> create_table(VmIndex vm_index, std::uint32_t table,
                                             std::uint32_t bucket_count) = 0;
  /// Blocks until every create_table in progress can return its result.
  virtual void wait_for_tables() {}
  /// Returns a table that create_table has returned, possibly to an earlier process, or null.
  virtual flow::Bucket* find_table(VmIndex vm_index, std::uint32_t table) = 0;
  /// Frees the table if it exists, or cancels its creation. Its number may be reused at once.
  virtual void destroy_table(VmIndex vm_index, std::uint32_t table) = 0;

  /// Returns the memory for the Translator's own objects that packets use.
  virtual std::pmr::memory_resource* get_memory() const { return std::pmr::new_delete_resource(); }
  /// Returns false if nobody but the Translator uses the memory, which makes it faster.
  virtual bool is_shared() const { return true; }
  /// Tells kernel programs in which VMs' tables to search for the lease's inbound packets. An empty
  /// list forgets the lease.
  virtual void set_lease_owners(LeaseId /*lease_id*/, std::span<const VmIndex> /*owners*/) {}
  /// Forgets the leases of an earlier process that set_lease_owners has not named since.
  virtual void finish_recovery() {}

 private:
  std::map<VmIndex, flow::VmLimits> private_limits_;
};

}  // namespace blocknat::nat
