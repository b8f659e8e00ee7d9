#include "api/changes/change_encoding.h"

#include <map>

#include "api/timestamp.h"
#include "base/address.h"
#include "config/manifest.h"
#include "state/resources/flow_cuts.h"
#include "state/resources/resource_kind.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

json::object encode_comparable_fields(const auto& resource) {
  return config::encode_resource(resource);
}

json::object encode_comparable_fields(const proto::Border& border) {
  json::object fields = config::encode_resource(border);
  fields["drained"] = border.drained();
  return fields;
}

json::object encode_comparable_fields(const proto::Vm& vm) {
  json::object fields = config::encode_resource(vm);
  fields["suspended"] = vm.suspended();
  if (vm.allows_migration()) {
    fields["allows_migration"] = true;
  }
  if (vm.has_announced_destination()) {
    fields["announced_host"] = vm.announced_destination().host();
    fields["announced_interface"] = vm.announced_destination().interface();
  }
  return fields;
}

json::object encode_comparable_fields(const proto::Tenant& tenant) {
  json::object fields = config::encode_resource(tenant);
  fields["suspended"] = tenant.suspended();
  return fields;
}

json::object encode_comparable_fields(const proto::Gateway& gateway) {
  json::object fields = config::encode_resource(gateway);
  json::object& drains = fields["draining_addresses"].emplace_object();
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    drains[to_string(Ipv4Address(drain.address()))] =
        drain.deadline_unix_ms() < kNoDrainDeadline ? format_timestamp(drain.deadline_unix_ms())
                                                    : "no deadline";
  }
  return fields;
}

template <typename Resource>
std::optional<proto::ResourceChange> find_named_version(const ResourceTable<Resource>& table,
                                                        const std::string& name) {
  const Resource* resource = table.find_by_name(name);
  if (resource == nullptr) {
    return std::nullopt;
  }
  proto::ResourceChange version;
  ResourceTraits<Resource>::select_field(version) = *resource;
  return version;
}

json::object encode_version(const proto::ResourceChange& version) {
  switch (version.change_case()) {
    case proto::ResourceChange::kBorder:
      return encode_comparable_fields(version.border());
    case proto::ResourceChange::kHost:
      return encode_comparable_fields(version.host());
    case proto::ResourceChange::kGateway:
      return encode_comparable_fields(version.gateway());
    case proto::ResourceChange::kVm:
      return encode_comparable_fields(version.vm());
    case proto::ResourceChange::kTenant:
      return encode_comparable_fields(version.tenant());
    case proto::ResourceChange::kVmLimit:
      return encode_comparable_fields(version.vm_limit());
    case proto::ResourceChange::kAddressPool:
      return encode_comparable_fields(version.address_pool());
    default:
      return encode_comparable_fields(version.settings());
  }
}

}  // namespace

json::object encode_content(const proto::ResourceChange& version) {
  json::object content;
  for (const auto& [key, value] : encode_version(version)) {
    if (key != "uid" && key != "generation") {
      content[key] = value;
    }
  }
  return content;
}

json::object diff_versions(const proto::ResourceChange& previous,
                           const proto::ResourceChange& current) {
  json::object previous_content = encode_content(previous);
  json::object content = encode_content(current);
  for (const auto& field : previous_content) {
    content.emplace(field.key(), nullptr);  // An optional field that was removed.
  }
  json::object fields;
  for (const auto& [key, value] : content) {
    if (previous_content[key] != value) {
      fields[key] = json::object{{"from", previous_content[key]}, {"to", value}};
    }
  }
  return fields;
}

std::optional<proto::ResourceChange> find_version(const ResourceSet& resources,
                                                  const proto::ResourceReference& target) {
  switch (target.kind()) {
    case proto::RESOURCE_KIND_BORDER:
      return find_named_version(resources.get_borders(), target.name());
    case proto::RESOURCE_KIND_HOST:
      return find_named_version(resources.get_hosts(), target.name());
    case proto::RESOURCE_KIND_GATEWAY:
      return find_named_version(resources.get_gateways(), target.name());
    case proto::RESOURCE_KIND_VM:
      return find_named_version(resources.get_vms(), target.name());
    case proto::RESOURCE_KIND_TENANT:
      return find_named_version(resources.get_tenants(), target.name());
    case proto::RESOURCE_KIND_VM_LIMIT:
      return find_named_version(resources.get_vm_limits(), target.name());
    case proto::RESOURCE_KIND_ADDRESS_POOL:
      return find_named_version(resources.get_address_pools(), target.name());
    default:
      proto::ResourceChange version;
      *version.mutable_settings() = resources.get_settings();
      return version;
  }
}

std::string_view get_change_action(const proto::ResourceChange& change) {
  if (change.has_deletion()) {
    return "deleted";
  }
  return !change.has_settings() && get_change_target(change).generation() == 1 ? "created"
                                                                               : "updated";
}

json::object encode_change(const proto::ResourceChange& change) {
  json::object object = config::encode_resource(get_change_target(change));
  object["action"] = get_change_action(change);
  return object;
}

void add_committed_fields(const proto::ResourceChangeSet& change_set, const ResourceSet& previous,
                          json::object& result) {
  constexpr std::size_t kMaxDiffCount = 1000;
  std::size_t update_count = 0;
  std::size_t diff_count = 0;
  for (int index = 0; index < change_set.changes_size(); ++index) {
    const proto::ResourceChange& change = change_set.changes(index);
    if (get_change_action(change) != "updated" || ++update_count > kMaxDiffCount) {
      continue;
    }
    const proto::ResourceReference target = get_change_target(change);
    const auto version = find_version(previous, target);
    if (version && get_change_target(*version).uid() == target.uid() &&
        get_change_target(*version).generation() + 1 == target.generation()) {
      result.at("changes").at(index).as_object()["fields"] = diff_versions(*version, change);
      ++diff_count;
    }
  }
  if (diff_count < update_count) {
    result.at("warnings")
        .as_array()
        .emplace_back(fmt::format(
            "the keys of {} updates, which may be resets, are only in `blocknat changes`",
            update_count - diff_count));
  }
}

json::object encode_change_set(const proto::ResourceChangeSet& change_set,
                               std::size_t declared_count, const ResourceSet* previous) {
  json::array changes;
  std::map<std::string_view, std::size_t> counts;
  for (const proto::ResourceChange& change : change_set.changes()) {
    const std::string_view action = get_change_action(change);
    ++counts[action];
    json::object object = encode_change(change);
    if (const auto version = previous != nullptr && action == "updated"
                                 ? find_version(*previous, get_change_target(change))
                                 : std::nullopt) {
      object["fields"] = diff_versions(*version, change);
    }
    changes.emplace_back(std::move(object));
  }
  const std::size_t unchanged_count =
      declared_count - std::min(declared_count, counts["created"] + counts["updated"]);
  return {{"created", counts["created"]},
          {"updated", counts["updated"]},
          {"deleted", counts["deleted"]},
          {"unchanged", unchanged_count},
          {"changes", std::move(changes)}};
}

}  // namespace blocknat::api
