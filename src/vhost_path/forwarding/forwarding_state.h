#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "fastpath/bpf/steering_table.h"
#include "vhost_path/forwarding/agent_maps.h"
#include "vhost_path/nic/nic.h"

namespace blocknat::vhost_path {

/// One connection to a guest. The agent knows the guest by its TAP device, which is open for
/// exactly as long as the connection.
struct Guest {
  std::size_t get_queue_hint(std::size_t thread_index, std::size_t thread_count) const {
    return thread_index + (thread_index < first_thread_index ? thread_count : 0) -
           first_thread_index;
  }

  FrameSink* nic = nullptr;
  /// Receives the frames that are not translated here.
  FrameSink* tap = nullptr;
  unsigned interface_index = 0;
  /// Thread N serves queue N - first_thread_index, modulo the number of threads.
  std::size_t first_thread_index = 0;
  /// Returns false if `interface_index` is no longer that of the TAP. Any thread may call it.
  std::function<bool()> has_device;
};

struct Uplink {
  /// Of the kernel's interface, as in fastpath::NextHop.
  unsigned interface_index = 0;
  FrameSink* nic = nullptr;
  /// Receives the frames that are not translated here.
  FrameSink* host = nullptr;
};

/// What the packet threads share. It changes only while they are paused.
struct ForwardingState {
  /// Null while the agent has none. Every frame then passes to or from the host.
  std::shared_ptr<const AgentMaps> maps;
  std::size_t thread_count = 1;
  std::vector<Uplink> uplinks;
  /// Keyed by Guest::interface_index.
  boost::unordered_flat_map<unsigned, const Guest*> guests;
  /// Null without an AF_XDP uplink. The threads change its contents.
  fastpath::SteeringTable* steering = nullptr;
};

enum class FrameCounter : std::uint8_t {
  // Translated packets. A large segment counts as its packets on the wire.
  TunnelOutbound,
  DirectOutbound,
  Inbound,
  /// Passed on unchanged.
  ToHost,
  FromHost,
  // Drops.
  Malformed,
  GuestQueueFull,
  UplinkQueueFull,
  HostRefused,
  /// The VM, or its egress permit, changed while the packet was translated.
  Revoked,
  Stalled,
  Count,
};

struct FrameCounters {
  std::uint64_t& operator[](FrameCounter counter) {
    return values[static_cast<std::size_t>(counter)];
  }

  std::array<std::uint64_t, static_cast<std::size_t>(FrameCounter::Count)> values{};
};

}  // namespace blocknat::vhost_path
