#include "agent/migration/departure.h"

#include "agent/migration/flow_record.h"
#include "agent/migration/lease_alias.h"
#include "agent/nat/vm.h"
#include "state/long_hold_ledger.h"

namespace blocknat::migration {
namespace {

constexpr Duration kRetransmitTimeout = 200ms;
constexpr Duration kMinHeartbeatInterval = 50ms;
constexpr Duration kMinPassInterval = 50ms;
constexpr Duration kMaxPassInterval = 1s;
/// A packet from before the seal can be read this late: see AgentCore::kDiscardStallDuration.
constexpr Duration kMaxBacklogAge = 1s;
/// How long the packets of a guest that has returned are dropped. A reset would end its flows.
constexpr Duration kCancellationTimeout = 1s;

/// Returns the pause after a pass before the seal that has found `record_count` changes in
/// `period`. It leaves about half a slice of changes for the final pass.
Duration compute_pass_interval(std::size_t record_count, Duration period) {
  constexpr std::int64_t kTargetRecordCount = 512;
  return std::clamp(period * kTargetRecordCount / std::max<std::int64_t>(record_count, 1),
                    kMinPassInterval, kMaxPassInterval);
}

proto::SealedLease describe_lease(const nat::OwnedRange& range, const MigrationHost& host) {
  const nat::Lease& lease = *range.lease;
  proto::SealedLease sealed;
  sealed.set_lease_id(lease.config.id.get_value());
  sealed.set_address(lease.config.address.get_value());
  sealed.set_first_port(range.ports.first);
  sealed.set_port_count(range.ports.count);
  sealed.set_is_shared(lease.config.vm_ids.size() > 1);
  sealed.set_is_draining(!lease.is_active());
  sealed.set_probation_ms(to_milliseconds(lease.probation));
  if (lease.is_in_probation()) {
    const auto progress = host.find_probation_progress(lease.config.id);
    sealed.set_remaining_probation_ms(
        to_milliseconds(progress ? progress->remaining_duration + 1ms : lease.probation));
  }
  return sealed;
}

}  // namespace

Departure::Departure(Services& services, State state, MonotonicTime current_time)
    : services_(services),
      state_(std::move(state)),
      relayed_flows_(services.translator, get_vm_id()),
      export_time_(current_time),
      pass_end_time_(current_time),
      heartbeat_time_(current_time) {
  retention_.start_period(state_, current_time);
}

void Departure::update_move(const proto::HostMove& move, bool is_vm_sealed) {
  *state_.mutable_peer() = move.peer();
  is_declared_ = move.move().is_declared();
  is_switched_ = move.move().is_switched();
  is_transferred_ = move.move().transfer_sequence() != 0;
  source_generation_ = move.move().source().generation();
  if (std::exchange(is_cancelled_, move.move().is_cancelled())) {
    arrived_guest_address_ = 0;
  }
  is_blocked_ = !is_sealed_ && (is_cancelled_ || is_vm_sealed);
}

void Departure::set_guest_address(std::uint64_t address) {
  if (!is_sealed_) {
    state_.set_guest_address(address);
  }
}

bool Departure::should_seal() const {
  // A VM whose guest has not been heard has no flows that another guest could disturb.
  const bool has_guest_arrived =
      arrived_guest_address_ != 0 &&
      (arrived_guest_address_ == state_.guest_address() || state_.guest_address() == 0);
  return !is_sealed_ && !is_blocked_ && !has_ended() &&
         (is_declared_ || (has_guest_arrived && !has_shared_block()));
}

bool Departure::has_shared_block() const {
  const nat::Vm* vm = services_.translator.find_vm(get_vm_id());
  return vm != nullptr && std::ranges::any_of(vm->get_ports().get_ranges(), [](const auto& entry) {
           return entry.second.lease->config.vm_ids.size() > 1;
         });
}

void Departure::end_move(MonotonicTime current_time) {
  retention_.end_move(/*has_relay=*/is_sealed_, state_, services_, current_time);
  exporter_.reset();
  unacknowledged_slices_.clear();
  for (const proto::SealedLease& lease : state_.leases()) {
    if (!lease.is_shared()) {
      services_.host.withdraw_lease(LeaseId(lease.lease_id()), current_time);
    }
  }
  // The flows of a block that was not transferred have ended on both hosts.
  auto& leases = *state_.mutable_leases();
  leases.erase(
      std::remove_if(leases.begin(), leases.end(),
                     [&](const proto::SealedLease& lease) {
                       return services_.view.get_leases().contains(LeaseId(lease.lease_id()));
                     }),
      leases.end());
}

void Departure::handle_status(const proto::CopyStatus& status, MonotonicTime current_time) {
  is_heartbeat_due_ = true;
  arrived_guest_address_ = status.guest_address();
  if (std::exchange(receiver_id_, status.receiver_id()) != status.receiver_id() ||
      (status.is_complete() && is_sealed_)) {
    exporter_.reset();
    unacknowledged_slices_.clear();
    has_sent_final_slice_ = status.is_complete();
    export_time_ = current_time;
  }
  while (!unacknowledged_slices_.empty() && status.copy_id() == copy_id_ &&
         unacknowledged_slices_.front().slice().sequence() <= status.sequence()) {
    unacknowledged_slices_.pop_front();
    progress_time_ = current_time;
  }
  if (current_time - progress_time_ >= kRetransmitTimeout) {
    progress_time_ = current_time;
    for (const proto::MigrationMessage& message : unacknowledged_slices_) {
      services_.host.send_to_peer(state_.peer(), message);
    }
  }
}

void Departure::seal_vm(MonotonicTime current_time) {
  if (nat::Vm* vm = services_.translator.find_vm(get_vm_id())) {
    vm->set_mode(nat::VmMode::Sealed);
    for (const LeaseId lease_id : vm->get_ports().list_lease_ids()) {
      if (const nat::OwnedRange& range = vm->get_ports().get_range(lease_id);
          range.lease->config.state != nat::LeaseState::Withdrawn &&
          !nat::is_lease_alias(lease_id)) {
        *state_.add_leases() = describe_lease(range, services_.host);
      }
    }
  }
  resume_seal(current_time);
  if (get_report_state()) {
    services_.host.request_report();
  }
  if (exporter_) {
    exporter_->restart_pass();
  }
  export_time_ = current_time;
}

void Departure::resume_seal(MonotonicTime current_time) {
  is_sealed_ = true;
  backlog_end_time_ = current_time + kMaxBacklogAge;
  for (const proto::SealedLease& lease : state_.leases()) {
    lease_ids_by_alias_[make_lease_alias(VmId(state_.move_id()), lease.lease_id())] =
        LeaseId(lease.lease_id());
  }
}

void Departure::record_guest_packet(MonotonicTime current_time) {
  if (current_time >= backlog_end_time_ && !return_time_) {
    return_time_ = current_time;
    services_.host.request_report();
  }
}

bool Departure::should_refuse_guest(MonotonicTime current_time) const {
  return return_time_ && (current_time >= *return_time_ + kCancellationTimeout ||
                          !services_.host.is_control_plane_reachable());
}

std::optional<proto::MoveReport::State> Departure::get_report_state() const {
  if (is_cancelled_ && !has_ended()) {
    return is_sealed_ ? proto::MoveReport::SEALED : proto::MoveReport::CANCELLED;
  }
  if (has_ended() || !is_sealed_ || is_declared_ || (is_switched_ && !return_time_)) {
    return std::nullopt;
  }
  return return_time_ ? proto::MoveReport::RETURNED : proto::MoveReport::SEALED;
}

bool Departure::can_export() const {
  return receiver_id_ != 0 && !is_blocked_ && !has_sent_final_slice_ &&
         unacknowledged_slices_.size() < kSliceWindow;
}

void Departure::handle_timeout(MonotonicTime current_time) {
  if (has_ended()) {
    return;
  }
  if (is_heartbeat_due_ && current_time >= heartbeat_time_) {
    is_heartbeat_due_ = false;
    heartbeat_time_ = current_time + kMinHeartbeatInterval;
    services_.host.send_to_peer(state_.peer(), make_message());
  }
  if (can_export() && current_time >= export_time_) {
    export_slice(current_time);
  }
}

MonotonicTime Departure::get_next_deadline() const {
  return has_ended() ? retention_.get_deadline()
                     : std::min(is_heartbeat_due_ ? heartbeat_time_ : kNoDeadline,
                                can_export() ? export_time_ : kNoDeadline);
}

void Departure::start_copy(const nat::FlowTables& tables, MonotonicTime current_time) {
  exporter_.emplace(tables);
  // The clock orders the copies of an agent's successive processes.
  copy_id_ = std::max<std::uint64_t>(copy_id_ + 1, current_time.time_since_epoch().count());
  sequence_ = 0;
  unsent_holds_.reset();
  unacknowledged_slices_.clear();
}

void Departure::export_slice(MonotonicTime current_time) {
  nat::Vm* const vm = services_.translator.find_vm(get_vm_id());
  if (vm == nullptr) {
    // The destination times out.
    receiver_id_ = 0;
    heartbeat_time_ = kNoDeadline;
    return;
  }
  nat::FlowTables& tables = vm->get_tables();
  export_time_ = current_time + nat::kSliceInterval;
  if (tables.is_moving()) {
    // Any other VM moves its flows by itself, and not while its own arrival scans the table.
    if (vm->get_mode() != nat::VmMode::Sealed || tables.move_flows()) {
      export_time_ = current_time + 1ms;
    }
    return;
  }
  if (!exporter_ || !exporter_->is_current(tables)) {
    start_copy(tables, current_time);
  }
  pass_start_time_ = pass_start_time_.value_or(current_time);
  proto::MigrationMessage message = make_message();
  proto::FlowSlice& slice = *message.mutable_slice();
  const bool is_pass_complete =
      unsent_holds_ || exporter_->export_slice(tables, *slice.mutable_records());
  const std::size_t record_count = slice.records().size() / sizeof(FlowRecord);
  pass_record_count_ += record_count;
  if (is_pass_complete && is_sealed_) {
    has_sent_final_slice_ = export_long_holds(slice, current_time);
  } else if (is_pass_complete) {
    const Duration interval =
        compute_pass_interval(std::exchange(pass_record_count_, 0),
                              current_time - std::exchange(pass_end_time_, current_time));
    export_time_ = current_time + std::max(interval, current_time - *pass_start_time_);
    pass_start_time_.reset();
  }
  // The first slice lets the destination create its table.
  if (slice.records().empty() && !unsent_holds_ && sequence_ != 0) {
    return;
  }
  slice.set_copy_id(copy_id_);
  slice.set_sequence(++sequence_);
  slice.set_slot_count(exporter_->get_slot_count());
  slice.set_record_count(std::max(flow::load_shared(tables.get_state().record_count), 0));
  slice.set_record_format_version(kRecordFormatVersion);
  if (has_sent_final_slice_) {
    finish_slice(*vm, slice);
  }
  services_.counters.sent_records += record_count;
  if (unacknowledged_slices_.empty()) {
    progress_time_ = current_time;
  }
  services_.host.send_to_peer(state_.peer(),
                              unacknowledged_slices_.emplace_back(std::move(message)));
}

void Departure::finish_slice(const nat::Vm& vm, proto::FlowSlice& slice) const {
  slice.set_is_final(true);
  *slice.mutable_leases() = state_.leases();
  slice.set_guest_generation(vm.get_tables().get_state().guest_generation);
}

/// Adds the next long holds of the sealed leases to `slice`. Returns true if none is left.
bool Departure::export_long_holds(proto::FlowSlice& slice, MonotonicTime current_time) {
  if (!unsent_holds_) {
    LongHoldMessages& holds = unsent_holds_.emplace();
    // A hold that the table lacks yet still has its record.
    for (const proto::SealedLease& sealed : state_.leases()) {
      // A shared block is transferred with the slices of its deleted owners.
      const nat::Lease* lease = services_.translator.find_lease(LeaseId(sealed.lease_id()));
      const bool is_block = sealed.is_shared() && lease != nullptr;
      services_.translator.get_long_holds().get_holds().visit_holds(
          is_block ? Endpoint{lease->config.address, lease->config.first_port}
                   : get_first_endpoint(sealed),
          is_block ? lease->config.port_count : sealed.port_count(), [&](const LongHold& hold) {
            append_long_hold(hold, current_time.time_since_epoch(), holds);
          });
    }
  }
  while (!unsent_holds_->empty() && slice.long_holds_size() < kMaxHoldsPerSlice) {
    slice.mutable_long_holds()->AddAllocated(unsent_holds_->ReleaseLast());
  }
  return unsent_holds_->empty();
}

proto::MigrationMessage Departure::make_message() const {
  proto::MigrationMessage message;
  message.set_move_id(state_.move_id());
  message.set_recipient_host_id(state_.peer().uid());
  message.mutable_slice()->set_guest_address(state_.guest_address());
  return message;
}

void Departure::relay_inbound(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  ++services_.counters.relayed_packets;
  if (!is_transferred_ && !has_ended()) {
    relayed_flows_.track_packet<flow::Direction::Inbound>(lease_id, packet);
  }
  services_.send_frame(state_.peer(),
                       make_lease_alias(VmId(state_.move_id()), lease_id.get_value()), packet);
}

std::optional<LeaseId> Departure::resolve_alias(LeaseId alias) const {
  const auto entry = lease_ids_by_alias_.find(alias);
  return entry != lease_ids_by_alias_.end() ? std::optional(entry->second) : std::nullopt;
}

void Departure::relay_outbound(LeaseId lease_id, std::span<const std::uint8_t> packet) {
  // The lease must not be used after it was fenced or given up (S6, S7).
  const nat::Lease* lease = services_.translator.find_lease(lease_id);
  if (!has_ended() && lease != nullptr && lease->config.state != nat::LeaseState::Withdrawn) {
    ++services_.counters.relayed_packets;
    relayed_flows_.track_packet<flow::Direction::Outbound>(lease_id, packet);
    services_.send_to_border(lease_id, packet);
  }
}

}  // namespace blocknat::migration
