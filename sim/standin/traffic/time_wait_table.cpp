#include "sim/standin/traffic/time_wait_table.h"

#include "sim/standin/traffic/tcp_clocks.h"

namespace blocknat::sim {
namespace {

/// The default of net.ipv4.tcp_invalid_ratelimit.
constexpr Tick kAcknowledgmentInterval = 500;

std::size_t estimate_capacity(const Plan& plan, std::uint32_t worker_count) {
  const Duration retention =
      std::min<Duration>((TimeWaitTable::kTimeWaitTicks + kSweepPeriod) * 1ms, plan.get_end_time());
  double rate = 0;
  for (const TrafficClass& traffic_class : plan.scenario.classes) {
    rate += traffic_class.close_mode == CloseMode::ServerFin ? traffic_class.rate : 0;
  }
  return static_cast<std::size_t>(2 * rate * to_seconds(retention) / worker_count) + 4096;
}

}  // namespace

TimeWaitTable::TimeWaitTable(const Plan& plan, std::uint32_t worker_count, EventCounts& events)
    : plan_(plan), events_(events), sockets_(estimate_capacity(plan, worker_count)) {}

void TimeWaitTable::prefetch_socket(const Packet& segment) const {
  if (sockets_.get_size() != 0 && (segment.tcp_flags & (kSyn | kFin)) != 0) {
    sockets_.prefetch_entry(make_tuple_key(segment));
  }
}

TimeWaitTable::TimeWaitSocket* TimeWaitTable::find_socket(const Packet& segment,
                                                          Tick current_tick) {
  TimeWaitSocket* socket =
      sockets_.get_size() != 0 ? sockets_.find_entry(make_tuple_key(segment)) : nullptr;
  return socket != nullptr && current_tick < socket->expiry_tick ? socket : nullptr;
}

void TimeWaitTable::enter_time_wait(const Packet& fin, Tick current_tick) {
  TimeWaitSocket* socket = sockets_.insert_entry(make_tuple_key(fin));
  if (socket == nullptr) {
    ++events_.table_overflows;
    return;
  }
  *socket = {.key = socket->key,
             .expiry_tick = current_tick + kTimeWaitTicks,
             .receive_sequence = fin.sequence + 1,
             .send_sequence = fin.acknowledgment,
             .recent_timestamp = fin.timestamp,
             .has_timestamps = fin.has_timestamps,
             .is_protected = plan_.scenario.classes[fin.tag.class_index].protects_time_wait};
}

TimeWaitTable::Verdict TimeWaitTable::handle_syn(const Packet& syn, Tick current_tick,
                                                 Packet& reply) {
  TimeWaitSocket* socket = find_socket(syn, current_tick);
  if (socket == nullptr) {
    return Verdict::Accept;
  }
  const bool compares_timestamps = socket->has_timestamps && syn.has_timestamps;
  if (compares_timestamps && is_before(syn.timestamp, socket->recent_timestamp)) {
    // PAWS rejects the SYN whatever its sequence number, and TIME_WAIT starts again.
    socket->expiry_tick = current_tick + kTimeWaitTicks;
  } else if (is_before(socket->receive_sequence, syn.sequence) ||
             (compares_timestamps && is_before(socket->recent_timestamp, syn.timestamp))) {
    ++events_.time_wait_reuses;
    socket->expiry_tick = 0;
    return Verdict::Accept;
  }
  ++events_.time_wait_conflicts;
  if (current_tick < socket->next_acknowledgment_tick) {
    return Verdict::Drop;
  }
  socket->next_acknowledgment_tick = current_tick + kAcknowledgmentInterval;
  reply.sequence = socket->send_sequence;
  reply.acknowledgment = socket->receive_sequence;
  reply.has_timestamps = socket->has_timestamps;
  reply.echoed_timestamp = socket->recent_timestamp;
  return Verdict::Acknowledge;
}

void TimeWaitTable::handle_reset(const Packet& reset, Tick current_tick) {
  TimeWaitSocket* socket = find_socket(reset, current_tick);
  if (socket != nullptr && reset.sequence == socket->receive_sequence) {
    socket->expiry_tick = socket->is_protected ? current_tick + kTimeWaitTicks : 0;
  }
}

}  // namespace blocknat::sim
