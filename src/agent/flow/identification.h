#pragma once

// The IP identification of outbound packets that may be fragmented. VMs share a source address, so
// each takes its identifications from its own ports, and a receiver never joins two VMs' fragments.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/opening.h"

namespace blocknat::flow {

constexpr bool needs_identification(bool has_dont_fragment, uint32_t packet_length) {
  return !has_dont_fragment && packet_length > kMaxUnfragmentedLength;
}

constexpr bool needs_identification(const Ipv4Header& ip) {
  return needs_identification(ip.has_dont_fragment(), ip.total_length.get());
}

/// Returns true if `vm` has enough ports for runs of `segment_count` consecutive identifications. A
/// run takes up to twice its length, and no value may recur within 64 packets, unless
/// `allows_few_ports`.
inline bool has_identification_run(const VmState& vm, uint32_t segment_count,
                                   bool allows_few_ports) {
  constexpr uint32_t kMinPortCount = 256;
  return segment_count <= vm.min_range_size &&
         (allows_few_ports || load_shared(vm.tcp_port_count) >= kMinPortCount);
}

/// Makes `group` continue after the identifications of `previous_group`, which is in the table that
/// is being replaced.
inline void inherit_identification_count(const DestinationGroup& previous_group,
                                         DestinationGroup& group) {
  const uint32_t previous_count = load_shared(previous_group.identification_count);
  const uint32_t count = load_shared(group.identification_count);
  if (count < previous_count) {
    replace_shared(group.identification_count, count, previous_count);
  }
}

/// Identifies the packet of `flow` that has left with `identification`.
constexpr uint32_t compute_packet_tag(const Flow& flow, uint16_t identification) {
  const uint32_t ports = uint32_t{flow.public_port} << 16 | flow.remote_port;
  return (flow.remote_address * 0x9e3779b1U + ports) * 0x85ebca6bU >> 16 ^ identification;
}

/// Returns the identification with which the VM sent the packet of `flow` that has left with
/// `identification`, or that value itself if it is not among the VM's last ones.
inline uint16_t find_original_identification(const Flow& flow, const VmState& vm,
                                             uint16_t identification) {
  const uint32_t last_count = load_shared(vm.identification_count);
  for (uint32_t age = 0; age < kReplacedIdentificationCount; ++age) {
    const uint32_t entry =
        load_shared(vm.replaced_identifications[(last_count - age) % kReplacedIdentificationCount]);
    if (entry != 0 && entry >> 16 == compute_packet_tag(flow, identification)) {
      return static_cast<uint16_t>(entry);
    }
  }
  return identification;
}

struct Identification {
  uint16_t value;
  /// The lease that covers `value` as a port. Borders check it for the fragments after the first.
  uint64_t lease_id;
};

/// Returns the next identification for a packet of `context.flow`. Each destination host gets all
/// of the VM's ports on the flow's address in turn. The value is the first of `segment_count`
/// in one range, for a device that numbers the segments; above 1, see has_identification_run.
/// `original_value` is kept for find_original_identification. A turn on another address goes to
/// the ports around the flow's own.
inline Identification choose_identification(const Context& context, VmState& vm,
                                            uint16_t original_value, uint32_t segment_count = 1) {
  const Flow& flow = context.flow;
  const KeyHash hash = compute_hash({0, flow.remote_address, 0, 0, flow.protocol}, vm.hash_seed);
  Bucket* const bucket = find_bucket(context, context.tables.current_table, hash);
  if (bucket != nullptr && context.tables.previous_bucket_count != 0) {
    if (const Bucket* const previous_bucket =
            find_bucket(context, context.tables.current_table ^ 1U, hash)) {
      inherit_identification_count(previous_bucket->destinations, bucket->destinations);
    }
  }
  // Among this many consecutive values, `segment_count` are within one range.
  const uint32_t taken_count = 2 * segment_count - 1;
  const uint32_t total_count = add_shared(vm.identification_count, taken_count);
  uint32_t count =
      1 - taken_count +
      (bucket != nullptr ? add_shared(bucket->destinations.identification_count, taken_count)
                         : total_count);
  const uint32_t remaining_count = vm.min_range_size - (count & (vm.min_range_size - 1U));
  count += remaining_count < segment_count ? remaining_count : 0;
  const uint32_t port_count = load_shared(vm.tcp_port_count);
  PortRange range;
  if (port_count == 0 || !copy_range(find_range(context, vm, count % port_count), range) ||
      range.address != flow.public_address) {
    range = {flow.lease_id,
             flow.public_address,
             {static_cast<uint16_t>(flow.public_port & -vm.min_range_size), vm.min_range_size}};
  }
  const auto value = static_cast<uint16_t>(range.ports.first + (count & (range.ports.count - 1U)));
  // The BPF verifier does not know a remainder's bounds. The load keeps the compiler from removing
  // their check.
  if (const uint32_t index = load_shared(total_count % kReplacedIdentificationCount) & 15U;
      index < kReplacedIdentificationCount) {
    store_shared(vm.replaced_identifications[index],
                 compute_packet_tag(flow, value) << 16 | original_value);
  }
  return {value, range.lease_id};
}

}  // namespace blocknat::flow
