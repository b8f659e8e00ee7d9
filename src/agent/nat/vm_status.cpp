// The methods of Vm that report its counters and flows.

#include <algorithm>
#include <map>

#include "agent/flow/table.h"
#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

constexpr std::size_t kMaxSampledBucketCount = 4096;

/// Calls `visit` with a copy of each record until it returns false, and returns the last result.
template <typename Visitor>
bool visit_records(std::span<const flow::Bucket> buckets, Visitor visit) {
  return std::ranges::all_of(buckets, [&](const flow::Bucket& bucket) {
    bool should_continue = true;
    visit_used_records(bucket, [&](std::uint32_t index) {
      flow::Flow flow;
      flow::copy_flow(bucket.flows[index], flow);
      should_continue = should_continue && visit(flow);
    });
    return should_continue;
  });
}

}  // namespace

void read_traffic_counters(const flow::VmState& state, VmStatus& status) {
  status.created_flows = flow::load_shared(state.created_count);
  constexpr auto kOutbound = static_cast<std::size_t>(flow::Direction::Outbound);
  constexpr auto kInbound = static_cast<std::size_t>(flow::Direction::Inbound);
  for (const flow::TrafficCounters& lane : state.traffic) {
    status.outbound_packets += flow::load_shared(lane.packets[kOutbound]);
    status.outbound_bytes += flow::load_shared(lane.bytes[kOutbound]);
    status.inbound_packets += flow::load_shared(lane.packets[kInbound]);
    status.inbound_bytes += flow::load_shared(lane.bytes[kInbound]);
  }
}

VmStatus Vm::get_status() const {
  const flow::VmState& state = get_state();
  const std::int64_t live_count = std::max(flow::load_shared(state.live_count), 0);
  VmStatus status{.config = config_,
                  .index = index_,
                  .live_flow_count = static_cast<std::uint32_t>(live_count),
                  .held_tuple_count = static_cast<std::uint32_t>(std::max<std::int64_t>(
                      flow::load_shared(state.record_count) - live_count -
                          sweep_result_.retained_count - sweep_result_.mapping_count,
                      0)),
                  .idle_expired_flows = state.idle_expired_flows,
                  .spoofed_packets = flow::load_shared(state.spoofed_packets),
                  .last_refusal_reason = state.last_refusal_reason,
                  .last_refused_destination = {Ipv4Address(state.last_refused_address),
                                               state.last_refused_port},
                  .last_refusal_time =
                      std::min(MonotonicTime(Duration(state.last_refusal_ns)), host_.current_time),
                  .drops = drops_};
  std::copy_n(state.refusals, status.refusals.values.size(), status.refusals.values.begin());
  read_traffic_counters(state, status);
  add_bandwidth_drops(limits_, status.drops);
  return status;
}

void Vm::record_parse_failure(ParseStatus status) {
  if (status == ParseStatus::NotIpv4) {
    return;  // Guests send IPv6 neighbor discovery by default.
  }
  const bool is_unsupported =
      status == ParseStatus::UnsupportedProtocol || status == ParseStatus::UnsupportedIcmpType;
  DropRecord& record = drops_[is_unsupported ? "unsupported_protocol" : "malformed_packet"];
  record = {.count = record.count + 1, .last_time = host_.current_time};
}

void Vm::add_counters(TranslatorCounters& counters) const {
  const VmStatus status = get_status();
  counters.created_flows += status.created_flows;
  counters.live_flow_count += status.live_flow_count;
  counters.held_tuple_count += status.held_tuple_count;
  counters.idle_expired_flows += status.idle_expired_flows;
  add_bandwidth_drops(limits_, counters.drops);
  std::ranges::transform(counters.refusals.values, status.refusals.values,
                         counters.refusals.values.begin(), std::plus());
}

void Vm::add_destination_usage(std::vector<DestinationUsage>& usages) const {
  std::map<std::pair<Endpoint, IpProtocol>, double> counts;
  for (const std::uint32_t table : {0U, 1U}) {
    const std::span buckets = tables_.get_buckets(table);
    const std::span sample = buckets.first(std::min(buckets.size(), kMaxSampledBucketCount));
    visit_records(sample, [&](const flow::Flow& flow) {
      // Mappings count as UDP to 0.0.0.0:0, because each takes its port toward every destination.
      const IpProtocol protocol = flow.is_mapping() ? IpProtocol::Udp : flow.protocol;
      counts[{{Ipv4Address(flow.remote_address), flow.remote_port}, protocol}] +=
          static_cast<double>(buckets.size()) / static_cast<double>(sample.size());
      return true;
    });
  }
  for (const auto& [destination, count] : counts) {
    usages.push_back(
        {config_.id, destination.second, destination.first, static_cast<std::uint32_t>(count)});
  }
}

bool Vm::visit_flows(const std::function<bool(const FlowInfo&)>& visit) const {
  return verified_flows_.visit_flows([&](const flow::Flow& flow) {
    return visit(describe_flow(flow));
  }) && std::ranges::all_of(std::array{0U, 1U}, [&](std::uint32_t table) {
           return visit_records(tables_.get_buckets(table), [&](const flow::Flow& flow) {
             return !flow::is_open(flow.control.state) || flow.is_mapping() ||
                    flow.control.guest_epoch != get_state().guest_epoch ||
                    visit(describe_flow(flow));
           });
         });
}

void Vm::handle_flow_event(FlowEvent event, const flow::Flow& flow) {
  host_.sink.record_flow_event(event, describe_flow(flow));
}

FlowInfo Vm::describe_flow(const flow::Flow& flow) const {
  const std::int32_t idle_ms = flow.control.get_age_ms(tables_.make_context().get_time_ms());
  return {.vm_id = config_.id,
          .gateway_id = config_.gateway_id,
          .lease_id = LeaseId(flow.lease_id),
          .protocol = flow.protocol,
          .state = flow.control.state,
          .private_endpoint = {Ipv4Address(flow.private_address), flow.private_port},
          .public_endpoint = {Ipv4Address(flow.public_address), flow.public_port},
          .remote = {Ipv4Address(flow.remote_address), flow.remote_port},
          .idle_time = std::max(idle_ms, 0) * 1ms};
}

}  // namespace blocknat::nat
