#pragma once

// Keeps the packets in a qdisc from passing between a guest and its successor (P1).

#include "attachment/guest_device.h"
#include "attachment/host_policy.h"

namespace blocknat::attachment {

/// A qdisc's backlog can outlast the process on a persistent TAP, and nothing after the qdisc can
/// check the guest (P1). Any redirect of the TAP may lead to any IFB.
Status check_guest_shapers(const proto::Vm& vm, const Link& guest_link, const LinkTable& links,
                           const HostPolicy& policy, const fastpath::PinDirectory* pins,
                           std::uint32_t vlan_filter_id);

/// The requests in a qdisc of the agent's TAP would open flows whose replies reach the next guest.
void discard_previous_requests(const proto::Vm& vm, const LinkTable& links,
                               const HostPolicy& policy);

}  // namespace blocknat::attachment
