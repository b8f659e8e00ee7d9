#pragma once

#include <memory>
#include <vector>

#include "border_runtime/stall_guard.h"
#include "border_runtime/uplink.h"
#include "io/datagram/datagram_socket.h"

namespace blocknat::border {

/// Returns an uplink over the stand-in link. It spreads flows over `routers` by hash, and accepts
/// datagrams only from their addresses.
std::unique_ptr<Uplink> make_link_uplink(std::unique_ptr<DatagramSocket> socket,
                                         std::vector<Endpoint> routers, StallGuard& guard);

}  // namespace blocknat::border
