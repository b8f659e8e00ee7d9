#include "state/resources/apply_planner.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "base/address.h"
#include "base/result.h"
#include "state/resources/access_scope.h"
#include "state/resources/address_pool_planner.h"
#include "state/resources/attachment_planner.h"
#include "state/resources/block_layout.h"
#include "state/resources/defaults.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/policy_planner.h"
#include "state/resources/resource_kind.h"
#include "state/resources/source_rules.h"
#include "state/resources/table_overlay.h"
#include "state/resources/tenant_limits.h"
#include "state/resources/underlay.h"
#include "state/resources/vm_interface.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat {
namespace planning {
namespace {

/// Each block takes memory on every controller and border, and 2 bytes of a checkpoint's 512 MiB.
constexpr std::uint64_t kMaxBlockCount = 250'000'000;

std::uint64_t count_blocks(const proto::Gateway& gateway) {
  return std::uint64_t{kLeasedPortsPerAddress / gateway.block_size()} *
         std::max<std::uint32_t>(gateway.addresses_size(), gateway.max_address_count());
}

PlanStatus complete_border(proto::Border& border, const proto::Border* current) {
  border.set_drained(current != nullptr && current->drained());
  return {};
}

PlanStatus complete_gateway(bool is_tenant_request, proto::Gateway& gateway,
                            const proto::Gateway* current) {
  std::sort(gateway.mutable_addresses()->begin(), gateway.mutable_addresses()->end());
  gateway.clear_draining_addresses();
  normalize_operator_limits(gateway);
  complete_tenant_rules(gateway, current);
  BLOCKNAT_RETURN_IF_ERROR(keep_pool_addresses(gateway, current));
  if (current == nullptr) {
    return {};
  }
  if (is_tenant_request) {
    keep_operator_limits(*current, gateway);
  }
  if (gateway.tenant() != current->tenant()) {
    return reject_resource(ApplyError::CONFLICT, gateway,
                           fmt::format("tenant: cannot change from {} to {}; create a new gateway "
                                       "and move the addresses to it",
                                       current->tenant(), gateway.tenant()));
  }
  if (gateway.block_size() != current->block_size()) {
    return reject_resource(ApplyError::CONFLICT, gateway,
                           fmt::format("block_size: cannot change from {} to {}; create a new "
                                       "gateway and move the addresses to it",
                                       current->block_size(), gateway.block_size()));
  }
  for (const auto& drain : current->draining_addresses()) {
    if (std::binary_search(gateway.addresses().begin(), gateway.addresses().end(),
                           drain.address()) &&
        !(drain.is_automatic() && gateway.address_pool().empty())) {
      *gateway.add_draining_addresses() = drain;
    }
  }
  return {};
}

class Planner {
 public:
  Planner(const ResourceSet& resources, const proto::ApplyRequest& request,
          const MoveConditions& move_conditions)
      : resources_(resources),
        request_(request),
        attachments_(move_conditions, hosts_, last_uids_.vm) {}

