#include "agent/control/queries.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "agent/control/rule_table.h"
#include "agent/control/usage_reporter.h"
#include "agent/flow/destination_rules.h"

namespace blocknat::agent {
namespace {

using VmSet = std::set<std::uint64_t>;

constexpr std::uint32_t kMaxEntryCount = 10'000;

bool matches_filter(std::uint64_t filter, std::uint64_t value) {
  return filter == 0 || filter == value;
}

proto::FlowEntry to_flow_entry(const nat::FlowInfo& flow) {
  proto::FlowEntry entry;
  entry.set_vm_id(flow.vm_id.get_value());
  entry.set_protocol(static_cast<std::uint32_t>(flow.protocol));
  entry.set_state(std::string(to_string(flow.state)));
  entry.set_private_address(flow.private_endpoint.address.get_value());
  entry.set_private_port(flow.private_endpoint.port);
  entry.set_public_address(flow.public_endpoint.address.get_value());
  entry.set_public_port(flow.public_endpoint.port);
  entry.set_remote_address(flow.remote.address.get_value());
  entry.set_remote_port(flow.remote.port);
  entry.set_idle_ms(to_milliseconds(flow.idle_time));
  return entry;
}

VmSet select_vms(const HostComponents& host, const proto::DiagnosticsRequest& request) {
  const boost::unordered_flat_set<std::uint32_t> visible_gateway_ids(
      request.visible_gateway_ids().begin(), request.visible_gateway_ids().end());
  VmSet vm_ids;
  for (const auto& [vm_id, attachment] : host.vms.get_attachments()) {
    if (matches_filter(request.vm_id(), vm_id.get_value()) &&
        matches_filter(request.gateway_id(), attachment.vm.gateway_uid()) &&
        (visible_gateway_ids.empty() ||
         visible_gateway_ids.contains(attachment.vm.gateway_uid()))) {
      vm_ids.insert(vm_id.get_value());
    }
  }
  return vm_ids;
}

void add_flows(const nat::Translator& translator, const VmSet& vm_ids, std::uint32_t max_count,
               proto::DiagnosticsResponse& response) {
  for (const std::uint64_t vm_id : vm_ids) {
    if (std::cmp_greater_equal(response.flows_size(), max_count)) {
      break;
    }
    translator.visit_vm_flows(VmId(vm_id), [&](const nat::FlowInfo& flow) {
      *response.add_flows() = to_flow_entry(flow);
      return std::cmp_less(response.flows_size(), max_count);
    });
  }
}

void add_matching_flows(const nat::Translator& translator, const VmSet& vm_ids,
                        const proto::DestinationRule& destination, std::uint32_t max_count,
                        proto::DiagnosticsResponse& response) {
  std::uint64_t flow_count = 0;
  for (const std::uint64_t vm_id : vm_ids) {
    translator.visit_vm_flows(VmId(vm_id), [&](const nat::FlowInfo& flow) {
      if (matches_endpoint(destination, flow.remote) && ++flow_count <= max_count) {
        *response.add_flows() = to_flow_entry(flow);
      }
      return true;
    });
  }
  response.set_matching_flow_count(flow_count);
}

void add_destinations(const nat::Translator& translator, const VmSet& vm_ids,
                      std::uint32_t max_count, proto::DiagnosticsResponse& response) {
  std::vector<nat::DestinationUsage> usages;
  for (const std::uint64_t vm_id : vm_ids) {
    std::ranges::copy(translator.list_destination_usage(VmId(vm_id)), std::back_inserter(usages));
  }
  const auto busiest_end = std::ranges::next(usages.begin(), max_count, usages.end());
  std::ranges::partial_sort(usages, busiest_end, std::greater(),
                            &nat::DestinationUsage::port_count);
  for (const nat::DestinationUsage& usage : std::span(usages.begin(), busiest_end)) {
    proto::DestinationEntry& entry = *response.add_destinations();
    entry.set_vm_id(usage.vm_id.get_value());
    entry.set_protocol(static_cast<std::uint32_t>(usage.protocol));
    entry.set_remote_address(usage.remote.address.get_value());
    entry.set_remote_port(usage.remote.port);
    entry.set_port_count(usage.port_count);
  }
}

bool matches_idle_filter(const proto::IdleFlowFilter& filter, const nat::FlowInfo& flow) {
  const std::int64_t idle_ms = to_milliseconds(flow.idle_time);
  if (flow.protocol == IpProtocol::Udp) {
    return filter.has_udp_idle_ms() && idle_ms >= filter.udp_idle_ms();
  }
  if (flow.protocol != IpProtocol::Tcp) {
    return filter.has_icmp_idle_ms() && idle_ms >= filter.icmp_idle_ms();
  }
  return flow::has_established_timeout(flow.state)
             ? filter.has_tcp_established_idle_ms() && idle_ms >= filter.tcp_established_idle_ms()
             : filter.has_tcp_transitory_idle_ms() && idle_ms >= filter.tcp_transitory_idle_ms();
}

bool is_ended_by_rules(const std::vector<flow::DeniedDestination>& rules,
                       const nat::FlowInfo& flow) {
  const flow::Key key{.remote_address = flow.remote.address.get_value(),
                      .remote_port = flow.remote.port,
                      .protocol = flow.protocol};
  return flow::RuleMatches(rules.data(), rules.size(), key).ends_flow();
}

/// Returns the VMs whose flows may count toward `affected_flows`.
VmSet select_affected_vms(const HostComponents& host, const proto::DiagnosticsRequest& request) {
  std::set<GatewayId> gateway_ids;
  for (const proto::IdleFlowFilter& filter : request.affected_idle_flows()) {
    gateway_ids.emplace(filter.gateway_id());
  }
  for (const proto::Gateway& gateway : request.affected_rule_gateways()) {
    gateway_ids.emplace(gateway.uid());
  }
  if (!request.affected_addresses().empty()) {
    const std::set<std::uint32_t> addresses(request.affected_addresses().begin(),
                                            request.affected_addresses().end());
    for (const nat::LeaseConfig& lease : host.translator.list_leases()) {
      if (addresses.contains(lease.address.get_value())) {
        gateway_ids.insert(lease.gateway_id);
      }
    }
  }
  VmSet vm_ids(request.affected_vm_ids().begin(), request.affected_vm_ids().end());
  for (const auto& [vm_id, attachment] : host.vms.get_attachments()) {
    if (gateway_ids.contains(GatewayId(attachment.vm.gateway_uid()))) {
      vm_ids.insert(vm_id.get_value());
    }
  }
  return vm_ids;
}

std::uint64_t count_affected_flows(const HostComponents& host,
                                   const proto::DiagnosticsRequest& request) {
  const VmSet vm_ids(request.affected_vm_ids().begin(), request.affected_vm_ids().end());
  const boost::unordered_flat_set<std::uint32_t> addresses(request.affected_addresses().begin(),
                                                           request.affected_addresses().end());
  std::map<GatewayId, const proto::IdleFlowFilter*> idle_filters;
  for (const proto::IdleFlowFilter& filter : request.affected_idle_flows()) {
    idle_filters[GatewayId(filter.gateway_id())] = &filter;
  }
  std::map<GatewayId, std::vector<flow::DeniedDestination>> rule_tables;
  for (const proto::Gateway& gateway : request.affected_rule_gateways()) {
    rule_tables[GatewayId(gateway.uid())] =
        build_rule_table(request.affected_region_rules(), gateway);
  }
  std::uint64_t flow_count = 0;
  for (const std::uint64_t vm_id : select_affected_vms(host, request)) {
    const bool is_vm_affected = vm_ids.contains(vm_id);
    host.translator.visit_vm_flows(VmId(vm_id), [&](const nat::FlowInfo& flow) {
      const auto filter = idle_filters.find(flow.gateway_id);
      const auto rules = rule_tables.find(flow.gateway_id);
      flow_count += (filter != idle_filters.end() && matches_idle_filter(*filter->second, flow)) ||
                    (rules != rule_tables.end() && is_ended_by_rules(rules->second, flow)) ||
                    is_vm_affected || addresses.contains(flow.public_endpoint.address.get_value());
      return true;
    });
  }
  return flow_count;
}

}  // namespace

proto::DiagnosticsResponse answer_query(const HostComponents& host,
                                        const proto::DiagnosticsRequest& request,
                                        MonotonicTime current_time) {
  proto::DiagnosticsResponse response;
  const nat::Translator& translator = host.translator;
  const VmSet vm_ids = select_vms(host, request);
  if (request.include_vms()) {
    for (proto::VmUsage& usage : list_vm_usage(host, current_time)) {
      if (vm_ids.contains(usage.vm_id())) {
        *response.add_vms() = std::move(usage);
      }
    }
  }
  const std::uint32_t max_flow_count = std::min(request.max_flows(), kMaxEntryCount);
  if (request.has_flow_destination()) {
    add_matching_flows(translator, vm_ids, request.flow_destination(), max_flow_count, response);
  } else if (max_flow_count != 0) {
    add_flows(translator, vm_ids, max_flow_count, response);
  }
  if (request.max_destinations() != 0) {
    add_destinations(translator, vm_ids, std::min(request.max_destinations(), kMaxEntryCount),
                     response);
  }
  response.set_affected_flows(count_affected_flows(host, request));
  response.set_supports_idle_flow_filters(true);
  response.set_reachable_borders(host.borders.count_forwarding_borders());
  for (const Ipv4Address address : host.addresses.list_dropped_addresses()) {
    response.add_dropped_addresses(address.get_value());
  }
  host.devices.exchange_resets(request, response);
  *response.mutable_reload() = host.control.request_reload(request.reload_id());
  return response;
}

Duration estimate_query_cost(const HostComponents& host, const proto::DiagnosticsRequest& request) {
  constexpr Duration kRecordScanCost = 30ns;
  constexpr Duration kFlowEncodingCost = 500ns;
  constexpr Duration kDestinationSampleCost = 200ns;
  /// About the records in the buckets from which a VM's destinations are estimated.
  constexpr std::int64_t kSampleSize = 32'768;
  const VmSet vm_ids = select_vms(host, request);
  const VmSet affected_vm_ids = select_affected_vms(host, request);
  std::int64_t remaining_flow_count = std::min(request.max_flows(), kMaxEntryCount);
  Duration cost{};
  for (const nat::VmStatus& vm : host.translator.list_vms()) {
    const std::int64_t live_count = vm.live_flow_count;
    const std::int64_t record_count = live_count + vm.held_tuple_count;
    if (affected_vm_ids.contains(vm.config.id.get_value())) {
      cost += record_count * kRecordScanCost;
    }
    if (!vm_ids.contains(vm.config.id.get_value())) {
      continue;
    }
    if (request.has_flow_destination()) {
      cost += record_count * kRecordScanCost;
    }
    if (remaining_flow_count != 0) {
      const std::int64_t listed_count = std::min(remaining_flow_count, live_count);
      // The scan ends with the last listed flow.
      const std::int64_t scanned_count = record_count * (listed_count + 1) / (live_count + 1);
      cost += scanned_count * kRecordScanCost + listed_count * kFlowEncodingCost;
      remaining_flow_count -= listed_count;
    }
    if (request.max_destinations() != 0) {
      cost += std::min(record_count, kSampleSize) * kDestinationSampleCost;
    }
  }
  return cost;
}

}  // namespace blocknat::agent
