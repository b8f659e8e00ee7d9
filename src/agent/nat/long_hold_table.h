#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "agent/flow/layout.h"
#include "base/hash.h"
#include "base/long_hold_set.h"

namespace blocknat::nat {

inline std::uint64_t make_hold_owner(std::uint64_t vm_id, std::uint32_t guest_generation) {
  return combine_hashes(vm_id, guest_generation) | 1;
}

/// Returns the LongHold::owner that stands for the VM's current guest.
inline std::uint64_t get_hold_owner(const flow::VmState& state) {
  return make_hold_owner(state.vm_id, state.guest_generation);
}

/// The owner of no hold.
inline constexpr std::uint64_t kAnyOtherGuest = 2;

inline Duration get_stream_reuse_delay(const flow::VmState& state) {
  return state.stream_reuse_delay_ms != 0 ? state.stream_reuse_delay_ms * 1ms
                                          : kDefaultStreamReuseDelay;
}

/// The long holds on one host's ports (S10): those of its own streams, and those that came with its
/// leases. A new hold is first saved for the agent's successor, and then reported to the log. End
/// times are on the monotonic clock.
class LongHoldTable {
 public:
  /// Holds the public tuple in `key` against every guest but `owner`, until at least `delay` after
  /// `start_time`. Returns true if such a hold is saved already. Until then the caller keeps its
  /// record of the tuple.
  bool hold_tuple(const flow::Key& key, std::uint64_t owner, Duration delay,
                  MonotonicTime start_time);
  /// Restarts the hold of exactly this tuple, on which a packet has arrived. A scan therefore
  /// restarts no merged hold.
  void renew_hold(const flow::Key& key, Duration delay, MonotonicTime current_time);
  /// Adds holds that the log has, whose end times count from `start_time`.
  void import_holds(std::span<const LongHold> holds, MonotonicTime start_time);
  /// The guest that was `previous_owner` on another host is `owner` in later imports (S13).
  void set_successor(std::uint64_t previous_owner, std::uint64_t owner);
  /// Adds a hold to those that the log must get.
  void request_report(const LongHold& hold) { unreported_holds_.add_hold(hold); }

  /// These three are about the holds that `guest` does not own.
  bool is_tuple_held(const flow::Key& key, std::uint64_t guest) const;
  flow::HoldFilter compute_filter(const flow::PortRange& range, std::uint64_t guest) const;
  /// Returns how many ports of `range` are held toward the destination in `key`.
  std::uint32_t count_held_ports(const flow::PortRange& range, const flow::Key& key,
                                 std::uint64_t guest) const;

  /// Returns true if the caller must save the table now, before it calls hold_tuple again.
  /// `is_leased` tells whether the host has a lease on one of the ports of a group.
  bool handle_timeout(const std::function<bool(Endpoint)>& is_leased, MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

  /// Returns the holds that the log must get next. They stay the same until confirm_batch.
  const LongHoldSet& get_batch() const { return batch_; }
  /// Fills an empty batch with about `max_count` holds at most.
  void start_batch(std::size_t max_count);
  void confirm_batch() { batch_ = {}; }
  const LongHoldSet& get_unreported_holds() const { return unreported_holds_; }
  /// Returns true if the log may lack a hold on one of the ports, which must not be released.
  bool has_unconfirmed_hold(Endpoint first_endpoint, std::uint32_t port_count) const;
  /// Returns the first endpoint of each group of ports with such a hold.
  std::vector<Endpoint> list_unconfirmed_groups() const;

  const LongHoldSet& get_holds() const { return holds_; }
  /// Changes with get_holds().
  std::uint64_t get_version() const { return version_; }
  /// Counts the tuples whose holds have started or been restarted.
  std::uint64_t get_started_count() const { return started_count_; }

 private:
  /// A tuple that `holds_` covers is not reported, so the log must get whatever a merge adds there.
  void add_hold(const LongHold& hold);
  bool has_unsaved_hold() const { return has_unsaved_import_ || !new_holds_.is_empty(); }

  LongHoldSet holds_;
  /// They join `holds_` at the next save.
  LongHoldSet new_holds_;
  LongHoldSet unreported_holds_;
  LongHoldSet batch_;
  std::map<std::uint64_t, std::uint64_t> successors_;
  bool has_unsaved_import_ = false;
  MonotonicTime next_save_time_;
  MonotonicTime next_cleanup_time_;
  std::uint64_t version_ = 1;
  std::uint64_t started_count_ = 0;
};

}  // namespace blocknat::nat
