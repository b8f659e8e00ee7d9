#include "sim/standin/traffic/vm_endpoints.h"

#include <numeric>

#include "sim/standin/traffic/address_plan.h"

namespace blocknat::sim {
namespace {

/// Bounds the burst after a stall, which would otherwise overflow socket buffers.
constexpr int kMaxBatchesPerStep = 16;

/// Each worker that ever has a VM or its replacement draws arrivals for it.
std::vector<ArrivalProcess> make_arrivals(const Plan& plan, std::vector<bool> is_local_vm,
                                          std::uint64_t seed) {
  for (std::size_t vm = plan.initial_vm_count; vm < plan.vms.size(); ++vm) {
    if (is_local_vm[vm]) {
      is_local_vm[plan.vms[vm].initial_vm] = true;
    }
  }
  std::vector<ArrivalProcess> arrivals;
  arrivals.reserve(plan.scenario.classes.size());
  for (std::size_t index = 0; index < plan.scenario.classes.size(); ++index) {
    arrivals.emplace_back(plan, index, is_local_vm, combine_hashes(seed, index));
  }
  return arrivals;
}

/// Leaves space for every connection to spend 10 s in set-up.
std::size_t estimate_socket_capacity(const std::vector<ArrivalProcess>& arrivals) {
  double open_count = 0;
  for (const ArrivalProcess& process : arrivals) {
    open_count += process.estimate_open_connections(10s);
  }
  return static_cast<std::size_t>(open_count * 1.5) + (1 << 16);
}

SocketKey make_socket_key(const Delivery& delivery) {
  const Packet& packet = delivery.packet;
  return {delivery.vm, find_server_rank(packet.source, packet.protocol).value_or(0),
          packet.destination.port, packet.protocol};
}

}  // namespace

VmEndpoints::VmEndpoints(const Plan& plan, const std::vector<bool>& is_local_vm, std::uint64_t seed,
                         PacketSink& sink, TrafficStatistics& statistics)
    : plan_(plan),
      sink_(sink),
      statistics_(statistics),
      is_local_vm_(is_local_vm),
      arrivals_(make_arrivals(plan, is_local_vm, seed)),
      evacuated_vms_(plan, statistics),
      stack_(plan, estimate_socket_capacity(arrivals_), *this, evacuated_vms_, statistics),
      probes_(plan, is_local_vm, sink, statistics),
      current_vms_(plan.initial_vm_count) {
  std::iota(current_vms_.begin(), current_vms_.end(), 0);
}

void VmEndpoints::send_packet(const Packet& packet) {
  statistics_.events.vm_packets += is_measuring_ ? 1 : 0;
  sink_.send_packet(packet);
}

void VmEndpoints::set_time(Duration current_time) {
  current_time_ = current_time;
  current_tick_ = to_ticks(current_time);
  is_measuring_ = current_time >= plan_.scenario.warmup && current_time < plan_.get_end_time();
  stack_.set_time(current_time);
}

Duration VmEndpoints::advance_time(Duration current_time) {
  set_time(current_time);
  const bool is_current = stack_.run_timers();
  probes_.send_requests(current_tick_);
  ArrivalBatch attempts = evacuated_vms_.take_attempts(current_time);
  stack_.open_connections(attempts);
  Duration next_time = is_current ? Duration::max() : current_time;
  for (ArrivalProcess& arrivals : arrivals_) {
    open_due_connections(arrivals, current_time);
    next_time = std::min(next_time, arrivals.get_next_time());
  }
  if (next_time == Duration::max() && current_time >= plan_.get_end_time()) {
    finish_connections(current_time);
  }
  return next_time;
}

void VmEndpoints::open_due_connections(ArrivalProcess& arrivals, Duration current_time) {
  for (int count = 0; count < kMaxBatchesPerStep && arrivals.get_next_time() <= current_time;
       ++count) {
    ArrivalBatch due_arrivals = arrivals.take_arrivals(current_time);
    for (const Arrival& arrival : due_arrivals) {
      stack_.prefetch_vm(arrival.vm);
    }
    ArrivalBatch offered_arrivals;
    for (Arrival& arrival : due_arrivals) {
      if (select_running_vm(arrival)) {
        offered_arrivals.push_back(arrival);
      }
    }
    stack_.open_connections(offered_arrivals);
  }
}

/// Moves `arrival` to its VM's replacement, if any. Returns false unless that VM runs here.
bool VmEndpoints::select_running_vm(Arrival& arrival) const {
  if (!plan_.vms[arrival.vm].has_faults) {
    return true;
  }
  arrival.vm = current_vms_[arrival.vm];
  return is_local_vm_[arrival.vm] &&
         plan_.get_resume_tick(arrival.vm, current_tick_) == current_tick_;
}

void VmEndpoints::finish_connections(Duration current_time) {
  // An overloaded worker opens its last connections long after the end of the run.
  drain_deadline_ = std::min(drain_deadline_, current_time + get_drain_timeout(plan_.scenario));
  if (current_time >= drain_deadline_) {
    stack_.expire_pending_connections();
    probes_.expire_open_gaps(current_tick_);
  }
  is_finished_ = stack_.get_pending_count() == 0 && !probes_.has_open_gap();
}

void VmEndpoints::handle_deliveries(std::span<const Delivery> deliveries, Duration current_time) {
  set_time(current_time);
  for (const Delivery& delivery : deliveries) {
    stack_.prefetch_socket(make_socket_key(delivery));
  }
  for (const Delivery& delivery : deliveries) {
    if (!check_delivery(delivery)) {
      continue;
    }
    if (plan_.vms[delivery.vm].group_index == plan_.get_probe_group_index()) {
      probes_.handle_packet(make_socket_key(delivery), delivery.packet, current_tick_);
    } else {
      statistics_.events.vm_packets += is_measuring_ ? 1 : 0;
      stack_.handle_packet(make_socket_key(delivery), delivery.packet);
    }
  }
}

/// Returns true if the packet is intact and belongs to the VM that received it.
bool VmEndpoints::check_delivery(const Delivery& delivery) {
  const Packet& packet = delivery.packet;
  const bool is_tagged = packet.kind == PacketKind::Tagged;
  std::uint64_t ViolationCounts::* violation = nullptr;
  if (is_tagged && (packet.tag.flags & FlowTag::kUnsolicited) != 0) {
    violation = &ViolationCounts::unsolicited_delivered;
  } else if (delivery.vm >= plan_.vms.size() || (is_tagged && packet.tag.vm != delivery.vm)) {
    violation = &ViolationCounts::misdelivered;
  } else if (packet.kind == PacketKind::Corrupt ||
             (is_tagged && (packet.tag.flags & FlowTag::kInbound) == 0) ||
             packet.destination.address.get_value() != plan_.vms[delivery.vm].private_address ||
             !find_server_rank(packet.source, packet.protocol)) {
    violation = &ViolationCounts::corrupt_packets;
  } else {
    return true;
  }
  statistics_.violations.add_violation(violation, current_tick_, [&] {
    return fmt::format("vm={} received {}", delivery.vm, describe_packet(packet));
  });
  return false;
}

void VmEndpoints::start_replacement_vms(std::size_t fault_index) {
  const PlannedFault& fault = plan_.faults.at(fault_index);
  for (const VmReplacement& replacement : fault.replacements) {
    std::uint32_t& current_vm = current_vms_[plan_.vms[replacement.new_vm].initial_vm];
    current_vm = std::max(current_vm, replacement.new_vm);
    if (fault.definition.action == FaultAction::EvacuateVms && is_local_vm_[replacement.new_vm]) {
      evacuated_vms_.add_vm(replacement.new_vm, fault.start_tick, current_time_);
    }
  }
}

Duration get_drain_timeout(const Scenario& scenario) {
  Duration reply_delay{};
  for (const TrafficClass& traffic_class : scenario.classes) {
    reply_delay = std::max(reply_delay, traffic_class.reply_delay);
  }
  return 13s + 3 * reply_delay;
}

}  // namespace blocknat::sim
