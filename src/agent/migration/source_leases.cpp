#include "agent/migration/source_leases.h"

#include "state/long_hold_ledger.h"

namespace blocknat::migration {

std::optional<std::pair<Endpoint, std::uint32_t>> find_owned_ports(const proto::Lease& lease,
                                                                   std::uint64_t vm_id) {
  const auto owner = std::ranges::find(lease.vm_ids(), vm_id);
  if (owner == lease.vm_ids().end()) {
    return std::nullopt;
  }
  const std::uint32_t port_count = lease.port_count() / lease.vm_ids_size();
  Endpoint endpoint = get_first_endpoint(lease);
  endpoint.port += (owner - lease.vm_ids().begin()) * port_count;
  return std::pair(endpoint, port_count);
}

SourceLeases::SourceLeases(const proto::HostMove& move)
    : vm_id_(move.move().source().attachment_id()) {
  for (const proto::Lease& lease : move.source_leases()) {
    leases_[lease.lease_id()] = lease;
  }
}

bool SourceLeases::contains_lease(const proto::SealedLease& sealed) const {
  const auto entry = leases_.find(sealed.lease_id());
  return entry != leases_.end() && sealed.is_shared() == (entry->second.vm_ids_size() > 1) &&
         find_owned_ports(entry->second, vm_id_) ==
             std::pair(get_first_endpoint(sealed), sealed.port_count());
}

bool SourceLeases::may_lack_lease(const proto::FlowSlice& slice) const {
  // Lease IDs increase.
  return std::ranges::any_of(slice.leases(), [&](const proto::SealedLease& sealed) {
    return leases_.lower_bound(sealed.lease_id()) == leases_.end();
  });
}

std::vector<LongHold> SourceLeases::decode_holds(
    const proto::FlowSlice& slice,
    const google::protobuf::RepeatedPtrField<proto::SealedLease>& leases) const {
  std::map<Endpoint, std::uint64_t> port_bits_by_group;
  for (const proto::SealedLease& sealed : leases) {
    const proto::Lease& lease = leases_.at(sealed.lease_id());
    const Endpoint first = get_first_endpoint(lease);
    for (std::uint32_t offset = 0; offset < lease.port_count(); offset += LongHold::kGroupSize) {
      const Endpoint endpoint{first.address, static_cast<std::uint16_t>(first.port + offset)};
      port_bits_by_group[LongHold::get_group_endpoint(endpoint)] |=
          LongHold::make_port_bits(first.port, lease.port_count());
    }
  }
  std::vector<LongHold> holds = decode_valid_holds(slice.long_holds());
  for (LongHold& hold : holds) {
    hold.port_bits &= port_bits_by_group[hold.group_endpoint];
  }
  std::erase_if(holds, [](const LongHold& hold) { return hold.port_bits == 0; });
  return holds;
}

}  // namespace blocknat::migration
