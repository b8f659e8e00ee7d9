#include "history/lease_lookup.h"

#include "history/former_gateways.h"
#include "history/former_vms.h"

namespace blocknat::history {
namespace {

void add_match(const ResourceSet& resources, const PortLease& lease, std::uint16_t port,
               LeaseMatches& matches) {
  LeaseMatch& match = matches[lease.lease_id];
  match.first_port = lease.key.first_port;
  match.port_count = lease.block_size;
  match.host_id = lease.host_id;
  match.gateway_id = lease.gateway_id;
  match.owner_id = find_port_owner(lease, port);
  if (const auto* gateway = resources.get_gateways().find_by_uid(lease.gateway_id.get_value())) {
    match.gateway = gateway->name();
    match.tenant = gateway->tenant();
  }
  if (const auto* host = resources.get_hosts().find_by_uid(lease.host_id.get_value())) {
    match.host = host->name();
  }
  for (const proto::Vm* vm : list_lease_vms(resources, lease, port)) {
    match.candidate_vms.try_emplace(vm->attachment_id(), *vm);
  }
}

/// Adds the segment's matches and gaps to `result`, with candidate VMs for `hosts` only.
Status match_segment(const SegmentPeriod& segment, const LookupQuery& query,
                     const std::set<HostId>& hosts, LookupResult& result) {
  PortTracker tracker(query.endpoint, hosts);
  const auto match_state = [&](std::int64_t /*start_unix_ms*/, std::int64_t /*end_unix_ms*/) {
    if (const PortLease* lease = tracker.get_lease()) {
      add_match(tracker.get_resources(), *lease, query.endpoint.port, result.leases);
    }
  };
  return replay_segment(segment, query.get_interval(), tracker, match_state, result.gaps);
}

/// The first replay finds the holders, so that the second has to keep only their VMs.
Status search_segment(const SegmentPeriod& segment, const LookupQuery& query,
                      LookupResult& result) {
  LookupResult holders;
  BLOCKNAT_RETURN_IF_ERROR(match_segment(segment, query, {}, holders));
  return match_segment(segment, query, list_holders(holders.leases), result);
}

}  // namespace

std::set<HostId> list_holders(const LeaseMatches& matches) {
  std::set<HostId> hosts;
  for (const auto& [lease_id, match] : matches) {
    hosts.insert(match.host_id);
  }
  return hosts;
}

void match_lease(const ClusterState& state, Endpoint endpoint, LeaseMatches& matches) {
  const AddressBlocks* address = state.get_leases().find_address(endpoint.address);
  if (address == nullptr || endpoint.port < kFirstLeasedPort) {
    return;
  }
  const std::size_t block_index = (endpoint.port - kFirstLeasedPort) / address->block_size;
  const Block& block = address->blocks[block_index];
  if (block.lease_id.is_valid() && can_send(block.state)) {
    add_match(state.get_resources(),
              {address->get_key(block_index), address->block_size, block.lease_id, block.host_id,
               address->gateway_id, state.get_leases().get_owners(block)},
              endpoint.port, matches);
  }
}

LookupResult look_up_leases(const std::filesystem::path& directory, const LookupQuery& query) {
  LookupResult result;
  for (const SegmentPeriod& segment :
       select_segments(list_segments(directory), query.get_interval(), result.gaps)) {
    if (const Status status = search_segment(segment, query, result); !status) {
      record_replay_failure(segment, query.get_interval(), status.error(), result.gaps);
    }
  }
  find_former_vms(directory, query, result.leases);
  name_former_gateways(directory, query.end_unix_ms, result.leases);
  return result;
}

}  // namespace blocknat::history
