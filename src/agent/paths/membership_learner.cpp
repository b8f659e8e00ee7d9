#include "agent/paths/membership_learner.h"

#include <algorithm>

#include "state/membership_digest.h"
#include "state/resources/underlay.h"

namespace blocknat::agent {
namespace {

constexpr Duration kMinQueryInterval = 200ms;
constexpr std::size_t kMaxMemberCount = 256;

}  // namespace

void MembershipLearner::set_membership(const proto::HostConfig& config,
                                       tunnel::LogPosition revision) {
  *config_.mutable_borders() = config.borders();
  digest_ = compute_membership_digest(config.borders());
  revision_ = revision;
}

void MembershipLearner::handle_probe_reply(Ipv4Address source, const tunnel::ProbeReply& reply,
                                           MonotonicTime current_time) {
  if (reply.membership_digest == digest_ || reply.membership_digest == 0 ||
      reply.revision <= revision_ || current_time < next_query_time_) {
    return;
  }
  const auto border =
      std::ranges::find(config_.borders(), source.get_value(), &proto::Border::underlay_address);
  if (border != config_.borders().end()) {
    next_query_time_ = current_time + kMinQueryInterval;
    tunnel::append_control(tunnel_, get_underlay(*border), tunnel::MembershipQuery{reply.host_id});
  }
}

std::optional<proto::HostConfig> MembershipLearner::add_member(const tunnel::BorderMember& member) {
  if (member.revision <= revision_ || member.member_count == 0 ||
      member.member_count > kMaxMemberCount) {
    return std::nullopt;
  }
  if (std::exchange(pending_revision_, member.revision) != member.revision) {
    pending_members_.clear();
  }
  pending_members_[member.border_id] = member;
  if (pending_members_.size() < member.member_count) {
    return std::nullopt;
  }
  proto::HostConfig config;
  for (const auto& [border_id, pending] : std::exchange(pending_members_, {})) {
    proto::Border& border = *config.add_borders();
    border.set_uid(border_id.get_value());
    border.set_underlay_address(pending.underlay.address.get_value());
    border.set_underlay_port(pending.underlay.port);
    border.set_drained(pending.is_drained);
    const auto known = std::ranges::find(config_.borders(), border.uid(), &proto::Border::uid);
    if (known != config_.borders().end()) {
      border.set_name(known->name());
      border.set_zone(known->zone());
    } else {
      border.set_name(to_string(pending.underlay));
    }
  }
  return config;
}

}  // namespace blocknat::agent
