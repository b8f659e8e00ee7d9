#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/diagnostics.pb.h"
#include "state/resources/resource_set.h"

namespace blocknat {

/// The AddressDrain.deadline_unix_ms of a drain that waits for the last flow.
inline constexpr std::int64_t kNoDrainDeadline = 253'402'300'799'000;

/// A shorter timeout cuts the flows that it would end within this time unless they send a packet.
inline constexpr Duration kIdleCutHorizon = 1min;

/// The effects of a change set that end live flows.
struct FlowCuts {
  struct Attachment {
    std::uint64_t id = 0;
    std::uint32_t host_uid = 0;
  };

  /// The previous attachments of the VMs that are deleted, moved, readdressed or suspended, or
  /// whose host gets another underlay endpoint.
  std::vector<Attachment> ended_attachments;
  /// The public addresses that leave their gateway, now or at a new or earlier deadline.
  std::vector<std::uint32_t> removed_addresses;
  /// One filter for each gateway that gets a shorter timeout.
  std::vector<proto::IdleFlowFilter> idle_flows;
  /// The gateways whose rules may end flows, with only their UIDs and those rules.
  std::vector<proto::Gateway> rule_gateways;
  /// The Settings.denied_destinations that apply to `rule_gateways`.
  std::vector<proto::DestinationRule> region_rules;
  /// No border remains in a region that has VMs.
  bool deletes_every_border = false;

  bool empty() const {
    return ended_attachments.empty() && removed_addresses.empty() && idle_flows.empty() &&
           rule_gateways.empty() && !deletes_every_border;
  }
  /// Returns the value for ApplyRequest.expected_cuts_digest.
  std::uint64_t compute_digest() const;
};

/// `change_set` must be planned against `resources` and not yet applied.
FlowCuts find_flow_cuts(const ResourceSet& resources, const proto::ResourceChangeSet& change_set);

}  // namespace blocknat
