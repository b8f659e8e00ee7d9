// The part of AgentCore that exports its state to a successor, and imports that of a predecessor.

#include "agent/agent_core.h"

namespace blocknat::agent {
namespace {

void export_flood_limits(const FloodLimits& limits, proto::HandoverState& state) {
  for (const auto& [target, limit] : limits) {
    proto::HandoverFloodLimit& exported = *state.add_flood_limits();
    exported.set_public_address(target.public_address.get_value());
    exported.set_protocol(static_cast<std::uint32_t>(target.protocol));
    exported.set_port(limit.port);
    exported.set_sampling_shift(limit.sampling_shift);
  }
}

FloodLimits import_flood_limits(const proto::HandoverState& state) {
  FloodLimits limits;
  for (const proto::HandoverFloodLimit& limit : state.flood_limits()) {
    limits[{Ipv4Address(limit.public_address()), static_cast<IpProtocol>(limit.protocol())}] = {
        static_cast<std::uint16_t>(limit.port()), limit.sampling_shift()};
  }
  return limits;
}

void export_probations(const HostAgent& host, proto::HandoverState& state) {
  for (const auto& [lease_id, held] : host.get_leases().get_leases()) {
    if (const auto progress = host.find_probation_progress(lease_id)) {
      proto::HandoverProbation& probation = *state.add_probations();
      probation.set_lease_id(lease_id.get_value());
      probation.set_remaining_ms(
          std::chrono::ceil<std::chrono::milliseconds>(progress->remaining_duration).count());
      probation.set_has_unowned_stray(progress->has_unowned_stray);
    }
  }
}

void import_probations(const proto::HandoverState& state, HostAgent& host) {
  for (const proto::HandoverProbation& probation : state.probations()) {
    host.get_translator().resume_probation(
        LeaseId(probation.lease_id()),
        {probation.remaining_ms() * 1ms, probation.has_unowned_stray()});
  }
}

}  // namespace

proto::HandoverState AgentCore::export_state(MonotonicTime current_time) {
  flush_pending_packets(current_time);
  proto::HandoverState state;
  state.set_format_version(kHandoverFormatVersion);
  state.set_export_time_ns(current_time.time_since_epoch().count());
  export_flood_limits(flood_limiter_.get_limits(), state);
  for (const auto& host : hosts_) {
    export_probations(*host, state);
  }
  for (const BorderId border_id : borders_.list_failed_borders()) {
    state.add_failed_border_ids(border_id.get_value());
  }
  return state;
}

Status AgentCore::import_state(const SavedState& state, MonotonicTime current_time) {
  flood_limiter_.set_limits(import_flood_limits(state.handover));
  if (!state.checkpoint) {
    return {};
  }
  HostAgent& host = *hosts_.front();
  BLOCKNAT_RETURN_IF_ERROR(host.resume(*state.checkpoint, current_time));
  import_probations(state.handover, host);
  borders_.assume_inherited_relays(current_time);
  index_host(0);
  host_slots_[0].has_moves = host.get_migrator().is_active();
  schedule_host(0, current_time);
  apply_border_changes(current_time);
  for (const std::uint32_t border_id : state.handover.failed_border_ids()) {
    borders_.assume_failure(BorderId(border_id), current_time);
    apply_border_changes(current_time);
  }
  return {};
}

}  // namespace blocknat::agent
