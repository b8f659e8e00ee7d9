#pragma once

#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <optional>
#include <span>

#include "protocol/resources.pb.h"
#include "state/resources/encoded_vms.h"
#include "state/resources/resource_table.h"

namespace blocknat {

/// The last UID issued for each kind of resource.
struct UidCounters {
  std::uint32_t border = 0;
  std::uint32_t host = 0;
  std::uint32_t gateway = 0;  ///< Shared by gateways, tenants and address pools.
  std::uint64_t vm = 0;       ///< Shared by VM UIDs, attachment IDs and VM limits.
};

using VmUidSet = boost::container::flat_set<std::uint64_t>;

/// All declared resources at one revision, with secondary indexes. Copies share memory.
class ResourceSet {
 public:
  ResourceSet();
  explicit ResourceSet(const proto::ResourceSnapshot& snapshot);

  /// Adds encoded Vm messages to a set without VMs. Fails if one is malformed.
  Status import_vms(std::span<const std::string_view> encoded_vms, TaskRunner& runner);
  /// Like import_vms, but these and all later VMs appear only in encode_vms.
  void import_opaque_vms(std::span<const std::string_view> encoded_vms);

  const proto::Settings& get_settings() const { return settings_; }
  const ResourceTable<proto::Border>& get_borders() const { return borders_; }
  const ResourceTable<proto::Host>& get_hosts() const { return hosts_; }
  const ResourceTable<proto::Gateway>& get_gateways() const { return gateways_; }
  const ResourceTable<proto::Vm>& get_vms() const { return vms_; }
  const ResourceTable<proto::Tenant>& get_tenants() const { return tenants_; }
  const ResourceTable<proto::VmLimit>& get_vm_limits() const { return vm_limits_; }
  const ResourceTable<proto::AddressPool>& get_address_pools() const { return address_pools_; }
  const UidCounters& get_last_uids() const { return last_uids_; }

  const VmUidSet& get_host_vm_uids(std::uint32_t host_uid) const;
  const VmUidSet& get_gateway_vm_uids(std::uint32_t gateway_uid) const;
  const VmUidSet& get_suspended_vm_uids(std::uint32_t gateway_uid) const;
  /// Returns the VMs with `vm_uids`, and starts loading all of them into the CPU cache.
  std::vector<const proto::Vm*> list_vms(const VmUidSet& vm_uids) const;
  std::vector<const proto::Vm*> list_guest_vms(const std::string& guest_id) const;
  std::vector<const proto::Gateway*> list_tenant_gateways(const std::string& tenant) const;
  /// Returns the gateway that declares the public `address`, or nullptr.
  const proto::Gateway* find_address_gateway(std::uint32_t address) const;

  /// Applies a change produced by `plan_apply`, without validating it again.
  void apply_change(const proto::ResourceChange& change);
  void apply_changes(const proto::ResourceChangeSet& change_set);

  /// Skips UIDs that a lost history may have issued: `uid_count` of each kind but VMs.
  void skip_uids(std::uint32_t uid_count, std::uint64_t vm_count) {
    last_uids_.border += uid_count;
    last_uids_.host += uid_count;
    last_uids_.gateway += uid_count;
    last_uids_.vm += vm_count;
  }

  /// Equal sets export byte-identical snapshots.
  proto::ResourceSnapshot export_snapshot() const;
  proto::ResourceSnapshot export_snapshot_without_vms() const;
  /// Returns a ResourceSnapshot with one of kParallelPartCount parts of the VMs.
  std::string encode_vms(std::size_t part_index) const;
  /// Returns roughly the total size of those parts.
  std::size_t estimate_vm_bytes() const;

 private:
  using VmIndex = boost::unordered_flat_map<std::uint32_t, CopyOnWrite<VmUidSet>>;

  void put_gateway(const proto::Gateway& gateway);
  void put_vm(const proto::Vm& vm);
  void unindex_gateway(std::string_view name);
  void unindex_vm(std::string_view name);
  void delete_resource(const proto::ResourceReference& reference);

  proto::Settings settings_;
  ResourceTable<proto::Border> borders_;
  ResourceTable<proto::Host> hosts_;
  ResourceTable<proto::Gateway> gateways_;
  ResourceTable<proto::Vm> vms_;
  ResourceTable<proto::Tenant> tenants_;
  ResourceTable<proto::VmLimit> vm_limits_;
  ResourceTable<proto::AddressPool> address_pools_;
  /// If present, `vms_` and its indexes are empty.
  std::optional<EncodedVms> opaque_vms_;
  UidCounters last_uids_;
  VmIndex vm_uids_by_host_;
  VmIndex vm_uids_by_gateway_;
  VmIndex suspended_vm_uids_by_gateway_;
  /// By a hash of `guest_id` with few values, so that a copy of the set stays cheap.
  VmIndex vm_uids_by_guest_bucket_;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> gateway_uid_by_address_;
  boost::unordered_flat_map<std::string, CopyOnWrite<boost::container::flat_set<std::uint32_t>>>
      gateway_uids_by_tenant_;
};

}  // namespace blocknat
