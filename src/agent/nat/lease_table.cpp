#include "agent/nat/lease_table.h"

#include <algorithm>
#include <bit>

#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

constexpr std::uint16_t kMaxBlockSize = 1024;
constexpr Duration kUnownedCheckInterval = 250ms;

bool has_valid_slices(const LeaseConfig& config) {
  return std::has_single_bit(config.port_count) && config.port_count <= kMaxBlockSize &&
         config.first_port % config.port_count == 0 && std::has_single_bit(config.vm_ids.size()) &&
         config.vm_ids.size() <= config.port_count;
}

}  // namespace

void Lease::record_port_loss(Duration duration, MonotonicTime current_time) {
  port_loss += duration;
  port_loss_time = current_time;
  if (is_in_probation()) {
    *probation_end_time += duration;
  }
}

Vm* LeaseTable::find_slice_owner(LeaseId lease_id, std::uint16_t port) const {
  const Lease* const lease = find_lease(lease_id);
  return lease != nullptr ? lease->find_owner(port) : nullptr;
}

void LeaseTable::update_lease(Lease& lease, const LeaseConfig& config) {
  if (config.state == LeaseState::Withdrawn) {
    withdraw_lease(config.id);
  } else if (lease.config.state != LeaseState::Withdrawn || config.reverses_withdrawal) {
    lease.config.state = config.state;
    for (const Lease::Owner& owner : lease.owners) {
      owner.vm->handle_lease_change();
    }
  }
}

void LeaseTable::add_lease(const LeaseConfig& config, const GatewayConfig& gateway,
                           std::span<Vm* const> vms) {
  if (Lease* const lease = find_mutable_lease(config.id)) {
    update_lease(*lease, config);
    return;
  }
  if (std::ranges::count(released_leases_, config.id, &ReleasedLease::id) != 0) {
    return;
  }
  const bool has_declared_guests = std::ranges::count_if(vms, &Vm::has_declared_guest) ==
                                   std::ranges::count_if(config.vm_ids, &VmId::is_valid);
  // Without the previous lease's records, a new guest could get its predecessor's tuples (S10).
  bool may_lack_holds = config.is_reissued && !has_declared_guests;
  if (config.state != LeaseState::Withdrawn) {
    for (Lease* const other :
         list_overlapping_leases({config.address, config.first_port}, config.port_count)) {
      withdraw_lease(other->config.id);
      may_lack_holds &= other->is_in_probation() || other->was_sealed;
    }
  }
  Lease& lease = *(leases_[config.id] = std::make_unique<Lease>());
  lease.config = config;
  lease.stream_reuse_delay = gateway.stream_reuse_delay;
  lease.reuse_delay = gateway.reuse_delay;
  if (config.vm_ids.empty()) {
    // Stored data may have a lease without owners. No record accounts for the peers of its flows.
    lease.has_unowned_stray = true;
    lease.extend_hold(host_.outages,
                      std::max(gateway.udp_timeout, gateway.icmp_timeout) + gateway.reuse_delay);
  }
  if (config.needs_probation || may_lack_holds) {
    lease.probation = std::max(gateway.reuse_delay, config.min_probation);
    lease.restart_probation(host_.outages);
  }
  leases_by_block_.emplace(Endpoint{config.address, config.first_port}, &lease);
  addresses_.insert(config.address);
  unowned_ids_.push_back(config.id);
  host_.request_timeout(host_.current_time);
  for (Vm* const vm : vms) {
    offer_lease(lease, *vm);
  }
}

std::vector<Lease*> LeaseTable::list_overlapping_leases(Endpoint first_endpoint,
                                                        std::uint32_t port_count) const {
  const auto [address, first_port] = first_endpoint;
  std::vector<Lease*> leases;
  for (auto entry = leases_by_block_.lower_bound(
           {address, static_cast<std::uint16_t>(first_port & -kMaxBlockSize)});
       entry != leases_by_block_.end() && entry->first.address == address &&
       entry->first.port < first_port + port_count;
       ++entry) {
    if (first_port < entry->first.port + entry->second->config.port_count) {
      leases.push_back(entry->second);
    }
  }
  return leases;
}

void LeaseTable::withdraw_lease(LeaseId lease_id) {
  Lease* const lease = find_mutable_lease(lease_id);
  if (lease != nullptr &&
      std::exchange(lease->config.state, LeaseState::Withdrawn) != LeaseState::Withdrawn) {
    for (const Lease::Owner& owner : lease->owners) {
      owner.vm->handle_withdrawal();
    }
    host_.request_timeout(host_.current_time);
  }
}

