#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "fastpath/agent/agent_map_set.h"
#include "fastpath/agent/change_listener.h"
#include "fastpath/bpf_object.h"
#include "io/device/device_port.h"
#include "io/device/links.h"

namespace blocknat::fastpath {

/// Makes the kernel record that another guest may be behind an interface index, also while no
/// daemon runs.
///
/// Each watched interface gets a neighbor entry. Linux removes it when the interface is deleted,
/// leaves the namespace, is set down or changes its address. A pinned tracepoint program then
/// disarms the interface's GuestWatch.
///
/// A guest's port behind a TAP of the agent is also watched through their bridge. Both get a static
/// forwarding entry, which Linux deletes when the port leaves the bridge.
///
/// A ChangeListener watches the close of a TAP, the peer of a veth, and the host's rules.
///
/// Only the const methods and open_write_gate may be called from a second thread. The others may
/// block.
class GuestWatcher {
 public:
  GuestWatcher(PinDirectory pins, const AgentMapSet& maps);

  /// Starts the agent's ChangeListener, without which arm_watch fails. See ChangeListener::start.
  void start_listener(EventLoop& loop, const std::function<void()>& on_change);
  /// Ends the listener, after its thread has ended and before its `loop` is destroyed.
  void reset_listener() { listener_ = make_error("the agent is stopping"); }
  /// Returns true if the watch of `link` was disarmed or had another peer or process: the caller
  /// must then query the link again before confirm_guest. `is_guest_tap` selects whether a loss of
  /// the carrier disarms it. `own_tap` is the agent's TAP on the bridge of `link`, which may be
  /// `link` itself, or null.
  Result<bool> arm_watch(const Link& link, bool is_guest_tap, const Link* own_tap);
  /// Stores `device_id`, which identifies the guest at the query of `link`, if the watch is still
  /// armed. Stores the `rule_kinds` of the VM's interface, whose query must follow arm_watch.
  /// Returns the watch's index, or 0 if `link` has none.
  std::uint32_t confirm_guest(const Link& link, const Link* own_tap, std::uint64_t device_id,
                              RuleKinds rule_kinds);
  /// Frees the watches of the interfaces that `links` lacks.
  void prune_watches(const LinkTable& links);

  const PinDirectory& get_pins() const { return pins_; }
  const WatchMaps& get_maps() const { return maps_; }
  bool is_armed(std::uint32_t watch_index) const {
    return !has_guest(watch_index, GuestWatch::kDisarmed);
  }
  /// Returns false if the guest may have changed since confirm_guest stored `device_id` (P1).
  bool has_guest(std::uint32_t watch_index, std::uint64_t device_id) const {
    return flow::load_shared(watches_[watch_index].device_id) == device_id;
  }
  /// See fastpath::get_enforced_rules.
  RuleKinds get_enforced_rules(std::uint32_t watch_index) const {
    return fastpath::get_enforced_rules(
        flow::load_shared(maps_.get_host().rule_states[watch_index]));
  }
  /// Returns a gate that closes when the guest with `device_id` leaves, or null if has_guest is
  /// false. Before it reopens a gate, it calls `finish_writes`, which must end every use of it.
  const WriteGate* open_write_gate(std::uint32_t watch_index, std::uint64_t device_id,
                                   const std::function<void()>& finish_writes);
  bool is_write_gate_open(std::uint32_t watch_index) const {
    return flow::load_shared(watches_[watch_index].write_gate) == GuestWatch::kGateOpen;
  }

 private:
  /// Returns the index of the interface's watch, or 0 if all are in use. A new watch is disarmed.
  std::uint32_t ensure_watch(unsigned interface_index);
  Status ensure_programs();
  Result<BpfObject> attach_programs();
  Status register_bridge(const Link& guest_port, const Link& own_tap, std::uint32_t watch_index);

  PinDirectory pins_;
  WatchMaps maps_;
  std::span<GuestWatch> watches_;
  Result<std::unique_ptr<ChangeListener>> listener_ = make_error("the listener has not started");
  /// Each watch's RuleState at its last arm_watch, by the watch's index.
  std::map<std::uint32_t, RuleState> previous_rule_states_;
  /// The watches whose rules this process has stored.
  std::set<std::uint32_t> checked_watches_;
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
