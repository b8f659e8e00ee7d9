#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

/// Call it once, with the arguments of every later open_dpdk_nic.
Status initialize_dpdk(const std::vector<std::string>& device_arguments);
/// Each thread calls it before it uses a DPDK device.
Status register_dpdk_thread();
/// The NIC has `max_queue_count` queues, or as many as the device supports. It blocks.
Result<std::unique_ptr<Nic>> open_dpdk_nic(const std::string& device_arguments, unsigned mtu,
                                           std::size_t max_queue_count);

}  // namespace blocknat::vhost_path
