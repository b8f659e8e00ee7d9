#pragma once

#include <map>
#include <set>
#include <vector>

#include "io/fault_injection/rule_file.h"
#include "launcher/local_cluster.h"
#include "sim/standin/processes/network/fabric_faults.h"
#include "sim/standin/processes/run_context.h"

namespace blocknat::sim {

/// Applies kill, pause and network faults to this machine's nodes. Faults may overlap: a node's
/// state always follows from all the faults that are active on it.
class NodeFaults {
 public:
  using Nodes = std::vector<const launcher::NodeSpec*>;

  NodeFaults(const RunContext& context, launcher::LocalCluster& cluster)
      : context_(context), cluster_(cluster) {}

  /// Copies the disks of the nodes that may restart with `disk: old`.
  [[nodiscard]] Status save_old_disks();
  [[nodiscard]] Status start_fault(std::size_t fault_index, const Nodes& nodes);
  [[nodiscard]] Status end_fault(std::size_t fault_index);

 private:
  const Fault& get_fault(std::size_t fault_index) const {
    return context_.plan.faults.at(fault_index).definition;
  }
  std::vector<const Fault*> list_active_faults(const launcher::NodeSpec& node) const;
  std::set<PeerKind> list_partitioned_peers(const launcher::NodeSpec& node) const;
  Status update_nodes(const Nodes& nodes, RestartDisk disk);
  Status update_process(const launcher::NodeSpec& node, RestartDisk disk);
  Status update_link_rules(const launcher::NodeSpec& node);
  void move_rules_to_fabric(const launcher::NodeSpec& node, std::vector<LinkFaultRule>& rules);
  void add_partition_rules(const launcher::NodeSpec& node, PeerKind peer,
                           std::vector<LinkFaultRule>& rules) const;

  void add_zone_rules(const launcher::NodeSpec& node, std::vector<LinkFaultRule>& rules) const;

  const RunContext& context_;
  launcher::LocalCluster& cluster_;
  FabricFaults fabric_faults_;
  std::map<std::size_t, Nodes> nodes_by_active_fault_;
  /// For each active partition of a zone, the rules of the nodes inside it.
  std::map<std::size_t, std::vector<LinkFaultRule>> zone_rules_by_fault_;
};

}  // namespace blocknat::sim
