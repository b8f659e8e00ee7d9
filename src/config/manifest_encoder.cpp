#include <boost/json/value.hpp>

#include "base/address.h"
#include "base/bandwidth.h"
#include "base/long_hold_set.h"
#include "base/time.h"
#include "config/address_pool_fields.h"
#include "config/destination_rules.h"
#include "config/gateway_options.h"
#include "config/manifest.h"
#include "config/policy_fields.h"
#include "state/resources/defaults.h"
#include "state/resources/resource_kind.h"
#include "state/resources/underlay.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat::config {
namespace {

namespace json = boost::json;

std::string format_milliseconds(std::uint32_t milliseconds) {
  return format_duration(std::chrono::milliseconds(milliseconds));
}

json::object encode_metadata(proto::ResourceKind kind, const auto& resource) {
  constexpr std::size_t kVmFieldCount = 10;
  json::object object(kVmFieldCount);
  object["kind"] = get_kind_name(kind);
  object["name"] = resource.name();
  if (resource.uid() != 0) {
    object["uid"] = resource.uid();
  }
  if (resource.generation() != 0) {
    object["generation"] = resource.generation();
  }
  return object;
}

json::object encode_node(proto::ResourceKind kind, const auto& node) {
  json::object object = encode_metadata(kind, node);
  object["underlay"] = to_string(get_underlay(node));
  if (!node.zone().empty()) {
    object["zone"] = node.zone();
  }
  return object;
}

json::array encode_addresses(const auto& owner) {
  json::array addresses;
  for (const std::uint32_t address : owner.addresses()) {
    addresses.emplace_back(to_string(Ipv4Address(address)));
  }
  return addresses;
}

json::array encode_source_rules(const proto::Gateway& gateway) {
  json::array rules;
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    json::object object{{"addresses", encode_addresses(rule)}};
    encode_destination_rules(rule.destinations(), "destinations", object);
    rules.emplace_back(std::move(object));
  }
  return rules;
}

json::array encode_list(const auto& resources) {
  json::array list;
  for (const auto& resource : resources) {
    json::object& item = list.emplace_back(encode_resource(resource)).get_object();
    if constexpr (!requires { resource.kind(); }) {
      item.erase("kind");  // The list's key implies it.
    }
  }
  return list;
}

}  // namespace

json::object encode_resource(const proto::Settings& settings) {
  json::object object{{"kind", "settings"},
                      {"host_timeout", format_milliseconds(settings.host_timeout_ms())},
                      {"egress", settings.direct_egress() ? "direct" : "tunnel"}};
  encode_destination_rules(settings.denied_destinations(), "denied_destinations", object);
  if (settings.generation() != 0) {
    object["generation"] = settings.generation();
  }
  return object;
}

json::object encode_resource(const proto::Border& border) {
  return encode_node(proto::RESOURCE_KIND_BORDER, border);
}

json::object encode_resource(const proto::Host& host) {
  return encode_node(proto::RESOURCE_KIND_HOST, host);
}

json::object encode_resource(const proto::Gateway& gateway) {
  json::object object = encode_metadata(proto::RESOURCE_KIND_GATEWAY, gateway);
  object["tenant"] = gateway.tenant();
  object["addresses"] = encode_addresses(gateway);
  encode_address_request(gateway, object);
  for (const GatewayOption& option : kGatewayOptions) {
    const std::uint32_t value = (gateway.*option.get_value)();
    if (option.unit == GatewayOption::Unit::Count) {
      object[option.key] = value;
    } else if (option.unit == GatewayOption::Unit::Milliseconds) {
      object[option.key] = format_milliseconds(value);
    } else if (value != 0) {  // Release 0.2.0 rejects the key.
      object[option.key] = format_bandwidth(value);
    }
  }
  // Release 0.2.0 rejects the key, so a manifest that does not need it omits it.
  if (get_stream_reuse_delay(gateway) == kDefaultStreamReuseDelay) {
    object.erase("stream_reuse_delay");
  }
  object["flow_log"] = gateway.flow_log();
  if (gateway.endpoint_independent_mapping()) {  // Release 0.2.0 rejects the key.
    object["mapping"] = "endpoint_independent";
  }
  encode_destination_rules(gateway.denied_destinations(), "denied_destinations", object);
  encode_destination_rules(gateway.exempt_destinations(), "exempt_destinations", object);
  if (gateway.has_tenant_rules()) {
    object["tenant_rules"] = encode_tenant_rules(gateway.tenant_rules());
  }
  if (!gateway.source_rules().empty()) {
    object["source_rules"] = encode_source_rules(gateway);
  }
  return object;
}

json::object encode_resource(const proto::Vm& vm) {
  json::object object = encode_metadata(proto::RESOURCE_KIND_VM, vm);
  object["gateway"] = vm.gateway();
  object["host"] = vm.host();
  object["address"] = to_string(Ipv4Address(vm.address()));
  if (!vm.additional_prefixes().empty()) {
    json::array& prefixes = object["additional_prefixes"].emplace_array();
    for (const proto::AddressPrefix& prefix : vm.additional_prefixes()) {
      prefixes.emplace_back(to_string(from_proto(prefix)));
    }
  }
  object["interface"] = vm.interface();
  if (!vm.guest_id().empty()) {
    object["guest_id"] = vm.guest_id();
  }
  if (vm.next_hop() != 0) {
    object["next_hop"] = to_string(Ipv4Address(vm.next_hop()));
  }
  return object;
}

json::object encode_resource(const proto::Tenant& tenant) {
  json::object object = encode_metadata(proto::RESOURCE_KIND_TENANT, tenant);
  encode_fields(tenant, object);
  return object;
}

json::object encode_resource(const proto::VmLimit& limit) {
  json::object object = encode_metadata(proto::RESOURCE_KIND_VM_LIMIT, limit);
  encode_fields(limit.limits(), object);
  return object;
}

json::object encode_resource(const proto::AddressPool& pool) {
  json::object object = encode_metadata(proto::RESOURCE_KIND_ADDRESS_POOL, pool);
  encode_fields(pool, object);
  return object;
}

json::object encode_resource(const proto::ResourceReference& reference) {
  return encode_metadata(reference.kind(), reference);
}

json::object encode_manifest(const proto::ApplyRequest& request) {
  json::object manifest;
  if (request.has_settings()) {
    manifest["settings"] = encode_resource(request.settings());
  }
  manifest["borders"] = encode_list(request.borders());
  manifest["hosts"] = encode_list(request.hosts());
  manifest["gateways"] = encode_list(request.gateways());
  manifest["vms"] = encode_list(request.vms());
  // Release 0.2.0 rejects these keys, so a manifest that does not need them omits them.
  const auto add_list = [&](std::string_view key, const auto& resources) {
    if (!resources.empty()) {
      manifest[key] = encode_list(resources);
    }
  };
  add_list("tenants", request.tenants());
  add_list("vm_limits", request.vm_limits());
  add_list("address_pools", request.address_pools());
  manifest["delete"] = encode_list(request.deletions());
  return manifest;
}

}  // namespace blocknat::config
