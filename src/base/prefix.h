#pragma once

#include "base/address.h"

namespace blocknat {

/// An IPv4 network. The bits of `address` beyond `length` are 0.
struct Ipv4Prefix {
  Ipv4Address address;
  std::uint32_t length = 32;

  constexpr std::uint64_t count_addresses() const { return std::uint64_t{1} << (32 - length); }
  constexpr bool contains(Ipv4Address other) const {
    return (other.get_value() ^ address.get_value()) < count_addresses();
  }
  constexpr auto operator<=>(const Ipv4Prefix&) const = default;
};

/// Parses "ADDRESS/LENGTH", or "ADDRESS" as a prefix of length 32.
Result<Ipv4Prefix> parse_ipv4_prefix(std::string_view text);

std::string to_string(Ipv4Prefix prefix);

}  // namespace blocknat
