#pragma once

#include <future>
#include <map>

#include "agent/nat/table_store.h"
#include "io/region_store.h"

namespace blocknat::fastpath {

/// Keeps each flow table in a region. Other threads create and free them, since a large one takes
/// many milliseconds.
class RegionTableStore : public nat::TableStore {
 public:
  /// `regions` outlives this object.
  explicit RegionTableStore(RegionStore& regions) : regions_(regions) {}
  ~RegionTableStore() override { RegionTableStore::wait_for_tables(); }

  std::vector<nat::VmIndex> list_vms() override;
  flow::VmState* find_state(nat::VmIndex vm_index) override;
  Result<flow::Bucket*> create_table(nat::VmIndex vm_index, std::uint32_t table,
                                     std::uint32_t bucket_count) override;
  void wait_for_tables() override;
  flow::Bucket* find_table(nat::VmIndex vm_index, std::uint32_t table) override;
  void destroy_table(nat::VmIndex vm_index, std::uint32_t table) override;
  /// Frees the tables that nobody has asked for.
  void finish_recovery() override;
  bool is_shared() const override { return false; }

 protected:
  /// Makes the region the table with `key` for kernel programs, or removes that if it is null. It
  /// is called on another thread, and may block.
  virtual Status publish_table(std::uint32_t /*key*/, const Region* /*region*/) { return {}; }

 private:
  struct Table {
    std::optional<Region> region;
    bool is_being_created = false;
    /// The last change of the table, which has waited for the earlier ones.
    std::shared_future<Result<Region>> change;
  };

  /// Replaces the table with one of `bucket_count` buckets, or with none if that is 0.
  void start_change(std::uint32_t key, std::uint32_t bucket_count);
  Result<Region> replace_region(std::uint32_t key, std::uint32_t bucket_count);

  RegionStore& regions_;
  /// Keyed by twice the VM's index plus the table's number.
  std::map<std::uint32_t, Table> tables_;
  std::map<std::uint32_t, Region> state_chunks_;
};

}  // namespace blocknat::fastpath
