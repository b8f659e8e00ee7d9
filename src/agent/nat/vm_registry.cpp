#include "agent/nat/vm_registry.h"

#include <algorithm>

#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

/// After this much work, in the unit of Vm::handle_timeout, packets get their turn.
constexpr std::uint32_t kMaxCostPerTimeout = 512;

}  // namespace

VmRegistry::VmRegistry(HostServices& host, LeaseTable& leases)
    : host_(host), leases_(leases), vms_(1, host.store.get_memory()) {
  for (const VmIndex vm_index : host.store.list_vms()) {
    Vm& vm = insert_vm(vm_index, *host.store.find_state(vm_index));
    vms_by_id_[vm.get_id()] = &vm;
  }
}

VmRegistry::~VmRegistry() {
  visit_all_vms([this](Vm& vm) { vms_.get_allocator().delete_object(&vm); });
}

Result<Vm*> VmRegistry::create_vm(VmId vm_id) {
  const auto free_index = std::find(vms_.begin() + 1, vms_.end(), nullptr) - vms_.begin();
  flow::VmState* const state =
      free_index < UINT16_MAX ? host_.store.find_state(static_cast<VmIndex>(free_index)) : nullptr;
  if (state == nullptr) {
    return make_error("the host has its limit of {} VMs, counting removed ones with held ports",
                      free_index - 1);
  }
  return vms_by_id_[vm_id] = &insert_vm(static_cast<VmIndex>(free_index), *state);
}

void VmRegistry::handle_timeout() {
  std::uint32_t cost = 0;
  const std::size_t first_index = next_vm_index_;
  for (std::size_t offset = 0; offset < vms_.size(); ++offset) {
    const std::size_t index = (first_index + offset) % vms_.size();
    Vm* const vm = vms_[index];
    if (vm == nullptr) {
      continue;
    }
    if (vm->get_next_deadline() <= host_.current_time && cost < kMaxCostPerTimeout) {
      next_vm_index_ = index + 1;
      cost += vm->handle_timeout();
      if (vm->is_finished()) {
        destroy_vm(*vm);
        continue;
      }
    }
    host_.request_timeout(vm->get_next_deadline());
  }
  if (host_.are_flow_limits_stale) {
    update_flow_limits();
  }
}

Vm* VmRegistry::find_vm(VmId vm_id) const {
  const auto entry = vms_by_id_.find(vm_id);
  return entry != vms_by_id_.end() ? entry->second : nullptr;
}

Vm& VmRegistry::insert_vm(VmIndex vm_index, flow::VmState& state) {
  vms_.resize(std::max<std::size_t>(vms_.size(), vm_index + 1));
  return *(vms_[vm_index] = vms_.get_allocator().new_object<Vm>(host_, leases_, vm_index, state));
}

void VmRegistry::destroy_vm(Vm& vm) {
  if (destruction_handler_) {
    destruction_handler_();
  }
  vm.add_counters(host_.counters);
  host_.counters.live_flow_count = host_.counters.held_tuple_count = 0;
  leases_.remove_owner(vm);
  vm.destroy_tables();
  if (find_vm(vm.get_id()) == &vm) {
    vms_by_id_.erase(vm.get_id());
  }
  vms_[vm.get_index()] = nullptr;
  vms_.get_allocator().delete_object(&vm);
}

void VmRegistry::update_flow_limits() {
  for (const auto& [vm_id, vm] : vms_by_id_) {
    vm->update_live_count();
  }
  for (const auto& [vm_id, vm] : vms_by_id_) {
    vm->update_flow_limit();
  }
  host_.are_flow_limits_stale = false;
}

}  // namespace blocknat::nat
