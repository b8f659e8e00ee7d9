#include "agent/nat/tables/destination_table.h"

namespace blocknat::nat {

std::uint32_t DestinationTable::insert_destination(const DestinationKey& key,
                                                   VmIndex first_vm_index) {
  const std::uint32_t index = destinations_.allocate_index();
  Destination& destination = destinations_[index];
  destination.remote_address = key.remote.address.get_value();
  destination.remote_port = key.remote.port;
  destination.pool_index = key.pool_index;
  destination.protocol = key.protocol;
  destination.first_vm_index = first_vm_index;
  index_.insert_index(hash_key(key), index, destinations_,
                      [this](const Destination& record) { return hash_key(record.get_key()); });
  return index;
}

void DestinationTable::erase_destination(std::uint32_t index) {
  Destination& destination = destinations_[index];
  BLOCKNAT_CHECK(destination.tuple_count == 0 && destination.excess_count == 0);
  index_.erase_index(hash_key(destination.get_key()), index);
  destination.protocol = {};
  destination.ports.clear_all();
  destinations_.free_index(index);
}

void DestinationTable::increment_counts(std::uint32_t index, VmIndex vm_index,
                                        std::uint32_t floor) {
  Destination& destination = destinations_[index];
  const bool is_first_vm = destination.first_vm_index == vm_index;
  const std::uint32_t vm_tuple_count =
      is_first_vm && destination.first_vm_tuple_count != UINT16_MAX
          ? ++destination.first_vm_tuple_count
          : ++other_vm_counts_[{index, vm_index}] + (is_first_vm ? UINT16_MAX : 0);
  ++destination.tuple_count;
  destination.excess_count += vm_tuple_count > floor;
}

void DestinationTable::decrement_counts(std::uint32_t index, VmIndex vm_index,
                                        std::uint32_t floor) {
  Destination& destination = destinations_[index];
  const std::uint32_t previous_count = get_vm_tuple_count(index, vm_index);
  if (destination.first_vm_index == vm_index && previous_count <= UINT16_MAX) {
    --destination.first_vm_tuple_count;
  } else if (--other_vm_counts_[{index, vm_index}] == 0) {
    other_vm_counts_.erase_key({index, vm_index});
  }
  --destination.tuple_count;
  destination.excess_count -= previous_count > floor;
}

std::size_t DestinationTable::get_memory_usage() const {
  std::size_t byte_count = destinations_.get_memory_usage() + index_.get_memory_usage() +
                           other_vm_counts_.get_memory_usage();
  for (std::uint32_t index = 0; index < get_index_limit(); ++index) {
    byte_count += destinations_[index].ports.get_array_size();
  }
  return byte_count;
}

}  // namespace blocknat::nat
