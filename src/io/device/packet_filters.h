// Lists what the kernel's traffic control and nftables apply to packets. Every function may block.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace blocknat {

struct QueueingDiscipline {
  unsigned interface_index = 0;
  std::string kind;
  /// 0 for a default that the kernel has attached.
  std::uint32_t handle = 0;
  std::uint32_t parent = 0;
  std::uint32_t drop_count = 0;
  /// The times that a shaper has had to wait.
  std::uint32_t overlimit_count = 0;
  std::uint32_t backlog_bytes = 0;
};

Result<std::vector<QueueingDiscipline>> list_queueing_disciplines();

struct TcFilter {
  /// The name of a BPF program, or the kind of another filter.
  std::string name;
  /// False if the filter has neither a BPF program nor a mirred action.
  bool may_redirect = false;
};

/// Returns the filters of an interface's ingress or clsact qdisc. `direction` is TC_H_MIN_INGRESS
/// or TC_H_MIN_EGRESS.
Result<std::vector<TcFilter>> list_tc_filters(unsigned interface_index, std::uint32_t direction);

/// An nftables base chain that has a rule or the policy "drop".
struct NetfilterChain {
  /// An NFPROTO_* value.
  std::uint8_t family = 0;
  std::string table_name;
  std::string name;
  std::uint32_t hook = 0;
  std::int32_t priority = 0;
  bool has_drop_policy = false;
  /// The interfaces of an ingress or egress hook. A name that ends in '*' is a prefix.
  std::vector<std::string> device_names;
};

/// The result is empty if the kernel has no nftables, or this process may not read them.
Result<std::vector<NetfilterChain>> list_netfilter_chains();

/// Returns the names of the nftables tables of the netdev family that have a `fwd` or `dup` rule.
/// It can omit a table if rules are deleted during the call.
Result<std::set<std::string>> list_redirecting_tables();

}  // namespace blocknat
