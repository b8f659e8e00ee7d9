#pragma once

// Endpoint-independent mapping: all UDP flows of a socket, apart from DNS, use one public port.
//
// A socket's mapping is a record with kMappingProtocol and no remote endpoint. Its private key
// finds the port, and its public key keeps other sockets' mappings off that port. It passes no
// packet: each destination still needs its own flow, on a tuple that no hold forbids (S10). The
// record is Answered, so it is in the private index and counts toward no limit on flows.
// nat/mapping_sweep.h removes it, and journal/decisions/port-mapping.md has the reasons.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/opening.h"

namespace blocknat::flow {

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

/// Returns true if the flow with `key`, of either direction, uses its socket's mapping.
constexpr bool needs_mapping(const VmState& vm, const Key& key) {
  return vm.has_mappings && key.protocol == IpProtocol::Udp && !key.is_dns();
}

/// The position of a mapping's range when the mapping was created or last swept. It is a hint.
inline uint32_t& get_position_hint(Flow& mapping) {
  return mapping.vm_end;
}

/// Makes `context.key` the private key of the packet's mapping, until restore_packet_key.
inline void select_mapping_key(Context& context) {
  context.packet_key = context.key;
  context.key.remote_address = context.key.remote_port = 0;
  context.key.protocol = kMappingProtocol;
}

inline void restore_packet_key(Context& context) {
  context.key = context.packet_key;
}

/// Changes the public key of `flow` to its port's tuple toward the destination in `key`.
inline void set_destination(Flow& flow, const Key& key) {
  flow.remote_address = key.remote_address;
  flow.remote_port = key.remote_port;
  flow.protocol = key.protocol;
}

/// Copies the mapping with `context.key` to `context.flow`, and restarts the time for which it
/// remains without a flow. Returns an OpenResult: Opened, NeedsPort if there is none, or Contended.
BLOCKNAT_FLOW_STEP int refresh_mapping(Context* context) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr || !find_flow<Direction::Outbound>(*context, *vm)) {
    return static_cast<int>(OpenResult::NeedsPort);
  }
  Flow* const record = find_record(*context, context->slot);
  const bool is_refreshed =
      record != nullptr &&
      commit_control(*context, *record,
                     refresh_control(context->flow.control, context->get_time_ms()));
  return static_cast<int>(is_refreshed ? OpenResult::Opened : OpenResult::Contended);
}

/// Like probe_port for the new mapping with `context.key`. The port must have no mapping, and has
/// the rating of its tuple toward the socket's first destination, which is usually a STUN server.
BLOCKNAT_FLOW_STEP int32_t probe_mapping_port(Context* context, uint32_t position) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  PortRange range;
  const PortRange* const entry = vm != nullptr ? find_range(*context, *vm, position) : nullptr;
  if (!copy_range(entry, range)) {
    return kUnusable;
  }
  const Key key = make_public_key(
      *context, compute_destination_hash(context->key, get_hash_seed(*context, *vm)), range,
      position);
  Flow& flow = context->flow;
  set_public_key(flow, key);
  if (find_public_key(*context, *vm) != kNoSlot) {
    return kUnusable;
  }
  set_destination(flow, context->packet_key);
  flow.lease_id = range.lease_id;
  const int32_t rating = rate_public_key(*context, *vm, *entry);
  set_destination(flow, context->key);
  get_position_hint(flow) = position;
  context->slot = kNoSlot;
  return rating;
}

/// Like probe_port for the port of the mapping in `context.flow`, which is kUnusable unless its
/// range is open at `position`.
BLOCKNAT_FLOW_STEP int32_t probe_mapped_port(Context* context, uint32_t position) {
  const VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  const PortRange* const range = vm != nullptr ? find_range(*context, *vm, position) : nullptr;
  if (range == nullptr || load_shared(range->lease_id) != context->flow.lease_id) {
    return kUnusable;
  }
  set_destination(context->flow, context->key);
  return rate_public_key(*context, *vm, *range);
}

/// Like take_port, on a mapped port that has `rating`.
inline OpenResult take_mapped_port(Context& context, uint32_t position, int32_t rating) {
  const OpenResult result = take_port(context, position);
  if (result == OpenResult::Opened) {
    record_demand(&context, 0, rating);
  }
  return result;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::flow
