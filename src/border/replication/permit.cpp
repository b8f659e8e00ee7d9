#include "border/replication/permit.h"

#include "state/permit_rules.h"

namespace blocknat::border {

void Permit::renew_from_peers(const ClusterState& state, std::string_view border_name,
                              const PeerMap& peers, MonotonicTime current_time) {
  const auto get_time = [&](const proto::Border& member) {
    if (member.name() == border_name) {
      return current_time;
    }
    const auto peer = peers.find(member.name());
    return peer == peers.end() || state.get_revision().is_before(peer->second.marker)
               ? kNever
               : clock_.decode_token(peer->second.returned_token, current_time).value_or(kNever);
  };
  const proto::BorderMembership& membership = state.get_border_membership();
  const MonotonicTime time =
      get_quorum_time(membership.members(), count_skippable_borders(membership), get_time);
  renew(membership.previous_members().empty()
            ? time
            : std::min(time,
                       get_quorum_time(membership.previous_members(),
                                       count_skippable_previous_borders(membership), get_time)));
}

void Permit::record_update(const proto::BorderUpdate& update) {
  if (store_request_ && !store_request_->head && update.permit_token() == store_request_->token) {
    store_request_->head = from_proto(update.permit_head());
  }
}

void Permit::renew_from_store(const Revision& applied, std::optional<MonotonicTime> min_read_time,
                              MonotonicTime current_time) {
  if (store_request_ && store_request_->head && !applied.is_before(*store_request_->head)) {
    store_read_time_ = store_request_->time;
    store_request_.reset();
    renew(store_read_time_);
  }
  const MonotonicTime required_time = get_required_time(current_time);
  const bool needs_read =
      min_read_time && store_read_time_ <= *min_read_time && current_time > *min_read_time;
  if (evidence_time_ >= required_time && !needs_read) {
    store_request_.reset();
  } else if (!store_request_ || store_request_->time < required_time) {
    store_request_ = {.time = current_time, .token = clock_.encode_time(current_time)};
  }
}

}  // namespace blocknat::border
