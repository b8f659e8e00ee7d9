#pragma once

#include <boost/json/object.hpp>

#include "config/config_node.h"
#include "protocol/resources.pb.h"

/// The keys of tenants and VM limits, without their metadata. The decoders throw ConfigError, and
/// the encoders omit a limit of 0.
namespace blocknat::config {

std::vector<std::string_view> list_keys(const proto::Tenant& tenant);
std::vector<std::string_view> list_keys(const proto::VmLimit& limit);

void decode_fields(const ConfigNode& node, proto::Tenant& tenant);
void decode_fields(const ConfigNode& node, proto::VmLimit& limit);

void encode_fields(const proto::Tenant& tenant, boost::json::object& object);
/// Uses the keys of a VmLimit.
void encode_fields(const proto::TrafficLimits& limits, boost::json::object& object);

}  // namespace blocknat::config
