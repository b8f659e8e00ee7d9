// The methods of Migrator that keep a VM frozen while the guest of its flows is absent (P1).

#include "agent/migration/migrator.h"
#include "agent/nat/vm.h"
#include "state/features.h"

namespace blocknat::migration {

std::uint64_t Migrator::get_flow_owner(VmId vm_id) const {
  if (is_copying(vm_id)) {
    return arrivals_.at(vm_id).get_state().guest_address();
  }
  const auto entry = vms_.find(vm_id);
  return entry != vms_.end() && entry->second.absence
             ? entry->second.absence->guest_address()
             : services_.vms.get_guest_status(vm_id).address;
}

void Migrator::start_absence(VmId vm_id, std::uint64_t guest_address, bool is_expected,
                             MonotonicTime deadline) {
  MovingVm& moving = vms_[vm_id];
  Absence& absence = moving.absence.emplace();
  absence.set_vm_id(vm_id.get_value());
  absence.set_guest_address(guest_address);
  absence.set_is_expected(is_expected);
  moving.absence_deadline = deadline;
}

void Migrator::prepare_view(MonotonicTime current_time) {
  // Until then, the resets for the servers of flows that were not transferred would be withheld.
  end_departures(list_move_ids(), current_time);
  bool has_new_absence = false;
  for (const VmId vm_id : services_.vms.list_closing_ports(services_.view.get_config())) {
    nat::Vm* const vm = services_.translator.find_vm(vm_id);
    if (vm == nullptr || vms_[vm_id].absence || is_copying(vm_id)) {
      continue;
    }
    // A cancelled move may be resumed, and its guest then returns to this attachment.
    start_absence(vm_id, get_flow_owner(vm_id), /*is_expected=*/true,
                  current_time + kMigrationGracePeriod);
    vm->set_mode(compute_mode(vm_id, vms_[vm_id]));
    has_new_absence = true;
  }
  if (has_new_absence) {
    services_.host.save_checkpoint();
  }
}

void Migrator::handle_guest_loss(VmId vm_id, MonotonicTime current_time) {
  if (const auto entry = vms_.find(vm_id); entry != vms_.end()) {
    entry->second.queue.discard_outbound_packets();
    entry->second.has_packet = false;
    // That guest did not own the flows.
    if (entry->second.absence || is_copying(vm_id)) {
      return;
    }
  }
  const nat::Vm* vm = services_.translator.find_vm(vm_id);
  const proto::Vm* declared = services_.vms.find_declaration(vm_id);
  if (vm == nullptr || declared == nullptr ||
      !has_feature(services_.view.get_enabled_features(), Feature::Migration) ||
      (!vm->is_frozen() && vm->get_tables().get_state().live_count <= 0)) {
    services_.vms.reset_vm(vm_id, current_time);
    return;
  }
  const Arrival* arrival = find_arrival(vm_id);
  const bool expects_move = declared->allows_migration() || declared->has_announced_destination() ||
                            (arrival != nullptr && !arrival->is_declared());
  start_absence(vm_id, get_flow_owner(vm_id), /*is_expected=*/false,
                current_time + (expects_move ? kMigrationGracePeriod : kLossGracePeriod));
  services_.host.save_checkpoint();
  update_vms(current_time);
}

void Migrator::await_arrived_guests(MonotonicTime current_time) {
  for (auto& [move_id, arrival] : arrivals_) {
    if (arrival.take_copy_end()) {
      start_absence(move_id, arrival.get_state().guest_address(), /*is_expected=*/true,
                    current_time + kMigrationGracePeriod);
    }
  }
}

void Migrator::check_guest(VmId vm_id, MovingVm& moving, MonotonicTime current_time) {
  const agent::GuestStatus guest = services_.vms.get_guest_status(vm_id);
  if (Arrival* const arrival = find_arrival(vm_id)) {
    const bool is_running =
        guest.is_present &&
        (guest.address != agent::GuestStatus::kStandInAddress || moving.has_packet);
    arrival->set_local_guest(is_running ? guest.address : 0, current_time);
  }
  if (!moving.absence || is_copying(vm_id) || find_sealing_departure(vm_id) != nullptr ||
      !services_.vms.has_port(vm_id)) {
    return;
  }
  const Absence& absence = *moving.absence;
  const bool is_same_guest =
      absence.is_expected() && guest.is_present && guest.address == absence.guest_address();
  if (!is_same_guest) {
    if (!guest.is_present && (absence.is_expected() || !moving.has_packet) &&
        absence.guest_address() != 0 && current_time < moving.absence_deadline) {
      vm_deadline_ = std::min(vm_deadline_, moving.absence_deadline);
      return;
    }
    if (absence.is_expected() && absence.guest_address() != 0) {
      services_.host.log_event(
          fmt::format("vm={} loses the flows that have moved: {}",
                      services_.vms.find_declaration(vm_id)->name(),
                      guest.is_present ? "its guest has another MAC address than on the source"
                                       : "its guest has not appeared"));
    }
    services_.vms.reset_vm_of_guest(vm_id, absence.guest_address(), current_time);
  }
  moving.absence.reset();
  services_.host.save_checkpoint();
}

nat::VmMode Migrator::compute_mode(VmId vm_id, const MovingVm& moving) {
  if (find_sealing_departure(vm_id) != nullptr) {
    return nat::VmMode::Sealed;
  }
  if (moving.absence) {
    return nat::VmMode::Frozen;
  }
  const Arrival* arrival = find_arrival(vm_id);
  return arrival != nullptr ? arrival->get_vm_mode() : nat::VmMode::Normal;
}

void Migrator::update_vms(MonotonicTime current_time) {
  vm_deadline_ = kNoDeadline;
  await_arrived_guests(current_time);
  for (auto entry = vms_.begin(); entry != vms_.end();) {
    auto& [vm_id, moving] = *entry;
    nat::Vm* const vm = services_.translator.find_vm(vm_id);
    if (vm == nullptr || !vm->has_guest()) {
      entry = vms_.erase(entry);
      continue;
    }
    check_guest(vm_id, moving, current_time);
    const bool is_seeking_guest =
        services_.vms.has_port(vm_id) &&
        (is_copying(vm_id) || (moving.absence && moving.absence->is_expected()));
    if (std::exchange(moving.is_seeking_guest, is_seeking_guest) != is_seeking_guest) {
      services_.vms.set_seeking_guest(vm_id, is_seeking_guest);
    }
    vm->set_mode(compute_mode(vm_id, moving));
    replay_packets(*vm, moving.queue, current_time);
    const bool is_finished = vm->get_mode() == nat::VmMode::Normal &&
                             moving.queue.get_size() == 0 && find_arrival(vm_id) == nullptr;
    entry = is_finished ? vms_.erase(entry) : std::next(entry);
  }
}

}  // namespace blocknat::migration
