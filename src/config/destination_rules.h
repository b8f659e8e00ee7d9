#pragma once

#include <boost/json/object.hpp>

#include "base/result.h"
#include "config/config_node.h"
#include "state/resources/destination_policy.h"

/// The manifest form of lists such as `denied_destinations`, whose rules have `address`, `protocol`
/// and `ports`. The decoders throw ConfigError.
namespace blocknat::config {

/// Parses "PREFIX", "PREFIX:PORTS" or ":PORTS", where PREFIX may be an address and PORTS a range.
Result<proto::DestinationRule> parse_destination(std::string_view text);

/// Returns no rules if `map` lacks `key`.
DestinationRules decode_destination_rules(const ConfigNode& map, std::string_view key);
/// Omits `key` if there are no rules.
void encode_destination_rules(const DestinationRules& rules, std::string_view key,
                              boost::json::object& object);

proto::TenantRules decode_tenant_rules(const ConfigNode& node);
boost::json::object encode_tenant_rules(const proto::TenantRules& rules);

}  // namespace blocknat::config
