#pragma once

#include <map>
#include <memory_resource>
#include <vector>

#include "agent/nat/table_store.h"
#include "base/huge_page_arena.h"

namespace blocknat::nat {

/// A store that lasts as long as this object, for simulations and tests.
class HeapTableStore : public TableStore {
 public:
  HeapTableStore() = default;
  /// `is_shared` permits other threads to run the flow code on the tables.
  explicit HeapTableStore(bool is_shared) : is_shared_(is_shared) {}

  std::vector<VmIndex> list_vms() override {
    std::vector<VmIndex> indexes;
    for (const auto& [index, vm] : vms_) {
      if (vm.state.vm_id != 0) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }
  flow::VmState* find_state(VmIndex vm_index) override { return &vms_[vm_index].state; }

  Result<flow::Bucket*> create_table(VmIndex vm_index, std::uint32_t table,
                                     std::uint32_t bucket_count) override {
    return (vms_[vm_index].tables[table] = Table(bucket_count, get_arena())).data();
  }
  flow::Bucket* find_table(VmIndex vm_index, std::uint32_t table) override {
    return vms_[vm_index].tables[table].data();
  }
  void destroy_table(VmIndex vm_index, std::uint32_t table) override {
    vms_[vm_index].tables[table] = Table(get_arena());
  }
  std::pmr::memory_resource* get_memory() const override { return get_arena(); }
  bool is_shared() const override { return is_shared_; }

 private:
  using Table = std::pmr::vector<flow::Bucket>;

  static std::pmr::memory_resource* get_arena() {
#if __has_feature(address_sanitizer)
    return std::pmr::new_delete_resource();
#else
    return &get_process_arena();
#endif
  }

  struct VmMemory {
    flow::VmState state{};
    Table tables[2] = {Table(get_arena()), Table(get_arena())};
  };

  bool is_shared_ = false;
  std::pmr::map<VmIndex, VmMemory> vms_{get_arena()};
};

}  // namespace blocknat::nat
