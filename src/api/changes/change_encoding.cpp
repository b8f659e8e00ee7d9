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
json::object diff_fields(const Resource* previous, const Resource& current) {
  json::object fields;
  if (previous == nullptr) {
    return fields;
  }
  json::object previous_fields = encode_comparable_fields(*previous);
  for (const auto& [key, value] : encode_comparable_fields(current)) {
    if (key != "generation" && previous_fields[key] != value) {
      fields[key] = json::object{{"from", previous_fields[key]}, {"to", value}};
    }
  }
  return fields;
}

json::object diff_change(const ResourceSet& previous, const proto::ResourceChange& change) {
  switch (change.change_case()) {
    case proto::ResourceChange::kBorder:
      return diff_fields(previous.get_borders().find_by_uid(change.border().uid()),
                         change.border());
    case proto::ResourceChange::kHost:
      return diff_fields(previous.get_hosts().find_by_uid(change.host().uid()), change.host());
    case proto::ResourceChange::kGateway:
      return diff_fields(previous.get_gateways().find_by_uid(change.gateway().uid()),
                         change.gateway());
    case proto::ResourceChange::kVm:
      return diff_fields(previous.get_vms().find_by_uid(change.vm().uid()), change.vm());
    default:
      return diff_fields(&previous.get_settings(), change.settings());
  }
}

}  // namespace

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

json::object encode_change_set(const proto::ResourceChangeSet& change_set,
                               std::size_t declared_count, const ResourceSet* previous) {
  json::array changes;
  std::map<std::string_view, std::size_t> counts;
  for (const proto::ResourceChange& change : change_set.changes()) {
    const std::string_view action = get_change_action(change);
    ++counts[action];
    json::object object = encode_change(change);
    if (previous != nullptr && action == "updated") {
      object["fields"] = diff_change(*previous, change);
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
