#include <boost/algorithm/string/predicate.hpp>

#include "base/address.h"
#include "base/bandwidth.h"
#include "base/default_ports.h"
#include "base/prefix.h"
#include "base/time.h"
#include "config/address_pool_fields.h"
#include "config/destination_rules.h"
#include "config/gateway_options.h"
#include "config/manifest.h"
#include "config/policy_fields.h"
#include "state/resources/defaults.h"
#include "state/resources/resource_kind.h"
#include "state/resources/underlay.h"
#include "state/resources/validation.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat::config {
namespace {

using Keys = std::vector<std::string_view>;

std::string get_list_key(proto::ResourceKind kind) {
  return fmt::format("{}s", get_kind_name(kind));
}

std::span<const ConfigNode> get_optional_items(const ConfigNode& map, std::string_view key) {
  const ConfigNode* list = map.find(key);
  return list == nullptr ? std::span<const ConfigNode>() : list->get_items();
}

template <typename Value>
Value get_value_or_throw(const ConfigNode& node, const Result<Value>& result) {
  if (!result) {
    node.throw_error(result.error().message);
  }
  return *result;
}

std::uint32_t decode_address(const ConfigNode& node) {
  return get_value_or_throw(node, parse_ipv4_address(node.as_string())).get_value();
}

std::uint32_t decode_milliseconds(const ConfigNode& node) {
  const auto duration = std::chrono::ceil<std::chrono::milliseconds>(node.as_duration());
  if (duration.count() > UINT32_MAX) {
    node.throw_error(fmt::format("duration {} is too long", quote_input(node.as_string())));
  }
  return static_cast<std::uint32_t>(duration.count());
}

std::uint32_t decode_option(const ConfigNode& node, GatewayOption::Unit unit) {
  if (unit == GatewayOption::Unit::KbitPerSecond) {
    return get_value_or_throw(node, parse_bandwidth(node.as_string()));
  }
  return unit == GatewayOption::Unit::Count ? node.as_uint32() : decode_milliseconds(node);
}

proto::ResourceKind decode_kind(const ConfigNode& node) {
  const auto kind = parse_kind(node.as_string());
  if (!kind) {
    node.throw_error(fmt::format(
        "expected border, host, gateway, vm, tenant, vm_limit or address_pool, found {}",
        quote_input(node.as_string())));
  }
  return *kind;
}

/// Reports a validation error at the line of the field that it names.
void check_resource(const ConfigNode& node, const auto& resource) {
  const Status status = validate_resource(resource);
  if (status) {
    return;
  }
  const std::string_view message = status.error().message;
  const std::size_t separator_index = message.find(": ");
  if (const ConfigNode* field = node.find(message.substr(0, separator_index))) {
    field->throw_error(message.substr(separator_index + 2));
  }
  node.throw_error(message);
}

/// `status` is ignored, so that the output of a read can be applied again.
Keys add_metadata_keys(Keys keys) {
  keys.insert(keys.begin(), "name");
  keys.insert(keys.end(), {"kind", "uid", "generation", "status"});
  return keys;
}

Keys add_option_keys(Keys keys) {
  for (const GatewayOption& option : kGatewayOptions) {
    keys.push_back(option.key);
  }
  keys.insert(keys.end(), {"flow_log", "mapping"});
  return keys;
}

void decode_metadata(const ConfigNode& node, const std::string& implied_name, auto& resource) {
  const ConfigNode* name = implied_name.empty() ? &node.at("name") : node.find("name");
  resource.set_name(name == nullptr ? implied_name : name->as_string());
  if (!implied_name.empty() && resource.name() != implied_name) {
    name->throw_error(fmt::format("{} differs from {} in the URL", quote_input(resource.name()),
                                  quote_input(implied_name)));
  }
  using Uid = decltype(resource.uid());
  if (const ConfigNode* uid = node.find("uid")) {
    resource.set_uid(static_cast<Uid>(uid->as_uint64(1, std::numeric_limits<Uid>::max())));
  }
  if (const ConfigNode* generation = node.find("generation")) {
    resource.set_generation(generation->as_uint64(1));
  }
}

void decode_node(const ConfigNode& node, const std::string& implied_name, auto& resource) {
  static const Keys kKeys = add_metadata_keys({"underlay", "zone"});
  node.check_keys(kKeys);
  decode_metadata(node, implied_name, resource);
  const ConfigNode& underlay = node.at("underlay");
  const Endpoint endpoint =
      get_value_or_throw(underlay, parse_endpoint(underlay.as_string(), kTunnelPort));
  set_underlay(resource, endpoint);
  if (const ConfigNode* zone = node.find("zone")) {
    resource.set_zone(zone->as_string());
  }
  check_resource(node, resource);
}

void override_gateway_options(const ConfigNode& node, proto::Gateway& gateway) {
  for (const GatewayOption& option : kGatewayOptions) {
    if (const ConfigNode* value = node.find(option.key)) {
      (gateway.*option.set_value)(decode_option(*value, option.unit));
    }
  }
  if (node.find("min_ports_per_vm") == nullptr && gateway.max_ports_per_vm() != 0) {
    gateway.set_min_ports_per_vm(std::min(gateway.min_ports_per_vm(), gateway.max_ports_per_vm()));
  }
  if (const ConfigNode* flow_log = node.find("flow_log")) {
    gateway.set_flow_log(flow_log->as_bool());
  }
  if (const ConfigNode* mapping = node.find("mapping")) {
    gateway.set_endpoint_independent_mapping(
        mapping->as_choice({"endpoint_dependent", "endpoint_independent"}) == 1);
  }
}

/// Adds one address, or every address of a prefix.
void add_addresses(const ConfigNode& node, auto& owner) {
  const Ipv4Prefix prefix = get_value_or_throw(node, parse_ipv4_prefix(node.as_string()));
  const std::uint64_t total_count = owner.addresses_size() + prefix.count_addresses();
  if (prefix.count_addresses() > 1 && total_count > kMaxAddressesPerGateway) {
    node.throw_error(fmt::format("with {}, {} addresses exceed the limit of {}", to_string(prefix),
                                 total_count, kMaxAddressesPerGateway));
  }
  for (std::uint32_t offset = 0; offset < prefix.count_addresses(); ++offset) {
    owner.add_addresses(prefix.address.get_value() + offset);
  }
}

proto::SourceRule decode_source_rule(const ConfigNode& node) {
  node.check_keys({"addresses", "destinations"});
  proto::SourceRule rule;
  for (const ConfigNode& address : node.at("addresses").get_items()) {
    add_addresses(address, rule);
  }
  std::sort(rule.mutable_addresses()->begin(), rule.mutable_addresses()->end());
  *rule.mutable_destinations() = decode_destination_rules(node, "destinations");
  return rule;
}

proto::Gateway decode_gateway(const ConfigNode& node, const std::string& implied_name) {
  static const Keys kKeys = add_metadata_keys(
      add_option_keys({"tenant", "addresses", "denied_destinations", "exempt_destinations",
                       "tenant_rules", "source_rules", "address_pool", "address_count"}));
  node.check_keys(kKeys);
  proto::Gateway gateway = make_default_gateway();
  decode_metadata(node, implied_name, gateway);
  const ConfigNode* tenant = node.find("tenant");
  gateway.set_tenant(tenant == nullptr ? gateway.name() : tenant->as_string());
  decode_address_request(node, gateway);
  for (const ConfigNode& address : gateway.address_pool().empty()
                                       ? node.at("addresses").get_items()
                                       : get_optional_items(node, "addresses")) {
    add_addresses(address, gateway);
  }
  *gateway.mutable_denied_destinations() = decode_destination_rules(node, "denied_destinations");
  *gateway.mutable_exempt_destinations() = decode_destination_rules(node, "exempt_destinations");
  if (const ConfigNode* rules = node.find("tenant_rules")) {
    *gateway.mutable_tenant_rules() = decode_tenant_rules(*rules);
  }
  for (const ConfigNode& rule : get_optional_items(node, "source_rules")) {
    *gateway.add_source_rules() = decode_source_rule(rule);
  }
  override_gateway_options(node, gateway);
  check_resource(node, gateway);
  return gateway;
}

proto::Vm decode_vm(const ConfigNode& node, const std::string& implied_name) {
  static const Keys kKeys = add_metadata_keys(
      {"gateway", "host", "address", "additional_prefixes", "interface", "guest_id", "next_hop"});
  node.check_keys(kKeys);
  proto::Vm vm;
  decode_metadata(node, implied_name, vm);
  vm.set_gateway(node.at("gateway").as_string());
  vm.set_host(node.at("host").as_string());
  vm.set_address(decode_address(node.at("address")));
  const ConfigNode* interface = node.find("interface");
  vm.set_interface(interface == nullptr ? vm.name() : interface->as_string());
  if (const ConfigNode* guest_id = node.find("guest_id")) {
    vm.set_guest_id(guest_id->as_string());
    // An empty ID, as from an unset variable, must not select the weaker checks.
    if (const Status status = validate_guest_id(vm.guest_id()); !status) {
      node.throw_error(status.error().message);
    }
  }
  if (const ConfigNode* next_hop = node.find("next_hop")) {
    vm.set_next_hop(decode_address(*next_hop));
  }
  std::vector<Ipv4Prefix> prefixes;
  for (const ConfigNode& item : get_optional_items(node, "additional_prefixes")) {
    prefixes.push_back(get_value_or_throw(item, parse_ipv4_prefix(item.as_string())));
  }
  set_additional_prefixes(vm, prefixes);
  check_resource(node, vm);
  return vm;
}

void decode_declaration(const ConfigNode& node, const std::string& implied_name, auto& resource) {
  static const Keys kKeys = add_metadata_keys(list_keys(resource));
  node.check_keys(kKeys);
  decode_metadata(node, implied_name, resource);
  decode_fields(node, resource);
  check_resource(node, resource);
}

void add_resource(const ConfigNode& node, proto::ResourceKind kind, const std::string& implied_name,
                  proto::ApplyRequest& request) {
  if (const ConfigNode* kind_node = node.find("kind");
      kind_node != nullptr && decode_kind(*kind_node) != kind) {
    kind_node->throw_error(
        fmt::format("expected {}, found {}", get_kind_name(kind), kind_node->as_string()));
  }
  switch (kind) {
    case proto::RESOURCE_KIND_BORDER:
      decode_node(node, implied_name, *request.add_borders());
      break;
    case proto::RESOURCE_KIND_HOST:
      decode_node(node, implied_name, *request.add_hosts());
      break;
    case proto::RESOURCE_KIND_GATEWAY:
      *request.add_gateways() = decode_gateway(node, implied_name);
      break;
    case proto::RESOURCE_KIND_VM:
      *request.add_vms() = decode_vm(node, implied_name);
      break;
    case proto::RESOURCE_KIND_TENANT:
      decode_declaration(node, implied_name, *request.add_tenants());
      break;
    case proto::RESOURCE_KIND_VM_LIMIT:
      decode_declaration(node, implied_name, *request.add_vm_limits());
      break;
    case proto::RESOURCE_KIND_ADDRESS_POOL:
      decode_declaration(node, implied_name, *request.add_address_pools());
      break;
    default:
      *request.mutable_settings() = decode_settings(node);
      break;
  }
}

proto::ResourceReference decode_deletion(const ConfigNode& node) {
  node.check_keys({"kind", "name", "uid", "generation"});
  proto::ResourceReference reference;
  reference.set_kind(decode_kind(node.at("kind")));
  if (reference.kind() == proto::RESOURCE_KIND_SETTINGS) {
    node.at("kind").throw_error("settings cannot be deleted");
  }
  decode_metadata(node, "", reference);
  return reference;
}

}  // namespace

