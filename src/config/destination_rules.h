#pragma once

#include <boost/json/object.hpp>

#include "config/config_node.h"
#include "protocol/resources.pb.h"

/// The manifest form of an entry of `denied_destinations`: `address`, `protocol` and `ports`.
namespace blocknat::config {

/// Throws ConfigError.
proto::DestinationRule decode_destination_rule(const ConfigNode& node);

boost::json::object encode_destination_rule(const proto::DestinationRule& rule);

}  // namespace blocknat::config
