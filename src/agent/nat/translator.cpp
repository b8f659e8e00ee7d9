#include "agent/nat/translator.h"

#include <algorithm>
#include <utility>

#include "agent/flow/table.h"
#include "agent/nat/vm.h"
#include "base/check.h"

namespace blocknat::nat {

Translator::Translator(const TranslatorOptions& options, TableStore& store, TranslatorSink& sink,
                       MonotonicTime current_time)
    : host_(options, store, sink, current_time), leases_(host_), vms_(host_, leases_) {
  BLOCKNAT_CHECK(std::min(options.tunnel_mtu, options.vm_mtu) >= kMaxUnfragmentedLength,
                 "tunnel_mtu={} vm_mtu={}", options.tunnel_mtu, options.vm_mtu);
  is_recovering_ = !vms_.get_current_vms().empty();
}

void Translator::finish_recovery(MonotonicTime current_time) {
  host_.advance_time(current_time);
  vms_.visit_all_vms([](Vm& vm) {
    if (!vm.has_guest()) {
      vm.detach_guest();
    }
  });
  host_.store.finish_recovery();
  is_recovering_ = false;
  request_evaluations(current_time);
}

std::vector<const flow::VmState*> Translator::list_vm_states() const {
  std::vector<const flow::VmState*> states;
  vms_.visit_all_vms([&](const Vm& vm) { states.push_back(&vm.get_tables().get_state()); });
  return states;
}

void Translator::set_gateway(const GatewayConfig& config, MonotonicTime current_time) {
  host_.advance_time(current_time);
  if (std::exchange(gateways_[config.id], config) == config) {
    return;
  }
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (vm->get_gateway_id() == config.id) {
      vm->set_gateway(config);
    }
  }
}

void Translator::remove_gateway(GatewayId gateway_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  gateways_.erase(gateway_id);
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (vm->get_gateway_id() == gateway_id) {
      vm->detach_guest();
    }
  }
}

void Translator::set_pool_status(VmId vm_id, const PoolStatus& status, MonotonicTime current_time) {
  host_.advance_time(current_time);
  if (Vm* const vm = vms_.find_vm(vm_id)) {
    vm->set_pool_status(status);
  }
}

void Translator::set_control_plane_reachable(bool is_reachable, MonotonicTime current_time) {
  if (std::exchange(host_.is_control_plane_reachable, is_reachable) != is_reachable) {
    request_evaluations(current_time);
  }
}

void Translator::request_evaluations(MonotonicTime current_time) {
  host_.advance_time(current_time);
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    vm->request_evaluation();
  }
}

void Translator::flush_pending_packets(MonotonicTime current_time) {
  host_.advance_time(current_time);
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    vm->flush_pending_packets();
  }
}

Result<VmIndex> Translator::add_vm(const VmConfig& config, MonotonicTime current_time) {
  host_.advance_time(current_time);
  const auto gateway = gateways_.find(config.gateway_id);
  if (gateway == gateways_.end() || !config.id.is_valid()) {
    return make_error("attachment_id={} with gateway_id={} is invalid", config.id.get_value(),
                      config.gateway_id.get_value());
  }
  Vm* vm = vms_.find_vm(config.id);
  if (vm != nullptr && vm->get_gateway_id() == config.gateway_id) {
    vm->attach_guest(config, gateway->second);
    return vm->get_index();
  }
  if (vm != nullptr) {
    vm->detach_guest();
  }
  BLOCKNAT_ASSIGN_OR_RETURN(new_vm, vms_.create_vm(config.id));
  new_vm->attach_guest(config, gateway->second);
  leases_.offer_all_leases(*new_vm);
  return new_vm->get_index();
}

void Translator::reset_remaining_connections(VmId vm_id) {
  if (Vm* const vm = vms_.find_vm(vm_id)) {
    vm->reset_remaining_connections();
  }
}

void Translator::remove_vm(VmId vm_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  if (Vm* const vm = vms_.find_vm(vm_id)) {
    vm->detach_guest();
  }
}

void Translator::add_lease(const LeaseConfig& config, MonotonicTime current_time) {
  host_.advance_time(current_time);
  const auto gateway = gateways_.find(config.gateway_id);
  const bool has_declared_guests = std::ranges::all_of(config.vm_ids, [&](VmId vm_id) {
    const Vm* const vm = vms_.find_vm(vm_id);
    return !vm_id.is_valid() || (vm != nullptr && vm->has_declared_guest());
  });
  Lease* const lease = leases_.add_lease(
      config, gateway != gateways_.end() ? gateway->second : GatewayConfig{}, has_declared_guests);
  if (lease == nullptr) {
    return;
  }
  for (const VmId vm_id : config.vm_ids) {
    if (Vm* const vm = vms_.find_vm(vm_id)) {
      leases_.offer_lease(*lease, *vm);
    }
  }
}

