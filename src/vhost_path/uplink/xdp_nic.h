#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

struct XdpNicOptions {
  std::string interface_name;
  unsigned mtu = 0;
  std::size_t queue_count = 0;
  /// A BPF_MAP_TYPE_XSKMAP, which receives each queue's socket.
  int socket_map_descriptor = -1;
};

/// Opens an AF_XDP socket on each queue of a kernel interface. The kernel uses zero-copy mode where
/// the driver has it. It blocks.
Result<std::unique_ptr<Nic>> open_xdp_nic(const XdpNicOptions& options);

}  // namespace blocknat::vhost_path
