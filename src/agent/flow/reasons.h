#pragma once

// Why flows are refused, start and end. The values are part of the table layout.
// Freestanding: this header also compiles for the BPF target.

#include <stdint.h>

namespace blocknat::flow {

/// Why a new connection was answered with a reset or an ICMP unreachable.
enum class RefusalReason : uint8_t {
  /// No port is free for the destination, and the control plane grants no further block.
  PoolExhausted,
  /// No port is free for the destination, and the control plane is unreachable.
  ControlPlaneDown,
  GrantTimeout,
  PendingQueueFull,
  VmPortLimit,
  VmFlowLimit,
  VmRateLimit,
  FlowTableFull,
  ForbiddenDestination,
  /// The host or a border is overloaded, and the VM is among those that open the most flows.
  Overloaded,
  /// A UDP or ICMP flow, while the blocks on hand and the free ones await the end of a probation.
  BlockProbation,
  /// The flow needs another block or a larger table, and only the kernel program is running.
  AgentDown,
  VmSuspended,
  DeniedDestination,
  /// Reserved: only the counters that release 0.2.0 has left can have it.
  ControllersOutdated,
  /// Like PoolExhausted, where ports of the VM have long holds of other guests' streams.
  StreamHold,
  /// The host reaches no border from which a reply could come.
  NoBorder,
  /// Like PoolExhausted, for the addresses that a source rule reserves for the destination.
  SourceRuleExhausted,
  Count,
};

/// Every event but Created ends the flow.
enum class FlowEvent : uint8_t {
  Created,
  Closed,
  Reset,
  IdleTimeout,
  VmRemoved,
  LeaseLost,
  Denied
};

}  // namespace blocknat::flow
