#pragma once

// Keeps a flow's packets in order while those with segmentation offload need the daemon: for a
// short time after each of them, the flow is diverted, and its other packets go to the daemon too.

#include "agent/flow/shared_memory.h"
#include "fastpath/bpf/frame.h"

namespace blocknat::fastpath {

inline constexpr uint32_t kDivertedFlowIndexBits = 12;
/// Far above the delay of a running daemon. A daemon that stalls or dies loses these packets.
inline constexpr uint32_t kDiversionDurationMs = 100;

}  // namespace blocknat::fastpath

// The high half of a value is that of compute_diversion_key, and the low half a time in
// milliseconds. A flow whose entry another has replaced may be reordered until it is diverted
// again.
BLOCKNAT_BPF_MAP(diverted_flows, BPF_MAP_TYPE_ARRAY, uint64_t,
                 1U << blocknat::fastpath::kDivertedFlowIndexBits, 0);

namespace blocknat::fastpath {

/// `sender_id` distinguishes senders that use the same addresses.
inline uint64_t compute_diversion_key(const PacketHeaders& packet, uint32_t sender_id) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15ULL;
  const uint64_t hash =
      (uint64_t{packet.ip.source.raw} << 32U | packet.ip.destination.raw) * kMultiplier;
  return (hash ^ hash >> 32U ^ uint64_t{sender_id} << 40U ^
          uint64_t{static_cast<uint8_t>(packet.ip.protocol)} << 32U ^
          uint64_t{packet.udp.source_port.raw} << 16U ^ packet.udp.destination_port.raw) *
         kMultiplier;
}

inline uint64_t* find_diversion(uint64_t key) {
  return find_element(diverted_flows, key >> (64U - kDivertedFlowIndexBits));
}

// NOLINTBEGIN(misc-definitions-in-headers): a BPF object has one translation unit.

BLOCKNAT_BPF_FUNCTION int divert_flow(uint64_t key, uint64_t time_ns) {
  if (uint64_t* entry = find_diversion(key)) {
    flow::store_shared(*entry, key >> 32U << 32U | static_cast<uint32_t>(time_ns / 1'000'000));
  }
  return 0;
}

BLOCKNAT_BPF_FUNCTION int is_flow_diverted(uint64_t key, uint64_t time_ns) {
  const uint64_t* entry = find_diversion(key);
  const uint64_t value = entry != nullptr ? flow::load_shared(*entry) : 0;
  return value >> 32U == key >> 32U &&
                 static_cast<uint32_t>(time_ns / 1'000'000 - value) < kDiversionDurationMs
             ? 1
             : 0;
}

// NOLINTEND(misc-definitions-in-headers)

}  // namespace blocknat::fastpath
