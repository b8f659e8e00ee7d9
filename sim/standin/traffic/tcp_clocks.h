#pragma once

#include <cstdint>

#include "base/hash.h"
#include "sim/standin/traffic/socket_table.h"

// Initial sequence numbers and timestamps as in Linux (net/core/secure_seq.c): a clock, plus an
// offset that is a keyed hash of the socket's addresses and ports. Two sockets that use one public
// tuple in turn therefore have unrelated numbers.
namespace blocknat::sim {

/// Returns true if `first` precedes `second` in 32-bit serial number arithmetic.
constexpr bool is_before(std::uint32_t first, std::uint32_t second) {
  return static_cast<std::int32_t>(first - second) < 0;
}

inline std::uint64_t hash_socket(const SocketKey& key) {
  return combine_hashes(key.vm, std::uint64_t{key.server_rank} << 16 | key.private_port);
}

inline std::uint32_t get_initial_sequence(const SocketKey& key, Duration current_time) {
  return static_cast<std::uint32_t>(hash_socket(key) + current_time.count() / 64);
}

inline std::uint32_t get_timestamp(const SocketKey& key, Tick tick) {
  return static_cast<std::uint32_t>(hash_socket(key) >> 32) + tick;
}

/// No two segments of a flow that are in flight together are further apart than this.
inline constexpr std::uint32_t kSequenceWindow = 1 << 20;

constexpr bool is_in_window(std::uint32_t sequence, std::uint32_t expected_sequence) {
  return sequence - expected_sequence + kSequenceWindow <= 2 * kSequenceWindow;
}

}  // namespace blocknat::sim
