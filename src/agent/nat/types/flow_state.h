#pragma once

// Freestanding: this header also compiles for the BPF target.

#include "packet/tcp_tracking.h"

namespace blocknat::nat {

enum class Direction : uint8_t { Outbound, Inbound };

enum class FlowState : uint8_t {
  /// An unused table entry. It is never reported.
  Free,
  /// No reply yet.
  Opening,
  /// TCP: the VM has not acknowledged the SYN-ACK yet.
  SynReceived,
  Established,
  /// TCP: one endpoint has sent a FIN.
  HalfClosed,
  /// TCP: both endpoints have sent a FIN.
  Closing,
  /// TCP: ended by FINs or by a reset. The tuple is held; the entry remains for retransmissions
  /// and for a reconnect from the same socket.
  Closed,
};

/// Returns false for the live TCP states that have the transitory timeout.
constexpr bool has_established_timeout(FlowState state) {
  return state == FlowState::Established || state == FlowState::HalfClosed;
}

/// The fields of a Flow that its packets change.
struct FlowProgress {
  TcpPeerState vm_tcp;
  TcpPeerState remote_tcp;
  FlowState state;
  uint8_t reset_directions : 2;
  bool has_window_scale : 1;
  uint16_t syn_digest;
};

}  // namespace blocknat::nat
