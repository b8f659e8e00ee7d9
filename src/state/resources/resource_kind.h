#pragma once

#include <array>
#include <string>
#include <string_view>

#include "state/resources/resource_set.h"

namespace blocknat {

inline constexpr std::array kNamedKinds{
    proto::RESOURCE_KIND_BORDER,      proto::RESOURCE_KIND_HOST,   proto::RESOURCE_KIND_GATEWAY,
    proto::RESOURCE_KIND_VM,          proto::RESOURCE_KIND_TENANT, proto::RESOURCE_KIND_VM_LIMIT,
    proto::RESOURCE_KIND_ADDRESS_POOL};

/// Per-kind accessors, for code that is generic over the named resource types.
template <typename Resource>
struct ResourceTraits;

template <>
struct ResourceTraits<proto::Border> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_BORDER;
  static constexpr std::size_t kMaxCount = 64;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_borders(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_border(); }
};

template <>
struct ResourceTraits<proto::Host> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_HOST;
  static constexpr std::size_t kMaxCount = 50'000;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_hosts(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_host(); }
};

template <>
struct ResourceTraits<proto::Gateway> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_GATEWAY;
  static constexpr std::size_t kMaxCount = 50'000;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_gateways(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_gateway(); }
};

template <>
struct ResourceTraits<proto::Vm> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_VM;
  static constexpr std::size_t kMaxCount = 1'000'000;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_vms(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_vm(); }
};

template <>
struct ResourceTraits<proto::Tenant> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_TENANT;
  static constexpr std::size_t kMaxCount = 50'000;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_tenants(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_tenant(); }
};

template <>
struct ResourceTraits<proto::VmLimit> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_VM_LIMIT;
  static constexpr std::size_t kMaxCount = 100'000;
  static const auto& get_table(const ResourceSet& resources) { return resources.get_vm_limits(); }
  static auto& select_field(proto::ResourceChange& change) { return *change.mutable_vm_limit(); }
};

template <>
struct ResourceTraits<proto::AddressPool> {
  static constexpr proto::ResourceKind kKind = proto::RESOURCE_KIND_ADDRESS_POOL;
  static constexpr std::size_t kMaxCount = 64;
  static const auto& get_table(const ResourceSet& resources) {
    return resources.get_address_pools();
  }
  static auto& select_field(proto::ResourceChange& change) {
    return *change.mutable_address_pool();
  }
};

/// Returns the singular name of `kind`, such as "gateway".
std::string_view get_kind_name(proto::ResourceKind kind);

proto::ResourceReference make_reference(proto::ResourceKind kind, const std::string& name);

/// Returns the kind, name, UID and generation of the resource that `change` writes or deletes.
proto::ResourceReference get_change_target(const proto::ResourceChange& change);

template <typename Resource>
proto::ResourceReference make_reference(const Resource& resource) {
  auto reference = make_reference(ResourceTraits<Resource>::kKind, resource.name());
  reference.set_uid(resource.uid());
  reference.set_generation(resource.generation());
  return reference;
}

/// Returns whether `change` writes or deletes a VM.
inline bool is_vm_change(const proto::ResourceChange& change) {
  return change.has_vm() || change.deletion().kind() == proto::RESOURCE_KIND_VM;
}

}  // namespace blocknat
