#pragma once

#include <cstddef>
#include <cstdint>

#include "base/condition_timer.h"

namespace blocknat::agent {

/// Decides when a host refuses new connections because no reply could reach it.
class IsolationDetector {
 public:
  /// It exceeds a border's failover or restart, and a border's kernel program forwards this long
  /// after its daemon has stopped answering.
  static constexpr Duration kMinOutage = 3s;

  struct Paths {
    std::size_t border_count = 0;
    std::size_t forwarding_border_count = 0;
    /// The router has returned probes, and now returns none for any of the host's addresses.
    bool are_addresses_unreachable = false;
  };

  void record_paths(const Paths& paths, MonotonicTime current_time) {
    borderless_timer_.record_condition(paths.forwarding_border_count == 0, current_time);
    minority_timer_.record_condition(2 * paths.forwarding_border_count < paths.border_count,
                                     current_time);
    is_bypassed_ = paths.are_addresses_unreachable && paths.forwarding_border_count != 0;
  }
  /// Call it about once a second, with a total of the replies on every packet path.
  void record_reply_count(std::uint64_t reply_count, MonotonicTime current_time) {
    silence_timer_.record_condition(reply_count == reply_count_, current_time);
    if (reply_count != reply_count_) {
      reply_count_ = reply_count;
      silence_timer_.record_condition(true, current_time);
    }
  }
  /// A process that did not run has observed nothing.
  void handle_stall() { borderless_timer_ = minority_timer_ = {}; }

  bool is_isolated(MonotonicTime current_time) const {
    // The borders of a zone that is cut off still answer, but the router prefers the others.
    return silence_timer_.has_held_for(kMinOutage, current_time) &&
           (borderless_timer_.has_held_for(kMinOutage, current_time) ||
            (is_bypassed_ && minority_timer_.has_held_for(kMinOutage, current_time)));
  }

 private:
  ConditionTimer borderless_timer_;
  ConditionTimer minority_timer_;
  ConditionTimer silence_timer_;
  std::uint64_t reply_count_ = 0;
  bool is_bypassed_ = false;
};

}  // namespace blocknat::agent
