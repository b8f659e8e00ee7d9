#include "agent/migration/arrival.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "agent/migration/lease_alias.h"
#include "agent/nat/vm.h"
#include "state/resources/underlay.h"

namespace blocknat::migration {
namespace {

constexpr Duration kCreationPollInterval = 500us;
/// Of an announced move whose source answers, until the switch.
constexpr Duration kIdleHeartbeatInterval = 1s;
/// A commit normally takes a few milliseconds. Without one, the packets go through the source.
constexpr Duration kMaxTransferWait = 40ms;
/// The source may learn of a grant before this host does.
constexpr Duration kMaxLeaseWait = 500ms;
/// Keeps the search for flows on shared blocks below about a hundredth of a CPU.
constexpr Duration kSearchIntervalPerBucket = 20us;

bool overlaps_lease(const proto::SealedLease& sealed, const nat::LeaseConfig& lease) {
  return lease.address.get_value() == sealed.address() &&
         lease.first_port < sealed.first_port() + sealed.port_count() &&
         sealed.first_port() < std::uint32_t{lease.first_port} + lease.port_count;
}

}  // namespace

Arrival::Arrival(Services& services, State state, MonotonicTime current_time)
    : services_(services),
      state_(std::move(state)),
      heartbeat_time_(current_time),
      work_time_(current_time) {
  if (state_.phase() == State::COPYING) {
    receiver_.emplace(get_vm_id());
  }
  // A predecessor's strays are unknown.
  for (proto::SealedLease& sealed : *state_.mutable_leases()) {
    if (sealed.has_remaining_probation_ms()) {
      sealed.set_remaining_probation_ms(sealed.probation_ms());
    }
  }
  add_aliases(current_time);
  for (const State::Transfer& transfer : state_.transfers()) {
    ranges_[transfer.alias()].lease_id = transfer.lease_id();
  }
  retention_.start_period(state_, current_time);
}

LeaseId Arrival::get_alias(const proto::SealedLease& lease) const {
  return make_lease_alias(get_vm_id(), lease.lease_id());
}

void Arrival::update_move(const proto::HostMove& move, MonotonicTime current_time) {
  if (receiver_ && move.peer().name() != get_peer().name()) {
    // The flows have taken another move first, so they come from its destination.
    receiver_.emplace(get_vm_id());
    has_heard_source_ = false;
  }
  *state_.mutable_peer() = move.peer();
  vm_name_ = move.move().destination().name();
  source_vm_id_ = move.move().source().attachment_id();
  source_leases_ = SourceLeases(move);
  is_connected_ = move.move().is_connected();
  is_transferred_ = move.move().transfer_sequence() != 0;
  if (std::exchange(is_declared_, move.move().is_declared()) != is_declared_) {
    unanswered_count_ = local_guest_address_ != 0 ? unanswered_count_ : 0;
    heartbeat_time_ = std::min(heartbeat_time_, current_time + kHeartbeatInterval);
  }
  if (is_transferred_ && state_.phase() == State::BORROWING && !rebinder_) {
    find_transferred_leases();
    rebinder_.emplace();
  }
  work_time_ = current_time;
}

void Arrival::end_move(MonotonicTime current_time) {
  if (state_.phase() == State::BORROWING) {
    // One update may have both the transfer and the end.
    find_transferred_leases();
    if (aliases_by_block_.size() != ranges_.size()) {
      rebinder_.emplace();
      while (!rebind_slice(current_time)) {
      }
    }
  }
  if (is_in_transit()) {
    fail_move("the move has ended in the log");
  }
  retention_.end_move(/*has_relay=*/state_.phase() == State::SETTLING, state_, services_,
                      current_time);
  withdraw_aliases(current_time);
}

void Arrival::handle_slice(proto::FlowSlice slice, MonotonicTime current_time) {
  const bool was_silent = is_source_silent();
  unanswered_count_ = 0;
  if (was_silent) {
    update_aliases(current_time);
  }
  if (receiver_) {
    state_.set_guest_address(slice.guest_address());
  }
  // The source may have missed the first status, if it learned of the move later.
  if (!std::exchange(has_heard_source_, true)) {
    send_status();
  }
  if (receiver_ && slice.sequence() != 0) {
    if (const Status status = receiver_->add_slice(std::move(slice)); !status) {
      fail_move(status.error().message);
    }
  }
}

void Arrival::set_local_guest(std::uint64_t address, MonotonicTime current_time) {
  if (std::exchange(local_guest_address_, address) != address && receiver_) {
    unanswered_count_ = is_declared_ ? unanswered_count_ : 0;
    heartbeat_time_ = std::min(heartbeat_time_, current_time + kHeartbeatInterval);
    send_status();
  }
}

void Arrival::handle_timeout(MonotonicTime current_time) {
  if (has_ended()) {
    return;
  }
  if (current_time >= heartbeat_time_) {
    handle_heartbeat(current_time);
  }
  if (current_time >= work_time_ && receiver_ && receiver_->has_next_slice()) {
    apply_next_slice(current_time);
  } else if (current_time >= work_time_ && rebinder_) {
    work_time_ = current_time + nat::kSliceInterval;
    rebind_slice(current_time);
  }
  if (state_.phase() == State::BORROWING && needs_shared_blocks_ && current_time >= search_time_) {
    search_shared_blocks(current_time);
  }
  if (state_.phase() == State::BORROWING && is_declared_ && !transfer_deadline_) {
    transfer_deadline_ = current_time + kMaxTransferWait;
    services_.host.request_report();
  }
  awaits_transfer_ = state_.phase() == State::BORROWING && current_time < transfer_deadline_;
}

MonotonicTime Arrival::get_next_deadline() const {
  if (has_ended()) {
    return retention_.get_deadline();
  }
  const bool has_work = rebinder_ || (receiver_ && receiver_->has_next_slice());
  return std::min({heartbeat_time_, has_work ? work_time_ : kNoDeadline,
                   awaits_transfer_ ? transfer_deadline_.value_or(kNoDeadline) : kNoDeadline});
}

nat::VmMode Arrival::get_vm_mode() const {
  if (has_ended()) {
    return nat::VmMode::Normal;
  }
  if (receiver_ || rebinder_ || awaits_transfer_) {
    return nat::VmMode::Frozen;
  }
  return is_in_transit() ? nat::VmMode::UserSpace : nat::VmMode::Normal;
}

std::optional<proto::MoveReport::State> Arrival::get_report_state() const {
  if (has_ended()) {
    return std::nullopt;
  }
  if (state_.phase() == State::FAILED) {
    return proto::MoveReport::FAILED;
  }
  if (state_.phase() == State::BORROWING && is_declared_ && !is_transferred_) {
    return proto::MoveReport::RECEIVED;
  }
  if (state_.phase() == State::SETTLING) {
    return proto::MoveReport::SETTLED;
  }
  if (!is_declared_ && !is_connected_ && has_applied_slice()) {
    return proto::MoveReport::CONNECTED;
  }
  return std::nullopt;
}

bool Arrival::has_request() const {
  // Shared blocks may wait for hours, for which the periodic reports suffice.
  const std::optional<proto::MoveReport::State> state = get_report_state();
  return state &&
         (state != proto::MoveReport::RECEIVED || !needs_shared_blocks_ || awaits_transfer_);
}

void Arrival::fill_report(proto::AgentReport& report) const {
  const std::optional<proto::MoveReport::State> state = get_report_state();
  if (!state) {
    return;
  }
  proto::MoveReport& move = *report.add_moves();
  move.set_move_id(state_.move_id());
  move.set_state(*state);
  move.set_failure(state_.failure());
  move.set_needs_shared_blocks(needs_shared_blocks_);
  for (const proto::SealedLease& lease : state_.leases()) {
    move.add_lease_ids(lease.lease_id());
  }
}

void Arrival::search_shared_blocks(MonotonicTime current_time) {
  boost::unordered_flat_set<LeaseId> aliases;
  for (const proto::SealedLease& sealed : state_.leases()) {
    if (sealed.is_shared()) {
      aliases.insert(get_alias(sealed));
    }
  }
  // Those aliases are draining, so none gets a flow later.
  const nat::Vm* vm = services_.translator.find_vm(get_vm_id());
  needs_shared_blocks_ =
      vm != nullptr && !aliases.empty() &&
      !vm->visit_flows([&](const nat::FlowInfo& flow) { return !aliases.contains(flow.lease_id); });
  if (!needs_shared_blocks_) {
    services_.host.request_report();
  } else if (is_source_lost()) {
    abandon_shared_blocks("the source does not answer");
  } else {
    search_time_ = current_time + kHeartbeatInterval +
                   kSearchIntervalPerBucket * vm->get_tables().get_total_bucket_count();
  }
}

void Arrival::abandon_shared_blocks(std::string_view reason) {
  if (state_.phase() == State::BORROWING && !is_transferred_ &&
      std::exchange(needs_shared_blocks_, false)) {
    record_failure(fmt::format("its flows on a shared block cannot wait: {}", reason));
    services_.host.request_report();
  }
}

void Arrival::record_failure(std::string reason) {
  if (is_due()) {
    services_.host.log_event(fmt::format("vm={} loses its flows on the move from host={}: {}",
                                         vm_name_, get_peer().name(), reason));
  }
  state_.set_failure(std::move(reason));
}

bool Arrival::is_source_lost() const {
  const Duration host_timeout = services_.view.get_config().settings().host_timeout_ms() * 1ms;
  return is_source_silent() && unanswered_count_ * kHeartbeatInterval > host_timeout / 2;
}

bool Arrival::is_due() const {
  return is_declared_ || (local_guest_address_ != 0 &&
                          (local_guest_address_ == state_.guest_address() || !has_heard_source_));
}

std::optional<LeaseId> Arrival::resolve_alias(LeaseId alias) const {
  const auto entry = ranges_.find(alias.get_value());
  if (entry == ranges_.end()) {
    return std::nullopt;
  }
  return state_.phase() == State::SETTLING ? LeaseId(entry->second.lease_id) : alias;
}

void Arrival::send_to_source(LeaseId alias, std::span<const std::uint8_t> packet) {
  services_.send_frame(get_peer(), alias, packet);
  const MonotonicTime current_time = services_.translator.get_current_time();
  if (!view_header<Ipv4Header>(packet.data()).is_fragment() &&
      services_.translator.is_flow_unanswered(alias, packet, current_time)) {
    first_packets_.push_packet(alias, packet, current_time);
    while (first_packets_.has_excess(current_time)) {
      first_packets_.pop_packet();
    }
  }
}

void Arrival::repeat_first_packets(MonotonicTime current_time) {
  while (first_packets_.get_size() != 0) {
    const PacketQueue::Entry entry = first_packets_.pop_packet();
    const LeaseId lease_id(ranges_.at(entry.lease_id.get_value()).lease_id);
    if (lease_id != entry.lease_id && current_time - entry.time < PacketQueue::kMaxAge &&
        services_.translator.is_flow_unanswered(lease_id, entry.bytes, entry.time)) {
      services_.send_to_border(lease_id, entry.bytes);
    }
  }
}

bool Arrival::awaits_transfer_of(Endpoint endpoint) const {
  const auto next_entry = aliases_by_block_.upper_bound(endpoint);
  if (!is_in_transit() || next_entry == aliases_by_block_.begin()) {
    return false;
  }
  const auto& [first_endpoint, alias] = *std::prev(next_entry);
  return first_endpoint.address == endpoint.address &&
         endpoint.port - first_endpoint.port < ranges_.at(alias).ports.count;
}

void Arrival::send_status() {
  proto::MigrationMessage message;
  message.set_move_id(state_.move_id());
  message.set_recipient_host_id(get_peer().uid());
  proto::CopyStatus& status = *message.mutable_status();
  status.set_receiver_id(services_.receiver_id);
  status.set_is_complete(!receiver_);
  if (receiver_) {
    status.set_copy_id(receiver_->get_copy_id());
    status.set_sequence(receiver_->get_sequence());
    status.set_guest_address(local_guest_address_);
  }
  services_.host.send_to_peer(get_peer(), message);
}

void Arrival::handle_heartbeat(MonotonicTime current_time) {
  const bool is_idle =
      receiver_ && receiver_->get_sequence() != 0 && !is_due() && unanswered_count_ == 0;
  heartbeat_time_ = current_time + (is_idle ? kIdleHeartbeatInterval : kHeartbeatInterval);
  if (!is_in_transit()) {
    return;
  }
  send_status();
  if (++unanswered_count_ == kMaxUnansweredCount + 1) {
    update_aliases(current_time);
  }
  if (receiver_ && is_source_lost() && (is_due() || !(is_connected_ || has_applied_slice()))) {
    fail_move(fmt::format("the source does not answer over TCP on {}",
                          to_string(get_underlay(get_peer()))));
  }
}

void Arrival::apply_next_slice(MonotonicTime current_time) {
  nat::Vm* const vm = services_.translator.find_vm(get_vm_id());
  if (vm == nullptr || !receiver_) {
    fail_move("the VM is not attached");
    return;
  }
  if (source_leases_.may_lack_lease(receiver_->get_next_slice())) {
    lease_deadline_ = lease_deadline_.value_or(current_time + kMaxLeaseWait);
    if (current_time < *lease_deadline_) {
      // A new view ends the wait.
      work_time_ = *lease_deadline_;
      return;
    }
  }
  Result<std::optional<proto::FlowSlice>> result = receiver_->apply_slice(*vm, services_.counters);
  if (!result) {
    fail_move(result.error().message);
    return;
  }
  std::optional<proto::FlowSlice>& slice = *result;
  work_time_ = current_time + (slice ? nat::kSliceInterval : kCreationPollInterval);
  if (!slice) {
    return;
  }
  if (slice->is_final()) {
    accept_final_slice(*vm, *slice, current_time);
  } else if (slice->sequence() == 1 && get_report_state()) {
    services_.host.request_report();
  }
  send_status();
}

void Arrival::accept_final_slice(const nat::Vm& vm, proto::FlowSlice& slice,
                                 MonotonicTime current_time) {
  nat::Translator& translator = services_.translator;
  // The source may have lost a block that this host has got since.
  std::multimap<Ipv4Address, nat::LeaseConfig> own_leases;
  for (nat::LeaseConfig& lease : translator.list_leases()) {
    const nat::Vm* owner = lease.vm_ids.empty() ? nullptr : translator.find_vm(lease.vm_ids[0]);
    if (lease.state != nat::LeaseState::Withdrawn &&
        (owner == nullptr || owner->get_mode() != nat::VmMode::Sealed)) {
      own_leases.emplace(lease.address, std::move(lease));
    }
  }
  for (const proto::SealedLease& sealed : slice.leases()) {
    const auto [first, last] = own_leases.equal_range(Ipv4Address(sealed.address()));
    if (source_leases_.contains_lease(sealed) && std::none_of(first, last, [&](const auto& entry) {
          return overlaps_lease(sealed, entry.second);
        })) {
      *state_.add_leases() = sealed;
    } else if (state_.failure().empty()) {
      record_failure(fmt::format("the source names lease_id={}, which the log has not given it",
                                 sealed.lease_id()));
    }
  }
  if (const std::size_t lost_count = receiver_->get_lost_count(); lost_count != 0) {
    record_failure(fmt::format("{} records do not fit the destination's table", lost_count));
  }
  nat::LongHoldTable& long_holds = translator.get_long_holds();
  long_holds.set_successor(nat::make_hold_owner(source_vm_id_, slice.guest_generation()),
                           nat::get_hold_owner(vm.get_tables().get_state()));
  // The transfer of their blocks reports them.
  translator.import_long_holds(source_leases_.decode_holds(slice, state_.leases()), current_time);
  state_.set_guest_address(slice.guest_address());
  enter_phase(State::BORROWING);
  add_aliases(current_time);
  services_.host.log_event(fmt::format("vm={} has received flow_count={} from host={}", vm_name_,
                                       vm.get_tables().get_state().live_count, get_peer().name()));
}

void Arrival::enter_phase(State::Phase phase) {
  state_.set_phase(phase);
  has_copy_ended_ |= receiver_.has_value();
  receiver_.reset();
  rebinder_.reset();
  awaits_transfer_ = false;
  services_.host.save_checkpoint();
  services_.host.request_report();
}

void Arrival::fail_move(std::string_view reason) {
  services_.counters.failed_moves += is_due() ? 1 : 0;
  record_failure(std::string(reason));
  enter_phase(State::FAILED);
}

void Arrival::add_aliases(MonotonicTime current_time) {
  if (state_.phase() != State::BORROWING) {
    return;
  }
  for (const proto::SealedLease& sealed : state_.leases()) {
    const std::uint64_t alias = get_alias(sealed).get_value();
    const Endpoint endpoint = get_first_endpoint(sealed);
    ranges_[alias] = {
        alias, sealed.address(), {endpoint.port, static_cast<std::uint16_t>(sealed.port_count())}};
    aliases_by_block_[endpoint] = alias;
  }
  update_aliases(current_time);
}

/// While the source is silent, new connections are refused instead of being sent there.
void Arrival::update_aliases(MonotonicTime current_time) {
  const nat::Vm* vm = services_.translator.find_vm(get_vm_id());
  // A transferred lease has replaced its alias.
  if (vm == nullptr || !is_in_transit() || rebinder_) {
    return;
  }
  for (const proto::SealedLease& sealed : state_.leases()) {
    const bool is_draining = sealed.is_draining() || sealed.is_shared() || is_source_silent();
    services_.translator.add_lease(
        {.id = get_alias(sealed),
         .gateway_id = vm->get_gateway_id(),
         .address = Ipv4Address(sealed.address()),
         .first_port = static_cast<std::uint16_t>(sealed.first_port()),
         .port_count = static_cast<std::uint16_t>(sealed.port_count()),
         .vm_ids = {get_vm_id()},
         .state = is_draining ? nat::LeaseState::Draining : nat::LeaseState::Active,
         .needs_probation = sealed.has_remaining_probation_ms(),
         .min_probation = sealed.probation_ms() * 1ms},
        current_time);
  }
}

void Arrival::withdraw_aliases(MonotonicTime current_time) {
  for (const proto::SealedLease& sealed : std::exchange(*state_.mutable_leases(), {})) {
    services_.translator.withdraw_lease(get_alias(sealed), current_time);
  }
}

void Arrival::find_transferred_leases() {
  for (const auto& [lease_id, lease] : services_.view.get_leases()) {
    const auto ports = find_owned_ports(lease, state_.move_id());
    if (!ports) {
      continue;
    }
    if (const auto alias = aliases_by_block_.extract(ports->first)) {
      ranges_.at(alias.mapped()).lease_id = lease_id.get_value();
    }
  }
}

bool Arrival::rebind_slice(MonotonicTime current_time) {
  const nat::Vm* vm = services_.translator.find_vm(get_vm_id());
  if (vm != nullptr && rebinder_ && !rebinder_->rebind_slice(vm->get_tables(), ranges_)) {
    return false;
  }
  finish_rebinding(current_time);
  return true;
}

void Arrival::finish_rebinding(MonotonicTime current_time) {
  for (const proto::SealedLease& sealed : state_.leases()) {
    const std::uint64_t alias = get_alias(sealed).get_value();
    if (const std::uint64_t lease_id = ranges_.at(alias).lease_id; lease_id != alias) {
      State::Transfer& transfer = *state_.add_transfers();
      transfer.set_alias(alias);
      transfer.set_lease_id(lease_id);
      // A probation does not advance on an alias, and a stray there may have restarted it.
      const nat::Lease* borrowed = services_.translator.find_lease(LeaseId(alias));
      const bool is_restarted = borrowed == nullptr || borrowed->has_unrecorded_stray;
      services_.translator.get_leases().continue_probation(
          LeaseId(lease_id), sealed.probation_ms() * 1ms,
          sealed.has_remaining_probation_ms()
              ? std::optional<Duration>(
                    (is_restarted ? sealed.probation_ms() : sealed.remaining_probation_ms()) * 1ms)
              : std::nullopt);
    }
  }
  resume_transfer();
  aliases_by_block_.clear();
  withdraw_aliases(current_time);
  ++services_.counters.completed_moves;
  enter_phase(State::SETTLING);
  repeat_first_packets(current_time);
}

void Arrival::resume_transfer() {
  for (const State::Transfer& transfer : state_.transfers()) {
    services_.translator.get_leases().discount_earlier_silence(LeaseId(transfer.lease_id()));
  }
}

}  // namespace blocknat::migration
