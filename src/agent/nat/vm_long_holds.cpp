// The methods of Vm that keep its new flows off the tuples with another guest's long hold (S10).

#include "agent/flow/hold_filter.h"
#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

/// How long a destination's held ports count as used after a new flow has met one.
constexpr Duration kHeldDestinationRetention = 10s;

/// Calls `visit` with each open range in the VM's current table.
void visit_open_ranges(const FlowTables& tables, const auto& visit) {
  for (flow::Bucket& bucket : tables.get_current_buckets()) {
    if (bucket.range.lease_id == 0) {
      return;
    }
    visit(bucket.range);
  }
}

}  // namespace

bool Vm::check_long_hold(const flow::Key& key) {
  if (!host_.long_holds.is_tuple_held(key, get_hold_owner(get_state()))) {
    return false;
  }
  held_destination_ = key;
  held_destination_end_time_ = host_.current_time + kHeldDestinationRetention;
  return true;
}

void Vm::publish_hold_filters() {
  const std::uint64_t version = host_.long_holds.get_version();
  if (std::exchange(hold_filter_version_, version) == version) {
    return;
  }
  const std::uint64_t guest = get_hold_owner(get_state());
  visit_open_ranges(tables_, [&](flow::PortRange& range) {
    flow::store_hold_filter(range.hold_filter, host_.long_holds.compute_filter(range, guest));
  });
}

std::uint32_t Vm::count_held_ports(const flow::Key& destination) const {
  const std::uint64_t guest = get_hold_owner(get_state());
  std::uint32_t port_count = 0;
  visit_open_ranges(tables_, [&](const flow::PortRange& range) {
    port_count += host_.long_holds.count_held_ports(range, destination, guest);
  });
  return port_count;
}

bool Vm::is_held_destination(const ParsedPacket& parsed) const {
  const flow::Key key = make_key(flow::Direction::Outbound, parsed);
  return held_port_count_ != 0 && key.protocol == held_destination_.protocol &&
         key.remote_address == held_destination_.remote_address &&
         key.remote_port == held_destination_.remote_port;
}

}  // namespace blocknat::nat
