#include "api/server/vm_scope.h"

#include <algorithm>

#include "api/server/resource_filter.h"
#include "io/clock.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;

/// Ranks hosts by their busiest VM that matches a request.
class HostRanking {
 public:
  HostRanking(ApiContext& context, const Request& request, UsageMetric get_metric)
      : context_(context),
        named_vm_uid_(get_uid(context.find_filter<proto::Vm>(request))),
        filter_(context, request),
        get_metric_(get_metric) {}

  /// Returns the hosts that may have a matching VM, unless that is every host.
  std::optional<std::set<std::uint32_t>> list_candidate_hosts() const {
    const ResourceSet& resources = context_.get_resources();
    if (named_vm_uid_ != 0) {
      return std::set{resources.get_vms().find_by_uid(named_vm_uid_)->host_uid()};
    }
    if (filter_.get_host_uid() != 0) {
      return std::set{filter_.get_host_uid()};
    }
    const VmUidSet& vm_uids = resources.get_gateway_vm_uids(filter_.get_gateway_uid());
    if (filter_.get_gateway_uid() == 0 || vm_uids.size() > kMaxDirectVmCount) {
      return std::nullopt;
    }
    std::set<std::uint32_t> host_uids;
    for (const proto::Vm* vm : resources.list_vms(vm_uids)) {
      host_uids.insert(vm->host_uid());
    }
    return host_uids;
  }

  void rank_host(std::uint32_t host_uid) {
    std::optional<std::uint64_t> max_metric;
    const MonotonicTime current_time = get_monotonic_time();
    for (const proto::Vm* vm : list_matching_vms(host_uid)) {
      max_metric = std::max(max_metric.value_or(0),
                            get_metric_(context_.usage_cache.get_vm_usage(*vm, current_time)));
    }
    if (max_metric) {
      ranked_hosts_.emplace(*max_metric, host_uid);
    }
    if (ranked_hosts_.size() > kMaxQueriedHosts) {
      is_truncated_ |= ranked_hosts_.extract(ranked_hosts_.begin()).value().first != 0;
    }
  }

  VmScope build_scope() {
    VmScope scope{.is_truncated = is_truncated_};
    std::set<std::uint32_t> gateway_ids;
    const MonotonicTime current_time = get_monotonic_time();
    for (const auto& [metric, host_uid] : ranked_hosts_) {
      for (const proto::Vm* vm : list_matching_vms(host_uid)) {
        scope.hosts.emplace(host_uid);
        scope.vms[vm->attachment_id()] = {*vm,
                                          context_.usage_cache.get_vm_usage(*vm, current_time)};
        gateway_ids.insert(vm->gateway_uid());
      }
    }
    const proto::Vm* named_vm = context_.get_resources().get_vms().find_by_uid(named_vm_uid_);
    scope.filter.set_vm_id(named_vm == nullptr ? 0 : named_vm->attachment_id());
    scope.filter.set_gateway_id(filter_.get_gateway_uid());
    if (filter_.get_scope().has_tenant()) {
      scope.filter.mutable_visible_gateway_ids()->Add(gateway_ids.begin(), gateway_ids.end());
    }
    return scope;
  }

 private:
  /// The hosts of a larger gateway are ranked in steps.
  static constexpr std::size_t kMaxDirectVmCount = 500;

  static std::uint64_t get_uid(const proto::Vm* vm) { return vm != nullptr ? vm->uid() : 0; }

  std::vector<const proto::Vm*> list_matching_vms(std::uint32_t host_uid) const {
    const ResourceSet& resources = context_.get_resources();
    std::vector<const proto::Vm*> vms = resources.list_vms(resources.get_host_vm_uids(host_uid));
    std::erase_if(vms, [this](const proto::Vm* vm) {
      return (named_vm_uid_ != 0 && vm->uid() != named_vm_uid_) || !filter_.matches_resource(*vm);
    });
    return vms;
  }

  ApiContext& context_;
  std::uint64_t named_vm_uid_;
  ResourceFilter filter_;
  UsageMetric get_metric_;
  /// The metric and the UID of the busiest hosts so far.
  std::set<std::pair<std::uint64_t, std::uint32_t>> ranked_hosts_;
  bool is_truncated_ = false;
};

}  // namespace

void select_scope(ApiContext& context, const Request& request, UsageMetric get_metric,
                  std::function<void(VmScope)> handle_scope) {
  context.require_caught_up();
  const auto ranking = std::make_shared<HostRanking>(context, request, get_metric);
  if (const auto host_uids = ranking->list_candidate_hosts()) {
    for (const std::uint32_t host_uid : *host_uids) {
      ranking->rank_host(host_uid);
    }
    handle_scope(ranking->build_scope());
    return;
  }
  context.steps.visit_resources<proto::Host>(
      "",
      [ranking](const proto::Host& host) {
        ranking->rank_host(host.uid());
        return true;
      },
      [ranking, handle_scope = std::move(handle_scope)] { handle_scope(ranking->build_scope()); });
}

void query_scope(ApiContext& context, VmScope scope, const Responder& respond,
                 std::function<json::object(VmScope&, const AgentResponses&)> encode_result) {
  scope.filter.set_include_vms(true);
  std::map<HostId, proto::DiagnosticsRequest> queries;
  for (const HostId host_id : scope.hosts) {
    queries[host_id] = scope.filter;
  }
  query_agents(context, queries,
               [scope = std::move(scope), respond,
                encode_result = std::move(encode_result)](const AgentResponses& result) mutable {
                 for (const auto& [host_id, response] : result.responses) {
                   for (const proto::VmUsage& usage : response.vms()) {
                     if (ScopedVm* entry = scope.find_vm(host_id, usage.vm_id())) {
                       entry->usage = usage;
                     }
                   }
                 }
                 respond(make_json_response(encode_result(scope, result)));
               });
}

}  // namespace blocknat::api
