#include "history/port_tracker.h"

#include <algorithm>

#include "state/resources/resource_kind.h"
#include "state/snapshot_parts.h"

namespace blocknat::history {
namespace {

/// Erases the entries of `blocks` that have a port of `lease`, and passes their keys to `on_erase`.
template <typename Value>
void erase_overlaps(std::map<std::uint16_t, Value>& blocks, const PortLease& lease, auto get_size,
                    auto on_erase) {
  auto block = blocks.lower_bound(lease.key.first_port);
  if (block != blocks.begin()) {
    const auto previous = std::prev(block);
    if (previous->first + std::invoke(get_size, previous->second) > lease.key.first_port) {
      block = previous;
    }
  }
  while (block != blocks.end() && block->first < lease.key.first_port + lease.block_size) {
    on_erase(block->first);
    block = blocks.erase(block);
  }
}

}  // namespace

std::optional<VmId> find_port_owner(const PortLease& lease, std::uint16_t port) {
  if (lease.owners.empty()) {
    return std::nullopt;
  }
  return lease.owners[(port - lease.key.first_port) * lease.owners.size() / lease.block_size];
}

std::vector<const proto::Vm*> list_lease_vms(const ResourceSet& resources, const PortLease& lease,
                                             std::uint16_t port) {
  const std::optional<VmId> owner_id = find_port_owner(lease, port);
  std::vector<const proto::Vm*> vms;
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(lease.host_id.get_value())) {
    const proto::Vm* vm = resources.get_vms().find_by_uid(vm_uid);
    if (owner_id ? VmId(vm->attachment_id()) == *owner_id
                 : GatewayId(vm->gateway_uid()) == lease.gateway_id) {
      vms.push_back(vm);
    }
  }
  return vms;
}

Status PortTracker::load_snapshot(const Frame& frame) {
  BLOCKNAT_ASSIGN_OR_RETURN(parts, split_snapshot(frame.payload));
  const proto::Snapshot& snapshot = parts.message;
  resources_ = ResourceSet(snapshot.resources());
  proto::ResourceChange change;
  for (const std::string_view bytes : hosts_.empty() ? std::span<std::string_view>() : parts.vms) {
    if (!change.mutable_vm()->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return make_error("the snapshot has a malformed VM");
    }
    if (hosts_.contains(HostId(change.vm().host_uid()))) {
      resources_.apply_change(change);
    }
  }

  const auto address = std::find_if(
      snapshot.addresses().begin(), snapshot.addresses().end(),
      [this](const auto& candidate) { return Ipv4Address(candidate.address()) == address_; });
  if (address == snapshot.addresses().end()) {
    return {};
  }
  std::uint32_t first_port = kFirstLeasedPort;
  for (const char state : address->unowned_states()) {
    if (can_send(static_cast<BlockState>(state)) &&
        overlaps_ports(first_port, address->block_size())) {
      unknown_blocks_[first_port] = address->block_size();
    }
    first_port += address->block_size();
  }
  for (const std::string_view bytes : parts.host_blocks) {
    BLOCKNAT_ASSIGN_OR_RETURN(host, decode_host_blocks(bytes, /*includes_owners=*/true));
    for (const HostBlock& block : host.blocks) {
      if (block.key.address == address_ && can_send(block.state)) {
        update_lease({block.key, address->block_size(), block.lease_id, host.host_id,
                      GatewayId(address->gateway_id()), host.get_owners(block)});
      }
    }
  }
  return {};
}

void PortTracker::apply_record(const proto::HistoryRecord& record) {
  for (const proto::ResourceChangeSet& change_set : record.resource_changes()) {
    for (const proto::ResourceChange& change : change_set.changes()) {
      apply_change(change);
    }
  }
  const int block_count =
      std::min({record.block_keys_size(), record.block_sizes_size(), record.lease_ids_size(),
                record.host_ids_size(), record.gateway_ids_size()});
  std::span<const std::uint64_t> vm_ids = to_span(record.vm_ids());
  for (int index = 0; index < block_count; ++index) {
    const auto owners =
        take_owners(vm_ids, index < record.owner_counts_size() ? record.owner_counts(index) : 0);
    update_lease({BlockKey::from_integer(record.block_keys(index)), record.block_sizes(index),
                  LeaseId(record.lease_ids(index)), HostId(record.host_ids(index)),
                  GatewayId(record.gateway_ids(index)), owners.value_or(LeaseOwners())});
  }
}

const PortLease* PortTracker::find_lease(std::uint16_t port) const {
  const auto next = leases_.upper_bound(port);
  const PortLease* lease = next != leases_.begin() ? &std::prev(next)->second : nullptr;
  return lease != nullptr && port < lease->key.first_port + lease->block_size ? lease : nullptr;
}

void PortTracker::update_lease(const PortLease& lease) {
  if (lease.key.address != address_ || !overlaps_ports(lease.key.first_port, lease.block_size)) {
    return;
  }
  erase_overlaps(unknown_blocks_, lease, std::identity(), [](std::uint16_t /*first_port*/) {});
  erase_overlaps(leases_, lease, &PortLease::block_size,
                 [this](std::uint16_t first_port) { changed_blocks_.insert(first_port); });
  if (lease.lease_id.is_valid()) {
    leases_[lease.key.first_port] = lease;
    changed_blocks_.insert(lease.key.first_port);
  }
}

void PortTracker::apply_change(const proto::ResourceChange& change) {
  if (change.has_gateway()) {
    for (const auto& [first_port, lease] : leases_) {
      if (lease.gateway_id == GatewayId(change.gateway().uid())) {
        changed_blocks_.insert(first_port);
      }
    }
  }
  if (!change.has_vm() || hosts_.contains(HostId(change.vm().host_uid()))) {
    resources_.apply_change(change);
  } else if (resources_.get_vms().find_by_uid(change.vm().uid()) != nullptr) {
    proto::ResourceChange departure;
    *departure.mutable_deletion() = make_reference(change.vm());
    resources_.apply_change(departure);
  }
}

}  // namespace blocknat::history
