#include "api/changes/change_impact.h"

#include <set>

#include "api/status/agent_queries.h"
#include "base/hash.h"
#include "io/clock.h"

namespace blocknat::api {
namespace {

namespace json = boost::json;
using FlowQueries = std::map<HostId, proto::DiagnosticsRequest>;

/// A change that ends at least this many live flows needs confirmation.
constexpr std::uint64_t kConfirmationFlowCount = 1000;
/// A region-wide rule concerns every host, and querying 10,000 stalls a controller for a second.
constexpr std::size_t kRuleSampleHostCount = 256;
constexpr const char* kNoBorderImpact =
    "the change would delete every border, which stops all traffic";

/// Returns about one in `sampling_interval` of the hosts, and the same ones for each gateway.
std::set<HostId> list_gateway_hosts(const ResourceSet& resources, std::uint32_t gateway_uid,
                                    std::uint64_t sampling_interval = 1) {
  std::set<HostId> hosts;
  for (const proto::Vm* vm : resources.list_vms(resources.get_gateway_vm_uids(gateway_uid))) {
    if (mix_bits(vm->host_uid()) % sampling_interval == 0) {
      hosts.emplace(vm->host_uid());
    }
  }
  return hosts;
}

std::uint64_t select_sampling_interval(const ResourceSet& resources, const FlowCuts& cuts) {
  std::size_t vm_count = 0;
  for (const proto::Gateway& gateway : cuts.rule_gateways) {
    vm_count += resources.get_gateway_vm_uids(gateway.uid()).size();
  }
  return 1 + std::min(vm_count, resources.get_hosts().size()) / kRuleSampleHostCount;
}

void add_rule_queries(const ResourceSet& resources, const FlowCuts& cuts,
                      std::uint64_t sampling_interval, FlowQueries& queries) {
  for (const proto::Gateway& gateway : cuts.rule_gateways) {
    for (const HostId host_id : list_gateway_hosts(resources, gateway.uid(), sampling_interval)) {
      proto::DiagnosticsRequest& query = queries[host_id];
      if (query.affected_rule_gateways().empty()) {
        query.mutable_affected_region_rules()->Add(cuts.region_rules.begin(),
                                                   cuts.region_rules.end());
      }
      *query.add_affected_rule_gateways() = gateway;
    }
  }
}

/// Returns a query for each host that may have a flow that `cuts` end, other than by a rule.
FlowQueries build_flow_queries(const ResourceSet& resources, const LeaseMap& leases,
                               const FlowCuts& cuts) {
  FlowQueries queries;
  for (const proto::IdleFlowFilter& filter : cuts.idle_flows) {
    for (const HostId host_id : list_gateway_hosts(resources, filter.gateway_id())) {
      *queries[host_id].add_affected_idle_flows() = filter;
    }
  }
  for (const FlowCuts::Attachment& attachment : cuts.ended_attachments) {
    queries[HostId(attachment.host_uid)].add_affected_vm_ids(attachment.id);
  }
  for (const std::uint32_t address : cuts.removed_addresses) {
    const AddressBlocks* blocks = leases.find_address(Ipv4Address(address));
    if (blocks == nullptr) {
      continue;
    }
    std::set<HostId> holders;
    for (const Block& block : blocks->blocks) {
      if (block.state == BlockState::Leased && holders.insert(block.host_id).second) {
        queries[block.host_id].add_affected_addresses(address);
      }
    }
  }
  return queries;
}

std::uint64_t estimate_affected_flows(ApiContext& context, HostId host_id,
                                      const proto::DiagnosticsRequest& query) {
  const ResourceSet& resources = context.get_resources();
  const std::set<std::uint64_t> attachment_ids(query.affected_vm_ids().begin(),
                                               query.affected_vm_ids().end());
  std::set<std::uint32_t> gateway_uids;
  for (const proto::IdleFlowFilter& filter : query.affected_idle_flows()) {
    gateway_uids.insert(filter.gateway_id());
  }
  for (const proto::Gateway& gateway : query.affected_rule_gateways()) {
    gateway_uids.insert(gateway.uid());
  }
  for (const std::uint32_t address : query.affected_addresses()) {
    if (const proto::Gateway* gateway = resources.find_address_gateway(address)) {
      gateway_uids.insert(gateway->uid());
    }
  }
  std::uint64_t flow_count = 0;
  for (const std::uint64_t vm_uid : resources.get_host_vm_uids(host_id.get_value())) {
    const proto::Vm& vm = *resources.get_vms().find_by_uid(vm_uid);
    if (attachment_ids.contains(vm.attachment_id()) || gateway_uids.contains(vm.gateway_uid())) {
      flow_count += context.usage_cache.get_vm_usage(vm, get_monotonic_time()).live_flows();
    }
  }
  return flow_count;
}

/// Returns the live flows of the whole region, according to the agents' last reports.
std::uint64_t estimate_live_flows(ApiContext& context) {
  const MonotonicTime current_time = get_monotonic_time();
  std::uint64_t flow_count = 0;
  for (const proto::Vm& vm : context.get_resources().get_vms()) {
    flow_count += context.usage_cache.get_vm_usage(vm, current_time).live_flows();
  }
  return flow_count;
}

void run_flow_queries(ApiContext& context, const FlowQueries& queries,
                      std::function<void(FlowImpact)> callback) {
  if (queries.empty()) {
    callback({});
    return;
  }
  query_agents(
      context, queries,
      [&context, queries, callback = std::move(callback)](const AgentResponses& result) {
        FlowImpact impact{.warnings = describe_unanswered_hosts(context.get_resources(), result)};
        for (const auto& [host_id, response] : result.responses) {
          impact.flow_count += response.affected_flows();
        }
        for (const HostId host_id : result.unanswered_hosts) {
          impact.flow_count += estimate_affected_flows(context, host_id, queries.at(host_id));
        }
        callback(std::move(impact));
      });
}

}  // namespace

void count_affected_flows(ApiContext& context, const FlowCuts& cuts,
                          std::function<void(FlowImpact)> callback) {
  if (cuts.deletes_every_border) {
    callback(
        {.flow_count = estimate_live_flows(context), .warnings = json::array(1, kNoBorderImpact)});
    return;
  }
  const ResourceSet& resources = context.get_resources();
  FlowQueries queries = build_flow_queries(resources, context.get_leases(), cuts);
  FlowQueries sample_queries;
  const std::uint64_t interval = select_sampling_interval(resources, cuts);
  add_rule_queries(resources, cuts, interval, interval == 1 ? queries : sample_queries);
  if (interval == 1) {
    run_flow_queries(context, queries, std::move(callback));
    return;
  }
  run_flow_queries(
      context, sample_queries, [&context, queries, interval, callback](const FlowImpact& sample) {
        run_flow_queries(context, queries, [sample, interval, callback](FlowImpact impact) {
          impact.flow_count += sample.flow_count * interval;
          impact.warnings.insert(impact.warnings.end(), sample.warnings.begin(),
                                 sample.warnings.end());
          impact.warnings.emplace_back(fmt::format(
              "the flows that the rules would end are estimated from one host in {}", interval));
          callback(std::move(impact));
        });
      });
}

std::optional<std::string> find_confirmation_reason(const FlowCuts& cuts,
                                                    std::uint64_t flow_count) {
  if (cuts.deletes_every_border) {
    return kNoBorderImpact;
  }
  if (flow_count >= kConfirmationFlowCount) {
    return fmt::format("the change would cut {} live flows", flow_count);
  }
  return std::nullopt;
}

}  // namespace blocknat::api
