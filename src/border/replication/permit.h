#pragma once

#include <optional>
#include <string_view>

#include "border/replication/peer.h"
#include "border/replication/quorum_time.h"
#include "border/replication/token_clock.h"
#include "protocol/control.pb.h"
#include "state/cluster_state.h"

namespace blocknat::border {

/// Limits how long a border forwards without evidence that it has every completed fence (S8).
class Permit {
 public:
  Permit(TokenClock clock, Duration duration) : clock_(clock), duration_(duration) {}

  /// Records that the border's state has every fence that had completed at `evidence_time`.
  void renew(MonotonicTime evidence_time) {
    evidence_time_ = std::max(evidence_time_, evidence_time);
  }
  /// Requires a border that has caught up, which counts as one of the quorum.
  void renew_from_peers(const ClusterState& state, std::string_view border_name,
                        const PeerMap& peers, MonotonicTime current_time);
  void record_update(const proto::BorderUpdate& update);
  /// Uses a controller's answer, and asks the controllers once the permit is a third used, or until
  /// get_store_read_time is after `min_read_time`.
  void renew_from_store(const Revision& applied, std::optional<MonotonicTime> min_read_time,
                        MonotonicTime current_time);
  /// The border's state has every entry that was committed at this time.
  MonotonicTime get_store_read_time() const { return store_read_time_; }

  /// See BorderReport.permit_token.
  std::uint64_t get_store_token() const { return store_request_ ? store_request_->token : 0; }
  /// Returns kNoDeadline while `state` has no marker, because no fence skips a border then.
  MonotonicTime get_deadline(const ClusterState& state) const {
    return state.get_witness_marker().has_position() ? evidence_time_ + duration_ : kNoDeadline;
  }
  /// Returns the evidence time below which the permit needs renewal.
  MonotonicTime get_required_time(MonotonicTime current_time) const {
    return current_time - duration_ / 3;
  }

 private:
  struct StoreRequest {
    MonotonicTime time;
    std::uint64_t token = 0;
    std::optional<Revision> head;
  };

  TokenClock clock_;
  Duration duration_;
  MonotonicTime evidence_time_ = kNever;
  MonotonicTime store_read_time_ = kNever;
  std::optional<StoreRequest> store_request_;
};

}  // namespace blocknat::border
