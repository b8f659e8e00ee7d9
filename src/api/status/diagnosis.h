#pragma once

#include <optional>
#include <string>
#include <vector>

#include "api/status/border_drops.h"
#include "api/status/overload_report.h"
#include "controller/interface/control_plane.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::api {

/// What restricts a VM besides its own and its gateway's declaration.
struct OperatorPolicy {
  proto::Tenant tenant;
  std::vector<proto::VmLimit> vm_limits;
  bool has_region_rules = false;
};

OperatorPolicy collect_operator_policy(const ResourceSet& resources, const proto::Vm& vm,
                                       const proto::Gateway& gateway);

/// What is known about one VM.
struct DiagnosisInput {
  proto::Vm vm;
  proto::Gateway gateway;
  OperatorPolicy policy;
  controller::PoolStatus pool;
  std::vector<controller::Alert> alerts;
  /// Why no border carries traffic, if none does.
  std::optional<std::string> border_outage;
  /// The borders forward, but none is connected to the controllers.
  bool are_borders_isolated = false;
  /// The gateway's addresses that no border announces.
  std::vector<std::string> unannounced_addresses;
  BorderDrops border_drops;
  /// As the VM's host reports them.
  OverloadReport overloads;
  /// The caller may see other tenants' VMs.
  bool names_vms = false;
  bool has_leader = true;
  bool is_host_connected = true;
  /// From describe_switched_move.
  std::optional<std::string> switched_move;
  /// See LeaseMap::do_new_addresses_need_probation.
  bool do_new_addresses_need_probation = false;
  /// The agent's current counters, or its last report if it did not answer.
  proto::VmUsage usage;
  /// Empty if the agent did not answer.
  std::optional<proto::DiagnosticsResponse> agent_response;
};

struct Finding {
  /// True if connections fail for this reason now or did within the last minute.
  bool is_active = true;
  std::string code;
  std::string message;
  std::string remedy;
};

/// Explains why the VM's connections fail or are at risk. Active findings come first.
std::vector<Finding> diagnose_vm(const DiagnosisInput& input);

/// Completes "it was refused because ...". It needs `vm`, `gateway`, `policy`, `pool` and `usage`.
std::string describe_refusal(const DiagnosisInput& input, const std::string& reason);

/// Adds the findings on packets that the host or a border has dropped.
void check_drops(const DiagnosisInput& input, std::vector<Finding>& findings);

std::string format_endpoint(std::uint32_t address, std::uint32_t port);

}  // namespace blocknat::api
