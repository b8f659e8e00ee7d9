#pragma once

#include "agent/migration/services.h"

namespace blocknat::migration {

/// How long a host keeps a move that has ended in the log. The leader does not wait for a border
/// that it cannot hear, which forwards by its old table for as long as routers use it (S8). The
/// source relays that border's packets, and the destination accepts them.
class RelayRetention {
 public:
  static constexpr Duration kPeriod = 40s;

  /// `state` is a Departure::State or an Arrival::State. It gets an `end` if the move `has_relay`.
  void end_move(bool has_relay, auto& state, const Services& services, MonotonicTime current_time) {
    deadline_ = current_time;
    if (has_relay) {
      *state.mutable_end() = to_proto(services.view.get_revision());
      start_period(state, current_time);
    }
  }

  /// Does nothing unless `state` has an `end`.
  void start_period(const auto& state, MonotonicTime current_time) {
    if (state.has_end()) {
      deadline_ = current_time + kPeriod;
      end_revision_ = from_proto(state.end()).get_position();
    }
  }

  /// Returns whether the move has expired. A border that lacks its end renews the period.
  bool check_expiry(const Services& services, MonotonicTime current_time) {
    if (current_time >= deadline_ && services.host.has_border_before(end_revision_)) {
      deadline_ = current_time + kPeriod;
    }
    return current_time >= deadline_;
  }

  /// Returns kNoDeadline until the move has ended.
  MonotonicTime get_deadline() const { return deadline_; }

 private:
  MonotonicTime deadline_ = kNoDeadline;
  tunnel::LogPosition end_revision_;
};

}  // namespace blocknat::migration
