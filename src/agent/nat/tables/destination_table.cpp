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

std::size_t DestinationTable::get_memory_usage() const {
  std::size_t byte_count = destinations_.get_memory_usage() + index_.get_memory_usage() +
                           other_vm_counts_.get_memory_usage();
  for (std::uint32_t index = 0; index < get_index_limit(); ++index) {
    byte_count += destinations_[index].ports.get_array_size();
  }
  return byte_count;
}

}  // namespace blocknat::nat
