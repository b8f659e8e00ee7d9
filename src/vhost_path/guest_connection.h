#pragma once

#include <filesystem>

#include "io/event_loop.h"
#include "vhost_path/forwarding/packet_thread.h"
#include "vhost_path/nic/tap_nic.h"
#include "vhost_path/virtio/guest_nic.h"

namespace blocknat::vhost_path {

struct ConnectedSocket {
  FileDescriptor descriptor;
  /// Identifies the socket file and the process that listens on it.
  std::uint64_t peer_id = 0;
};

/// Connects to the socket file `path`. It follows no symbolic link, and does not wait.
Result<ConnectedSocket> connect_socket(const std::filesystem::path& path);

/// Serves one guest's device, and holds its TAP device as the guest's process otherwise would. So
/// the agent takes the end of a connection for the loss of a guest, and checks the next one.
class GuestConnection {
 public:
  struct Services {
    EventLoop& loop;
    ForwardingState& state;
    PacketThreads& threads;
  };

  /// `on_close` gets the reason for the end of the connection, and must destroy this object.
  GuestConnection(Services services, FileDescriptor socket, std::unique_ptr<TapNic> tap,
                  std::function<void(const Error&)> on_close);
  GuestConnection(const GuestConnection&) = delete;
  GuestConnection& operator=(const GuestConnection&) = delete;
  ~GuestConnection();

 private:
  void handle_messages();

  Services services_;
  std::unique_ptr<TapNic> tap_;
  GuestNic nic_;
  Guest guest_;
  Offloads offloads_;
  std::function<void(const Error&)> on_close_;
  ReadWatcher watcher_;
};

}  // namespace blocknat::vhost_path