void LeaseTable::offer_lease(Lease& lease, Vm& vm) {
  const LeaseConfig& config = lease.config;
  const auto slice = std::ranges::find(config.vm_ids, vm.get_id());
  const bool is_owner = slice != config.vm_ids.end() && config.gateway_id == vm.get_gateway_id() &&
                        has_valid_slices(config);
  if (!is_owner || std::ranges::count(lease.owners, &vm, &Lease::Owner::vm) != 0) {
    return;
  }
  const std::size_t port_count = config.port_count / config.vm_ids.size();
  const flow::PortSpan ports{
      static_cast<std::uint16_t>(config.first_port + (slice - config.vm_ids.begin()) * port_count),
      static_cast<std::uint16_t>(port_count)};
  if (lease.probation != 0s && !vm.is_inherited()) {
    // Until now, the strays of this slice had no table (S11).
    lease.has_new_owner = true;
    lease.restart_probation(host_.outages);
    for (const Lease::Owner& owner : lease.owners) {
      owner.vm->handle_lease_change();
    }
  }
  if (!lease.has_new_owner && vm.get_ports().has_served_datagrams(config.id)) {
    lease.probation_end_time.reset();
    // The flag does not outlive an agent.
    lease.has_unowned_stray |= lease.probation != 0s && config.vm_ids.size() > 1;
  }
  lease.owners.push_back({&vm, ports});
  vm.add_range(lease, ports);
  publish_owners(lease);
}

void LeaseTable::offer_all_leases(Vm& vm) {
  for (const auto& [block, lease] : leases_by_block_) {
    offer_lease(*lease, vm);
  }
}

void LeaseTable::remove_owner(Vm& vm) {
  for (const LeaseId lease_id : vm.get_ports().list_lease_ids()) {
    Lease& lease = get_lease(lease_id);
    lease.owners.erase(std::ranges::find(lease.owners, &vm, &Lease::Owner::vm));
    publish_owners(lease);
    unowned_ids_.push_back(lease_id);
  }
}

void LeaseTable::publish_owners(const Lease& lease) {
  only_owners_.set_owner(lease.config.id, lease.owners.size() == 1 ? lease.owners[0].vm : nullptr);
  boost::container::small_vector<VmIndex, 8> indexes;
  for (const Lease::Owner& owner : lease.owners) {
    indexes.push_back(owner.vm->get_index());
  }
  host_.store.set_lease_owners(lease.config.id, {indexes.data(), indexes.size()});
}

void LeaseTable::record_unsolicited_packet(LeaseId lease_id, const flow::Key& key) {
  Lease& lease = get_lease(lease_id);
  host_.long_holds.renew_hold(key, lease.stream_reuse_delay, host_.current_time);
  host_.request_timeout(host_.long_holds.get_next_deadline());
  if (lease.is_in_probation()) {
    Vm* const owner = lease.find_owner(key.local_port);
    if (owner == nullptr) {
      lease.has_unowned_stray = true;
    } else if (!owner->add_foreign_tuple(lease.config.id, key)) {
      lease.restart_probation(host_.outages);
      lease.has_unrecorded_stray = true;
    }
  }
}

void LeaseTable::record_port_loss(Duration duration, Endpoint endpoint) {
  for (Lease* const lease : list_overlapping_leases(endpoint, 1)) {
    lease->record_port_loss(duration, host_.current_time);
  }
}

void LeaseTable::extend_hold(LeaseId lease_id, Duration duration) {
  get_lease(lease_id).extend_hold(host_.outages, duration);
}

void LeaseTable::end_probations(const Vm& vm) {
  const OutageClock& clock = host_.outages;
  for (const auto& [lease_id, range] : vm.get_ports().get_ranges()) {
    if (!range.lease->is_in_probation() || range.lease->is_borrowed()) {
      continue;
    }
    Lease& lease = get_lease(LeaseId(lease_id));
    if (lease.probation_end_time < clock.get_reachable_time(lease.config.address)) {
      lease.probation_end_time.reset();
    } else if (lease.probation_end_time >
               clock.get_reachable_deadline(lease.config.address, lease.probation)) {
      // A loss that is reported late may have begun before the probation.
      lease.restart_probation(clock);
    }
  }
}

void LeaseTable::restart_probation(LeaseId lease_id) {
  if (Lease* const lease = find_mutable_lease(lease_id);
      lease != nullptr && lease->is_in_probation() && !lease->has_resumed_probation) {
    lease->restart_probation(host_.outages);
  }
}

