// Identifies the device that leads to a VM's guest. Linux reuses an interface's name and index.
#pragma once

#include "io/device/links.h"
#include "protocol/resources.pb.h"

namespace blocknat::attachment {

/// Returns the VM's interface, which `links` must have, or for a TAP of the agent the other port of
/// its bridge.
const Link& find_guest_link(const proto::Vm& vm, unsigned interface_index, const LinkTable& links);

/// Returns whether `guest_link` is a TAP that the guest's process holds.
bool is_guest_tap(const proto::Vm& vm, const Link& guest_link);

/// Returns whether `guest_link` may lead to a switch whose ports this host's links do not show. A
/// veth with the alternative name `blocknat-dedicated.GUEST_ID` does not: whoever named it has made
/// the switch pass its frames to that guest alone. It may block.
bool has_hidden_switch(const proto::Vm& vm, const Link& guest_link);

/// Says that no device has the label of the VM's `guest_id`.
tl::unexpected<Error> make_label_error(const proto::Vm& vm);
/// Fails unless the VM's interface or its guest's port has the label of the VM's `guest_id`, and
/// neither has another label.
Status check_guest_label(const proto::Vm& vm, const Link& link, const Link& guest_link);

/// Fails if either device has a label, unless that is of the VM's `interface`, as the libvirt hook
/// sets it. `vm` has no `guest_id`.
Status check_no_label(const proto::Vm& vm, const Link& link, const Link& guest_link);

/// Fails if a guest that has no GuestWatch could pass a reply to its successor. It may block.
Status check_unwatched_guest(const proto::Vm& vm, const Link& guest_link);

/// Gives the interface a random Link::tag unless it has one from an agent. Returns the new tag, or
/// 0 if the tag is unchanged, as it is without CAP_NET_ADMIN.
std::uint32_t assign_tag(const Link& link);

}  // namespace blocknat::attachment
