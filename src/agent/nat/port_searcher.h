#pragma once

#include <array>

#include "agent/flow/port_search.h"
#include "agent/nat/port_pool.h"

namespace blocknat::nat {

/// Examines all of one VM's ports, where flow::open_flow samples them. Both searches share a budget
/// of CPU time.
class PortSearcher {
 public:
  PortSearcher(const HostServices& host, const FlowTables& tables, const PortPool& ports)
      : host_(host), tables_(tables), ports_(ports) {}

  /// Returns true if the VM has `limit` live flows to the destination of the packet in `context`.
  bool is_at_port_limit(const flow::Context& context, std::uint32_t limit);
  /// Opens the packet's flow on any usable port. `foreign_count` is that of the last SweepResult.
  flow::OpenResult search_all_ports(flow::Context& context, std::uint32_t foreign_count);

 private:
  bool count_to_port_limit(flow::Context context, std::uint32_t limit, bool has_budget);

  const HostServices& host_;
  const FlowTables& tables_;
  const PortPool& ports_;
  /// When the budget is full again.
  MonotonicTime search_time_;
  /// The hashes of the last destinations that is_at_port_limit found at the limit.
  std::array<std::uint64_t, 8> limited_destination_hashes_{};
  /// The TCP and datagram ports at the last search of all ports.
  std::uint32_t searched_port_count_ = 0;
};

}  // namespace blocknat::nat