std::optional<ProbationProgress> LeaseTable::find_probation_progress(LeaseId lease_id,
                                                                     bool is_routed,
                                                                     bool expects_probes) const {
  const Lease* const lease = find_lease(lease_id);
  if (lease == nullptr || lease->probation == 0s) {
    return std::nullopt;
  }
  if (!lease->probation_end_time) {
    return ProbationProgress{.has_unowned_stray = lease->has_unowned_stray};
  }
  if (!is_routed && !lease->has_resumed_probation) {
    return std::nullopt;
  }
  const Ipv4Address address = lease->config.address;
  const Duration remaining_duration =
      *lease->probation_end_time - host_.outages.get_reachable_time(address) +
      (expects_probes ? host_.outages.get_unverified_time(address) : 0s);
  return ProbationProgress{std::clamp<Duration>(remaining_duration, 0s, lease->probation),
                           lease->has_unowned_stray};
}

void LeaseTable::resume_probation(LeaseId lease_id, ProbationProgress progress) {
  if (Lease* const lease = find_mutable_lease(lease_id);
      lease != nullptr && lease->is_in_probation() && !lease->has_new_owner) {
    lease->probation_end_time =
        host_.outages.get_reachable_deadline(lease->config.address, progress.remaining_duration);
    lease->has_unowned_stray |= progress.has_unowned_stray;
    lease->has_resumed_probation = true;
  }
}

void LeaseTable::mark_sealed(LeaseId lease_id) {
  if (Lease* const lease = find_mutable_lease(lease_id)) {
    lease->was_sealed = true;
  }
}

void LeaseTable::continue_probation(LeaseId lease_id, Duration probation,
                                    std::optional<Duration> remaining_duration) {
  Lease* const lease = find_mutable_lease(lease_id);
  if (lease == nullptr) {
    return;
  }
  lease->probation = std::max(lease->probation, probation);
  // Each owner of a shared block continues its own, and the longest applies.
  if (!std::exchange(lease->has_continued_probation, true)) {
    lease->probation_end_time.reset();
  }
  if (remaining_duration) {
    lease->probation_end_time =
        std::max(lease->probation_end_time.value_or(MonotonicTime::min()),
                 host_.outages.get_reachable_deadline(lease->config.address, *remaining_duration));
  }
  for (const Lease::Owner& owner : lease->owners) {
    owner.vm->handle_lease_change();
  }
}

void LeaseTable::discount_earlier_silence(LeaseId lease_id) {
  // Longer than every idle timeout and hold. A sweep credits a record with at most its own age.
  constexpr Duration kUnknownLoss = 50h;
  if (Lease* const lease = find_mutable_lease(lease_id)) {
    lease->port_loss += kUnknownLoss;
    lease->port_loss_time = host_.current_time;
  }
}

bool LeaseTable::release_if_idle(LeaseId lease_id) {
  const Lease& lease = get_lease(lease_id);
  const Ipv4Address address = lease.config.address;
  if (lease.is_borrowed() || host_.outages.get_reachable_time(address) < lease.hold_end_time ||
      !std::ranges::all_of(
          lease.owners, [&](const Lease::Owner& owner) { return owner.vm->can_release(lease); })) {
    return false;
  }
  if (!host_.are_long_holds_enabled && lease.config.state != LeaseState::Withdrawn &&
      host_.long_holds.has_unconfirmed_hold({address, lease.config.first_port},
                                            lease.config.port_count)) {
    return false;
  }
  for (const Lease::Owner& owner : lease.owners) {
    owner.vm->remove_range(lease_id);
  }
  only_owners_.set_owner(lease_id, nullptr);
  host_.store.set_lease_owners(lease_id, {});
  released_leases_.push_back({lease_id, lease.is_in_probation() || lease.has_unowned_stray});
  host_.has_control_update = true;
  auto entry = leases_by_block_.lower_bound({address, lease.config.first_port});
  while (entry->second != &lease) {
    ++entry;
  }
  leases_by_block_.erase(entry);
  leases_.erase(lease_id);
  if (const auto other = leases_by_block_.lower_bound({address, 0});
      other == leases_by_block_.end() || other->first.address != address) {
    host_.outages.forget_address(address);
    addresses_.erase(address);
  }
  return true;
}

void LeaseTable::release_unowned_leases() {
  std::erase_if(unowned_ids_, [&](LeaseId lease_id) {
    const Lease* const lease = find_lease(lease_id);
    return lease == nullptr || !lease->owners.empty() || release_if_idle(lease_id);
  });
  if (!unowned_ids_.empty()) {
    host_.request_timeout(host_.current_time + kUnownedCheckInterval);
  }
}

std::vector<LeaseConfig> LeaseTable::list_leases() const {
  std::vector<LeaseConfig> configs;
  for (const auto& [block, lease] : leases_by_block_) {
    configs.push_back(lease->config);
  }
  return configs;
}

}  // namespace blocknat::nat
