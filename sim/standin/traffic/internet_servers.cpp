#include "sim/standin/traffic/internet_servers.h"

#include "sim/standin/scenario/sampling.h"
#include "sim/standin/traffic/address_plan.h"

namespace blocknat::sim {
namespace {

constexpr std::size_t kRecentReplyCount = 64;

/// Outside TIME_WAIT, servers keep no state: a reply starts at the number that the request
/// acknowledges.
Packet make_reply(const Packet& packet, Tick current_tick) {
  Packet reply = packet;
  std::swap(reply.source, reply.destination);
  reply.tcp_flags = kAck;
  reply.sequence = packet.acknowledgment;
  reply.acknowledgment =
      packet.sequence + packet.payload_size + ((packet.tcp_flags & (kSyn | kFin)) != 0 ? 1 : 0);
  reply.echoed_timestamp = packet.timestamp;
  reply.timestamp = mix_bits(make_tuple_key(packet)) + current_tick;
  reply.payload_size = 0;
  reply.tag.observation = pack_public_endpoint(packet.source);
  reply.tag.flags |= FlowTag::kInbound;
  return reply;
}

}  // namespace

InternetServers::InternetServers(const Plan& plan, const Options& options, PacketSink& sink,
                                 TrafficStatistics& statistics)
    : plan_(plan),
      sink_(sink),
      statistics_(statistics),
      checker_(plan,
               static_cast<std::size_t>(2 * estimate_binding_count(plan) / options.worker_count) +
                   (1 << 16),
               options.clock_tolerance, statistics),
      time_waits_(plan, options.worker_count, statistics.events),
      random_(options.seed),
      unsolicited_rate_(plan.scenario.unsolicited_rate / options.worker_count) {
  schedule_unsolicited_packet();
}

void InternetServers::handle_packets(std::span<const Packet> packets, Duration current_time) {
  const Tick current_tick = to_ticks(current_time);
  for (const Packet& packet : packets) {
    checker_.prefetch_binding(packet);
    time_waits_.prefetch_socket(packet);
    if ((packet.tag.flags & FlowTag::kOpening) != 0 && current_time >= plan_.scenario.warmup) {
      statistics_.outbound_delay_ms.record_value(current_tick -
                                                 std::min(packet.tag.observation, current_tick));
    }
  }
  for (const Packet& packet : packets) {
    if (checker_.check_packet(packet, current_tick) && (packet.tag.flags & FlowTag::kIgnore) == 0) {
      answer_packet(packet, current_time);
    } else if (packet.kind == PacketKind::Rejection && (packet.tcp_flags & kRst) != 0) {
      time_waits_.handle_reset(packet, current_tick);
    }
  }
}

void InternetServers::count_zone_bytes(const Packet& packet, std::uint32_t border_index) {
  const std::uint32_t index = packet.tag.vm;
  if (packet.kind != PacketKind::Tagged || index >= plan_.vms.size() ||
      packet.tag.observation < to_ticks(plan_.scenario.warmup) ||
      (plan_.vms[index].has_faults && plan_.migrating_vms.contains(index))) {
    return;
  }
  const PlannedVm& vm = plan_.vms[index];
  ZoneBytes& bytes = vm.has_faults ? statistics_.other_bytes : statistics_.survivor_bytes;
  bytes.total += get_encoded_size(packet);
  if (plan_.scenario.get_zone(FaultTarget::Host, vm.host) !=
      plan_.scenario.get_zone(FaultTarget::Border, border_index)) {
    bytes.cross_zone += get_encoded_size(packet);
  }
}

void InternetServers::answer_packet(const Packet& packet, Duration current_time) {
  const bool closes_first = (packet.tag.flags & FlowTag::kServerClose) != 0;
  const Tick current_tick = to_ticks(current_time);
  Packet reply = make_reply(packet, current_tick);
  if (packet.protocol != Protocol::Tcp || (packet.tcp_flags & kPsh) != 0) {
    reply.tcp_flags |= kPsh | (closes_first ? kFin : 0);
    answer_request(reply, current_time);
  } else if ((packet.tcp_flags & kSyn) != 0) {
    answer_syn(packet, reply, current_tick);
  } else if ((packet.tcp_flags & kRst) != 0) {
    time_waits_.handle_reset(packet, current_tick);
  } else if ((packet.tcp_flags & kFin) != 0) {
    if (closes_first) {
      time_waits_.enter_time_wait(packet, current_tick);
    } else {
      reply.tcp_flags |= kFin;
    }
    sink_.send_packet(reply);
  }
}

void InternetServers::answer_syn(const Packet& syn, Packet& reply, Tick current_tick) {
  const TimeWaitTable::Verdict verdict = time_waits_.handle_syn(syn, current_tick, reply);
  if (verdict == TimeWaitTable::Verdict::Accept) {
    reply.tcp_flags |= kSyn;
    reply.sequence = mix_bits(std::uint64_t{syn.tag.vm} << 32 | syn.tag.serial);
  }
  if (verdict != TimeWaitTable::Verdict::Drop) {
    sink_.send_packet(reply);
  }
}

void InternetServers::answer_request(Packet& reply, Duration current_time) {
  if (reply.tag.class_index == kProbeClassIndex) {
    sink_.send_packet(reply);
    return;
  }
  const TrafficClass& traffic_class = plan_.scenario.classes[reply.tag.class_index];
  const Duration send_time = current_time + traffic_class.reply_delay;
  const Duration late_time =
      std::max<Duration>(send_time, reply.tag.close_tick * 1ms) + traffic_class.late_reply_delay;
  reply.payload_size = traffic_class.reply_bytes;
  if (send_time == current_time) {
    sink_.send_message(reply);
  } else {
    delayed_replies_.push({send_time, reply});
  }
  remember_tuple(reply);
  if ((reply.tag.flags & FlowTag::kRepeatReply) != 0 && late_time < plan_.get_end_time()) {
    ++statistics_.events.late_replies_sent;
    delayed_replies_.push({late_time, reply});
  }
}

void InternetServers::remember_tuple(const Packet& reply) {
  if (recent_replies_.size() < kRecentReplyCount) {
    recent_replies_.push_back(reply);
  } else {
    recent_replies_[reply_count_++ % kRecentReplyCount] = reply;
  }
}

void InternetServers::advance_time(Duration current_time) {
  checker_.remove_expired(to_ticks(current_time));
  time_waits_.remove_expired(to_ticks(current_time));
  for (; !delayed_replies_.empty() && delayed_replies_.top().send_time <= current_time;
       delayed_replies_.pop()) {
    sink_.send_message(delayed_replies_.top().reply);
  }
  while (next_unsolicited_time_ < std::min(current_time, plan_.get_end_time())) {
    ++statistics_.events.unsolicited_sent;
    sink_.send_packet(make_unsolicited_packet());
    schedule_unsolicited_packet();
  }
}

void InternetServers::schedule_unsolicited_packet() {
  if (unsolicited_rate_ > 0) {
    next_unsolicited_time_ += draw_poisson_interval(unsolicited_rate_, random_);
  } else {
    next_unsolicited_time_ = plan_.get_end_time();
  }
}

/// Half of the packets copy a real reply, sequence numbers included, and differ from it only in
/// the source address or the source port. The others go to random public ports.
Packet InternetServers::make_unsolicited_packet() {
  Packet packet;
  if (!recent_replies_.empty() && random_.draw_bool(0.5)) {
    packet = recent_replies_[random_.draw_below(recent_replies_.size())];
    if (has_fixed_server_port(packet.protocol) || random_.draw_bool(0.5)) {
      packet.source.address = kUnsolicitedSource.address;
    } else {
      packet.source.port = kUnsolicitedSource.port;
    }
  } else {
    packet.protocol = static_cast<Protocol>(random_.draw_below(3));
    packet.tcp_flags = random_.draw_bool(0.5) ? kSyn : kAck;
    packet.source = kUnsolicitedSource;
    packet.destination = {
        get_public_address(random_.draw_below(plan_.initial_gateway_by_address.size())),
        static_cast<std::uint16_t>(random_())};
  }
  packet.payload_size = 0;
  packet.tag = {.flags = FlowTag::kInbound | FlowTag::kUnsolicited};
  return packet;
}

}  // namespace blocknat::sim
