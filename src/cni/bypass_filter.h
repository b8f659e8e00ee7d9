// A tcx program on the host's end of a container's veth. It drops the IPv4 packets that the
// container's routes would have sent to the NAT, unless they are addressed to the NAT. It ends with
// that device. Before Linux 6.6, which added tcx, these functions do nothing.
#pragma once

#include <span>

#include "base/prefix.h"
#include "io/device/links.h"

namespace blocknat::cni {

bool supports_bypass_filter(const Link& host_end);

/// Replaces an earlier filter. `address` is the VM's, and `direct_prefixes` are the destinations
/// that do not take the NAT, besides multicast and broadcast.
Status attach_bypass_filter(const Link& host_end, Ipv4Address address,
                            std::span<const Ipv4Prefix> direct_prefixes);

Status check_bypass_filter(const Link& host_end);
Status detach_bypass_filter(const Link& host_end);

}  // namespace blocknat::cni
