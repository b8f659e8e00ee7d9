#pragma once

#include "agent/flow/flow_counts.h"
#include "agent/flow/table.h"

namespace blocknat::nat {

/// Guests choose most of a key, so `seed` must be unpredictable.
struct CountKeyHash {
  std::size_t operator()(const flow::CountKey& key) const {
    const flow::Key public_key{key.public_address, key.remote_address, key.public_port,
                               static_cast<std::uint16_t>(key.remote_port),
                               static_cast<IpProtocol>(key.protocol)};
    const std::uint64_t private_bits = std::uint64_t{key.private_address} << 16 | key.private_port;
    return flow::compute_hash(public_key, seed + private_bits * (seed | 1)).value;
  }

  std::uint64_t seed = 0;
};

}  // namespace blocknat::nat
