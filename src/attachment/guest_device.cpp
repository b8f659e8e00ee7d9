#include "attachment/guest_device.h"

#include <algorithm>

#include "io/device/guest_label.h"
#include "io/device/virtual_links.h"
#include "io/entropy.h"
#include "state/resources/vm_interface.h"

namespace blocknat::attachment {
namespace {

/// Tells the agent's tags from a value that every new interface inherits from `conf.default`.
constexpr std::uint32_t kTagPrefix = 0x6000'0000;
constexpr std::uint32_t kTagPrefixMask = 0xf000'0000;

bool is_created_by_agent(const proto::Vm& vm, const Link& link) {
  const auto interface = parse_device_interface(vm.interface());
  return interface && interface->creates_tap &&
         (interface->name == link.name ||
          std::ranges::count(link.alternative_names, interface->name) != 0);
}

}  // namespace

const Link& find_guest_link(const proto::Vm& vm, unsigned interface_index, const LinkTable& links) {
  const Link& link = *links.find_by_index(interface_index);
  if (link.master_kind == "bridge" && is_created_by_agent(vm, link)) {
    for (const auto& [index, port] : links.get_links()) {
      if (port.master_index == link.master_index && index != link.index) {
        return port;
      }
    }
  }
  return link;
}

bool is_guest_tap(const proto::Vm& vm, const Link& guest_link) {
  return guest_link.kind == "tun" && !is_created_by_agent(vm, guest_link);
}

bool has_hidden_switch(const proto::Vm& vm, const Link& guest_link) {
  if (guest_link.kind != "veth") {
    return !is_guest_tap(vm, guest_link);
  }
  if (std::ranges::count(guest_link.alternative_names, "blocknat-dedicated." + vm.guest_id()) !=
      0) {
    return false;
  }
  const Result<Link> peer = query_veth_peer(guest_link);
  return !peer || peer->master_index != 0;
}

tl::unexpected<Error> make_label_error(const proto::Vm& vm) {
  return make_error(
      "the guest's device is missing or has no label; run `blocknat attach --guest-id {} DEVICE` "
      "on its host",
      vm.guest_id());
}

Status check_guest_label(const proto::Vm& vm, const Link& link, const Link& guest_link) {
  bool has_label = false;
  for (const Link* device : {&link, &guest_link}) {
    for (const std::string& label : list_guest_labels(*device)) {
      if (label != make_guest_label(vm.guest_id())) {
        // The VM's tenant reads this, so it does not name the other guest.
        return make_error("interface {} has the label of another guest", device->name);
      }
      has_label = true;
    }
  }
  return has_label ? Status() : make_label_error(vm);
}

Status check_no_label(const proto::Vm& vm, const Link& link, const Link& guest_link) {
  for (const Link* device : {&link, &guest_link}) {
    for (const std::string& label : list_guest_labels(*device)) {
      if (label != make_guest_label(vm.interface())) {
        return make_error(
            "interface {} has the label of a guest; give the VM that guest_id if the guest is its "
            "own",
            device->name);
      }
    }
  }
  return {};
}

// A thread can be stopped between its check of the guest and its write, for any time. Only a watch
// makes that write fail after the TAP's next process has opened it.
Status check_unwatched_guest(const proto::Vm& vm, const Link& guest_link) {
  if (!is_guest_tap(vm, guest_link) || !guest_link.is_persistent) {
    return {};
  }
  if (!vm.guest_id().empty()) {
    return reserve_device(guest_link, vm.guest_id());  // Every process on it is then the VM's.
  }
  return make_error(
      "the persistent TAP {} could pass a reply to its next process, because the agent cannot "
      "watch it with BPF; give the VM a guest_id, let the guest's process create the TAP, or "
      "remove the cause that the agent has logged",
      guest_link.name);
}

std::uint32_t assign_tag(const Link& link) {
  if ((link.tag & kTagPrefixMask) == kTagPrefix) {
    return 0;
  }
  const std::uint32_t tag = kTagPrefix | (generate_nonce() & ~kTagPrefixMask);
  return set_link_tag(link.index, tag) ? tag : 0;
}

}  // namespace blocknat::attachment
