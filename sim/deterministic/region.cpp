#include "sim/deterministic/region.h"

#include "sim/deterministic/world.h"
#include "state/resources/defaults.h"
#include "state/resources/underlay.h"

namespace blocknat::deterministic {
namespace {

constexpr std::uint32_t kVmsPerGateway = 4;
constexpr std::uint32_t kLargeBlockSize = 1024;

}  // namespace

void Region::declare_resources() {
  manifest_.set_prune(true);
  is_egress_direct_ = world_.random.draw_bool(0.4);
  for (const Node& host : world_.hosts) {
    declare_node(*manifest_.add_hosts(), host.get_name(), host.get_underlay());
  }
  for (std::uint8_t index = 1; index <= 2; ++index) {
    proto::Gateway& gateway = *manifest_.add_gateways() = make_default_gateway();
    gateway.set_name(fmt::format("gateway-{}", index));
    gateway.set_tenant(fmt::format("tenant-{}", index));
    gateway.add_addresses(Ipv4Address(203, 0, 113, index).get_value());
    // Small blocks follow the traffic. An address has only 63 large ones, which floors exhaust.
    gateway.set_block_size(index == 1 ? 32 : kLargeBlockSize);
    gateway.set_reuse_delay_ms(to_milliseconds(kReuseDelay));
    gateway.set_stream_reuse_delay_ms(to_milliseconds(world_.stream_reuse_delay));
    gateway.set_udp_timeout_ms(to_milliseconds(kDatagramTimeout));
    gateway.set_icmp_timeout_ms(to_milliseconds(kDatagramTimeout));
    gateway.set_tcp_transitory_timeout_ms(2000);
    gateway.set_endpoint_independent_mapping(world_.has_mappings);
    draw_floor(gateway);
    if (world_.has_source_rules) {
      gateway.add_addresses(Ipv4Address(203, 0, 113, 10 + index).get_value());
      draw_source_rules(gateway);
    }
    for (std::uint32_t vm_index = 0; vm_index < kVmsPerGateway; ++vm_index) {
      proto::Vm& vm = *manifest_.add_vms();
      vm.set_name(fmt::format("vm-{}", manifest_.vms_size()));
      vm.set_gateway(gateway.name());
      vm.set_address(kPrivateAddress.get_value());
      place_vm(vm);
    }
  }
  declare_borders({});
}

void Region::replace_vm() {
  place_vm(world_.draw_element(*manifest_.mutable_vms()));
  record_change();
}

void Region::replace_vm(int vm_index, HostNode& host) {
  place_vm(*manifest_.mutable_vms(vm_index), host);
  record_change();
}

void Region::evacuate_vm(int vm_index, HostNode& host) {
  proto::Vm& vm = *manifest_.mutable_vms(vm_index);
  world_.trace("{} is evacuated to {}", vm.name(), host.get_name());
  vm.set_host(host.get_name());
  world_.workload.restart_guest(vm.interface(), host);
  record_change();
}

void Region::declare_zone(const HostNode& host, const std::string& zone) {
  std::ranges::find(*manifest_.mutable_hosts(), host.get_name(), &proto::Host::name)
      ->set_zone(zone);
  record_change();
}

void Region::fill_last_pool() {
  manifest_.mutable_gateways()->rbegin()->set_min_ports_per_vm(
      kLeasedPortsPerAddress / kVmsPerGateway / kLargeBlockSize * kLargeBlockSize);
  record_change();
}

void Region::replace_all_vms() {
  for (proto::Vm& vm : *manifest_.mutable_vms()) {
    place_vm(vm);
  }
  record_change();
}

void Region::declare_guest_ids() {
  for (proto::Vm& vm : *manifest_.mutable_vms()) {
    vm.set_guest_id(*late_ids_.insert(vm.interface()).first);
  }
  record_change();
}

void Region::declare_host(const std::string& interface, const std::string& host_name) {
  auto& vms = *manifest_.mutable_vms();
  if (const auto vm = std::ranges::find(vms, interface, &proto::Vm::interface); vm != vms.end()) {
    world_.trace("{} is declared on {}", vm->name(), host_name);
    vm->set_host(host_name);
    // This may replace the declaration of an earlier move, whose announcement would then remain.
    if (std::exchange(declaration_versions_[interface], version_ + 1) > applied_version_) {
      cancelled_interfaces_.insert(interface);
    }
    record_change();
  }
}

void Region::cancel_migration(const std::string& interface) {
  cancelled_interfaces_.insert(interface);
  record_change();
}

void Region::submit_cancellations(ControllerNode& controller) {
  std::erase_if(cancelled_interfaces_, [&](const std::string& interface) {
    return std::ranges::count(manifest_.vms(), interface, &proto::Vm::interface) == 0;
  });
  for (const proto::Vm& vm : manifest_.vms()) {
    if (!cancelled_interfaces_.contains(vm.interface())) {
      continue;
    }
    proto::ApplyRequest request;
    request.add_vm_migrations()->set_name(vm.name());
    request.mutable_vm_migrations(0)->set_action(proto::VmMigration::CANCEL);
    controller.get_core().submit_apply(
        request,
        [this, interface = vm.interface()](const controller::CommandOutcome& outcome) {
          if (outcome) {
            cancelled_interfaces_.erase(interface);
          }
        },
        {});
  }
}

void Region::exchange_addresses() {
  world_.trace("the gateways exchange their addresses");
  manifest_.mutable_gateways(0)->mutable_addresses()->Swap(
      manifest_.mutable_gateways(1)->mutable_addresses());
  manifest_.mutable_gateways(0)->mutable_source_rules()->Swap(
      manifest_.mutable_gateways(1)->mutable_source_rules());
  for (const proto::Gateway& gateway : manifest_.gateways()) {
    for (const std::uint32_t address : gateway.addresses()) {
      world_.workload.exempt_address(Ipv4Address(address));
    }
  }
  record_change();
}

void Region::change_floor() {
  is_egress_direct_ ^= world_.random.draw_bool(0.1);
  draw_floor(world_.draw_element(*manifest_.mutable_gateways()));
  record_change();
}

void Region::change_source_rules() {
  world_.count_event("changes of source rules");
  draw_source_rules(world_.draw_element(*manifest_.mutable_gateways()));
  record_change();
}

void Region::set_datagram_timeout(Duration timeout) {
  for (proto::Gateway& gateway : *manifest_.mutable_gateways()) {
    gateway.set_udp_timeout_ms(to_milliseconds(timeout));
    gateway.set_icmp_timeout_ms(to_milliseconds(timeout));
  }
  record_change();
}

void Region::declare_borders(const std::vector<Node*>& absent_borders) {
  manifest_.clear_borders();
  for (const Node& border : world_.borders) {
    if (std::ranges::count(absent_borders, &border) == 0) {
      declare_node(*manifest_.add_borders(), border.get_name(), border.get_underlay());
      if (world_.has_zones) {
        manifest_.mutable_borders()->rbegin()->set_zone(
            fmt::format("zone-{}", (border.get_name().back() - '0') / 2));
      }
    } else {
      world_.trace("undeclared border: {}", border.get_name());
    }
  }
  record_change();
}

void Region::record_change() {
  ++version_;
  if (!is_retry_scheduled_) {
    submit_manifest();
  }
}

void Region::submit_manifest() {
  is_retry_scheduled_ = !is_applied();
  if (is_applied()) {
    return;
  }
  world_.scheduler.schedule(300ms, [this] { submit_manifest(); });
  ControllerNode& controller = world_.draw_element(world_.controllers);
  controller.post(0s, [this, &controller] {
    if (!controller.get_core().is_ready()) {
      return;
    }
    submit_cancellations(controller);
    // Each version changes the settings, and requires their last generation. An older request that
    // is still in flight then cannot undo a newer one.
    proto::ApplyRequest request = manifest_;
    request.mutable_settings()->set_host_timeout_ms(to_milliseconds(kHostTimeout) + version_);
    request.mutable_settings()->set_direct_egress(is_egress_direct_);
    request.mutable_settings()->set_generation(
        controller.get_core().get_state().get_resources().get_settings().generation());
    controller.get_core().submit_apply(
        request,
        [this, version = version_](const controller::CommandOutcome& outcome) {
          if (outcome) {
            applied_version_ = std::max(applied_version_, version);
          } else {
            world_.trace("apply failed: {}", outcome.error().message());
          }
        },
        {});
  });
}

void Region::place_vm(proto::Vm& vm) {
  place_vm(vm, world_.draw_element(world_.hosts));
}

void Region::place_vm(proto::Vm& vm, HostNode& host) {
  vm.set_host(host.get_name());
  vm.set_interface(fmt::format("vnet{}", interface_count_++));
  if (!late_ids_.empty()) {
    vm.set_guest_id(vm.interface());
  }
  world_.workload.add_guest(vm.interface(), host);
  world_.trace("{} is {} on {}", vm.name(), vm.interface(), vm.host());
}

void Region::draw_floor(proto::Gateway& gateway) {
  const std::uint32_t max_floor = gateway.block_size() == kLargeBlockSize
                                      ? kLeasedPortsPerAddress / (kVmsPerGateway - 1)
                                      : gateway.block_size();
  gateway.set_min_ports_per_vm(world_.random.draw_below(max_floor));
}

/// There is one server, so a rule selects a protocol.
void Region::draw_source_rules(proto::Gateway& gateway) {
  gateway.clear_source_rules();
  if (world_.random.draw_bool(0.15)) {
    return;
  }
  static constexpr std::array kProtocols{IpProtocol::Tcp, IpProtocol::Udp, IpProtocol::Icmp};
  proto::SourceRule& rule = *gateway.add_source_rules();
  rule.add_addresses(world_.draw_element(gateway.addresses()));
  proto::DestinationRule& destination = *rule.add_destinations();
  destination.set_protocol(static_cast<std::uint8_t>(world_.draw_element(kProtocols)));
  destination.set_last_port(UINT16_MAX);
  world_.trace("{} reserves {} for protocol {}", gateway.name(),
               to_string(Ipv4Address(rule.addresses(0))), destination.protocol());
}

}  // namespace blocknat::deterministic
