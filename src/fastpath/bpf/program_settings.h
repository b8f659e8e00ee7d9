#pragma once

// The settings of one load of the agent's programs. They are not pinned, so their layout may change
// in any release. Freestanding: shared by the programs and the daemon.

#include "packet/byte_order.h"

namespace blocknat::fastpath {

struct ProgramSettings {
  /// The port of the daemon's socket if another socket has the tunnel's, and otherwise 0.
  BigEndian<uint16_t> socket_port;
  /// The end of the ReplyMerger's veth pair that takes segments, or 0.
  uint32_t merger_index;
  /// The programs set it to 1 after many segments that no pair could take.
  uint32_t needs_merger;
  /// On CLOCK_MONOTONIC. When the first segment entered the pair since one last left it, or 0.
  alignas(64) uint64_t merger_wait_start_ns;
  /// The borders whose data frames have arrived since the daemon cleared their entries, or 0.
  /// Indexed like AgentSettings::border_cache.
  alignas(64) BigEndian<uint32_t> heard_borders[256];
};

}  // namespace blocknat::fastpath
