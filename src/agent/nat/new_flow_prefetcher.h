#pragma once

// Prefetches what create_flow will read.

#include <span>

#include "agent/nat/translator_state.h"

namespace blocknat::nat {

/// An outbound packet that probably starts a flow. Its `vm_index` is below state->vms.size().
struct FirstPacket {
  FirstPacket(TranslatorState& owner, Packet& outbound_packet)
      : state(&owner), packet(&outbound_packet) {}

  TranslatorState* state;
  Packet* packet;
  ParsedPacket parsed;
  // Passed between the stages of prefetch_new_flows.
  std::uint32_t destination_index;
  std::uint64_t destination_hash;
  const Pool* pool;
};

/// Prefetches what prefetch_new_flows reads first.
inline void prefetch_sender(const FirstPacket& entry) {
  entry.state->prefetch_flow_fields();
  __builtin_prefetch(&entry.state->vms[entry.packet->vm_index]);
}

/// Follows each chain of pointers one level at a time for all of `entries`.
void prefetch_new_flows(std::span<FirstPacket> entries);

}  // namespace blocknat::nat
