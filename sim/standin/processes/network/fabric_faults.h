#pragma once

#include <map>
#include <span>
#include <string>

#include "io/fault_injection/rule_file.h"

namespace blocknat::sim {

/// Partitions and packet loss as nftables rules in the fabric, which must be the calling thread's
/// namespace. Unlike a daemon's own link faults, they also apply to what its kernel programs
/// forward.
class FabricFaults {
 public:
  /// Replaces the rules of the node at `address`. They take effect in apply_rules.
  void set_rules(Ipv4Address address, std::span<const LinkFaultRule> rules);
  /// Makes the host at `address` lose the echoes for its kernel program, until the next set_rules.
  void drop_kernel_echoes(Ipv4Address address);
  [[nodiscard]] Status apply_rules();

 private:
  struct NodeRules {
    std::string partitions;
    std::string losses;

    bool operator==(const NodeRules&) const = default;
  };

  std::map<Ipv4Address, NodeRules> rules_by_address_;
  bool has_changes_ = false;
};

}  // namespace blocknat::sim
