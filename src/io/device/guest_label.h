// A label says which guest is behind a network device. It is an alternative name, so it is unique
// on a host and ends with its device. Every function that changes one waits for the RTNL lock.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "io/device/links.h"

namespace blocknat {

/// 192.0.0.8, the IPv4 dummy address of RFC 7600, to which nothing sends. The removal of a device's
/// neighbor entry for it stops the replies to that device: see fastpath::GuestWatcher.
inline constexpr Ipv4Address kWatchNeighborAddress(192, 0, 0, 8);

std::string make_guest_label(std::string_view guest_id);
/// Returns the labels among the alternative names of `link`.
std::vector<std::string> list_guest_labels(const Link& link);

/// Makes `device_name` the only device with the label of `guest_id`, and that its only label. When
/// it returns, the guests that lost a label get no more replies, even from a stopped agent.
Status label_guest_device(std::string_view guest_id, const std::string& device_name);

/// Removes `label` from a veth. When it returns, that guest gets no more replies.
Status unlabel_veth(const Link& veth, const std::string& label);

/// Makes label_guest_device refuse every other guest for `link`, for as long as that exists. Fails
/// if it is reserved for another guest.
Status reserve_device(const Link& link, std::string_view guest_id);

}  // namespace blocknat
