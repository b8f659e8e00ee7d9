#pragma once

#include <cstddef>

#include "io/datagram/datagram_socket.h"

namespace blocknat::border {

/// Gives the hosts' probes, echoes and rate reports a queue of their own, so that they never wait
/// behind data. `probe_socket` is the first socket with `shares_port` on the tunnel's endpoint, and
/// gets those frames unless they are bundled. The next `worker_count` sockets divide the other
/// datagrams by their source.
Status steer_probes(const DatagramSocket& probe_socket, std::size_t worker_count);

}  // namespace blocknat::border
