#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "attachment/gateway_rules.h"
#include "attachment/host_policy.h"
#include "base/time.h"

namespace blocknat::attachment {

/// Maintains a veth pair for each VM that has to pass the host's rules. One end, bngwINDEX, is
/// connected to the VM's interface behind those rules: as a port of its bridge, by its last ingress
/// chain, or by GatewayRoutes. The NAT uses the other end, bnatINDEX, in place of the VM's
/// interface.
///
/// The pairs and their rules outlive the process, and a successor adopts them. Every method may
/// block.
class GatewayPorts {
 public:
  struct PortRequest {
    Ipv4Address vm_address;
    /// See GatewayConnection.
    bool is_released = false;
    bool is_routed = false;
    MacAddress guest_mac_address{};
    /// The port has no rules and passes nothing. It only waits for STP before the VM needs it.
    bool is_standby = false;
  };
  /// By the index of the VM's interface.
  using PortRequests = std::map<unsigned, PortRequest>;
  /// The index of each port's NAT end, by the index of the VM's interface. It is 0 while the port
  /// does not forward yet.
  using PortIndexes = std::map<unsigned, Result<unsigned>>;

  /// Creates and connects the missing ports, and deletes all others.
  PortIndexes reconcile_ports(const PortRequests& requests, const LinkTable& links,
                              const HostPolicy& policy);
  /// Stops diverting the frames of these interfaces to their ports, if they have one and no bridge.
  /// The ports still pass replies.
  void release_interfaces(const std::set<unsigned>& interface_indexes, const HostPolicy& policy);
  /// Returns whether the last reconcile_ports has failed in a way that no notification ends.
  bool needs_retry() const { return failure_count_ != 0 && !has_rule_error(); }

 private:
  void apply_rules(std::vector<GatewayConnection> connections, const HostPolicy& policy);
  bool has_rule_error() const;

  /// What the kernel's rules were made from. It is unknown at first.
  std::optional<std::vector<GatewayConnection>> connections_;
  /// Consecutive failures to apply the rules.
  unsigned failure_count_ = 0;
  Error rule_error_;
  MonotonicTime retry_time_;
};

}  // namespace blocknat::attachment
