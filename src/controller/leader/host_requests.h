#pragma once

#include <optional>

#include "base/random.h"
#include "controller/allocation/entry_builder.h"
#include "controller/leader/long_hold_planner.h"
#include "controller/publishing/host_view_builder.h"
#include "protocol/controller_peer.pb.h"

namespace blocknat::controller {

inline constexpr int kMaxDemandsPerRequest = 1024;

/// Returns the part of `report` that needs the leader, judging by the revealed state. An agent
/// repeats its report, so a request that is omitted on stale state is only delayed.
std::optional<proto::HostRequest> extract_host_request(const ClusterState& revealed_state,
                                                       HostViewBuilder& views, HostId host_id,
                                                       const proto::AgentReport& report);

/// Stages the registration, or the releases and grants, that `request` asks for. Returns the number
/// of blocks that were released or granted.
std::size_t plan_host_request(EntryBuilder& builder, LongHoldPlanner& long_holds,
                              const proto::HostRequest& request, Random& random,
                              MonotonicTime current_time);

}  // namespace blocknat::controller