  tl::expected<proto::ResourceChangeSet, ApplyError> build_plan(const AddressRater& rate_address) {
    BLOCKNAT_RETURN_IF_ERROR(check_request_scope(resources_, request_));
    BLOCKNAT_RETURN_IF_ERROR(stage_settings());
    BLOCKNAT_RETURN_IF_ERROR(stage_nodes());
    BLOCKNAT_RETURN_IF_ERROR(
        gateways_.stage_declared(request_.gateways(), last_uids_.gateway,
                                 std::bind_front(complete_gateway, request_.scope().has_tenant())));
    BLOCKNAT_RETURN_IF_ERROR(gateways_.stage_deletions(request_));
    BLOCKNAT_RETURN_IF_ERROR(vms_.stage_declared(request_.vms(), last_uids_.vm,
                                                 std::bind_front(&Planner::complete_vm, this)));
    BLOCKNAT_RETURN_IF_ERROR(vms_.stage_deletions(request_));
    keep_suspended_vms();
    complete_announced_moves();
    BLOCKNAT_RETURN_IF_ERROR(stage_vm_migrations());
    BLOCKNAT_RETURN_IF_ERROR(stage_vm_suspensions());
    BLOCKNAT_RETURN_IF_ERROR(stage_border_drains());
    BLOCKNAT_RETURN_IF_ERROR(stage_address_drains());
    BLOCKNAT_RETURN_IF_ERROR(check_source_rules());
    BLOCKNAT_RETURN_IF_ERROR(pools_.stage_changes(request_, last_uids_, rate_address));
    BLOCKNAT_RETURN_IF_ERROR(check_unreferenced(hosts_, &ResourceSet::get_host_vm_uids));
    BLOCKNAT_RETURN_IF_ERROR(check_unreferenced(gateways_, &ResourceSet::get_gateway_vm_uids));
    BLOCKNAT_RETURN_IF_ERROR(check_unique_underlays());
    BLOCKNAT_RETURN_IF_ERROR(check_block_count());
    BLOCKNAT_RETURN_IF_ERROR(check_unique_addresses());
    BLOCKNAT_RETURN_IF_ERROR(check_underlays_are_not_public(borders_));
    BLOCKNAT_RETURN_IF_ERROR(check_underlays_are_not_public(hosts_));
    BLOCKNAT_RETURN_IF_ERROR(check_unique_interfaces());
    BLOCKNAT_RETURN_IF_ERROR(policy_.stage_changes(request_, last_uids_));

    change_set_.set_actor(request_.actor());
    change_set_.set_time_unix_ms(request_.time_unix_ms());
    vms_.append_deletions(change_set_);
    borders_.append_writes(change_set_);
    hosts_.append_writes(change_set_);
    gateways_.append_writes(change_set_);
    vms_.append_writes(change_set_);
    gateways_.append_deletions(change_set_);
    hosts_.append_deletions(change_set_);
    borders_.append_deletions(change_set_);
    policy_.append_changes(change_set_);
    pools_.append_changes(change_set_);
    BLOCKNAT_RETURN_IF_ERROR(check_expected_cuts());
    return std::move(change_set_);
  }

 private:
  PlanStatus check_expected_cuts() const {
    if (!request_.has_expected_cuts_digest()) {
      return {};
    }
    const FlowCuts cuts = find_flow_cuts(resources_, change_set_);
    if (cuts.empty() || cuts.compute_digest() == request_.expected_cuts_digest()) {
      return {};
    }
    return reject_request(
        ApplyError::STALE_PREVIEW,
        "the affected VMs, addresses or borders changed while their flows were counted; "
        "nothing was changed");
  }

  /// A region of an earlier release that is above the limit may still shrink.
  PlanStatus check_block_count() const {
    if (gateways_.get_writes().empty()) {
      return {};
    }
    std::uint64_t previous_count = 0;
    for (const proto::Gateway& gateway : resources_.get_gateways()) {
      previous_count += count_blocks(gateway);
    }
    std::uint64_t block_count = 0;
    for (const proto::Gateway* gateway : gateways_.list_resources()) {
      block_count += count_blocks(*gateway);
    }
    if (block_count <= std::max(previous_count, kMaxBlockCount)) {
      return {};
    }
    return reject_request(ApplyError::INVALID,
                          fmt::format("the gateways' {} blocks exceed the limit of {}; declare "
                                      "fewer addresses or a larger block_size",
                                      block_count, kMaxBlockCount));
  }

  PlanStatus stage_settings() {
    if (!request_.has_settings()) {
      return {};
    }
    const proto::Settings& current = resources_.get_settings();
    proto::Settings settings = request_.settings();
    if (const Status status = validate_resource(settings); !status) {
      return reject_request(ApplyError::INVALID, "settings: " + status.error().message);
    }
    if (settings.generation() != 0 &&
        settings.generation() !=
            (current.generation() != 0 ? current.generation() : kUnchangedSettingsGeneration)) {
      return reject_request(ApplyError::PRECONDITION_FAILED,
                            fmt::format("settings: generation: expected {}, found {}",
                                        settings.generation(), current.generation()));
    }
    settings.set_generation(current.generation());
    settings.set_has_had_direct_egress(current.has_had_direct_egress() || current.direct_egress() ||
                                       settings.direct_egress());
    if (settings.SerializeAsString() != current.SerializeAsString()) {
      settings.set_generation(current.generation() + 1);
      *change_set_.add_changes()->mutable_settings() = settings;
    }
    return {};
  }

  PlanStatus stage_nodes() {
    BLOCKNAT_RETURN_IF_ERROR(
        borders_.stage_declared(request_.borders(), last_uids_.border, complete_border));
    BLOCKNAT_RETURN_IF_ERROR(borders_.stage_deletions(request_));
    BLOCKNAT_RETURN_IF_ERROR(hosts_.stage_declared(request_.hosts(), last_uids_.host,
                                                   [](auto&&...) { return PlanStatus{}; }));
    return hosts_.stage_deletions(request_);
  }

