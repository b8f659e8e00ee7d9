#pragma once

// The offload features of a network device, by the names that `ethtool --show-features` prints.

#include <set>
#include <string>

#include "base/result.h"

namespace blocknat {

Result<std::set<std::string>> list_active_features(const std::string& device);

/// Linux reports no error if it keeps a feature as it is.
Status request_device_feature(const std::string& device, const std::string& feature,
                              bool is_enabled);

/// Returns 0 if the device does not report its speed.
std::uint32_t query_link_speed_mbit(const std::string& device);

bool is_tap_device(unsigned interface_index);

/// Returns whether a packet socket's offload header can describe UDP segments, as since Linux 6.2.
bool can_describe_udp_segments();

}  // namespace blocknat
