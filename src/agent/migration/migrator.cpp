// The methods of Migrator that start, seal, end and save moves.

#include "agent/migration/migrator.h"

#include "agent/nat/vm.h"
#include "state/resources/move_table.h"

namespace blocknat::migration {

void Migrator::apply_view(bool is_registered, MonotonicTime current_time) {
  std::erase_if(sealed_lease_ids_,
                [&](LeaseId lease_id) { return !services_.view.get_leases().contains(lease_id); });
  const std::set<VmId> move_ids = is_registered ? list_move_ids() : std::set<VmId>();
  end_departures(move_ids, current_time);
  end_arrivals(move_ids, current_time);
  if (is_registered) {
    start_moves(current_time);
  }
  update_vms(current_time);
  const auto& failed_ids = services_.view.get_config().failed_move_ids();
  failed_arrivals_.set_move_ids(
      std::span(failed_ids.data(), is_registered ? failed_ids.size() : 0));
}

std::set<VmId> Migrator::list_move_ids() const {
  std::set<VmId> move_ids;
  for (const proto::HostMove& move : services_.view.get_config().moves()) {
    move_ids.insert(get_move_id(move.move()));
  }
  return move_ids;
}

void Migrator::end_departures(const std::set<VmId>& current_ids, MonotonicTime current_time) {
  bool has_ended_move = false;
  for (auto& [move_id, departure] : departures_) {
    if (departure.has_ended() || current_ids.contains(move_id)) {
      continue;
    }
    has_ended_move = true;
    departure.end_move(current_time);
    if (departure.is_sealed()) {
      index_relayed_leases();
      departure.end_relayed_flows();
      // The VM may still be declared here, and a seal is final.
      if (std::ranges::any_of(agent::list_host_vms(services_.view.get_config()),
                              [vm_id = departure.get_vm_id()](const agent::HostVm& host_vm) {
                                return VmId(host_vm.vm->attachment_id()) == vm_id;
                              })) {
        services_.vms.reset_vm(departure.get_vm_id(), current_time);
      }
      vms_.erase(departure.get_vm_id());
    }
  }
  if (has_ended_move) {
    services_.host.save_checkpoint();
  }
}

void Migrator::end_arrivals(const std::set<VmId>& current_ids, MonotonicTime current_time) {
  bool has_ended_move = false;
  for (auto& [move_id, arrival] : arrivals_) {
    if (!arrival.has_ended() && !current_ids.contains(move_id)) {
      has_ended_move = true;
      arrival.end_move(current_time);
    }
  }
  if (has_ended_move) {
    services_.host.save_checkpoint();
  }
}

void Migrator::start_moves(MonotonicTime current_time) {
  const proto::HostConfig& config = services_.view.get_config();
  for (const proto::HostMove& move : config.moves()) {
    const VmId move_id = get_move_id(move.move());
    if (const proto::Vm& source = move.move().source(); source.host_uid() == config.host().uid()) {
      Departure::State state;
      state.set_move_id(move_id.get_value());
      state.set_vm_id(source.attachment_id());
      departures_.try_emplace(move_id, services_, std::move(state), current_time)
          .first->second.update_move(
              move, find_sealing_departure(VmId(source.attachment_id())) != nullptr);
    } else {
      Arrival::State state;
      state.set_move_id(move_id.get_value());
      arrivals_.try_emplace(move_id, services_, std::move(state), current_time)
          .first->second.update_move(move, current_time);
      vms_[move_id].has_packet &= !move.move().is_cancelled();
    }
  }
}

void Migrator::handle_message(std::string_view sender, proto::MigrationMessage message,
                              MonotonicTime current_time) {
  const VmId move_id(message.move_id());
  const auto departure = departures_.find(move_id);
  Arrival* const arrival = find_arrival(move_id);
  if (message.has_slice() && arrival != nullptr && arrival->get_peer().name() == sender) {
    arrival->handle_slice(std::move(*message.mutable_slice()), current_time);
  } else if (message.has_status() && departure != departures_.end() &&
             !departure->second.has_ended() &&
             departure->second.get_state().peer().name() == sender) {
    departure->second.handle_status(message.status(), current_time);
  } else {
    ++services_.counters.rejected_messages;
  }
}

Arrival* Migrator::find_arrival(VmId vm_id) {
  const auto entry = arrivals_.find(vm_id);
  return entry != arrivals_.end() && !entry->second.has_ended() ? &entry->second : nullptr;
}

Departure* Migrator::find_sealing_departure(VmId vm_id) {
  for (auto& [move_id, departure] : departures_) {
    if (departure.get_vm_id() == vm_id && departure.is_sealed() && !departure.has_ended()) {
      return &departure;
    }
  }
  return nullptr;
}

bool Migrator::is_copying(VmId vm_id) const {
  const auto entry = arrivals_.find(vm_id);
  return entry != arrivals_.end() && entry->second.is_copying();
}

void Migrator::handle_timeout(MonotonicTime current_time) {
  if (!is_active()) [[likely]] {
    return;
  }
  services_.translator.advance_time(current_time);
  erase_expired_moves(current_time);
  for (auto& [move_id, arrival] : arrivals_) {
    arrival.handle_timeout(current_time);
  }
  update_vms(current_time);
  seal_vms(current_time);
  for (auto& [move_id, departure] : departures_) {
    departure.handle_timeout(current_time);
  }
}

void Migrator::erase_expired_moves(MonotonicTime current_time) {
  bool has_expired_relay = false;
  const auto erase_expired = [&](auto& moves) {
    for (auto entry = moves.begin(); entry != moves.end();) {
      const bool has_expired = entry->second.check_expiry(current_time);
      has_expired_relay |= has_expired && entry->second.get_state().has_end();
      entry = has_expired ? moves.erase(entry) : std::next(entry);
    }
  };
  erase_expired(departures_);
  erase_expired(arrivals_);
  if (has_expired_relay) {
    index_relayed_leases();
    services_.host.save_checkpoint();
  }
}

void Migrator::index_relayed_leases() {
  relayed_leases_.clear();
  for (const auto& [move_id, departure] : departures_) {
    for (const proto::SealedLease& lease : departure.get_state().leases()) {
      relayed_leases_[LeaseId(lease.lease_id())].push_back(
          {move_id, lease.first_port(), lease.port_count(), lease.is_shared()});
    }
  }
}

void Migrator::seal_vms(MonotonicTime current_time) {
  bool has_sealed_vm = false;
  for (auto& [move_id, departure] : departures_) {
    const VmId vm_id = departure.get_vm_id();
    if (departure.is_sealed() || departure.has_ended()) {
      continue;
    }
    departure.set_guest_address(get_flow_owner(vm_id));
    if (!departure.should_seal() || find_sealing_departure(vm_id) != nullptr) {
      continue;
    }
    // A host passes on only the blocks that the log has given it.
    if (Arrival* const arrival = find_arrival(vm_id);
        arrival != nullptr && arrival->is_in_transit()) {
      arrival->abandon_shared_blocks("the VM moves again");
      continue;
    }
    departure.seal_vm(current_time);
    for (const proto::SealedLease& lease : departure.get_state().leases()) {
      sealed_lease_ids_.emplace(lease.lease_id());
      services_.translator.get_leases().mark_sealed(LeaseId(lease.lease_id()));
    }
    vms_.try_emplace(vm_id);
    has_sealed_vm = true;
  }
  if (has_sealed_vm) {
    index_relayed_leases();
    services_.host.save_checkpoint();
    update_vms(current_time);
  }
}

MonotonicTime Migrator::get_next_deadline() const {
  MonotonicTime deadline = vm_deadline_;
  for (const auto& [move_id, departure] : departures_) {
    deadline = std::min(deadline, departure.get_next_deadline());
  }
  for (const auto& [move_id, arrival] : arrivals_) {
    deadline = std::min(deadline, arrival.get_next_deadline());
  }
  return deadline;
}

bool Migrator::has_request() const {
  return std::ranges::any_of(arrivals_,
                             [](const auto& entry) { return entry.second.has_request(); }) ||
         std::ranges::any_of(
             departures_,
             [](const auto& entry) { return entry.second.get_report_state().has_value(); }) ||
         !failed_arrivals_.list_reported_moves().empty();
}

void Migrator::fill_report(proto::AgentReport& report) const {
  for (proto::ReleasedLease& lease : *report.mutable_released_leases()) {
    lease.set_needs_revocation(sealed_lease_ids_.contains(LeaseId(lease.lease_id())));
  }
  for (const auto& [move_id, departure] : departures_) {
    if (const auto state = departure.get_report_state()) {
      proto::MoveReport& move = *report.add_moves();
      move.set_move_id(move_id.get_value());
      move.set_state(*state);
      move.set_source_generation(departure.get_source_generation());
    }
  }
  for (const auto& [move_id, arrival] : arrivals_) {
    arrival.fill_report(report);
  }
  for (const VmId move_id : failed_arrivals_.list_reported_moves()) {
    proto::MoveReport& move = *report.add_moves();
    move.set_move_id(move_id.get_value());
    move.set_state(proto::MoveReport::LONG_HOLDS_REPORTED);
  }
}

std::string Migrator::export_state() const {
  proto::MigrationCheckpoint state;
  for (const auto& [move_id, departure] : departures_) {
    if (departure.is_sealed()) {
      *state.add_departures() = departure.get_state();
    }
  }
  for (const auto& [move_id, arrival] : arrivals_) {
    if (!arrival.has_ended() || arrival.get_state().has_end()) {
      *state.add_arrivals() = arrival.get_state();
    }
    // await_arrived_guests is about to add it.
    if (arrival.has_copy_ended()) {
      Absence& absence = *state.add_absences();
      absence.set_vm_id(move_id.get_value());
      absence.set_guest_address(arrival.get_state().guest_address());
      absence.set_is_expected(true);
    }
  }
  for (const LeaseId lease_id : sealed_lease_ids_) {
    state.add_sealed_lease_ids(lease_id.get_value());
  }
  for (const auto& [vm_id, moving] : vms_) {
    if (moving.absence) {
      *state.add_absences() = *moving.absence;
    }
  }
  return state.SerializeAsString();
}

Status Migrator::import_state(const std::string& encoded_state, MonotonicTime current_time) {
  proto::MigrationCheckpoint state;
  if (!state.ParseFromString(encoded_state)) {
    return make_error("the checkpoint of the moves, of {} bytes, is malformed",
                      encoded_state.size());
  }
  const auto set_mode = [this](std::uint64_t vm_id, nat::VmMode mode) {
    vms_.try_emplace(VmId(vm_id));
    if (nat::Vm* const vm = services_.translator.find_vm(VmId(vm_id))) {
      vm->set_mode(mode);
    }
  };
  for (const Absence& absence : state.absences()) {
    start_absence(VmId(absence.vm_id()), absence.guest_address(), absence.is_expected(),
                  current_time + kMigrationGracePeriod);
    set_mode(absence.vm_id(), nat::VmMode::Frozen);
  }
  for (const Arrival::State& arrival : state.arrivals()) {
    inherited_arrivals_.push_back(arrival);
    if (arrival.phase() <= Arrival::State::BORROWING) {
      set_mode(arrival.move_id(), nat::VmMode::Frozen);
    }
  }
  for (const Departure::State& saved : state.departures()) {
    Departure& departure =
        departures_.try_emplace(VmId(saved.move_id()), services_, saved, current_time)
            .first->second;
    departure.resume_seal(current_time);
    if (!departure.has_ended()) {
      set_mode(saved.vm_id(), nat::VmMode::Sealed);
    }
  }
  index_relayed_leases();
  for (const std::uint64_t lease_id : state.sealed_lease_ids()) {
    sealed_lease_ids_.emplace(lease_id);
  }
  return {};
}

void Migrator::resume_arrivals(MonotonicTime current_time) {
  for (const Arrival::State& state : std::exchange(inherited_arrivals_, {})) {
    arrivals_.try_emplace(VmId(state.move_id()), services_, state, current_time);
  }
}

void Migrator::resume_leases() {
  for (auto& [move_id, arrival] : arrivals_) {
    arrival.resume_transfer();
  }
  for (const LeaseId lease_id : sealed_lease_ids_) {
    services_.translator.get_leases().mark_sealed(lease_id);
  }
}

}  // namespace blocknat::migration
