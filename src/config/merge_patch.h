#pragma once

#include <boost/json/value.hpp>

#include "config/config_node.h"

namespace blocknat::config {

/// Applies the JSON merge patch of RFC 7396: objects merge, a null removes its key, and any other
/// value replaces the target.
void apply_merge_patch(boost::json::value& target, const boost::json::value& patch);

/// Returns JSON that decodes as `node` does. Every scalar becomes a string. Throws `ConfigError`
/// for a duplicate key.
boost::json::value convert_to_json(const ConfigNode& node);

}  // namespace blocknat::config
