// The plugin's only state on the host, besides bypass_filter.h: two alternative names on the host's
// end of each container's veth, which end with that device. One is the label of the attachment's
// guest ID, and the other is derived from its network, container ID and interface name.
//
// Each ADD generates a guest ID, and sets its label once, before it declares the VM. So no other
// container can inherit a declaration, and a VM whose label is on no device is never needed again.
#pragma once

#include <span>

#include "cni/request.h"
#include "io/device/links.h"

namespace blocknat::cni {

std::string generate_guest_id();
bool is_generated_guest_id(std::string_view guest_id);

/// Replaces an earlier attachment with `key`. Fails if `host_end` belongs to another.
Status label_attachment(const std::string& network_name, const AttachmentKey& key,
                        const std::string& guest_id, const Link& host_end);

/// Returns the attachment's guest ID, or an empty string unless `host_end` is its device.
std::string find_guest_id(const std::string& network_name, const AttachmentKey& key,
                          const Link& host_end);

/// When these return, the attachments get no more replies, whatever the state of the agent and the
/// controllers.
Status unlabel_attachment(const std::string& network_name, const AttachmentKey& key);
Status unlabel_other_attachments(const std::string& network_name,
                                 std::span<const AttachmentKey> valid_keys);

}  // namespace blocknat::cni
