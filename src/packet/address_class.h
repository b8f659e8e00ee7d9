#pragma once

// Freestanding: this header also compiles for the BPF target.

#include <stdint.h>

namespace blocknat {

/// Returns false for unspecified, private, shared (RFC 6598), loopback, link-local, multicast and
/// reserved addresses, which a VM cannot reach through a gateway. `address` is in host byte order.
constexpr bool is_public_unicast(uint32_t address) {
  const uint32_t first_octet = address >> 24;
  return !(static_cast<int>(first_octet == 0) | (first_octet == 10) | (first_octet == 127) |
           (first_octet >= 224) | (address >> 22 == 0x64400000U >> 22) |  // 100.64.0.0/10
           (address >> 16 == 0xa9fe0000U >> 16) |                         // 169.254.0.0/16
           (address >> 20 == 0xac100000U >> 20) |                         // 172.16.0.0/12
           (address >> 16 == 0xc0a80000U >> 16));                         // 192.168.0.0/16
}

/// Returns false for destinations about which a router sends no error (RFC 1812, section 4.3.2.7).
constexpr bool is_answerable(uint32_t destination) {
  const uint32_t first_octet = destination >> 24;
  return first_octet != 0 && first_octet != 127 && first_octet < 224;
}

}  // namespace blocknat