std::optional<proto::ResourceKind> parse_kind(std::string_view text) {
  if (boost::iequals(text, "settings")) {
    return proto::RESOURCE_KIND_SETTINGS;
  }
  for (const proto::ResourceKind kind : kNamedKinds) {
    if (boost::iequals(text, get_kind_name(kind)) || boost::iequals(text, get_list_key(kind))) {
      return kind;
    }
  }
  return std::nullopt;
}

proto::Settings decode_settings(const ConfigNode& node) {
  node.check_keys({"host_timeout", "egress", "denied_destinations", "kind", "generation"});
  proto::Settings settings = make_default_settings();
  if (const ConfigNode* host_timeout = node.find("host_timeout")) {
    settings.set_host_timeout_ms(decode_milliseconds(*host_timeout));
  }
  if (const ConfigNode* egress = node.find("egress")) {
    settings.set_direct_egress(egress->as_choice({"tunnel", "direct"}) == 1);
  }
  *settings.mutable_denied_destinations() = decode_destination_rules(node, "denied_destinations");
  if (const ConfigNode* generation = node.find("generation")) {
    settings.set_generation(generation->as_uint64(1));
  }
  check_resource(node, settings);
  return settings;
}

void decode_gateway_options(const ConfigNode& node, proto::Gateway& gateway) {
  node.check_keys(add_option_keys({}));
  override_gateway_options(node, gateway);
  proto::Gateway named_gateway = gateway;
  named_gateway.set_name("gateway");
  named_gateway.set_tenant("tenant");
  check_resource(node, named_gateway);
}

