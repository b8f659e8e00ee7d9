#include "api/status/border_drops.h"

namespace blocknat::api {
namespace {

bool is_port_owner(const LeaseMap& leases, VmId vm_id, Ipv4Address address, std::uint32_t port) {
  const AddressBlocks* blocks = leases.find_address(address);
  if (blocks == nullptr || port < kFirstLeasedPort || port > UINT16_MAX) {
    return false;
  }
  const std::uint32_t offset = port - kFirstLeasedPort;
  const Block* block = leases.find_block(blocks->get_key(offset / blocks->block_size));
  if (block == nullptr || block->state != BlockState::Leased) {
    return false;
  }
  const LeaseOwners owners = leases.get_owners(*block);
  return !owners.empty() &&
         owners[offset % blocks->block_size * owners.size() / blocks->block_size] == vm_id;
}

}  // namespace

BorderDrops collect_border_drops(const LeaseMap& leases, const proto::Vm& vm,
                                 std::span<const BorderSummary> borders) {
  BorderDrops drops;
  for (const BorderSummary& border : borders) {
    if (border.health.is_overloaded()) {
      drops.overloaded_borders.push_back(border.border->name());
    }
    for (const proto::UnverifiableDatagram& datagram : border.health.unverifiable_datagrams()) {
      if (is_port_owner(leases, VmId(vm.attachment_id()), Ipv4Address(datagram.public_address()),
                        datagram.public_port())) {
        drops.unverifiable_sources.insert({Ipv4Address(datagram.remote_address()),
                                           static_cast<std::uint16_t>(datagram.remote_port())});
      }
    }
  }
  return drops;
}

}  // namespace blocknat::api
