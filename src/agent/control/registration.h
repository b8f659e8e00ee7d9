#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/random.h"
#include "protocol/handover.pb.h"
#include "state/host_view.h"

namespace blocknat::agent {

/// Obtains and guards a host's incarnation (S0).
class Registration {
 public:
  /// The time before an agent displaces the agent that displaced it. It bounds the churn that two
  /// machines with the same certificate cause.
  static constexpr Duration kSupersededBackoff = 10s;

  enum class Change { None, Registered, Superseded };

  /// `dead_process_nonces` belong to predecessors that are proved dead (S7).
  Registration(std::uint64_t seed, std::vector<std::uint64_t> dead_process_nonces);

  /// Call after each applied update. After Superseded, every lease is dead and the nonce is new.
  Change observe_view(const HostView& view, MonotonicTime current_time);
  /// Sets the nonces, the incarnations and the next sequence number of `report`.
  void fill_report(proto::AgentReport& report, MonotonicTime current_time);

  bool is_registered() const { return incarnation_ != 0; }
  /// Returns whether a report sent now would request an incarnation.
  bool is_requesting(MonotonicTime current_time) const;
  std::optional<std::uint64_t> get_expected_incarnation() const { return expected_incarnation_; }
  std::uint64_t get_incarnation() const { return incarnation_; }
  std::uint64_t get_process_nonce() const { return process_nonce_; }

  void export_state(proto::HandoverHost& state) const;
  void import_state(const proto::HandoverHost& state);

 private:
  Random random_;
  std::vector<std::uint64_t> dead_process_nonces_;
  std::uint64_t process_nonce_;
  std::uint64_t report_sequence_ = 0;
  std::uint64_t incarnation_ = 0;
  /// The incarnation to supersede, and the nonce of its owner.
  std::optional<std::uint64_t> expected_incarnation_;
  std::uint64_t predecessor_nonce_ = 0;
  MonotonicTime earliest_request_time_ = MonotonicTime::min();
};

}  // namespace blocknat::agent
