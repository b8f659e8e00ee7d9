#include "agent/control/vm_reconciler.h"

#include "agent/control/rule_table.h"
#include "state/resources/block_layout.h"
#include "state/resources/defaults.h"
#include "state/resources/vm_interface.h"

namespace blocknat::agent {
namespace {

constexpr std::size_t kMaxRemovedGatewayCount = 1024;

/// If history was lost, an attachment ID alone may name another VM than it did before.
auto get_identity(const proto::Vm& vm) {
  return std::tuple(vm.name(), vm.gateway(), vm.gateway_uid(), vm.address(), vm.next_hop(),
                    vm.interface());
}

nat::VmConfig to_vm_config(const VmReconciler::Attachment& attachment) {
  const proto::Vm& vm = attachment.vm;
  nat::VmConfig config{.id = VmId(vm.attachment_id()),
                       .gateway_id = GatewayId(vm.gateway_uid()),
                       .address = Ipv4Address(vm.address()),
                       .port_handle = attachment.port,
                       .is_suspended = vm.suspended(),
                       .has_declared_guest = (!vm.guest_id().empty() && !vm.has_late_guest_id()) ||
                                             parse_datagram_interface(vm.interface()).has_value()};
  config.next_hop = Ipv4Address(vm.next_hop());
  config.limits = {.max_ports = vm.limits().max_ports(),
                   .max_flows = vm.limits().max_flows(),
                   .max_connection_rate = vm.limits().max_connection_rate(),
                   .max_kbit_per_second = vm.limits().max_kbit_per_second()};
  for (const proto::AddressPrefix& prefix : vm.additional_prefixes()) {
    config.additional_prefixes.push_back(make_prefix(prefix.address(), prefix.length()));
  }
  return config;
}

nat::GatewayConfig to_gateway_config(const proto::GatewayConfig& config,
                                     const proto::Settings& settings) {
  const proto::Gateway& gateway = config.gateway();
  return {.id = GatewayId(gateway.uid()),
          .block_size = gateway.block_size(),
          .min_ports_per_vm = config.floor_ports_per_vm(),
          .max_ports_per_vm = gateway.max_ports_per_vm(),
          .max_flows_per_vm = gateway.max_flows_per_vm(),
          .max_connection_rate_per_vm = gateway.max_connection_rate_per_vm(),
          .max_kbit_per_second_per_vm = gateway.max_kbit_per_second_per_vm(),
          .reuse_delay = gateway.reuse_delay_ms() * 1ms,
          .stream_reuse_delay = get_stream_reuse_delay(gateway),
          .tcp_established_timeout = gateway.tcp_established_timeout_ms() * 1ms,
          .tcp_transitory_timeout = gateway.tcp_transitory_timeout_ms() * 1ms,
          .udp_timeout = gateway.udp_timeout_ms() * 1ms,
          .icmp_timeout = gateway.icmp_timeout_ms() * 1ms,
          .flow_log = gateway.flow_log(),
          .has_endpoint_independent_mapping = gateway.endpoint_independent_mapping(),
          .denied_destinations = build_rule_table(settings.denied_destinations(), gateway),
          .source_rules = build_source_rules(gateway)};
}

}  // namespace

std::vector<HostVm> list_host_vms(const proto::HostConfig& config) {
  std::vector<HostVm> vms;
  for (const proto::Vm& vm : config.vms()) {
    vms.push_back({&vm});
  }
  for (const proto::HostMove& host_move : config.moves()) {
    const proto::Move& move = host_move.move();
    const bool is_source = move.source().host_uid() == config.host().uid();
    const proto::Vm& vm = is_source ? move.source() : move.destination();
    if (std::ranges::none_of(vms, [&](const HostVm& other) {
          return other.vm->attachment_id() == vm.attachment_id();
        })) {
      vms.push_back({&vm, !is_source && !move.is_declared() && !move.is_cancelled()});
    }
  }
  return vms;
}

VmReconciler::VmReconciler(HostIndex host_index, nat::Translator& translator, VmPortTable& ports,
                           AgentEnvironment& environment)
    : host_index_(host_index), translator_(translator), ports_(ports), environment_(environment) {}

void VmReconciler::apply_config(const proto::HostConfig& config, MonotonicTime current_time) {
  const std::vector<HostVm> vms = list_host_vms(config);
  remove_undeclared_vms(vms, current_time);
  for (const VmId vm_id : list_closing_ports(config)) {
    close_port(attachments_.at(vm_id));
  }
  apply_gateways(config, current_time);
  for (const HostVm& host_vm : vms) {
    const proto::Vm& vm = *host_vm.vm;
    const auto entry = attachments_.find(VmId(vm.attachment_id()));
    if (entry == attachments_.end() || entry->second.has_port != host_vm.has_port) {
      attach_vm(vm, host_vm.has_port, current_time);
    } else if (Attachment& attachment = entry->second;
               attachment.error.empty() &&
               attachment.vm.SerializeAsString() != vm.SerializeAsString()) {
      attachment.vm = vm;
      environment_.update_device(vm);
      const Status status = add_to_translator(attachment, current_time);
      attachment.error = status ? "" : status.error().message;
    }
  }
}

void VmReconciler::retry_attachments(MonotonicTime current_time) {
  for (const auto& [vm_id, attachment] : attachments_) {
    if (!attachment.error.empty()) {
      attach_vm(proto::Vm(attachment.vm), attachment.has_port, current_time);
    }
  }
}

void VmReconciler::reset_vm(VmId vm_id, MonotonicTime current_time) {
  const auto entry = attachments_.find(vm_id);
  if (entry != attachments_.end() && entry->second.error.empty()) {
    translator_.reset_remaining_connections(vm_id);
    translator_.remove_vm(vm_id, current_time);
    const Status status = add_to_translator(entry->second, current_time);
    entry->second.error = status ? "" : status.error().message;
  }
}

void VmReconciler::reset_vm_of_guest(VmId vm_id, std::uint64_t guest_address,
                                     MonotonicTime current_time) {
  environment_.set_ending_guest(vm_id, guest_address);
  reset_vm(vm_id, current_time);
  environment_.set_ending_guest(vm_id, std::nullopt);
}

GuestStatus VmReconciler::get_guest_status(VmId vm_id) const {
  if (!has_port(vm_id)) {
    return {};
  }
  return is_device_port(attachments_.at(vm_id).port)
             ? environment_.get_guest_status(vm_id)
             : GuestStatus{GuestStatus::kStandInAddress, /*is_present=*/true};
}

bool VmReconciler::has_port(VmId vm_id) const {
  const Attachment* attachment = find_attachment(vm_id);
  return attachment != nullptr && attachment->has_port && attachment->error.empty();
}

std::vector<VmId> VmReconciler::list_closing_ports(const proto::HostConfig& config) const {
  std::vector<VmId> vm_ids;
  for (const HostVm& host_vm : list_host_vms(config)) {
    if (const VmId vm_id(host_vm.vm->attachment_id()); !host_vm.has_port && has_port(vm_id)) {
      vm_ids.push_back(vm_id);
    }
  }
  return vm_ids;
}

void VmReconciler::close_port(Attachment& attachment) {
  ports_.close_port(std::exchange(attachment.port, kNoPort), {host_index_, attachment.vm_index});
}

const VmReconciler::Attachment* VmReconciler::find_attachment(VmId vm_id) const {
  const auto entry = attachments_.find(vm_id);
  return entry == attachments_.end() ? nullptr : &entry->second;
}

const proto::Vm* VmReconciler::find_declaration(VmId vm_id) const {
  if (const Attachment* attachment = find_attachment(vm_id)) {
    return &attachment->vm;
  }
  const auto entry = removed_vms_.find(vm_id);
  return entry == removed_vms_.end() ? nullptr : &entry->second;
}

void VmReconciler::remove_undeclared_vms(const std::vector<HostVm>& vms,
                                         MonotonicTime current_time) {
  if (!translator_.is_ending_flows()) {
    removed_vms_.clear();
  }
  std::set<VmId> declared_ids;
  for (const HostVm& host_vm : vms) {
    const proto::Vm& vm = *host_vm.vm;
    const Attachment* attachment = find_attachment(VmId(vm.attachment_id()));
    if (attachment != nullptr && get_identity(attachment->vm) == get_identity(vm) &&
        (attachment->vm.guest_id().empty() || attachment->vm.guest_id() == vm.guest_id())) {
      declared_ids.emplace(vm.attachment_id());
    }
  }
  for (auto entry = attachments_.begin(); entry != attachments_.end();) {
    auto& [vm_id, attachment] = *entry;
    if (declared_ids.contains(vm_id)) {
      ++entry;
      continue;
    }
    environment_.prepare_detach(vm_id);
    translator_.reset_remaining_connections(vm_id);
    translator_.remove_vm(vm_id, current_time);
    removed_vms_[vm_id] = attachment.vm;
    if (attachment.error.empty()) {
      close_port(attachment);
    }
    entry = attachments_.erase(entry);
  }
}

void VmReconciler::apply_gateways(const proto::HostConfig& config, MonotonicTime current_time) {
  std::set<GatewayId> declared_ids;
  for (const proto::GatewayConfig& gateway : config.gateways()) {
    const nat::GatewayConfig settings = to_gateway_config(gateway, config.settings());
    if (!accept_gateway(settings)) {
      environment_.log_event(fmt::format("gateway={} is ignored: uid={} cannot have block_size={}",
                                         gateway.gateway().name(), settings.id.get_value(),
                                         settings.block_size));
      continue;
    }
    declared_ids.insert(settings.id);
    translator_.set_gateway(settings, current_time);
  }
  for (const GatewayId gateway_id : gateway_ids_) {
    if (!declared_ids.contains(gateway_id)) {
      translator_.remove_gateway(gateway_id, current_time);
    }
  }
  gateway_ids_ = std::move(declared_ids);
  if (block_sizes_.size() > gateway_ids_.size() + kMaxRemovedGatewayCount) {
    std::erase_if(block_sizes_,
                  [&](const auto& entry) { return !gateway_ids_.contains(entry.first); });
  }
}

bool VmReconciler::accept_gateway(const nat::GatewayConfig& config) {
  return config.id.is_valid() && is_valid_block_size(config.block_size) &&
         block_sizes_.try_emplace(config.id, config.block_size).first->second == config.block_size;
}

void VmReconciler::attach_vm(const proto::Vm& vm, bool has_port, MonotonicTime current_time) {
  Attachment& attachment = attachments_[VmId(vm.attachment_id())];
  attachment.vm = vm;
  attachment.has_port = has_port;
  const Status status = (has_port ? ports_.open_port(vm) : kNoPort).and_then([&](PortHandle port) {
    attachment.port = port;
    return add_to_translator(attachment, current_time);
  });
  const std::string error = status ? "" : status.error().message;
  if (std::exchange(attachment.error, error) != error && !status) {
    environment_.log_event(fmt::format("vm={} is not attached: {}", vm.name(), attachment.error));
  }
}

Status VmReconciler::add_to_translator(Attachment& attachment, MonotonicTime current_time) {
  const Result<nat::VmIndex> vm_index = translator_.add_vm(to_vm_config(attachment), current_time);
  if (!vm_index) {
    close_port(attachment);
    return tl::make_unexpected(vm_index.error());
  }
  attachment.vm_index = *vm_index;
  if (attachment.has_port) {
    ports_.set_owner(attachment.port, {host_index_, *vm_index});
  }
  return {};
}

}  // namespace blocknat::agent
