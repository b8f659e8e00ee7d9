// The read-only queries of Translator.

#include <algorithm>

#include "agent/flow/table.h"
#include "agent/nat/packet_rewrite.h"
#include "agent/nat/translator.h"
#include "agent/nat/vm.h"

namespace blocknat::nat {
namespace {

/// Returns true if the packet in `context` belongs to `context.flow`, and not to an earlier flow on
/// its tuple, and still awaits its answer.
bool awaits_answer(flow::Context& context, MonotonicTime send_time) {
  flow::Flow& flow = context.flow;
  if (!context.key.is_dns()) {
    const std::uint32_t sequence = context.segment.sequence;
    return flow.control.state == FlowState::Opening &&
           ((flow.control.flags & flow::kHasNewSyn) != 0
                ? flow::compute_syn_digest(sequence) == flow.syn_digest
                : sequence + 1 == flow.remote_acknowledgment);
  }
  // The previous flow's queries are older than this flow by kDnsLingerMs or more.
  const auto lead_ms = static_cast<std::int32_t>(
      flow::get_start_time_ms(flow) -
      static_cast<std::uint32_t>(to_milliseconds(send_time.time_since_epoch())));
  return flow::is_live(flow.control.state) && flow::has_dns_query(flow, context.query_id) &&
         lead_ms < flow::kDnsLingerMs / 2;
}

}  // namespace

TranslatorCounters Translator::get_counters() const {
  TranslatorCounters counters = host_.counters;
  counters.drops[DropReason::IncompleteDatagram] = host_.outbound_fragments.get_discarded_count() +
                                                   host_.inbound_fragments.get_discarded_count();
  vms_.visit_all_vms([&](const Vm& vm) { vm.add_counters(counters); });
  return counters;
}

std::vector<VmStatus> Translator::list_vms() const {
  std::vector<VmStatus> statuses;
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (vm->has_guest()) {
      statuses.push_back(vm->get_status());
    }
  }
  return statuses;
}

std::vector<PortUsage> Translator::list_port_usage() const {
  std::map<GatewayId, PortUsage> usages;
  for (const auto& [gateway_id, gateway] : gateways_) {
    usages[gateway_id];
  }
  for (const LeaseConfig& lease : leases_.list_leases()) {
    usages[lease.gateway_id].leased_port_count += lease.port_count;
  }
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    for (const auto& [lease_id, range] : vm->get_ports().get_ranges()) {
      usages[vm->get_gateway_id()].used_port_count += range.used_port_count;
    }
  }
  std::vector<PortUsage> list;
  list.reserve(usages.size());
  for (const auto& [gateway_id, usage] : usages) {
    list.push_back({gateway_id, usage.leased_port_count,
                    std::min(usage.used_port_count, usage.leased_port_count)});
  }
  return list;
}

std::vector<DestinationUsage> Translator::list_destination_usage(VmId vm_id) const {
  std::vector<DestinationUsage> usages;
  if (const Vm* const vm = vms_.find_vm(vm_id); vm != nullptr && vm->has_guest()) {
    vm->add_destination_usage(usages);
  }
  return usages;
}

void Translator::visit_vm_flows(VmId vm_id,
                                const std::function<bool(const FlowInfo&)>& visit) const {
  if (const Vm* const vm = vms_.find_vm(vm_id)) {
    vm->visit_flows(visit);
  }
}

void Translator::visit_flows(const std::function<bool(const FlowInfo&)>& visit) const {
  for (const auto& [vm_id, vm] : vms_.get_current_vms()) {
    if (!vm->visit_flows(visit)) {
      return;
    }
  }
}

bool Translator::is_flow_unanswered(LeaseId lease_id, std::span<const std::uint8_t> packet,
                                    MonotonicTime send_time) const {
  const Lease* const lease = leases_.find_lease(lease_id);
  ParsedPacket parsed;
  return lease != nullptr && parse_packet(packet, parsed) == ParseStatus::Ok &&
         std::ranges::any_of(lease->owners, [&](const Lease::Owner& owner) {
           const flow::VmState& state = owner.vm->get_tables().get_state();
           flow::Context context = owner.vm->get_tables().make_context();
           // The packet's source is the public endpoint.
           read_packet<flow::Direction::Outbound>(context, packet.data(), parsed);
           return flow::find_flow<flow::Direction::Inbound>(context, state) &&
                  context.flow.control.guest_epoch == state.guest_epoch &&
                  awaits_answer(context, send_time);
         });
}

std::size_t Translator::get_memory_usage() const {
  return static_cast<std::size_t>(host_.bucket_count) * sizeof(flow::Bucket);
}

}  // namespace blocknat::nat
