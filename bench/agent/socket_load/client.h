#pragma once

#include <cstdint>
#include <string>

#include "base/address.h"

namespace blocknat::bench {

struct ClientOptions {
  Endpoint first_endpoint;
  /// Each exchange goes to a random one of this many consecutive ports.
  std::uint16_t port_count = 1;
  bool is_udp = false;
  /// Exchanges per second, while fewer than `max_open_count` are open.
  double rate = 100;
  std::size_t max_open_count = 256;
  /// 0: until standard input ends.
  std::uint64_t exchange_count = 0;
};

/// Exchanges one Message on each of many new sockets. Returns the totals as a JSON object.
std::string run_client(const ClientOptions& options);

}  // namespace blocknat::bench
