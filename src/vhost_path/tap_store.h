#pragma once

#include <map>

#include "vhost_path/nic/tap_nic.h"

namespace blocknat::vhost_path {

/// Opens the guests' TAP devices, and keeps them open across a restart of this process, in
/// systemd's file descriptor store. The agent then sees no change, and the flows continue. Without
/// systemd it keeps nothing. See sd_notify(3) and sd_listen_fds(3).
class TapStore {
 public:
  /// Takes the descriptors that this process has inherited. A process has at most one TapStore.
  TapStore();

  /// Returns the inherited device if it was opened for `peer_id`, and otherwise opens it anew,
  /// which fails until systemd has closed it. It blocks.
  Result<std::unique_ptr<TapNic>> open_tap(const std::string& name, std::uint64_t peer_id);
  /// Makes systemd close its descriptor of the device.
  void release_tap(const std::string& name);
  /// Closes the inherited devices that open_tap has not returned, whose guests are gone.
  void release_inherited_taps();

 private:
  /// By device name: the name of its last descriptor in the store, "NAME/PEER_ID".
  std::map<std::string, std::string> stored_names_;
  std::map<std::string, FileDescriptor> inherited_descriptors_;
};

}  // namespace blocknat::vhost_path
