#pragma once

#include <map>
#include <optional>

#include "protocol/control.pb.h"
#include "protocol/tunnel.h"

namespace blocknat::agent {

/// Learns a newer border membership from a border that the agent already knows, so that a host
/// without a controller follows additions and replacements.
class MembershipLearner {
 public:
  explicit MembershipLearner(Bundler& tunnel) : tunnel_(tunnel) {}

  /// Records the membership that the agent uses.
  void set_membership(const proto::HostConfig& config, tunnel::LogPosition revision);
  /// Asks the sender of `reply` for its membership if that is a newer one. `source` must be the
  /// address of a known border.
  void handle_probe_reply(Ipv4Address source, const tunnel::ProbeReply& reply,
                          MonotonicTime current_time);
  /// Returns the membership at `member.revision` once all of its members have arrived.
  std::optional<proto::HostConfig> add_member(const tunnel::BorderMember& member);

 private:
  Bundler& tunnel_;
  /// Has only the borders.
  proto::HostConfig config_;
  std::uint32_t digest_ = 0;
  tunnel::LogPosition revision_;
  MonotonicTime next_query_time_;
  tunnel::LogPosition pending_revision_;
  std::map<BorderId, tunnel::BorderMember> pending_members_;
};

}  // namespace blocknat::agent
