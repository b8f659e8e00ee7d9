#include "sim/standin/traffic/probe_flows.h"

#include <algorithm>

#include "sim/standin/traffic/vm_stack.h"

namespace blocknat::sim {
namespace {

constexpr std::uint16_t kFirstPort = 1024;

}  // namespace

ProbeFlows::ProbeFlows(const Plan& plan, const std::vector<bool>& is_local_vm, PacketSink& sink,
                       TrafficStatistics& statistics)
    : plan_(plan), sink_(sink), statistics_(statistics) {
  for (std::uint32_t vm = plan.first_vm_by_group.back(); vm < plan.initial_vm_count; ++vm) {
    if (is_local_vm[vm]) {
      flows_.push_back(
          {.key = {vm, vm, kFirstPort, Protocol::Udp}, .next_send_tick = vm % kInterval});
    }
  }
}

void ProbeFlows::send_requests(Tick current_tick) {
  if (std::exchange(last_tick_, current_tick) == current_tick) {
    return;
  }
  const bool has_ended = current_tick >= to_ticks(plan_.get_end_time());
  for (Flow& flow : flows_) {
    if (current_tick >= flow.next_send_tick && (!has_ended || flow.gap_start_tick)) {
      flow.next_send_tick = current_tick + kInterval;
      restart_after_outage(flow, current_tick);
      if (!plan_.has_outage(flow.key.vm, current_tick, current_tick)) {
        send_request(flow, current_tick);
      }
    }
  }
}

void ProbeFlows::send_request(Flow& flow, Tick current_tick) {
  Packet request = make_outbound_packet(plan_, flow.key, current_tick);
  request.tag.serial = ++flow.last_sent_serial;
  request.tag.class_index = kProbeClassIndex;
  if (flow.public_endpoint == 0) {
    request.tag.flags = FlowTag::kOpening;
    Tick outage_end_tick = 0;
    for (const HostOutage& outage : plan_.get_outages(flow.key.vm)) {
      if (outage.end_tick <= current_tick) {
        outage_end_tick = std::max(outage_end_tick, outage.end_tick);
      }
    }
    if (outage_end_tick != 0) {
      statistics_.host_recovery_ms.record_value(current_tick - outage_end_tick);
    }
  } else if (!flow.gap_start_tick) {
    flow.gap_start_tick = current_tick;
  }
  sink_.send_packet(request);
}

void ProbeFlows::handle_packet(const SocketKey& key, const Packet& packet, Tick current_tick) {
  const auto flow =
      std::ranges::lower_bound(flows_, key.vm, {}, [](const Flow& entry) { return entry.key.vm; });
  if (flow == flows_.end() || flow->key != key || restart_after_outage(*flow, current_tick)) {
    return;
  }
  if (packet.kind == PacketKind::Rejection) {
    if (flow->public_endpoint != 0) {
      break_flow(*flow, current_tick, "the NAT rejected an established flow");
    }
    return;
  }
  ++statistics_.events.probe_replies;
  if (flow->public_endpoint == 0) {
    flow->public_endpoint = packet.tag.observation;
    flow->start_tick = current_tick;
    flow->first_answered_serial = flow->last_answered_serial = packet.tag.serial;
  } else if (flow->public_endpoint != packet.tag.observation) {
    break_flow(*flow, current_tick, "the public endpoint changed");
  } else {
    count_lost_replies(*flow, packet.tag.serial);
  }
  close_gap(*flow, current_tick);
}

bool ProbeFlows::has_open_gap() const {
  return std::ranges::any_of(flows_,
                             [](const Flow& flow) { return flow.gap_start_tick.has_value(); });
}

void ProbeFlows::expire_open_gaps(Tick current_tick) {
  for (Flow& flow : flows_) {
    if (flow.gap_start_tick) {
      break_flow(flow, current_tick, "no reply until the end of the run");
    }
  }
}

/// P4 does not cover a flow whose own host has had an outage, so a new flow replaces it.
bool ProbeFlows::restart_after_outage(Flow& flow, Tick current_tick) const {
  if (flow.public_endpoint == 0 || !plan_.has_outage(flow.key.vm, flow.start_tick, current_tick)) {
    return false;
  }
  restart_flow(flow, current_tick);
  return true;
}

void ProbeFlows::count_lost_replies(Flow& flow, std::uint32_t answered_serial) {
  std::uint64_t& lost_count = statistics_.events.probe_replies_lost;
  if (answered_serial > flow.last_answered_serial) {
    lost_count += answered_serial - std::exchange(flow.last_answered_serial, answered_serial) - 1;
  } else if (answered_serial > flow.first_answered_serial && lost_count > 0) {
    --lost_count;  // The reply was reordered.
  }
}

void ProbeFlows::close_gap(Flow& flow, Tick current_tick) {
  if (flow.gap_start_tick) {
    statistics_.reply_gap_ms.record_value(current_tick - *flow.gap_start_tick);
    flow.gap_start_tick.reset();
  }
}

void ProbeFlows::break_flow(Flow& flow, Tick current_tick, std::string_view reason) {
  statistics_.violations.add_violation(&ViolationCounts::broken_flows, current_tick, [&] {
    return fmt::format("{}: probe vm={} host={}", reason, flow.key.vm, plan_.vms[flow.key.vm].host);
  });
  close_gap(flow, current_tick);
  restart_flow(flow, current_tick);
}

void ProbeFlows::restart_flow(Flow& flow, Tick current_tick) {
  flow = {.key = flow.key, .next_send_tick = current_tick + kInterval};
  flow.key.private_port = std::max<std::uint16_t>(flow.key.private_port + 1, kFirstPort);
}

}  // namespace blocknat::sim
