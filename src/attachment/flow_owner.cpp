#include "attachment/flow_owner.h"

#include <boost/endian/conversion.hpp>

namespace blocknat::attachment {

proto::FlowOwner export_owner(std::uint64_t vm_id, const FlowOwner& owner) {
  proto::FlowOwner state;
  state.set_vm_id(vm_id);
  state.set_interface_id(owner.device.interface_id);
  state.set_device_id(owner.device.device_id);
  state.set_interface_tag(owner.device.interface_tag);
  state.set_watch_index(owner.device.watch_index);
  state.set_master_index(owner.device.master_index);
  state.set_guest_link_index(owner.device.guest_link_index);
  state.set_mac_address(boost::endian::load_big_u48(owner.mac_address.data()));
  state.set_previous_mac_address(boost::endian::load_big_u48(owner.previous_mac_address.data()));
  state.set_is_confirmed(owner.is_confirmed);
  state.set_has_ambiguous_pin(owner.has_ambiguous_pin);
  state.set_has_unsaved_pin(owner.has_unsaved_pin);
  state.set_is_behind_switch(owner.is_behind_switch);
  return state;
}

FlowOwner import_owner(const proto::FlowOwner& state) {
  FlowOwner owner{.device = {.interface_id = state.interface_id(),
                             .device_id = state.device_id(),
                             .interface_tag = state.interface_tag(),
                             .watch_index = state.watch_index(),
                             .master_index = state.master_index(),
                             .guest_link_index = state.guest_link_index()},
                  .is_confirmed = state.is_confirmed(),
                  .has_ambiguous_pin = state.has_ambiguous_pin(),
                  .has_unsaved_pin = state.has_unsaved_pin(),
                  .is_behind_switch = state.is_behind_switch()};
  boost::endian::store_big_u48(owner.mac_address.data(), state.mac_address());
  boost::endian::store_big_u48(owner.previous_mac_address.data(), state.previous_mac_address());
  return owner;
}

}  // namespace blocknat::attachment