  PlanStatus complete_vm(proto::Vm& vm, const proto::Vm* current) {
    const proto::Gateway* gateway = gateways_.find(vm.gateway());
    if (gateway == nullptr) {
      return reject_resource(ApplyError::INVALID, vm,
                             fmt::format("gateway: {:?} is not declared", vm.gateway()));
    }
    const proto::Host* host = hosts_.find(vm.host());
    if (host == nullptr) {
      return reject_resource(ApplyError::INVALID, vm,
                             fmt::format("host: {:?} is not declared", vm.host()));
    }
    vm.set_gateway_uid(gateway->uid());
    vm.set_host_uid(host->uid());
    vm.set_suspended(current != nullptr && current->suspended());
    if (vm.next_hop() == 0) {
      vm.set_next_hop(kDefaultNextHop.get_value());
    }
    set_additional_prefixes(vm, list_additional_prefixes(vm));
    attachments_.assign_attachment(vm, current);
    return {};
  }

  /// A hypervisor deletes a VM when its guest stops. A restart must not end a suspension.
  void keep_suspended_vms() {
    if (request_.scope().has_host()) {
      vms_.cancel_deletions([](const proto::Vm& vm) { return vm.suspended(); });
    }
  }

  /// A hypervisor deletes a VM when its guest leaves, possibly before the destination declares it.
  void complete_announced_moves() {
    if (!request_.scope().has_host()) {
      return;
    }
    vms_.cancel_deletions([this](const proto::Vm& vm) {
      const bool is_announced = attachments_.find_announced_move(vm) != nullptr;
      if (is_announced) {
        vms_.stage_write(make_announced_vm(vm));
      }
      return is_announced;
    });
  }

  PlanStatus stage_vm_migrations() {
    for (const proto::VmMigration& migration : request_.vm_migrations()) {
      const proto::Vm* current = vms_.find(migration.name());
      if (current == nullptr) {
        return reject_request(ApplyError::NOT_FOUND,
                              fmt::format("vm {:?} not found", migration.name()));
      }
      if (vms_.is_modified(migration.name())) {
        return reject_resource(ApplyError::INVALID, *current,
                               "cannot migrate in a request that also changes it");
      }
      proto::Vm vm = *current;
      BLOCKNAT_RETURN_IF_ERROR(attachments_.apply_migration(migration, vm));
      vms_.stage_write(std::move(vm));
    }
    return {};
  }

  PlanStatus stage_vm_suspensions() {
    for (const proto::VmSuspension& suspension : request_.vm_suspensions()) {
      const proto::Vm* current = vms_.find(suspension.name());
      if (current == nullptr) {
        return reject_request(ApplyError::NOT_FOUND,
                              fmt::format("vm {:?} not found", suspension.name()));
      }
      proto::Vm vm = *current;
      vm.set_suspended(suspension.suspended());
      vms_.stage_write(std::move(vm));
    }
    return {};
  }

  PlanStatus stage_border_drains() {
    for (const auto& drain : request_.border_drains()) {
      const proto::Border* current = borders_.find(drain.name());
      if (current == nullptr) {
        return reject_request(ApplyError::NOT_FOUND,
                              fmt::format("border {:?} not found", drain.name()));
      }
      proto::Border border = *current;
      border.set_drained(drain.drained());
      borders_.stage_write(border);
      if (drain.drained() &&
          std::ranges::all_of(borders_.list_resources(), &proto::Border::drained)) {
        return reject_resource(ApplyError::CONFLICT, border,
                               "cannot drain the last undrained border");
      }
    }
    return {};
  }

  PlanStatus stage_address_drains() {
    for (const auto& drain : request_.address_drains()) {
      const proto::Gateway* owner = resources_.find_address_gateway(drain.address());
      owner = owner == nullptr ? nullptr : gateways_.find(owner->name());
      if (owner == nullptr || !std::binary_search(owner->addresses().begin(),
                                                  owner->addresses().end(), drain.address())) {
        return reject_request(ApplyError::NOT_FOUND,
                              fmt::format("address {} belongs to no gateway",
                                          to_string(Ipv4Address(drain.address()))));
      }
      std::map<std::uint32_t, proto::AddressDrain> drains{{drain.address(), drain}};
      drains[drain.address()].set_is_started_by_tenant(
          request_.scope().has_tenant() && find_operator_drain(*owner, drain.address()) == nullptr);
      for (const auto& existing : owner->draining_addresses()) {
        drains.emplace(existing.address(), existing);
      }
      proto::Gateway gateway = *owner;
      gateway.clear_draining_addresses();
      for (const auto& [address, entry] : drains) {
        if (entry.deadline_unix_ms() != 0) {
          *gateway.add_draining_addresses() = entry;
        }
      }
      gateways_.stage_write(std::move(gateway));
    }
    return {};
  }

