#include "agent/migration/failed_arrivals.h"

#include "agent/nat/vm.h"

namespace blocknat::migration {
namespace {

/// Only a sweep turns a flow's evidence into a hold.
bool has_unswept_alias(const nat::Vm* vm) {
  return vm != nullptr && (vm->is_frozen() || vm->awaits_requested_sweep()) &&
         std::ranges::any_of(vm->get_ports().list_lease_ids(), nat::is_lease_alias);
}

}  // namespace

void FailedArrivals::set_move_ids(std::span<const std::uint64_t> move_ids) {
  auto previous_groups = std::exchange(unconfirmed_groups_, {});
  for (const std::uint64_t move_id : move_ids) {
    unconfirmed_groups_[VmId(move_id)] = std::move(previous_groups[VmId(move_id)]);
  }
}

void FailedArrivals::check_long_holds() {
  const nat::LongHoldTable& holds = services_.translator.get_long_holds();
  for (auto& [move_id, groups] : unconfirmed_groups_) {
    if (groups ? groups->empty() : has_unswept_alias(services_.translator.find_vm(move_id))) {
      continue;
    }
    if (!groups) {
      groups = holds.list_unconfirmed_groups();
    }
    std::erase_if(*groups, [&](Endpoint endpoint) {
      return !holds.has_unconfirmed_hold(endpoint, LongHold::kGroupSize);
    });
    if (groups->empty()) {
      services_.host.request_report();
    }
  }
}

std::vector<VmId> FailedArrivals::list_reported_moves() const {
  std::vector<VmId> move_ids;
  for (const auto& [move_id, groups] : unconfirmed_groups_) {
    if (groups && groups->empty()) {
      move_ids.push_back(move_id);
    }
  }
  return move_ids;
}

}  // namespace blocknat::migration
