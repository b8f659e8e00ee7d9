#pragma once

#include <thread>

#include "base/time.h"
#include "sim/standin/processes/run_settings.h"
#include "sim/standin/virtio/virtio_device.h"

namespace blocknat::sim {

/// The NIC behind a host's DPDK port: a virtio device, to which the port attaches with DPDK's vhost
/// driver, and whose frames a thread relays to a TAP device in the fabric. That thread's CPU time
/// is the simulator's, as a real NIC takes none.
class VirtualNic {
 public:
  static Result<std::unique_ptr<VirtualNic>> start(const RunSettings& settings,
                                                   const std::string& tap_name,
                                                   const std::filesystem::path& socket_path);

  std::string get_device_arguments() const { return device_arguments_; }

 private:
  /// While frames arrive, it relays them once per `interval`, like a NIC with interrupt moderation.
  void run(const std::stop_token& stop_token, Duration interval);
  /// Both return false if no frame was moved or is waiting.
  bool relay_to_host();
  bool relay_to_fabric();
  void wait_for_events(bool may_sleep);

  FileDescriptor epoll_;
  FileDescriptor tap_;
  FileDescriptor directory_;
  std::unique_ptr<VirtioDevice> device_;
  std::string device_arguments_;
  std::jthread thread_;
};

}  // namespace blocknat::sim