  PlanStatus check_source_rules() const {
    for (const auto& [name, gateway] : gateways_.get_writes()) {
      if (const Status status = check_source_rule_drains(gateway); !status) {
        return reject_resource(ApplyError::CONFLICT, gateway, status.error().message);
      }
    }
    return {};
  }

  /// Rejects the deletion of a host or gateway that keeps a VM. `complete_vm` has already checked
  /// the VMs that the request declares.
  PlanStatus check_unreferenced(const auto& overlay, auto get_vm_uids) const {
    for (const auto& [name, resource] : overlay.get_deletions()) {
      for (const std::uint64_t vm_uid : (resources_.*get_vm_uids)(resource->uid())) {
        const std::string& vm_name = resources_.get_vms().find_by_uid(vm_uid)->name();
        if (!vms_.is_modified(vm_name)) {
          return reject_resource(
              ApplyError::CONFLICT, *resource,
              fmt::format("cannot be deleted while vm {:?} refers to it", vm_name));
        }
      }
    }
    return {};
  }

  /// Hosts may share an underlay endpoint with each other, but a border shares it with no node.
  PlanStatus check_unique_underlays() const {
    if (borders_.get_writes().empty() && hosts_.get_writes().empty()) {
      return {};
    }
    std::map<Endpoint, std::string> border_names;
    const auto check_node = [&](const auto& node) -> PlanStatus {
      if (const auto other = border_names.find(get_underlay(node)); other != border_names.end()) {
        return reject_resource(ApplyError::CONFLICT, node,
                               fmt::format("underlay: {} is also used by border {:?}",
                                           to_string(other->first), other->second));
      }
      return {};
    };
    for (const proto::Border* border : borders_.list_resources()) {
      BLOCKNAT_RETURN_IF_ERROR(check_node(*border));
      border_names[get_underlay(*border)] = border->name();
    }
    for (const proto::Host* host : hosts_.list_resources()) {
      BLOCKNAT_RETURN_IF_ERROR(check_node(*host));
    }
    return {};
  }

  PlanStatus check_unique_addresses() const {
    std::map<std::uint32_t, const proto::Gateway*> written_owners;
    for (const auto& [name, gateway] : gateways_.get_writes()) {
      for (const std::uint32_t address : gateway.addresses()) {
        const proto::Gateway* owner = resources_.find_address_gateway(address);
        if (owner == nullptr || gateways_.is_modified(owner->name())) {
          owner = written_owners.emplace(address, &gateway).first->second;
        }
        if (owner != &gateway) {
          return reject_resource(ApplyError::CONFLICT, gateway,
                                 fmt::format("addresses: {} also belongs to gateway {:?}",
                                             to_string(Ipv4Address(address)), owner->name()));
        }
      }
    }
    return {};
  }

  /// Rejects an address that is both public and a node's underlay address, if the request adds it
  /// to the gateway or writes the node. An older conflict does not block other changes.
  PlanStatus check_underlays_are_not_public(const auto& nodes) const {
    std::map<std::uint32_t, const proto::Gateway*> added_addresses;
    for (const auto& [name, gateway] : gateways_.get_writes()) {
      for (const std::uint32_t address : gateway.addresses()) {
        const proto::Gateway* owner = resources_.find_address_gateway(address);
        if (owner == nullptr || owner->uid() != gateway.uid()) {
          added_addresses[address] = &gateway;
        }
      }
    }
    if (added_addresses.empty() && nodes.get_writes().empty()) {
      return {};
    }
    for (const auto* node : nodes.list_resources()) {
      const std::uint32_t address = node->underlay_address();
      if (const auto added = added_addresses.find(address); added != added_addresses.end()) {
        return reject_resource(
            ApplyError::CONFLICT, *added->second,
            fmt::format("addresses: {} is the underlay address of {} {:?}",
                        to_string(Ipv4Address(address)),
                        get_kind_name(make_reference(*node).kind()), node->name()));
      }
      const proto::Gateway* owner = resources_.find_address_gateway(address);
      owner = owner == nullptr ? nullptr : gateways_.find(owner->name());
      if (owner != nullptr && nodes.is_modified(node->name()) &&
          std::binary_search(owner->addresses().begin(), owner->addresses().end(), address)) {
        return reject_resource(ApplyError::CONFLICT, *node,
                               fmt::format("underlay: {} is a public address of gateway {:?}",
                                           to_string(Ipv4Address(address)), owner->name()));
      }
    }
    return {};
  }

