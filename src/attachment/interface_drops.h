#pragma once

#include <map>

#include "attachment/host_policy.h"

namespace blocknat::attachment {

/// Sums the kernel's drop counters of a changing set of interfaces and their qdiscs, over the time
/// for which each is in the set.
class InterfaceDropCounter {
 public:
  /// Interfaces that do not exist are ignored.
  void sample_interfaces(const std::vector<unsigned>& interface_indexes, const LinkTable& links,
                         const HostPolicy& policy);
  std::uint64_t get_total() const { return total_; }

 private:
  /// Keyed by qdisc handle and parent, with zeros for the device itself.
  using Samples = std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t>;

  std::map<unsigned, Samples> interfaces_;
  std::uint64_t total_ = 0;
};

}  // namespace blocknat::attachment
