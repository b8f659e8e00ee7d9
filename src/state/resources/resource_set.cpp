#include "state/resources/resource_set.h"

#include <algorithm>
#include <functional>

#include "base/hash.h"
#include "protocol/wire_fields.h"
#include "state/resources/defaults.h"

namespace blocknat {
namespace {

constexpr std::size_t kTypicalVmBytes = 80;

const VmUidSet& find_vm_uids(const auto& index, std::uint32_t owner_uid) {
  static const VmUidSet empty_set;
  const auto entry = index.find(owner_uid);
  return entry == index.end() ? empty_set : *entry->second;
}

void erase_uid(auto& index, const auto& owner, auto uid) {
  auto& uids = index[owner].get_mutable();
  uids.erase(uid);
  if (uids.empty()) {
    index.erase(owner);
  }
}

std::uint32_t get_guest_bucket(std::string_view guest_id) {
  constexpr std::uint32_t kBucketCount = 2048;
  return hash_bytes(guest_id) % kBucketCount;
}

void build_vm_index(const ResourceTable<proto::Vm>& vms, auto get_owner_uid, auto& index,
                    auto is_indexed) {
  boost::unordered_flat_map<std::uint32_t, VmUidSet::sequence_type> owner_vm_uids;
  for (const proto::Vm& vm : vms) {
    if (std::invoke(is_indexed, vm)) {
      owner_vm_uids[std::invoke(get_owner_uid, vm)].push_back(vm.uid());
    }
  }
  for (auto& [owner_uid, vm_uids] : owner_vm_uids) {
    index[owner_uid].get_mutable().adopt_sequence(std::move(vm_uids));
  }
}

}  // namespace

ResourceSet::ResourceSet() : settings_(make_default_settings()) {}

ResourceSet::ResourceSet(const proto::ResourceSnapshot& snapshot)
    : settings_(snapshot.has_settings() ? snapshot.settings() : make_default_settings()),
      last_uids_{.border = snapshot.last_border_uid(),
                 .host = snapshot.last_host_uid(),
                 .gateway = snapshot.last_gateway_uid(),
                 .vm = snapshot.last_vm_uid()} {
  for (const auto& border : snapshot.borders()) {
    borders_.put(border);
  }
  for (const auto& host : snapshot.hosts()) {
    hosts_.put(host);
  }
  for (const auto& gateway : snapshot.gateways()) {
    put_gateway(gateway);
  }
  for (const auto& tenant : snapshot.tenants()) {
    tenants_.put(tenant);
  }
  for (const auto& vm_limit : snapshot.vm_limits()) {
    vm_limits_.put(vm_limit);
  }
  for (const auto& pool : snapshot.address_pools()) {
    address_pools_.put(pool);
  }
  for (const auto& vm : snapshot.vms()) {
    put_vm(vm);
  }
}

Status ResourceSet::import_vms(std::span<const std::string_view> encoded_vms, TaskRunner& runner) {
  std::vector<ResourceTable<proto::Vm>::Pointer> vms(encoded_vms.size());
  const auto parse_part = [&](std::size_t part_index) -> Status {
    for (auto [index, end] = get_part_range(vms.size(), part_index); index < end; ++index) {
      auto vm = std::make_shared<proto::Vm>();
      const std::string_view bytes = encoded_vms[index];
      if (!vm->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
        return make_error("snapshot has a malformed VM at index {}", index);
      }
      vms[index] = std::move(vm);
    }
    return {};
  };
  BLOCKNAT_RETURN_IF_ERROR(runner.run_fallible_parts(kParallelPartCount, parse_part));
  vms_ = ResourceTable<proto::Vm>(std::move(vms), runner);
  runner.run_in_parallel(4, [&](std::size_t part_index) {
    const auto accept_vm = [](const proto::Vm& /*vm*/) { return true; };
    if (part_index == 0) {
      build_vm_index(vms_, &proto::Vm::host_uid, vm_uids_by_host_, accept_vm);
    } else if (part_index == 1) {
      build_vm_index(vms_, &proto::Vm::gateway_uid, vm_uids_by_gateway_, accept_vm);
    } else if (part_index == 2) {
      build_vm_index(vms_, &proto::Vm::gateway_uid, suspended_vm_uids_by_gateway_,
                     &proto::Vm::suspended);
    } else {
      build_vm_index(
          vms_, [](const proto::Vm& vm) { return get_guest_bucket(vm.guest_id()); },
          vm_uids_by_guest_bucket_, [](const proto::Vm& vm) { return !vm.guest_id().empty(); });
    }
  });
  return {};
}

void ResourceSet::import_opaque_vms(std::span<const std::string_view> encoded_vms) {
  opaque_vms_.emplace(encoded_vms);
}

const VmUidSet& ResourceSet::get_host_vm_uids(std::uint32_t host_uid) const {
  return find_vm_uids(vm_uids_by_host_, host_uid);
}

const VmUidSet& ResourceSet::get_gateway_vm_uids(std::uint32_t gateway_uid) const {
  return find_vm_uids(vm_uids_by_gateway_, gateway_uid);
}

const VmUidSet& ResourceSet::get_suspended_vm_uids(std::uint32_t gateway_uid) const {
  return find_vm_uids(suspended_vm_uids_by_gateway_, gateway_uid);
}

std::vector<const proto::Vm*> ResourceSet::list_vms(const VmUidSet& vm_uids) const {
  std::vector<const proto::Vm*> vms;
  vms.reserve(vm_uids.size());
  for (const std::uint64_t vm_uid : vm_uids) {
    const auto* bytes = reinterpret_cast<const char*>(vms.emplace_back(vms_.find_by_uid(vm_uid)));
    __builtin_prefetch(bytes + sizeof(proto::Vm) / 2);
    __builtin_prefetch(bytes + sizeof(proto::Vm) - 1);
  }
  return vms;
}

std::vector<const proto::Vm*> ResourceSet::list_guest_vms(const std::string& guest_id) const {
  std::vector<const proto::Vm*> vms =
      list_vms(find_vm_uids(vm_uids_by_guest_bucket_, get_guest_bucket(guest_id)));
  std::erase_if(vms, [&](const proto::Vm* vm) { return vm->guest_id() != guest_id; });
  return vms;
}

std::vector<const proto::Gateway*> ResourceSet::list_tenant_gateways(
    const std::string& tenant) const {
  std::vector<const proto::Gateway*> gateways;
  if (const auto entry = gateway_uids_by_tenant_.find(tenant);
      entry != gateway_uids_by_tenant_.end()) {
    for (const std::uint32_t gateway_uid : *entry->second) {
      gateways.push_back(gateways_.find_by_uid(gateway_uid));
    }
  }
  return gateways;
}

const proto::Gateway* ResourceSet::find_address_gateway(std::uint32_t address) const {
  const auto entry = gateway_uid_by_address_.find(address);
  return entry == gateway_uid_by_address_.end() ? nullptr : gateways_.find_by_uid(entry->second);
}

void ResourceSet::apply_change(const proto::ResourceChange& change) {
  switch (change.change_case()) {
    case proto::ResourceChange::kSettings:
      settings_ = change.settings();
      break;
    case proto::ResourceChange::kBorder:
      borders_.put(change.border());
      last_uids_.border = std::max(last_uids_.border, change.border().uid());
      break;
    case proto::ResourceChange::kHost:
      hosts_.put(change.host());
      last_uids_.host = std::max(last_uids_.host, change.host().uid());
      break;
    case proto::ResourceChange::kGateway:
      put_gateway(change.gateway());
      last_uids_.gateway = std::max(last_uids_.gateway, change.gateway().uid());
      break;
    case proto::ResourceChange::kVm:
      put_vm(change.vm());
      last_uids_.vm = std::max({last_uids_.vm, change.vm().uid(), change.vm().attachment_id(),
                                change.vm().announced_destination().attachment_id()});
      break;
    case proto::ResourceChange::kTenant:
      tenants_.put(change.tenant());
      last_uids_.gateway = std::max(last_uids_.gateway, change.tenant().uid());
      break;
    case proto::ResourceChange::kVmLimit:
      vm_limits_.put(change.vm_limit());
      last_uids_.vm = std::max(last_uids_.vm, change.vm_limit().uid());
      break;
    case proto::ResourceChange::kAddressPool:
      address_pools_.put(change.address_pool());
      last_uids_.gateway = std::max(last_uids_.gateway, change.address_pool().uid());
      break;
    case proto::ResourceChange::kDeletion:
      delete_resource(change.deletion());
      break;
    case proto::ResourceChange::CHANGE_NOT_SET:
      break;
  }
}

void ResourceSet::apply_changes(const proto::ResourceChangeSet& change_set) {
  for (const auto& change : change_set.changes()) {
    apply_change(change);
  }
}

proto::ResourceSnapshot ResourceSet::export_snapshot() const {
  proto::ResourceSnapshot snapshot = export_snapshot_without_vms();
  snapshot.mutable_vms()->Add(vms_.begin(), vms_.end());
  return snapshot;
}

proto::ResourceSnapshot ResourceSet::export_snapshot_without_vms() const {
  proto::ResourceSnapshot snapshot;
  *snapshot.mutable_settings() = settings_;
  snapshot.mutable_borders()->Add(borders_.begin(), borders_.end());
  snapshot.mutable_hosts()->Add(hosts_.begin(), hosts_.end());
  snapshot.mutable_gateways()->Add(gateways_.begin(), gateways_.end());
  snapshot.mutable_tenants()->Add(tenants_.begin(), tenants_.end());
  snapshot.mutable_vm_limits()->Add(vm_limits_.begin(), vm_limits_.end());
  snapshot.mutable_address_pools()->Add(address_pools_.begin(), address_pools_.end());

  snapshot.set_last_border_uid(last_uids_.border);
  snapshot.set_last_host_uid(last_uids_.host);
  snapshot.set_last_gateway_uid(last_uids_.gateway);
  snapshot.set_last_vm_uid(last_uids_.vm);
  return snapshot;
}

std::string ResourceSet::encode_vms(std::size_t part_index) const {
  std::string bytes;
  bytes.reserve(estimate_vm_bytes() / (kParallelPartCount - 1));
  if (opaque_vms_) {
    const auto shards = opaque_vms_->get_shards();
    for (auto [index, end] = get_part_range(shards.size(), part_index); index < end; ++index) {
      bytes += *shards[index];
    }
  }
  for (const proto::Vm& vm : vms_.get_part(part_index)) {
    append_message_field(proto::ResourceSnapshot::kVmsFieldNumber, vm, bytes);
  }
  return bytes;
}

std::size_t ResourceSet::estimate_vm_bytes() const {
  return opaque_vms_ ? opaque_vms_->get_byte_count() : vms_.size() * kTypicalVmBytes;
}

void ResourceSet::put_gateway(const proto::Gateway& gateway) {
  unindex_gateway(gateway.name());
  proto::Gateway complete_gateway = gateway;
  complete_gateway.set_stream_reuse_delay_ms(to_milliseconds(get_stream_reuse_delay(gateway)));
  gateways_.put(complete_gateway);
  gateway_uids_by_tenant_[gateway.tenant()].get_mutable().insert(gateway.uid());
  for (const std::uint32_t address : gateway.addresses()) {
    gateway_uid_by_address_[address] = gateway.uid();
  }
}

void ResourceSet::put_vm(const proto::Vm& vm) {
  if (opaque_vms_) {
    opaque_vms_->put_vm(vm);
    return;
  }
  unindex_vm(vm.name());
  vms_.put(vm);
  vm_uids_by_host_[vm.host_uid()].get_mutable().insert(vm.uid());
  vm_uids_by_gateway_[vm.gateway_uid()].get_mutable().insert(vm.uid());
  if (!vm.guest_id().empty()) {
    vm_uids_by_guest_bucket_[get_guest_bucket(vm.guest_id())].get_mutable().insert(vm.uid());
  }
  if (vm.suspended()) {
    suspended_vm_uids_by_gateway_[vm.gateway_uid()].get_mutable().insert(vm.uid());
  }
}

void ResourceSet::unindex_gateway(std::string_view name) {
  const proto::Gateway* gateway = gateways_.find_by_name(name);
  if (gateway == nullptr) {
    return;
  }
  erase_uid(gateway_uids_by_tenant_, gateway->tenant(), gateway->uid());
  for (const std::uint32_t address : gateway->addresses()) {
    // An earlier change of the same set may have moved the address to another gateway.
    if (find_address_gateway(address) == gateway) {
      gateway_uid_by_address_.erase(address);
    }
  }
}

void ResourceSet::unindex_vm(std::string_view name) {
  if (const proto::Vm* vm = vms_.find_by_name(name)) {
    erase_uid(vm_uids_by_host_, vm->host_uid(), vm->uid());
    erase_uid(vm_uids_by_gateway_, vm->gateway_uid(), vm->uid());
    if (!vm->guest_id().empty()) {
      erase_uid(vm_uids_by_guest_bucket_, get_guest_bucket(vm->guest_id()), vm->uid());
    }
    if (vm->suspended()) {
      erase_uid(suspended_vm_uids_by_gateway_, vm->gateway_uid(), vm->uid());
    }
  }
}

void ResourceSet::delete_resource(const proto::ResourceReference& reference) {
  switch (reference.kind()) {
    case proto::RESOURCE_KIND_BORDER:
      borders_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_HOST:
      hosts_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_GATEWAY:
      unindex_gateway(reference.name());
      gateways_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_VM:
      if (opaque_vms_) {
        opaque_vms_->erase_vm(reference.name());
      }
      unindex_vm(reference.name());
      vms_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_TENANT:
      tenants_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_VM_LIMIT:
      vm_limits_.erase(reference.name());
      break;
    case proto::RESOURCE_KIND_ADDRESS_POOL:
      address_pools_.erase(reference.name());
      break;
    default:
      break;
  }
}

}  // namespace blocknat
