#pragma once

// What a Translator keeps while it has a FlowOffload.

#include <map>
#include <vector>

#include "agent/nat/tables/destination_table.h"
#include "agent/nat/types/offload.h"

namespace blocknat::nat {

/// Ordered so that the VMs of one destination are adjacent.
struct ReservationKey {
  /// kNewDestination, or the only destination toward which the ports may be used.
  Endpoint remote;
  PoolIndex pool_index = 0;
  IpProtocol protocol{};
  VmIndex vm_index = 0;

  auto operator<=>(const ReservationKey&) const = default;
  DestinationKey get_destination() const { return {remote, pool_index, protocol}; }
};

/// Ports on which the offload may open flows, in order. The unused ones count as held tuples.
struct Reservation {
  ReservationKey key;
  /// kNoIndex for kNewDestination.
  std::uint32_t destination_index = kNoIndex;
  std::uint32_t used_count = 0;
  MonotonicTime start_time;
  std::vector<PortPosition> positions;
};

struct OffloadState {
  explicit OffloadState(FlowOffload& offload) : backend(offload) {}

  void link_flow(std::uint32_t flow_index, OffloadHandle handle) {
    handles.resize(std::max<std::size_t>(handles.size(), flow_index + 1));
    flow_indexes.resize(std::max<std::size_t>(flow_indexes.size(), handle + 1));
    handles[flow_index] = handle;
    flow_indexes[handle] = flow_index;
  }

  FlowOffload& backend;
  /// Inverse mappings, valid for the flows with `is_offloaded`.
  std::vector<OffloadHandle> handles;
  std::vector<std::uint32_t> flow_indexes;

  /// Indexed by PortOffer::index.
  std::vector<Reservation> reservations;
  std::vector<std::uint32_t> free_reservation_indexes;
  std::map<ReservationKey, std::uint32_t> reservation_indexes;
  std::uint64_t unused_port_count = 0;
  /// When the reservations were last checked for expiry.
  std::int64_t checked_tick = 0;
};

}  // namespace blocknat::nat
