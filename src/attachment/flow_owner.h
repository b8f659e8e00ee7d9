#pragma once

#include "io/device/ethernet.h"
#include "protocol/handover.pb.h"

namespace blocknat::attachment {

/// Identifies the device that leads to a guest. Every field is 0 while the VM has none.
struct DeviceIdentity {
  /// Changes with the interface's index and bridge, the boot, and the process that holds a guest's
  /// TAP. Flows then end, because the guest may be another. Every release computes it alike, for
  /// the `guests` file.
  std::uint64_t interface_id = 0;
  /// Changes with `interface_id` and `interface_tag`, with the namespace of a veth's peer and, for
  /// a TAP of the agent, with its bridge and the guest's port. Flows then end too.
  std::uint64_t device_id = 0;
  /// Link::tag, which tells the interface from an earlier one with its index.
  std::uint32_t interface_tag = 0;
  /// Of the GuestWatch that has `device_id` while the guest is there, or 0 without one.
  std::uint32_t watch_index = 0;
  /// For a TAP of the agent: its master or 0, and the guest's port on that bridge or else the TAP.
  unsigned master_index = 0;
  unsigned guest_link_index = 0;

  bool operator==(const DeviceIdentity&) const = default;
};

/// The guest that owns a VM's flows. See proto::FlowOwner.
struct FlowOwner {
  DeviceIdentity device;
  MacAddress mac_address{};
  MacAddress previous_mac_address{};
  bool is_confirmed = false;
  bool has_ambiguous_pin = false;
  bool has_unsaved_pin = false;
  bool is_behind_switch = false;

  bool operator==(const FlowOwner&) const = default;
};

proto::FlowOwner export_owner(std::uint64_t vm_id, const FlowOwner& owner);
FlowOwner import_owner(const proto::FlowOwner& state);

}  // namespace blocknat::attachment
