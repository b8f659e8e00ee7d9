#pragma once

// Which of a VM's public ports have a live TCP or UDP flow, toward any destination. Two
// destinations may be one server, as behind a load balancer that keeps client addresses, and that
// server cannot tell two flows on one port apart.
//
// The bits only guide the choice of a port. Ports share them by hash, the first of several flows to
// end clears its port's, and each sweep corrects them.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/context.h"
#include "agent/flow/shared_memory.h"

namespace blocknat::flow {

inline constexpr uint32_t kUsedPortWordCount = kTrafficLaneCount * kUsedPortWordsPerLane;
inline constexpr uint32_t kUsedPortBitCount = kUsedPortWordCount * 64;
/// 1,024 ports have about 650 different bits. Near that many flows, a search would find none clear.
inline constexpr int32_t kMaxTrackedFlowCount = 576;

/// DNS and ICMP echoes identify each reply themselves.
constexpr bool prefers_unused_port(const Key& key) {
  return key.protocol != IpProtocol::Icmp && !key.is_dns();
}

/// The 64 ports of an aligned group have different bits.
constexpr uint32_t get_used_port_index(const Key& public_key) {
  const uint32_t group = (public_key.local_port & ~63U) | static_cast<uint8_t>(public_key.protocol);
  const uint32_t hash = (public_key.local_address * 0x9e3779b1U ^ group) * 0x85ebca6bU;
  return (public_key.local_port * (hash >> 22 | 1) + (hash >> 12)) % kUsedPortBitCount;
}

template <typename State>
auto& get_used_port_word(State& vm, uint32_t word_index) {
  return vm.traffic[word_index / kUsedPortWordsPerLane % kTrafficLaneCount]
      .used_port_bits[word_index % kUsedPortWordsPerLane];
}

/// Returns false if the VM has too many flows to give each its own port or bit.
inline bool tracks_used_ports(const VmState& vm) {
  const int32_t live_count = load_shared(vm.live_count);
  return live_count < kMaxTrackedFlowCount &&
         live_count < static_cast<int32_t>(load_shared(vm.tcp_port_count));
}

inline bool is_port_used(const VmState& vm, const Key& public_key) {
  const uint32_t index = get_used_port_index(public_key);
  return (load_shared(get_used_port_word(vm, index / 64)) >> index % 64 & 1) != 0;
}

/// Call it for a flow that opens.
inline void mark_port_used(const Context& context, VmState& vm, const Key& public_key) {
  if (!prefers_unused_port(public_key)) {
    return;
  }
  const uint32_t index = get_used_port_index(public_key);
  const uint64_t bit = uint64_t{1} << index % 64;
  uint64_t& word = get_used_port_word(vm, index / 64);
  uint64_t old_word = bit;
  const bool is_tracked = tracks_used_ports(vm);
  if (is_tracked && has_other_writers(context)) {
    old_word = __sync_fetch_and_or(&word, bit);
  } else if (is_tracked) {
    old_word = word;
    word |= bit;
  }
  if ((old_word & bit) != 0 && !load_shared(vm.may_share_ports)) {
    store_shared(vm.may_share_ports, true);
  }
}

/// Call it when `context.flow` is no longer live.
// NOLINTNEXTLINE(misc-definitions-in-headers): a BPF object has one translation unit.
BLOCKNAT_FLOW_STEP int mark_port_unused(Context* context) {
  VmState* const vm = context != nullptr ? find_vm_state(*context) : nullptr;
  if (vm == nullptr) {
    return 0;
  }
  if (const Key key = context->flow.get_key(Direction::Inbound);
      prefers_unused_port(key) && is_port_used(*vm, key)) {
    const uint32_t index = get_used_port_index(key);
    uint64_t& word = get_used_port_word(*vm, index / 64);
    const uint64_t mask = ~(uint64_t{1} << index % 64);
    if (has_other_writers(*context)) {
      __sync_fetch_and_and(&word, mask);
    } else {
      word &= mask;
    }
  }
  return 0;
}

}  // namespace blocknat::flow
