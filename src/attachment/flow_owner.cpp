#include "attachment/flow_owner.h"

#include <boost/endian/conversion.hpp>

namespace blocknat::attachment {

proto::FlowOwner export_owner(std::uint64_t vm_id, const FlowOwner& owner) {
  proto::FlowOwner state;
  state.set_vm_id(vm_id);
  state.set_guest_id(owner.guest_id);
  state.set_device_id(owner.device_id);
  state.set_interface_tag(owner.interface_tag);
  state.set_watch_index(owner.watch_index);
  state.set_mac_address(boost::endian::load_big_u48(owner.mac_address.data()));
  state.set_previous_mac_address(boost::endian::load_big_u48(owner.previous_mac_address.data()));
  state.set_master_index(owner.master_index);
  state.set_guest_link_index(owner.guest_link_index);
  state.set_is_confirmed(owner.is_confirmed);
  state.set_has_ambiguous_pin(owner.has_ambiguous_pin);
  state.set_has_unsaved_pin(owner.has_unsaved_pin);
  return state;
}

FlowOwner import_owner(const proto::FlowOwner& state) {
  FlowOwner owner{state.guest_id(), state.device_id(), state.interface_tag(), state.watch_index()};
  boost::endian::store_big_u48(owner.mac_address.data(), state.mac_address());
  boost::endian::store_big_u48(owner.previous_mac_address.data(), state.previous_mac_address());
  owner.master_index = state.master_index();
  owner.guest_link_index = state.guest_link_index();
  owner.is_confirmed = state.is_confirmed();
  owner.has_ambiguous_pin = state.has_ambiguous_pin();
  owner.has_unsaved_pin = state.has_unsaved_pin();
  return owner;
}

}  // namespace blocknat::attachment
