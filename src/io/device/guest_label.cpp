#include "io/device/guest_label.h"

#include <algorithm>

#include "io/device/virtual_links.h"

namespace blocknat {
namespace {

constexpr std::string_view kLabelPrefix = "blocknat-guest.";
/// Followed by the interface index, which makes the name unique, a dot and the only guest's ID.
constexpr std::string_view kLockPrefix = "blocknat-only.";

/// Returns the ID of the only guest that may have `link`, or an empty string.
std::string find_only_guest(const Link& link) {
  for (const std::string& name : link.alternative_names) {
    if (name.starts_with(kLockPrefix)) {
      return name.substr(name.find('.', kLockPrefix.size()) + 1);
    }
  }
  return {};
}

Status check_only_guest(const Link& link, std::string_view guest_id) {
  if (const std::string only_id = find_only_guest(link); !only_id.empty() && only_id != guest_id) {
    return make_error(
        "the persistent TAP {} has served another guest without the agent's BPF programs, so a "
        "late reply could reach this one; delete the TAP and create it again",
        link.name);
  }
  return {};
}

Status delete_watch_entry(const Link& link) {
  if (!delete_neighbor(link.index, kWatchNeighborAddress)) {
    return make_system_error("cannot stop the replies to device {}", link.name);
  }
  return {};
}

/// Stops the replies until an agent has seen the device's labels. The agent's own TAP is watched
/// through the other port of its bridge.
Status disarm_watch(const Link& link, const LinkTable& links) {
  if (link.kind == "tun" && link.master_kind == "bridge" &&
      links.count_ports(link.master_index) == 2) {
    for (const auto& [index, port] : links.get_links()) {
      if (port.master_index == link.master_index && index != link.index) {
        BLOCKNAT_RETURN_IF_ERROR(delete_watch_entry(port));
      }
    }
  }
  return delete_watch_entry(link);
}

/// The new tag ends the flows, even if the label is back before the agent looks.
Status remove_label(const Link& link, const std::string& label, const LinkTable& links) {
  BLOCKNAT_RETURN_IF_ERROR(delete_alternative_name(link.index, label));
  BLOCKNAT_RETURN_IF_ERROR(set_link_tag(link.index, 0));
  return disarm_watch(link, links);
}

}  // namespace

std::string make_guest_label(std::string_view guest_id) {
  return fmt::format("{}{}", kLabelPrefix, guest_id);
}

std::vector<std::string> list_guest_labels(const Link& link) {
  std::vector<std::string> labels;
  std::ranges::copy_if(link.alternative_names, std::back_inserter(labels),
                       [](const std::string& name) { return name.starts_with(kLabelPrefix); });
  return labels;
}

Status label_guest_device(std::string_view guest_id, const std::string& device_name) {
  BLOCKNAT_ASSIGN_OR_RETURN(links, LinkTable::query());
  const Link* link = links.find_by_name(device_name);
  if (link == nullptr || !link->is_ethernet) {
    return make_error("this host has no Ethernet device {:?}", device_name);
  }
  const std::string label = make_guest_label(guest_id);
  const Link* previous_link = links.find_by_name(label);
  BLOCKNAT_RETURN_IF_ERROR(check_only_guest(*link, guest_id));
  for (const std::string& other_label : list_guest_labels(*link)) {
    if (other_label != label) {
      BLOCKNAT_RETURN_IF_ERROR(remove_label(*link, other_label, links));
    }
  }
  if (previous_link == link) {
    return {};
  }
  if (previous_link != nullptr) {
    BLOCKNAT_RETURN_IF_ERROR(remove_label(*previous_link, label, links));
  }
  if (const Status status = add_alternative_name(link->index, label); !status) {
    // The agent gives a VM's first label to its device too.
    BLOCKNAT_ASSIGN_OR_RETURN(current_links, LinkTable::query());
    const Link* labeled_link = current_links.find_by_name(label);
    return labeled_link != nullptr && labeled_link->index == link->index ? Status() : status;
  }
  return disarm_watch(*link, links);  // Another command may have removed its previous label.
}

Status unlabel_veth(const Link& veth, const std::string& label) {
  return remove_label(veth, label, LinkTable());
}

Status reserve_device(const Link& link, std::string_view guest_id) {
  if (!find_only_guest(link).empty()) {
    return check_only_guest(link, guest_id);
  }
  return add_alternative_name(link.index,
                              fmt::format("{}{}.{}", kLockPrefix, link.index, guest_id));
}

}  // namespace blocknat
