#pragma once

#include <memory>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

/// Returns the frames that an AF_XDP socket has taken to the host's own sockets, through loopback.
/// Each frame has one part: an IPv4 packet to an address of the host, after an Ethernet header.
class LocalDelivery final : public FrameSink {
 public:
  static Result<std::unique_ptr<LocalDelivery>> open();

  explicit LocalDelivery(FileDescriptor socket) : socket_(std::move(socket)) {}

  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override;

 private:
  FileDescriptor socket_;
};

}  // namespace blocknat::vhost_path
