#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "dev/network_namespace.h"
#include "sim/standin/processes/device_names.h"

// Linux normally receives a packet from a veth device in the sender's thread, which would then be
// charged for every later hop. With threaded NAPI, each device has a kernel thread of its own,
// which does what a NIC's interrupt handler does and whose CPU time can be read.
namespace blocknat::sim {

struct ReceiveThread {
  pid_t thread_id = 0;
  DeviceRole role = DeviceRole::FabricPort;
};

/// Gives each of the veth `devices` NAPI, and if `settings.uses_receive_threads()` a receive thread
/// and interrupt moderation. Both ends of a pair need this call. A fabric port also finishes the
/// checksums of the packets that it sends.
[[nodiscard]] Status enable_receive_threads(const dev::NetworkNamespace& network_namespace,
                                            const std::vector<std::string>& devices,
                                            const RunSettings& settings);

/// Returns the receive threads of this run's devices.
std::vector<ReceiveThread> list_receive_threads(const RunSettings& settings);

/// Limits the run's receive threads to the CPUs of the calling thread. Fails if fewer than
/// `expected_count` are visible, as in a PID namespace.
[[nodiscard]] Status confine_receive_threads(const RunSettings& settings,
                                             std::size_t expected_count);

}  // namespace blocknat::sim
