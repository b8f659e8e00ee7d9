#pragma once

#include "base/address.h"
#include "base/result.h"

namespace blocknat::bench {

/// Answers each Message on `port_count` TCP and UDP ports from `first_endpoint`, and closes a
/// connection after its reply. Prints "ready" once it listens. Returns only on an error.
Status run_server(Endpoint first_endpoint, std::uint16_t port_count);

}  // namespace blocknat::bench
