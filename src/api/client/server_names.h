#pragma once

#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/result.h"

namespace blocknat::api {

/// Fails unless `server` is HOST[:PORT], where HOST is an IPv4 address or a DNS name.
Status validate_server(std::string_view server);

/// Returns an endpoint for each IPv4 address of `server`. It may block.
Result<std::vector<Endpoint>> resolve_server(std::string_view server);

}  // namespace blocknat::api