proto::ApplyRequest decode_resource(const ConfigNode& node, proto::ResourceKind kind,
                                    const std::string& name) {
  proto::ApplyRequest request;
  add_resource(node, kind, name, request);
  return request;
}

proto::ApplyRequest decode_manifest(const ConfigNode& root) {
  if (root.get_entries().empty()) {
    root.throw_error("the manifest is empty");
  }
  if (const ConfigNode* kind = root.find("kind")) {
    return decode_resource(root, decode_kind(*kind), "");
  }
  root.check_keys({"settings", "borders", "hosts", "gateways", "vms", "tenants", "vm_limits",
                   "address_pools", "delete"});
  proto::ApplyRequest request;
  if (const ConfigNode* settings = root.find("settings")) {
    *request.mutable_settings() = decode_settings(*settings);
  }
  for (const proto::ResourceKind kind : kNamedKinds) {
    for (const ConfigNode& item : get_optional_items(root, get_list_key(kind))) {
      add_resource(item, kind, "", request);
    }
  }
  for (const ConfigNode& item : get_optional_items(root, "delete")) {
    *request.add_deletions() = decode_deletion(item);
  }
  return request;
}

const ConfigNode* find_declaration(const ConfigNode& root,
                                   const proto::ResourceReference& reference) {
  const auto items = root.find("name") != nullptr
                         ? std::span(&root, 1)
                         : get_optional_items(root, get_list_key(reference.kind()));
  const ConfigNode* declaration = nullptr;
  for (const ConfigNode& item : items) {
    if (item.at("name").as_string() == reference.name()) {
      declaration = &item;
    }
  }
  return declaration;
}

}  // namespace blocknat::config
