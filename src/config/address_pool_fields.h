#pragma once

#include <boost/json/object.hpp>

#include "config/config_node.h"
#include "protocol/resources.pb.h"

/// The keys of an address pool, without its metadata, and those of a gateway that uses one. The
/// decoders throw ConfigError.
namespace blocknat::config {

std::vector<std::string_view> list_keys(const proto::AddressPool& pool);
void decode_fields(const ConfigNode& node, proto::AddressPool& pool);
void encode_fields(const proto::AddressPool& pool, boost::json::object& object);

/// These handle `address_pool` and `address_count`.
void decode_address_request(const ConfigNode& node, proto::Gateway& gateway);
void encode_address_request(const proto::Gateway& gateway, boost::json::object& object);

}  // namespace blocknat::config
