#pragma once

#include <functional>
#include <map>
#include <memory_resource>
#include <vector>

#include "agent/nat/lease_table.h"

namespace blocknat::nat {

/// The VMs of one host, from their creation until their holds have ended. It shares the host's
/// time and its limit on flows among them.
class VmRegistry {
 public:
  /// Adopts the VMs that an earlier agent has left in the table store.
  VmRegistry(HostServices& host, LeaseTable& leases);
  VmRegistry(const VmRegistry&) = delete;
  VmRegistry& operator=(const VmRegistry&) = delete;
  ~VmRegistry();

  /// Returns a VM without a guest, which replaces any other under `vm_id`. Fails if the store is
  /// full.
  Result<Vm*> create_vm(VmId vm_id);
  /// Runs the maintenance of a bounded number of VMs, and destroys those that are finished.
  void handle_timeout();
  /// `handler` runs before a VM's state is erased.
  void set_destruction_handler(std::function<void()> handler) {
    destruction_handler_ = std::move(handler);
  }

  Vm* find_vm(VmId vm_id) const;
  Vm* find_vm(VmIndex vm_index) const { return vm_index < vms_.size() ? vms_[vm_index] : nullptr; }
  void prefetch_members() const { __builtin_prefetch(&vms_); }
  void prefetch_vm(VmIndex vm_index) const {
    if (vm_index < vms_.size()) {
      __builtin_prefetch(static_cast<const void*>(&vms_[vm_index]));
    }
  }
  /// Returns the newest VM of each ID.
  const std::map<VmId, Vm*>& get_current_vms() const { return vms_by_id_; }
  /// Also visits those that another VM has replaced.
  void visit_all_vms(const auto& visit) const {
    for (Vm* const vm : vms_) {
      if (vm != nullptr) {
        visit(*vm);
      }
    }
  }

 private:
  Vm& insert_vm(VmIndex vm_index, flow::VmState& state);
  void destroy_vm(Vm& vm);
  void update_flow_limits();

  HostServices& host_;
  LeaseTable& leases_;
  /// By VmIndex. The VMs are owned, and in the same memory as the vector.
  std::pmr::vector<Vm*> vms_;
  std::map<VmId, Vm*> vms_by_id_;
  std::function<void()> destruction_handler_;
  /// Where handle_timeout continues.
  std::size_t next_vm_index_ = 0;
};

}  // namespace blocknat::nat
