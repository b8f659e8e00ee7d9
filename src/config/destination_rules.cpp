#include "config/destination_rules.h"

#include <algorithm>
#include <array>

#include "base/prefix.h"
#include "config/number_range.h"

namespace blocknat::config {
namespace {

constexpr std::uint32_t kIcmp = 1;
constexpr std::array<std::uint32_t, 4> kProtocolNumbers{0, 6, 17, kIcmp};
/// In the order of kProtocolNumbers.
const std::initializer_list<std::string_view> kProtocolNames{"any", "tcp", "udp", "icmp"};

std::string describe_invalid_ports(std::string_view text) {
  return fmt::format("expected a port from 1 to 65535, or a range such as 135-139; found {}",
                     quote_input(text));
}

void decode_ports(const ConfigNode& node, proto::DestinationRule& rule) {
  const std::string_view text = node.as_string();
  const std::optional<NumberRange> ports = parse_number_range(text, UINT16_MAX);
  if (!ports) {
    node.throw_error(describe_invalid_ports(text));
  }
  rule.set_first_port(ports->first);
  rule.set_last_port(ports->last);
  if (rule.protocol() == kIcmp) {
    node.throw_error("icmp has no ports");
  }
}

proto::DestinationRule decode_destination_rule(const ConfigNode& node) {
  node.check_keys({"address", "protocol", "ports"});
  if (node.get_entries().empty()) {
    node.throw_error(
        "expected address, protocol or ports; `address: 0.0.0.0/0` matches everything");
  }
  proto::DestinationRule rule;
  rule.set_last_port(UINT16_MAX);
  if (const ConfigNode* address = node.find("address")) {
    const Result<Ipv4Prefix> prefix = parse_ipv4_prefix(address->as_string());
    if (!prefix) {
      address->throw_error(prefix.error().message);
    }
    rule.set_address(prefix->address.get_value());
    rule.set_prefix_length(prefix->length);
  }
  if (const ConfigNode* protocol = node.find("protocol")) {
    rule.set_protocol(kProtocolNumbers.at(protocol->as_choice(kProtocolNames)));
  }
  if (const ConfigNode* ports = node.find("ports")) {
    decode_ports(*ports, rule);
  }
  return rule;
}

boost::json::object encode_destination_rule(const proto::DestinationRule& rule) {
  boost::json::object object;
  object["address"] = to_string(Ipv4Prefix{Ipv4Address(rule.address()), rule.prefix_length()});
  if (const auto* number = std::ranges::find(kProtocolNumbers, rule.protocol());
      number != kProtocolNumbers.end()) {
    object["protocol"] = std::data(kProtocolNames)[number - kProtocolNumbers.begin()];
  }
  if (rule.first_port() != 0) {
    object["ports"] = encode_number_range({rule.first_port(), rule.last_port()});
  }
  return object;
}

}  // namespace

Result<proto::DestinationRule> parse_destination(std::string_view text) {
  const std::size_t colon_index = text.find(':');
  BLOCKNAT_ASSIGN_OR_RETURN(
      prefix, parse_ipv4_prefix(colon_index == 0 ? "0.0.0.0/0" : text.substr(0, colon_index)));
  const std::optional<NumberRange> ports =
      colon_index == std::string_view::npos
          ? NumberRange{0, UINT16_MAX}
          : parse_number_range(text.substr(colon_index + 1), UINT16_MAX);
  if (!ports) {
    return make_error("{}", describe_invalid_ports(text.substr(colon_index + 1)));
  }
  proto::DestinationRule rule;
  rule.set_address(prefix.address.get_value());
  rule.set_prefix_length(prefix.length);
  rule.set_first_port(ports->first);
  rule.set_last_port(ports->last);
  return rule;
}

DestinationRules decode_destination_rules(const ConfigNode& map, std::string_view key) {
  DestinationRules rules;
  if (const ConfigNode* list = map.find(key)) {
    for (const ConfigNode& item : list->get_items()) {
      *rules.Add() = decode_destination_rule(item);
    }
  }
  return rules;
}

void encode_destination_rules(const DestinationRules& rules, std::string_view key,
                              boost::json::object& object) {
  if (!rules.empty()) {
    boost::json::array& list = object[key].emplace_array();
    for (const proto::DestinationRule& rule : rules) {
      list.emplace_back(encode_destination_rule(rule));
    }
  }
}

proto::TenantRules decode_tenant_rules(const ConfigNode& node) {
  node.check_keys({"denied_destinations", "allowed_destinations"});
  proto::TenantRules rules;
  *rules.mutable_denied_destinations() = decode_destination_rules(node, "denied_destinations");
  *rules.mutable_allowed_destinations() = decode_destination_rules(node, "allowed_destinations");
  if (const ConfigNode* allowlist = node.find("allowed_destinations");
      allowlist != nullptr && rules.allowed_destinations().empty()) {
    allowlist->throw_error(
        "an empty list is ambiguous: omit the key to allow every destination, or deny 0.0.0.0/0 "
        "to allow none");
  }
  return rules;
}

boost::json::object encode_tenant_rules(const proto::TenantRules& rules) {
  boost::json::object object;
  encode_destination_rules(rules.denied_destinations(), "denied_destinations", object);
  encode_destination_rules(rules.allowed_destinations(), "allowed_destinations", object);
  return object;
}

}  // namespace blocknat::config
