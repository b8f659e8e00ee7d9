#include "attachment/interface_reconciler.h"

#include <linux/if_ether.h>
#include <net/if.h>
#include <spdlog/spdlog.h>

#include <set>

#include "attachment/guest_device.h"
#include "attachment/guest_qdiscs.h"
#include "io/clock.h"
#include "io/device/guest_label.h"
#include "io/device/interfaces.h"
#include "io/device/underlay_links.h"
#include "io/device/virtual_links.h"
#include "state/resources/vm_interface.h"

namespace blocknat::attachment {
namespace {

/// Keeps a VM behind the host's rules while a firewall deletes and loads them again.
constexpr Duration kPolicyRetention = 3s;

/// No attachment ID has the highest bit.
VmId get_pin_record_id(const proto::Vm& vm) {
  return VmId(vm.uid() | std::uint64_t{1} << 63U);
}

void copy_pin(const GuestRecord& source, GuestRecord& destination) {
  destination.guest_mac_address = source.guest_mac_address;
  destination.interface_mac_address = source.interface_mac_address;
  destination.alternative_mac_addresses = source.alternative_mac_addresses;
}

bool is_same_outcome(const Result<Binding>& first, const Result<Binding>& second) {
  return first && second ? *first == *second
                         : !first && !second && first.error().message == second.error().message;
}

InterfaceType get_interface_type(const proto::Vm& vm, const Link& link) {
  if (is_own_tap(vm)) {
    return InterfaceType::OwnTap;
  }
  return link.master_index != 0 ? InterfaceType::BridgePort : InterfaceType::Standalone;
}

/// Returns `link` if it is a TAP of the agent on a bridge, or null.
const Link* find_bridged_tap(const proto::Vm& vm, const Link& link) {
  return is_own_tap(vm) && link.master_kind == "bridge" ? &link : nullptr;
}

auto make_forwarding_error(const proto::Vm& vm) {
  return make_error("the gateway port of interface {} does not forward yet", vm.interface());
}

}  // namespace

ReconcileResult InterfaceReconciler::reconcile_interfaces() {
  ReconcileResult result;
  const Result<LinkTable> links =
      LinkTable::query().and_then(std::bind_front(&InterfaceReconciler::mark_guest_devices, this));
  const Result<HostPolicy> policy = links.and_then(HostPolicy::query);
  if (policy) {
    Plan plan;
    for (auto& [vm_id, state] : vms_) {
      plan.emplace(vm_id, plan_binding(state, *links, *policy));
    }
    reject_shared_interfaces(plan, *links);
    assign_gateway_ports(plan, *links, *policy);
    attach_vlan_filters(plan);
    for (auto& [vm_id, binding] : plan) {
      if (auto update = apply_binding(vms_.at(vm_id), std::move(binding), *links)) {
        if (update->has_lost_guest) {
          discard_previous_requests(*update->vm, *links, *policy);
        }
        result.updates.push_back(std::move(*update));
      }
      pin_guest_entry(vms_.at(vm_id), *links);
      if (const Link* link = find_usable_link(*vms_.at(vm_id).vm, *links).value_or(nullptr);
          link != nullptr && !link->is_up) {
        result.down_vm_ids.insert(vm_id);
      }
    }
    release_gateway_ports(*policy);
    sample_drops(*links, *policy);
    update_pin_records();
  } else {
    spdlog::debug("{}", policy.error().message);
  }
  result.vm_interface_drop_count = vm_interface_drops_.get_total();
  result.underlay_drop_count = underlay_drops_.get_total();
  result.is_complete = policy.has_value();
  result.needs_retry = !policy || gateway_ports_.needs_retry();
  return result;
}

bool InterfaceReconciler::has_disarmed_watch() const {
  return std::ranges::any_of(vms_, [this](const auto& entry) {
    const Result<Binding>& binding = entry.second.binding;
    return binding && binding->watch_index != 0 && !guest_watcher_->is_armed(binding->watch_index);
  });
}

void InterfaceReconciler::apply_requests(const VmRequests& requests) {
  std::set<VmId> pin_record_ids;
  for (const auto& [vm_id, request] : requests) {
    if (is_guest_pinned(*request.vm)) {
      pin_record_ids.insert(get_pin_record_id(*request.vm));
    }
  }
  std::erase_if(vms_, [&](const auto& entry) {
    if (const VmId id = get_pin_record_id(*entry.second.vm); !pin_record_ids.contains(id)) {
      guests_.erase_record(id);
    }
    const auto request = requests.find(entry.first);
    return request == requests.end() || request->second.serial_number != entry.second.serial_number;
  });
  for (const auto& [vm_id, request] : requests) {
    const proto::Vm& vm = *request.vm;
    GuestRecord& guest = get_guest(vm);
    if (!vms_.contains(vm_id)) {
      if (is_guest_pinned(vm) && guest == GuestRecord{.vm_name = vm.name()}) {
        copy_pin(get_pin_record(vm), guest);
      }
      add_vm(request);
    }
    InterfaceState& state = vms_.at(vm_id);
    if (std::exchange(state.vm, request.vm) != request.vm) {
      state.needs_update = state.may_label_device = true;
    }
    state.accepted_device_id = request.accepted_device_id;
    state.applied_binding = request.binding;
    // A request can predate the last update.
    const bool is_current = request.binding && keeps_guest(state, *request.binding);
    if (request.guest_mac_address != MacAddress{} && (is_current || is_guest_pinned(vm))) {
      guest.guest_mac_address = request.guest_mac_address;
    }
    if (request.alternative_mac_addresses) {
      guest.alternative_mac_addresses = *request.alternative_mac_addresses;
    }
  }
  update_pin_records();
  guests_.prune_records([&](VmId id) { return vms_.contains(id) || pin_record_ids.contains(id); });
}

GuestRecord& InterfaceReconciler::get_pin_record(const proto::Vm& vm) {
  // Another interface changes the name, which resets the record.
  return guests_.ensure_record(get_pin_record_id(vm),
                               fmt::format("{}/{}", vm.name(), vm.interface()));
}

void InterfaceReconciler::update_pin_records() {
  for (const auto& [vm_id, state] : vms_) {
    if (is_guest_pinned(*state.vm)) {
      copy_pin(get_guest(*state.vm), get_pin_record(*state.vm));
    }
  }
}

void InterfaceReconciler::add_vm(const VmRequest& request) {
  InterfaceState& state = vms_[VmId(request.vm->attachment_id())] = {
      .vm = request.vm, .serial_number = request.serial_number};
  GuestRecord& guest = get_guest(*request.vm);
  if (const std::optional<FlowOwner>& owner = request.inherited_owner) {
    guest.interface_id = owner->device.interface_id;
    state.device_id = owner->device.device_id;
    state.inherited_device_id = owner->mac_address != MacAddress{} ? state.device_id : 0;
    if (owner->mac_address != MacAddress{} || !is_guest_pinned(*request.vm)) {
      guest.guest_mac_address = owner->mac_address;
    }
  } else {
    state.has_unknown_guest = request.is_resumed;
  }
  if (request.binding) {
    state.binding = *request.binding;
    if (request.guest_mac_address != MacAddress{} || !is_guest_pinned(*request.vm)) {
      guest.guest_mac_address = request.guest_mac_address;
    }
  }
}

bool InterfaceReconciler::keeps_guest(const InterfaceState& state, const Binding& binding) {
  return binding.interface_id == get_guest(*state.vm).interface_id &&
         (state.device_id == 0 || state.device_id == binding.device_id);
}

void InterfaceReconciler::update_underlay_links(const LinkTable& links) {
  underlay_indexes_ = list_underlay_links(underlay_address_, links);
  // A routed host may copy its address to each guest's device as a /32.
  underlay_interface_name_ =
      find_interface(underlay_address_, /*max_prefix_length=*/31).value_or("");
}

Result<const Link*> InterfaceReconciler::find_usable_link(const proto::Vm& vm,
                                                          const LinkTable& links) const {
  BLOCKNAT_ASSIGN_OR_RETURN(link, find_vm_link(vm, links));
  // A routed host may also have a route through a guest, whose device is a TAP or a veth.
  if (link != nullptr && std::ranges::count(underlay_indexes_, link->index) != 0 &&
      (link->name == underlay_interface_name_ || (link->kind != "tun" && link->kind != "veth"))) {
    return make_error(
        "interface {} carries the host's tunnel; declare the host's end of the guest's interface",
        link->name);
  }
  return link;
}

bool InterfaceReconciler::label_accepted_devices(const LinkTable& links) {
  bool has_changed_labels = false;
  for (auto& [vm_id, state] : vms_) {
    const proto::Vm& vm = *state.vm;
    const Link* link = std::exchange(state.may_label_device, false)
                           ? links.find_by_name(get_interface_key(vm.interface()))
                           : nullptr;
    if (link == nullptr) {
      continue;
    }
    const Link& guest_link = find_guest_link(vm, link->index, links);
    if (make_binding(vm, *link, guest_link).device_id == state.accepted_device_id &&
        list_guest_labels(*link).empty() && list_guest_labels(guest_link).empty()) {
      // This fails if the orchestrator has just given the label to this device or to another one.
      // Either way `links` is out of date.
      std::ignore = add_alternative_name(guest_link.index, make_guest_label(vm.guest_id()));
      has_changed_labels = true;
    }
  }
  return has_changed_labels;
}

Result<LinkTable> InterfaceReconciler::mark_guest_devices(LinkTable links) {
  if (label_accepted_devices(links)) {
    BLOCKNAT_ASSIGN_OR_RETURN(labeled_links, LinkTable::query());
    links = std::move(labeled_links);
  }
  update_underlay_links(links);
  if (guest_watcher_) {
    guest_watcher_->prune_watches(links);
  }
  bool has_marked_device = false;
  std::set<unsigned> tagged_indexes;
  for (auto& [vm_id, state] : vms_) {
    const proto::Vm& vm = *state.vm;
    const Link* link = find_usable_link(vm, links).value_or(nullptr);
    if (link == nullptr) {
      continue;
    }
    const Link& guest_link = find_guest_link(vm, link->index, links);
    for (const Link* device : {link, &guest_link}) {
      has_marked_device |= tagged_indexes.insert(device->index).second && assign_tag(*device) != 0;
    }
    const Result<bool> was_disarmed =
        guest_watcher_ ? guest_watcher_->arm_watch(guest_link, is_guest_tap(vm, guest_link),
                                                   find_bridged_tap(vm, *link))
                       : Result<bool>(false);
    has_marked_device |= was_disarmed.value_or(false);
    if (!was_disarmed && state.watch_error != was_disarmed.error().message) {
      spdlog::warn("vm={} cannot use the fast path, which would not notice a new guest: {}",
                   vm.name(), was_disarmed.error().message);
    }
    state.watch_error = was_disarmed ? "" : was_disarmed.error().message;
  }
  return has_marked_device ? LinkTable::query() : std::move(links);
}

Result<Binding> InterfaceReconciler::plan_binding(InterfaceState& state, const LinkTable& links,
                                                  const HostPolicy& policy) {
  const proto::Vm& vm = *state.vm;
  BLOCKNAT_ASSIGN_OR_RETURN(link, find_usable_link(vm, links));
  if (link == nullptr) {
    return Binding{};
  }
  GuestRecord& guest = get_guest(vm);
  if (is_guest_pinned(vm)) {
    BLOCKNAT_RETURN_IF_ERROR(guest.check_interface(*link));
    guest.record_interface(*link);
  }
  const fastpath::PinDirectory* pins = guest_watcher_ ? &guest_watcher_->get_pins() : nullptr;
  InterfacePolicy current_policy =
      policy.query_interface(*link, pins, vlan_filters_.get_program_id());
  current_policy.has_switch_rules |= policy.is_switch_stopped() && state.policy.has_switch_rules;
  const MonotonicTime current_time = get_monotonic_time();
  if (merge_policies(std::exchange(state.observed_policy, current_policy), current_policy) !=
      current_policy) {
    state.policy_expiry_time = current_time + kPolicyRetention;
  }
  state.policy = current_time < state.policy_expiry_time
                     ? merge_policies(state.policy, current_policy)
                     : current_policy;
  const InterfaceType type = get_interface_type(vm, *link);
  BLOCKNAT_RETURN_IF_ERROR(check_policy(type, state.policy, link->name));
  const Link& guest_link = find_guest_link(vm, link->index, links);
  BLOCKNAT_RETURN_IF_ERROR(
      check_guest_shapers(vm, guest_link, links, policy, pins, vlan_filters_.get_program_id()));
  Binding binding = make_binding(vm, *link, guest_link);
  if (!vm.guest_id().empty()) {
    BLOCKNAT_RETURN_IF_ERROR(check_guest_label(vm, *link, guest_link));
    binding.label = make_guest_label(vm.guest_id());
  } else if (binding.device_id != state.accepted_device_id &&
             binding.device_id != state.inherited_device_id) {
    // Only a guest that has been heard as the VM's may get its label before the VM gets the ID.
    BLOCKNAT_RETURN_IF_ERROR(check_no_label(vm, *link, guest_link));
  }
  binding.is_behind_switch = has_hidden_switch(vm, guest_link);
  if (guest_watcher_ && state.watch_error.empty()) {
    binding.watch_index = guest_watcher_->confirm_guest(
        guest_link, find_bridged_tap(vm, *link), binding.device_id, get_rule_kinds(current_policy));
  }
  if (binding.watch_index == 0) {
    BLOCKNAT_RETURN_IF_ERROR(check_unwatched_guest(vm, guest_link));
  }
  binding.path = select_packet_path(type, state.policy, policy.has_ifb_device());
  if (is_own_tap(vm) && link->master_index == 0) {
    binding.path = PacketPath::UserSpace;  // No watch notices that the TAP joins a bridge.
  }
  binding.may_redirect_to_peer = binding.path == PacketPath::Direct && link->has_remote_peer;
  binding.applied_rules = get_applied_rules(type, binding.path, state.policy);
  binding.is_routed = type == InterfaceType::Standalone && state.policy.has_forwarding_rules;
  return binding;
}

// The control plane compares names only. A label prevails, and then another alternative name, which
// was given to this very interface, over a name that may have been reused.
void InterfaceReconciler::reject_shared_interfaces(Plan& plan, const LinkTable& links) const {
  std::set<unsigned> used_indexes;
  const auto get_rank = [](const proto::Vm& vm, const Link& link) {
    return vm.guest_id().empty() ? 1 + int{link.name == get_interface_name(vm)} : 0;
  };
  for (const int rank : {0, 1, 2}) {
    for (auto& [vm_id, binding] : plan) {
      const proto::Vm& vm = *vms_.at(vm_id).vm;
      const Link* link = binding ? links.find_by_index(binding->interface_index) : nullptr;
      if (link == nullptr || get_rank(vm, *link) != rank) {
        continue;
      }
      if (!used_indexes.insert(link->index).second) {
        // The VM's tenant reads this, so it does not name the other VM.
        binding =
            make_error("interface {} is used by another VM under another name", vm.interface());
      }
    }
  }
}

void InterfaceReconciler::assign_gateway_ports(Plan& plan, const LinkTable& links,
                                               const HostPolicy& policy) {
  GatewayPorts::PortRequests requests;
  for (const auto& [vm_id, binding] : plan) {
    const InterfaceState& state = vms_.at(vm_id);
    if (!binding) {
      continue;
    }
    const auto has_gateway_port = [&](const auto& previous) {
      return previous && previous->interface_id == binding->interface_id &&
             previous->port_index != binding->interface_index;
    };
    const bool uses_port =
        binding->path == PacketPath::GatewayPort || has_gateway_port(state.binding);
    // The packet thread sends through a released port until it has the VM's new one.
    if (uses_port || has_gateway_port(state.applied_binding)) {
      requests[binding->interface_index] = {
          .vm_address = Ipv4Address(state.vm->address()),
          .is_released = !uses_port,
          .is_routed = binding->is_routed,
          .guest_mac_address = get_guest(*state.vm).guest_mac_address};
    } else if (const Link* bridge = links.find_by_index(binding->bridge_index);
               bridge != nullptr && bridge->has_stp && !is_own_tap(*state.vm)) {
      requests[binding->interface_index] = {.vm_address = Ipv4Address(state.vm->address()),
                                            .is_standby = true};
    }
  }
  const GatewayPorts::PortIndexes ports = gateway_ports_.reconcile_ports(requests, links, policy);
  for (auto& [vm_id, binding] : plan) {
    if (!binding || binding->path != PacketPath::GatewayPort) {
      continue;
    }
    const Result<unsigned>& port_index = ports.at(binding->interface_index);
    const InterfaceState& state = vms_.at(vm_id);
    if (port_index.value_or(0) != 0) {
      binding->port_index = *port_index;
    } else if (binding->bridge_index == 0 && !binding->is_routed) {
      binding->path = PacketPath::UserSpace;
    } else if (!port_index) {
      binding = make_error("cannot apply the host's rules to interface {}: {}",
                           state.vm->interface(), port_index.error().message);
    } else if (state.binding && keeps_guest(state, *binding)) {
      binding = state.binding;
    } else if (keeps_guest(state, *binding)) {
      binding->path = PacketPath::Transmit;  // The VM has flows from before a restart.
      binding->applied_rules = 0;
      binding->is_routed = false;
    } else {
      binding = make_forwarding_error(*state.vm);
    }
    if (binding && binding->path != PacketPath::GatewayPort) {
      // Any other bridge forwards on a new port within a second, until which the VM continues,
      // unless it is blocked already.
      const Link* bridge = links.find_by_index(binding->bridge_index);
      binding->is_blocked |= bridge != nullptr && (bridge->has_stp || !bridge->is_up);
    }
  }
}

// On every other path, the agent's rules or its socket's filter drop these frames, or the host has
// no rule that they could bypass.
void InterfaceReconciler::attach_vlan_filters(const Plan& plan) {
  std::set<unsigned> interface_indexes;
  for (const auto& [vm_id, binding] : plan) {
    if (binding && binding->path == PacketPath::UserSpace && !is_own_tap(*vms_.at(vm_id).vm)) {
      interface_indexes.insert(binding->interface_index);
    }
  }
  const Status status = vlan_filters_.set_interfaces(interface_indexes);
  if (!status && !has_vlan_filter_error_) {
    spdlog::warn("frames with a VLAN tag can bypass the host's rules on path=user_space: {}",
                 status.error().message);
  }
  has_vlan_filter_error_ = !status;
}

void InterfaceReconciler::release_gateway_ports(const HostPolicy& policy) {
  std::set<unsigned> interface_indexes;
  for (const auto& [vm_id, state] : vms_) {
    if (state.binding && state.binding->port_index == state.binding->interface_index) {
      interface_indexes.insert(state.binding->interface_index);
    }
  }
  gateway_ports_.release_interfaces(interface_indexes, policy);
}

std::optional<InterfaceUpdate> InterfaceReconciler::apply_binding(InterfaceState& state,
                                                                  Result<Binding> binding,
                                                                  const LinkTable& links) {
  const proto::Vm& vm = *state.vm;
  std::shared_ptr<EthernetPort> port;
  binding = binding.and_then([&](Binding planned) -> Result<Binding> {
    BLOCKNAT_RETURN_IF_ERROR(prevent_flooding(vm, planned));
    if (!state.binding || !state.binding->shares_port(planned)) {
      BLOCKNAT_ASSIGN_OR_RETURN(opened, open_vm_port(state, planned));
      port = std::move(opened);
    }
    return planned;
  });
  if (!std::exchange(state.needs_update, false) && !port &&
      is_same_outcome(binding, state.binding)) {
    return std::nullopt;
  }
  if (binding) {
    spdlog::info("vm={} attached to interface={} path={}", vm.name(), vm.interface(),
                 to_string(binding->path));
  } else {
    spdlog::warn("vm={} waits for its interface: {}", vm.name(), binding.error().message);
  }
  GuestRecord& guest = get_guest(vm);
  const bool had_guest = state.binding || guest.interface_id != 0 || state.has_unknown_guest;
  const bool has_lost_guest = had_guest && (!binding || !keeps_guest(state, *binding));
  state.binding = binding;
  state.has_unknown_guest = false;
  state.device_id = binding ? binding->device_id : 0;
  guest.interface_id = binding ? binding->interface_id : 0;
  if (has_lost_guest && !is_guest_pinned(vm)) {
    guest.guest_mac_address = {};
  }
  const bool awaits_gateway_port = is_same_outcome(binding, make_forwarding_error(vm));
  const bool has_unsaved_pin = is_guest_pinned(vm) && guest.guest_mac_address != MacAddress{} &&
                               !guests_.has_saved_address(VmId(vm.attachment_id())) &&
                               !guests_.has_saved_address(get_pin_record_id(vm));
  return InterfaceUpdate{
      state.vm,
      state.serial_number,
      std::move(binding),
      std::move(port),
      has_lost_guest,
      guest.alternative_mac_addresses,
      awaits_gateway_port,
      has_unsaved_pin,
      state.binding ? make_segment_size_lookup(vm, *state.binding, links) : nullptr};
}

// A learned entry ages, after which the bridge floods, and moves to any port that uses its address.
void InterfaceReconciler::pin_guest_entry(InterfaceState& state, const LinkTable& links) {
  if (!state.binding || state.binding->guest_link_index == state.binding->interface_index) {
    return;
  }
  const Binding& binding = *state.binding;
  MacAddress address = get_guest(*state.vm).guest_mac_address;
  for (const unsigned index :
       {binding.master_index, binding.interface_index, binding.guest_link_index}) {
    if (const Link* link = links.find_by_index(index);
        link == nullptr || link->mac_address == address) {
      address = {};  // The guest must not replace a local entry of the host.
    }
  }
  // Either call fails if the port has just left the bridge, which causes another pass.
  if (const MacAddress previous_address = std::exchange(state.bridge_entry_address, address);
      previous_address != address && previous_address != MacAddress{}) {
    std::ignore = delete_bridge_entry(binding.guest_link_index, previous_address);
  }
  if (address != MacAddress{}) {
    std::ignore = add_bridge_entry(binding.guest_link_index, address, BridgeEntry::Static);
  }
}

Result<std::shared_ptr<EthernetPort>> InterfaceReconciler::open_vm_port(const InterfaceState& state,
                                                                        Binding& binding) {
  const proto::Vm& vm = *state.vm;
  const GuestRecord& guest = get_guest(vm);
  const bool knows_guest = is_guest_pinned(vm) || keeps_guest(state, binding);
  BLOCKNAT_ASSIGN_OR_RETURN(
      port, open_port(vm, binding, knows_guest ? guest.guest_mac_address : MacAddress{}));
  if (binding.interface_index == 0) {
    // The new TAP's link notification causes the pass that completes its binding.
    Link tap{.name = get_interface_key(vm.interface())};
    tap.index = if_nametoindex(tap.name.c_str());
    tap.tag = assign_tag(tap);
    if (const Status status = vm_mtu_ > ETH_DATA_LEN ? set_link_mtu(tap.index, vm_mtu_) : Status();
        !status) {
      spdlog::warn("vm={}: {}", vm.name(), status.error().message);
    }
    if (!vm.guest_id().empty()) {
      return make_label_error(vm);  // The TAP is persistent, so it can get its label now.
    }
    binding = make_binding(vm, tap, tap);
    binding.is_behind_switch = true;
  }
  return std::move(port);
}

DevicePort::SegmentSizeLookup InterfaceReconciler::make_segment_size_lookup(
    const proto::Vm& vm, const Binding& binding, const LinkTable& links) {
  using fastpath::SegmentSizeRecorder;
  const Link* link = links.find_by_index(binding.port_index);
  const bool is_veth =
      binding.path == PacketPath::GatewayPort || (link != nullptr && link->kind == "veth");
  if (!is_veth || !SegmentSizeRecorder::is_required()) {
    return nullptr;
  }
  if (!segment_size_recorder_) {
    Result<SegmentSizeRecorder> recorder = SegmentSizeRecorder::start();
    if (!recorder) {
      spdlog::warn("vm={} cannot use UDP segmentation offload: {}", vm.name(),
                   recorder.error().message);
      return nullptr;
    }
    segment_size_recorder_ = std::make_shared<SegmentSizeRecorder>(std::move(*recorder));
  }
  return std::bind_front(&SegmentSizeRecorder::find_segment_size, segment_size_recorder_,
                         binding.port_index);
}

void InterfaceReconciler::sample_drops(const LinkTable& links, const HostPolicy& policy) {
  std::vector<unsigned> indexes;
  for (const auto& [vm_id, state] : vms_) {
    if (state.binding) {
      indexes.insert(indexes.end(), {state.binding->interface_index, state.binding->port_index});
    }
  }
  vm_interface_drops_.sample_interfaces(indexes, links, policy);
  underlay_drops_.sample_interfaces(underlay_indexes_, links, policy);
}

}  // namespace blocknat::attachment
