#pragma once

#include "agent/agent_core.h"
#include "agent/overload/fair_sharing.h"
#include "agent_runtime/fast_path_driver.h"
#include "agent_runtime/flow_log.h"
#include "agent_runtime/send_workers.h"
#include "agent_runtime/socket_reader.h"
#include "attachment/device_manager.h"
#include "io/daemon/metrics.h"
#include "io/datagram/datagram_socket.h"

namespace blocknat::agent {

struct MonitoredComponents {
  const AgentCore& core;
  const DatagramSocket& tunnel;
  /// Engaged before the first request for metrics.
  const std::optional<SocketReader>& socket_reader;
  const attachment::DeviceManager& devices;
  const SendWorkers& send_workers;
  const FlowLog& flow_log;
  /// Null without BPF maps.
  const FastPathDriver* fast_path;
  /// Null with stand-in VMs.
  const FairSharing* fair_sharing;
};

/// Values are sums over the hosts of the process, and no label has an unbounded set of values.
void collect_metrics(const MonitoredComponents& components, MetricsWriter& metrics);

nat::PortUsage sum_port_usage(const AgentCore& core);
std::uint64_t count_leases(const AgentCore& core);

}  // namespace blocknat::agent
