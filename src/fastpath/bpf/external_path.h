#pragma once

// What the agent shares with a process that forwards from its pinned maps, as its programs do.
// Freestanding.

#include "agent/flow/shared_memory.h"
#include "fastpath/bpf/agent_maps.h"

namespace blocknat::fastpath {

inline constexpr uint32_t kMaxExternalThreadCount = 64;
inline constexpr uint32_t kKeyVersionIndexBits = 12;

/// Its last part changes with ExternalPathState, and with each check that is added to the programs.
inline constexpr uint64_t kExternalLayoutId =
    uint64_t{flow::kLayoutVersion} << 32U | uint64_t{kMapLayoutVersion} << 16U | 3U;

/// On CLOCK_MONOTONIC, or 0. A thread that reads an uplink postpones it while it runs.
struct alignas(64) ThreadDeadline {
  uint64_t time_ns;
};

struct ExternalPathState {
  /// kExternalLayoutId of the agent, or 0 if the maps must not be used. It stays the first field.
  uint64_t layout_id;
  /// As in ProgramSettings.
  BigEndian<uint16_t> socket_port;
  /// Increases whenever replies may have been lost in an uplink's queue (S10).
  alignas(64) uint64_t loss_count;
  ThreadDeadline deadlines[kMaxExternalThreadCount];
  /// Each increases after a change of its keys in the maps that cannot be mapped into memory, so
  /// that the process can keep their values in a cache.
  uint32_t key_versions[1U << kKeyVersionIndexBits];
};

constexpr uint32_t get_key_version_index(uint64_t key) {
  return key * 0x9e3779b97f4a7c15ULL >> (64U - kKeyVersionIndexBits);
}

/// The input of the program `add_counts`.
struct ExternalCounts {
  Counters traffic;
  uint64_t opened_flows;
  uint64_t direct_packets;
};

/// The input of the program `submit_event`. Without `has_flow` it is a signal.
struct ExternalEvent {
  FlowEventRecord record;
  uint64_t has_flow;
};

}  // namespace blocknat::fastpath
