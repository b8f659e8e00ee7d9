#pragma once

// Keeps new UDP and ICMP flows off the tuples that have another guest's long hold (S10). Only the
// agent has the exact set. A kernel program avoids every tuple that its range's filter matches.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/context.h"
#include "agent/flow/shared_memory.h"

namespace blocknat::flow {

/// Matches every tuple. A range has it from its publication until the agent computes its filter.
inline constexpr HoldFilter kFullHoldFilter{UINT64_MAX, UINT32_MAX, UINT32_MAX};

/// Bits of HoldFilter::service_bits. The others are for the remaining UDP ports.
inline constexpr uint32_t kDnsServiceBit = 1;
inline constexpr uint32_t kEchoServiceBit = 2;

constexpr uint32_t get_address_bit(uint32_t remote_address) {
  return 1U << (remote_address * 0x9e3779b1U >> 27);
}

constexpr uint32_t get_service_bit(const Key& key) {
  if (key.protocol != IpProtocol::Udp) {
    return kEchoServiceBit;
  }
  return key.is_dns() ? kDnsServiceBit : 4U << key.remote_port % 29U;
}

inline void store_hold_filter(HoldFilter& destination, const HoldFilter& filter) {
  store_shared(destination.port_bits, filter.port_bits);
  store_shared(destination.address_bits, filter.address_bits);
  store_shared(destination.service_bits, filter.service_bits);
}

/// Returns true if the VM must not use the public tuple of `context.flow`, which is in `range`.
inline bool has_long_hold(const Context& context, const PortRange& range) {
  const Key key = context.flow.get_key(Direction::Inbound);
  const HoldFilter& filter = range.hold_filter;
  if (key.protocol == IpProtocol::Tcp ||
      (load_shared(filter.port_bits) >> key.local_port % 64U & 1) == 0 ||
      (load_shared(filter.address_bits) & get_address_bit(key.remote_address)) == 0 ||
      (load_shared(filter.service_bits) & get_service_bit(key)) == 0) {
    return false;
  }
#ifdef __bpf__
  return true;
#else
  return context.view->listener->check_long_hold(key);
#endif
}

}  // namespace blocknat::flow
