#pragma once

// The state that GuestWatcher shares with the programs. Freestanding.

#include "agent/flow/shared_memory.h"

namespace blocknat::fastpath {

inline constexpr uint32_t kMaxGuestWatchCount = 8192;

/// Which guest is behind an interface. The watch with index 0 is never used.
struct GuestWatch {
  /// The interface lacks the neighbor entry, so any guest may be behind it.
  static constexpr uint64_t kDisarmed = 0;
  /// It has the entry, and the daemon has yet to identify the guest.
  static constexpr uint64_t kArmed = 1;
  /// Values of `write_gate`. Linux rejects a frame with the segmentation type 0x1f.
  static constexpr uint32_t kGateOpen = 0x0100;
  static constexpr uint32_t kGateClosed = 0x1f1f;

  /// One of the constants, or the guest's attachment::Binding::device_id.
  uint64_t device_id;
  /// 0 if the watch is unused.
  uint64_t interface_index;
  /// The bytes of a WriteGate. The programs close it with the watch, and the packet thread opens
  /// it.
  uint32_t write_gate;
  /// Of the bridge whose loss of a port disarms the watch, or 0. Only the daemon uses it.
  uint32_t bridge_index;
};

/// `state` is GuestWatch::kDisarmed or GuestWatch::kArmed.
inline void set_watch_state(GuestWatch& watch, uint64_t state) {
  flow::store_shared(watch.device_id, state);
  flow::replace_shared(watch.write_gate, GuestWatch::kGateOpen, GuestWatch::kGateClosed);
}

/// Identifies the veth of a watch by the interface indexes of both ends. It is not 0.
constexpr uint64_t make_veth_key(uint32_t interface_index, uint32_t peer_index) {
  return uint64_t{interface_index} << 32U | peer_index;
}

/// The netlink request with which the daemon is adding a watch's neighbor entry.
struct alignas(8) GuestWatchRequest {
  /// Of the daemon's netlink socket, or 0 without a request.
  uint32_t port_id;
  uint32_t watch_index;
};

/// The thread of the daemon that is deleting an entry of a watch's bridge.
struct BridgeWatchRequest {
  /// The device and inode numbers of the daemon's PID namespace.
  uint64_t namespace_device;
  uint64_t namespace_inode;
  /// In that namespace, or 0 without a request.
  uint32_t thread_id;
  uint32_t watch_index;
  /// The program sets it to 1 once it knows the bridge's address.
  uint32_t is_registered;
};

}  // namespace blocknat::fastpath