void Translator::withdraw_lease(LeaseId lease_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  if (Lease* const lease = leases_.find_lease(lease_id)) {
    leases_.withdraw_lease(*lease);
  }
}

void Translator::restart_probation(LeaseId lease_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  if (Lease* const lease = leases_.find_lease(lease_id);
      lease != nullptr && lease->is_in_probation() && !lease->has_resumed_probation) {
    lease->restart_probation(host_.outages);
  }
}

std::optional<Translator::ProbationProgress> Translator::find_probation_progress(
    LeaseId lease_id, bool is_routed, bool expects_probes) const {
  const Lease* const lease = leases_.find_lease(lease_id);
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
      *lease->probation_end_time - host_.outages.get_listening_time(address) +
      (expects_probes ? host_.outages.get_unverified_time(address) : 0s);
  return ProbationProgress{std::clamp<Duration>(remaining_duration, 0s, lease->probation),
                           lease->has_unowned_stray};
}

void Translator::resume_probation(LeaseId lease_id, ProbationProgress progress) {
  if (Lease* const lease = leases_.find_lease(lease_id);
      lease != nullptr && lease->is_in_probation() && !lease->has_new_owner) {
    lease->probation_end_time =
        host_.outages.get_listening_deadline(lease->config.address, progress.remaining_duration);
    lease->has_unowned_stray |= progress.has_unowned_stray;
    lease->has_resumed_probation = true;
  }
}

void Translator::import_long_holds(std::span<const LongHold> holds, MonotonicTime start_time) {
  host_.long_holds.import_holds(holds, start_time);
  host_.request_timeout(host_.long_holds.get_next_deadline());
}

bool Translator::is_ending_flows() const {
  bool is_ending = false;
  vms_.visit_all_vms([&](const Vm& vm) { is_ending |= vm.awaits_requested_sweep(); });
  return is_ending;
}

std::vector<VmDemand> Translator::take_demands() {
  host_.has_control_update = false;
  std::vector<VmDemand> demands;
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (vm->has_guest() && vm->get_demand().vm_id.is_valid()) {
      demands.push_back(vm->get_demand());
    }
  }
  return demands;
}

void Translator::set_borders_reachable(bool is_reachable, MonotonicTime current_time) {
  host_.advance_time(current_time);
  host_.outages.set_borders_reachable(is_reachable);
}

void Translator::set_address_reachable(Ipv4Address address, bool is_reachable,
                                       MonotonicTime current_time) {
  host_.advance_time(current_time);
  host_.outages.set_address_reachable(address, is_reachable);
}

void Translator::record_inbound_loss(Duration duration, MonotonicTime current_time,
                                     std::optional<Ipv4Address> address) {
  host_.advance_time(current_time);
  host_.outages.record_loss(duration, address);
}

void Translator::record_port_loss(Duration duration, MonotonicTime current_time,
                                  Endpoint endpoint) {
  host_.advance_time(current_time);
  leases_.record_port_loss(duration, endpoint);
}

void Translator::poll_signals(MonotonicTime current_time) {
  host_.advance_time(current_time);
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (flow::load_shared(vm->get_tables().get_state().has_signal) != 0) {
      vm->request_evaluation();
    }
  }
}

void Translator::report_flow_event(VmIndex vm_index, FlowEvent event, const flow::Flow& flow) {
  if (Vm* const vm = vms_.find_vm(vm_index)) {
    vm->handle_flow_event(event, flow);
  }
}

void Translator::handle_timeout(MonotonicTime current_time) {
  host_.advance_time(current_time);
  host_.next_deadline = kNoDeadline;
  host_.discard_expired_fragments();
  if (is_recovering_) {
    return;
  }
  maintain_long_holds();
  vms_.handle_timeout();
  leases_.release_unowned_leases();
  host_.request_timeout(host_.long_holds.get_next_deadline());
  host_.next_deadline = std::max(host_.next_deadline, host_.current_time + kSliceInterval);
}

void Translator::maintain_long_holds() {
  LongHoldTable& holds = host_.long_holds;
  if (host_.current_time < holds.get_next_deadline()) {
    return;
  }
  const auto is_leased = [&](Endpoint endpoint) {
    return !leases_.list_overlapping_leases(endpoint, LongHold::kGroupSize).empty();
  };
  if (holds.handle_timeout(is_leased, host_.current_time)) {
    host_.sink.save_long_holds();
  }
  vms_.visit_all_vms([](Vm& vm) { vm.publish_hold_filters(); });
}

}  // namespace blocknat::nat
