#pragma once

#include <functional>
#include <map>
#include <optional>

#include "fastpath/agent/agent_map_set.h"
#include "fastpath/bpf/guest_watch.h"
#include "fastpath/bpf_object.h"
#include "io/device/device_port.h"
#include "io/device/links.h"

namespace blocknat::fastpath {

/// Makes the kernel record that another guest may be behind an interface index, also while no
/// daemon runs.
///
/// Each watched interface gets a neighbor entry. Linux removes it when the interface is deleted,
/// leaves the namespace, is set down or changes its address. It removes a TAP's also when its
/// process closes it. A pinned tracepoint program then disarms the interface's GuestWatch.
///
/// A guest's port behind a TAP of the agent is also watched through their bridge. Both get a static
/// forwarding entry, which Linux deletes when the port leaves the bridge.
///
/// The peer of a veth is watched through a socket's filter, and so only while this process exists.
///
/// Only has_guest and open_write_gate may be called from a second thread. The others may block.
class GuestWatcher {
 public:
  GuestWatcher(PinDirectory pins, const AgentMapSet& maps);

  /// Makes a veth's watch disarm when its peer changes its namespace, which also makes
  /// `link_socket` readable. That socket is for RTMGRP_LINK. Call this before arm_watch.
  Status watch_veth_peers(int link_socket);
  /// Returns true if the watch of `link` was disarmed or had another peer: the caller must then
  /// query the link again before confirm_guest. `is_guest_tap` selects whether a loss of the
  /// carrier disarms it. `own_tap` is the agent's TAP on the bridge of `link`, which may be `link`
  /// itself, or null.
  Result<bool> arm_watch(const Link& link, bool is_guest_tap, const Link* own_tap);
  /// Stores `device_id`, which identifies the guest at the query of `link`, if the watch is still
  /// armed. Returns the watch's index, or 0 if `link` has none.
  std::uint32_t confirm_guest(const Link& link, const Link* own_tap, std::uint64_t device_id);
  /// Frees the watches of the interfaces that `links` lacks.
  void prune_watches(const LinkTable& links);

  const PinDirectory& get_pins() const { return pins_; }
  bool is_armed(std::uint32_t watch_index) const {
    return !has_guest(watch_index, GuestWatch::kDisarmed);
  }
  /// Returns false if the guest may have changed since confirm_guest stored `device_id` (P1).
  bool has_guest(std::uint32_t watch_index, std::uint64_t device_id) const {
    return flow::load_shared(watches_[watch_index].device_id) == device_id;
  }
  /// Returns a gate that closes when the guest with `device_id` leaves, or null if has_guest is
  /// false. Before it reopens a gate, it calls `finish_writes`, which must end every use of it.
  const WriteGate* open_write_gate(std::uint32_t watch_index, std::uint64_t device_id,
                                   const std::function<void()>& finish_writes);

 private:
  /// Returns the index of the interface's watch, or 0 if all are in use. A new watch is disarmed.
  std::uint32_t ensure_watch(unsigned interface_index);
  Status ensure_programs();
  Result<BpfObject> attach_programs();
  Status register_bridge(const Link& guest_port, const Link& own_tap, std::uint32_t watch_index);

  PinDirectory pins_;
  BpfMap watch_map_;
  std::span<GuestWatch> watches_;
  /// Empty unless watch_veth_peers has succeeded. It is indexed like `watches_`.
  std::span<std::uint64_t> veth_keys_;
  /// Empty until ensure_programs.
  std::optional<Result<BpfObject>> programs_;
  FileDescriptor arming_link_;
  bool has_bridge_link_ = false;
  /// From the index of each bridged TAP of the agent to that of its last watch.
  std::map<unsigned, std::uint32_t> tap_watches_;
  /// An error is permanent, because each retry would cause another pass over the interfaces.
  Status bridge_status_;
};

}  // namespace blocknat::fastpath
