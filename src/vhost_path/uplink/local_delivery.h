#pragma once

#include <memory>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "vhost_path/forwarding/forwarding_state.h"

namespace blocknat::vhost_path {

/// Returns the frames that an AF_XDP socket has taken to the agent's socket, through loopback.
/// Each frame has one part: a tunnel datagram to this host, after an Ethernet header.
class LocalDelivery final : public FrameSink {
 public:
  static Result<std::unique_ptr<LocalDelivery>> open(const ForwardingState& state);

  LocalDelivery(FileDescriptor socket, const ForwardingState& state)
      : socket_(std::move(socket)), state_(state) {}

  std::size_t send_frames(std::size_t queue_hint, std::span<const Frame> frames) override;

 private:
  FileDescriptor socket_;
  const ForwardingState& state_;
};

}  // namespace blocknat::vhost_path
