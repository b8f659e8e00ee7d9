#include "agent/nat/translator.h"

#include <algorithm>
#include <utility>

#include "agent/flow/table.h"
#include "agent/nat/error_replies.h"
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

void Translator::set_pool_status(VmId vm_id, const PoolStatus& status, MonotonicTime current_time,
                                 Ipv4Address rule_address) {
  host_.advance_time(current_time);
  Vm* const vm = vms_.find_vm(vm_id);
  if (vm != nullptr && rule_address == Ipv4Address()) {
    vm->set_pool_status(status);
  } else if (vm != nullptr) {
    vm->set_rule_pool_status(rule_address, status);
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
  std::vector<Vm*> vms;
  for (const VmId vm_id : config.vm_ids) {
    if (Vm* const vm = vms_.find_vm(vm_id)) {
      vms.push_back(vm);
    }
  }
  leases_.add_lease(config, gateway != gateways_.end() ? gateway->second : GatewayConfig{}, vms);
}

void Translator::withdraw_lease(LeaseId lease_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  leases_.withdraw_lease(lease_id);
}

void Translator::restart_probation(LeaseId lease_id, MonotonicTime current_time) {
  host_.advance_time(current_time);
  leases_.restart_probation(lease_id);
}

void Translator::import_long_holds(std::span<const LongHold> holds, MonotonicTime start_time) {
  host_.long_holds.import_holds(holds, start_time);
  host_.request_timeout(host_.long_holds.get_next_deadline());
}

void Translator::hold_stream(const flow::Key& key, const flow::VmState& state) {
  host_.long_holds.hold_tuple(key, get_hold_owner(state), get_stream_reuse_delay(state),
                              host_.current_time);
  host_.request_timeout(host_.long_holds.get_next_deadline());
}

void Translator::reset_remote_endpoint(const flow::Flow& flow) {
  nat::reset_remote_endpoint(host_.sink, flow);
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
    vm->add_demands(demands);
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
    return leases_.has_overlapping_lease(endpoint, LongHold::kGroupSize);
  };
  if (holds.handle_timeout(is_leased, host_.current_time)) {
    host_.sink.save_long_holds();
  }
  vms_.visit_all_vms([](Vm& vm) { vm.publish_hold_filters(); });
}

}  // namespace blocknat::nat
