#pragma once

#include <array>
#include <map>
#include <vector>

#include "agent/nat/table_store.h"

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
    return (vms_[vm_index].tables.at(table) = std::vector<flow::Bucket>(bucket_count)).data();
  }
  flow::Bucket* find_table(VmIndex vm_index, std::uint32_t table) override {
    return vms_[vm_index].tables.at(table).data();
  }
  void destroy_table(VmIndex vm_index, std::uint32_t table) override {
    vms_[vm_index].tables.at(table) = std::vector<flow::Bucket>();
  }
  bool is_shared() const override { return is_shared_; }

 private:
  struct VmMemory {
    flow::VmState state{};
    std::array<std::vector<flow::Bucket>, 2> tables;
  };

  bool is_shared_ = false;
  std::map<VmIndex, VmMemory> vms_;
};

}  // namespace blocknat::nat
