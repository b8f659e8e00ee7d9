#pragma once

#include <optional>
#include <string_view>

#include "base/time.h"
#include "protocol/control.pb.h"

namespace blocknat::agent {

/// Judges one host's control session: when to try another controller, and whether a grant can be
/// expected at all.
class SessionMonitor {
 public:
  /// The time that a controller has to answer while a request is outstanding. It doubles with each
  /// consecutive switch, so that an overloaded control plane is not flooded with handshakes.
  static constexpr Duration kRequestTimeout = 800ms;
  static constexpr Duration kHeartbeatTimeout = 3s;
  /// The time that a controller may answer without being able to grant. It doubles likewise.
  static constexpr Duration kUnavailableTimeout = 2s;
  /// After this long without a controller that can grant, connections no longer wait for grants.
  static constexpr Duration kReachabilityTimeout = 1s;

  /// `seed` spreads the timeouts of different hosts.
  explicit SessionMonitor(std::uint64_t seed);

  void handle_open();
  void handle_close(MonotonicTime current_time);
  /// `has_request` tells whether the report asks for an incarnation, a block or a release.
  void record_report(bool has_request, MonotonicTime current_time);
  void record_update(const proto::AgentUpdate& update, MonotonicTime current_time);
  /// Excludes `duration`, in which this process did not run, from the controller's time to answer.
  void handle_stall(Duration duration);

  /// Returns a reason if the session must be replaced; it then counts as closed.
  std::optional<std::string_view> handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

  bool is_open() const { return is_open_; }
  bool has_unanswered_request() const { return has_request_ && unanswered_since_; }
  bool is_control_plane_reachable() const { return is_reachable_; }

 private:
  MonotonicTime get_answer_deadline() const;
  MonotonicTime get_availability_deadline() const;
  MonotonicTime get_reachability_deadline() const;

  Duration unavailable_timeout_;
  bool is_open_ = false;
  bool is_reachable_ = true;
  bool is_reachable_on_open_ = true;
  /// The controller is loading after an outage of all of them, so another one would be no faster.
  bool is_region_starting_ = false;
  bool has_request_ = false;
  int backoff_factor_ = 1;
  /// The oldest unanswered report of this session.
  std::optional<MonotonicTime> unanswered_since_;
  /// The first of this session's consecutive answers from a controller that cannot grant.
  std::optional<MonotonicTime> unavailable_since_;
  /// The first failure, on any session, since the last answer from a controller that can grant.
  std::optional<MonotonicTime> failing_since_;
};

}  // namespace blocknat::agent
