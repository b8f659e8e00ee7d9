#pragma once

#include "tests/fastpath/program_fixture.h"
#include "tests/vhost_path/recording_sink.h"
#include "vhost_path/forwarding/forwarder.h"

namespace blocknat::fastpath {

vhost_path::StoredFrame store_frame(const Frame& frame);
Frame load_frame(const vhost_path::StoredFrame& stored);

/// The Forwarder of blocknat-vhost, with a guest on each of the two VM interfaces, and an uplink on
/// the underlay's.
class VhostBackend {
 public:
  VhostBackend(const PinDirectory& pins, const AgentMapSet& maps);

  /// Passes one burst, from the guest or the uplink on that interface. Its packets wait for
  /// `forwarder->flush_uplinks`.
  void forward_burst(unsigned interface_index, std::span<const vhost_path::StoredFrame> burst);
  /// Like run_program.
  std::optional<Frame> forward_frame(unsigned interface_index, const Frame& frame);

  std::array<vhost_path::RecordingSink, 2> guest_nics;
  vhost_path::RecordingSink uplink_nic;
  /// The TAP devices, and the host's side of the uplink.
  vhost_path::RecordingSink host;
  std::unique_ptr<SteeringTable> steering = std::make_unique<SteeringTable>();
  vhost_path::ForwardingState state;
  vhost_path::FrameCounters counters;
  std::optional<vhost_path::Forwarder> forwarder;

 private:
  std::array<vhost_path::Guest, 2> guests_;
  PacketArena arena_{1 << 20};
};

}  // namespace blocknat::fastpath
