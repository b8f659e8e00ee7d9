#pragma once

#include "base/address.h"

namespace blocknat::agent {

/// The agent binds this port if an overlay network has the tunnel's. The fast path then assigns the
/// tunnel's packets to that socket.
inline constexpr std::uint16_t kSharedSocketPort = 16081;

/// Returns the port for the tunnel socket of an agent that may use the fast path.
std::uint16_t choose_socket_port(Endpoint underlay);

}  // namespace blocknat::agent
