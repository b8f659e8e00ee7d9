#pragma once

// Network faults for clusters that share one machine's loopback interface and run without root.
// The simulator writes rules into a file that the daemon maps (`--link-faults FILE`); sockets and
// sessions apply them below the protocol code. Only test programs have that option, and the code
// in io/fault_injection. In the others, no rule ever matches.

#include <filesystem>

#include "base/address.h"
#include "base/result.h"

namespace blocknat {

struct LinkFault {
  /// Nothing is sent to or received from the peer.
  bool partitioned = false;
  /// Unless it is 0, each thread sleeps for as long as its datagrams would take at this rate.
  std::uint16_t throttle_mbit_per_second = 0;
  /// Fraction of the control messages from the peer that are lost, duplicated or reordered.
  float control_fraction = 0;
  /// Fraction of the data packets from the peer that are lost.
  float packet_fraction = 0;
};

/// Returns whether this program was linked with blocknat_fault_injection.
bool is_test_program();

/// Applies the rules in `path` to this process from now on. Call it before starting threads.
[[nodiscard]] Status attach_link_faults(const std::filesystem::path& path);

/// Returns whether attach_link_faults has succeeded.
bool has_link_faults();

/// Returns the strongest effects of the rules that match `peer`. Thread-safe, no system call.
LinkFault find_link_fault(Ipv4Address peer);

/// Applies LinkFault::throttle_mbit_per_second to `byte_count` bytes from or to `peer`.
void throttle_transfer(Ipv4Address peer, std::size_t byte_count);

}  // namespace blocknat
