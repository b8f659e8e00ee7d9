#pragma once

#include <functional>
#include <map>
#include <set>

#include "api/status/agent_queries.h"

/// Selects the VMs that a request for live traffic covers, and queries their hosts.
namespace blocknat::api {

/// A request queries at most this many hosts: those with the busiest VMs in its scope.
inline constexpr std::size_t kMaxQueriedHosts = 64;

struct ScopedVm {
  proto::Vm vm;
  proto::VmUsage usage;
};

/// The VMs that a request covers.
struct VmScope {
  /// By attachment ID.
  std::map<std::uint64_t, ScopedVm> vms;
  std::set<HostId> hosts;
  proto::DiagnosticsRequest filter;
  /// VMs with traffic were left out to respect kMaxQueriedHosts.
  bool is_truncated = false;

  /// Returns null unless `host_id` is the VM's own host: an agent speaks only for itself.
  ScopedVm* find_vm(HostId host_id, std::uint64_t attachment_id) {
    const auto entry = vms.find(attachment_id);
    return entry != vms.end() && HostId(entry->second.vm.host_uid()) == host_id ? &entry->second
                                                                                : nullptr;
  }
};

using UsageMetric = std::uint64_t (*)(const proto::VmUsage&);

/// Applies the request's `vm`, `gateway` and `host` filters, and ranks the VMs by `get_metric`.
/// May throw ApiError. `handle_scope` runs within this call if the request names a VM.
void select_scope(ApiContext& context, const Request& request, UsageMetric get_metric,
                  std::function<void(VmScope)> handle_scope);

/// Queries the hosts of `scope`, refreshes its counters, and responds with `encode_result`'s body.
void query_scope(ApiContext& context, VmScope scope, const Responder& respond,
                 std::function<boost::json::object(VmScope&, const AgentResponses&)> encode_result);

}  // namespace blocknat::api