  /// Returns the VMs that are declared or announced on the host before the request.
  std::vector<const proto::Vm*> list_host_vms(std::uint32_t host_uid) const {
    std::vector<const proto::Vm*> vms = attachments_.list_announced_vms(HostId(host_uid));
    for (const std::uint64_t vm_uid : resources_.get_host_vm_uids(host_uid)) {
      vms.push_back(resources_.get_vms().find_by_uid(vm_uid));
    }
    return vms;
  }

  /// A host's VMs have distinct guests, and distinct interfaces unless a label selects the device.
  PlanStatus check_unique_interfaces() const {
    using VmsByKey = boost::unordered_flat_map<std::string, const proto::Vm*>;
    struct HostVms {
      VmsByKey by_guest_id;
      VmsByKey by_interface;
    };
    const auto add_vm = [](HostVms& host, const proto::Vm& vm) -> PlanStatus {
      const auto add_key = [&](VmsByKey& vms, std::string key, std::string_view field,
                               std::string_view value) -> PlanStatus {
        if (const auto [other, is_unique] = vms.emplace(std::move(key), &vm); !is_unique) {
          return reject_resource(ApplyError::CONFLICT, vm,
                                 fmt::format("{}: {} on host {:?} is also used by vm {:?}", field,
                                             value, vm.host(), other->second->name()));
        }
        return {};
      };
      if (!vm.guest_id().empty()) {
        BLOCKNAT_RETURN_IF_ERROR(
            add_key(host.by_guest_id, vm.guest_id(), "guest_id", vm.guest_id()));
      }
      return is_attached_by_label(vm)
                 ? PlanStatus()
                 : add_key(host.by_interface, get_interface_key(vm.interface()), "interface",
                           vm.interface());
    };
    boost::unordered_flat_map<std::uint32_t, HostVms> hosts;
    const auto place_vm = [&](const proto::Vm& vm) {
      const auto [host, is_first_vm] = hosts.try_emplace(vm.host_uid());
      if (is_first_vm) {
        for (const proto::Vm* existing : list_host_vms(vm.host_uid())) {
          if (!vms_.is_modified(existing->name())) {
            std::ignore = add_vm(host->second, *existing);
          }
        }
      }
      return add_vm(host->second, vm);
    };
    std::deque<proto::Vm> announced_vms;
    for (const auto& [name, vm] : vms_.get_writes()) {
      BLOCKNAT_RETURN_IF_ERROR(place_vm(vm));
      if (attachments_.find_announced_move(vm) != nullptr ||
          vm.announced_destination().attachment_id() > resources_.get_last_uids().vm) {
        BLOCKNAT_RETURN_IF_ERROR(place_vm(announced_vms.emplace_back(make_announced_vm(vm))));
      }
    }
    return {};
  }

  const ResourceSet& resources_;
  const proto::ApplyRequest& request_;
  UidCounters last_uids_ = resources_.get_last_uids();
  TableOverlay<proto::Border> borders_{resources_};
  TableOverlay<proto::Host> hosts_{resources_};
  TableOverlay<proto::Gateway> gateways_{resources_};
  TableOverlay<proto::Vm> vms_{resources_};
  AttachmentPlanner attachments_;
  PolicyPlanner policy_{resources_, gateways_, vms_};
  AddressPoolPlanner pools_{resources_, borders_, hosts_, gateways_};
  proto::ResourceChangeSet change_set_;
};

}  // namespace
}  // namespace planning

tl::expected<proto::ResourceChangeSet, proto::ApplyError> plan_apply(
    const ResourceSet& resources, const proto::ApplyRequest& request,
    const MoveConditions& move_conditions, const AddressRater& rate_address) {
  return planning::Planner(resources, request, move_conditions).build_plan(rate_address);
}

}  // namespace blocknat
