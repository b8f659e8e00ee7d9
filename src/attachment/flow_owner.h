#pragma once

#include "io/device/ethernet.h"
#include "protocol/handover.pb.h"

namespace blocknat::attachment {

/// The guest that owns a VM's flows. See proto::FlowOwner.
struct FlowOwner {
  std::uint64_t guest_id = 0;
  std::uint64_t device_id = 0;
  std::uint32_t interface_tag = 0;
  std::uint32_t watch_index = 0;
  MacAddress mac_address{};
  MacAddress previous_mac_address{};
  unsigned master_index = 0;
  unsigned guest_link_index = 0;
  bool is_confirmed = false;
  bool has_ambiguous_pin = false;
  bool has_unsaved_pin = false;
};

proto::FlowOwner export_owner(std::uint64_t vm_id, const FlowOwner& owner);
FlowOwner import_owner(const proto::FlowOwner& state);

}  // namespace blocknat::attachment
