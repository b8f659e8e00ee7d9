#include "sim/standin/traffic/vm_stack.h"

#include <algorithm>
#include <array>

#include "sim/standin/traffic/address_plan.h"
#include "sim/standin/traffic/socket_states.h"
#include "sim/standin/traffic/tcp_clocks.h"

namespace blocknat::sim {
namespace {

/// Most replies arrive within this many ticks. Visiting the socket then, while it is still cached,
/// is cheaper than visiting it at a retransmission timeout that no longer applies.
constexpr Tick kEarlyCheckTicks = 6;
constexpr std::uint16_t kFirstPrivatePort = 1024;
/// Linux's TCP_TIMEOUT_MIN at HZ=1000.
constexpr Tick kSynRetryTicks = 2;
constexpr int kMaxBindAttempts = 4096;

}  // namespace

Packet make_outbound_packet(const Plan& plan, const SocketKey& key, Tick tick) {
  return {.protocol = key.protocol,
          .source = {Ipv4Address(plan.vms[key.vm].private_address), key.private_port},
          .destination = get_server_endpoint(key.server_rank, key.protocol),
          .tag = {.vm = key.vm, .observation = tick, .private_port = key.private_port}};
}

VmStack::VmStack(const Plan& plan, std::size_t socket_capacity, PacketSink& sink,
                 EvacuatedVms& evacuated_vms, TrafficStatistics& statistics)
    : plan_(plan),
      sink_(sink),
      evacuated_vms_(evacuated_vms),
      statistics_(statistics),
      recorder_(plan, statistics),
      sockets_(socket_capacity),
      last_port_by_vm_(plan.vms.size(), 32767) {}

void VmStack::set_time(Duration current_time) {
  current_time_ = current_time;
  current_tick_ = to_ticks(current_time);
}

void VmStack::open_connections(ArrivalBatch& arrivals) {
  // Each round tries one private port per arrival, and keeps those whose slot is in use.
  for (int round = 0; round < kMaxBindAttempts && !arrivals.empty(); ++round) {
    std::array<SocketKey, kBatchSize> keys;
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      keys[index] = select_next_port(arrivals[index]);
      sockets_.prefetch_socket(sockets_.get_slot(keys[index]));
    }
    std::size_t collision_count = 0;
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      if (sockets_.get_socket(sockets_.get_slot(keys[index])).state == SocketState::Free) {
        open_connection(keys[index], arrivals[index]);
      } else {
        arrivals[collision_count++] = arrivals[index];
      }
    }
    arrivals.resize(collision_count);
  }
  statistics_.events.table_overflows += arrivals.size();
  arrivals.clear();
}

void VmStack::open_connection(const SocketKey& key, const Arrival& arrival) {
  Socket& socket = sockets_.get_socket(sockets_.get_slot(key));
  socket = {.key = key,
            .serial = ++last_serial_,
            .start_time = arrival.scheduled_time,
            .send_sequence = get_initial_sequence(key, current_time_),
            .timer_tick = kNever,
            .close_tick = current_tick_ + arrival.lifetime,
            .class_index = arrival.class_index,
            .is_ignored = arrival.is_ignored,
            .has_late_reply = arrival.has_late_reply};
  count_outcome(socket, &ConnectionCounts::offered);
  if (arrival.scheduled_time >= plan_.scenario.warmup) {
    statistics_.start_delay_us.record_value(
        to_microseconds(current_time_ - arrival.scheduled_time));
  }
  schedule_next_exchange(socket);
  enter_waiting_state(socket, SocketState::Opening);
}

SocketKey VmStack::select_next_port(const Arrival& arrival) {
  std::uint16_t& port = last_port_by_vm_[arrival.vm];
  port = std::max<std::uint16_t>(port + 1, kFirstPrivatePort);
  return {arrival.vm, arrival.server_rank, port,
          plan_.scenario.classes[arrival.class_index].protocol};
}

void VmStack::set_state(Socket& socket, SocketState state) {
  pending_count_ += int{is_pending(state)} - int{is_pending(socket.state)};
  live_count_ += int{is_live(state)} - int{is_live(socket.state)};
  socket.state = state;
}

void VmStack::set_deadline(Socket& socket, Tick deadline_tick) {
  socket.deadline_tick = deadline_tick;
  arm_timer(socket, deadline_tick);
}

void VmStack::arm_timer(Socket& socket, Tick latest_tick) {
  const Tick timer_tick = timers_.clamp_tick(latest_tick);
  if (timer_tick < socket.timer_tick) {
    socket.timer_tick = timer_tick;
    timers_.add_timer(timer_tick, sockets_.get_slot(socket));
  }
}

void VmStack::count_outcome(const Socket& socket, std::uint64_t ConnectionCounts::* outcome) {
  recorder_.update_statistics(socket,
                              [&](ConnectionStatistics& entry) { ++(entry.counts.*outcome); });
}

void VmStack::record_latency(const Socket& socket, Histogram ConnectionStatistics::* histogram,
                             Duration server_delay) {
  const Duration latency = std::max<Duration>(current_time_ - socket.start_time - server_delay, 0s);
  recorder_.update_statistics(socket, [&](ConnectionStatistics& entry) {
    (entry.*histogram).record_value(to_microseconds(latency));
  });
}

Packet VmStack::make_packet(const Socket& socket, std::uint8_t tcp_flags) const {
  Packet packet = make_outbound_packet(plan_, socket.key, current_tick_);
  packet.tcp_flags = tcp_flags;
  packet.sequence = socket.send_sequence;
  packet.acknowledgment = socket.receive_sequence;
  if (socket.key.protocol == Protocol::Tcp && get_class(socket).has_timestamps) {
    packet.has_timestamps = true;
    packet.timestamp = get_timestamp(socket.key, current_tick_);
    packet.echoed_timestamp = socket.recent_timestamp;
  }
  packet.tag.serial = socket.serial;
  packet.tag.class_index = socket.class_index;
  packet.tag.close_tick = socket.close_tick;
  packet.tag.flags =
      (get_class(socket).close_mode != CloseMode::Abandon ? FlowTag::kWillClose : 0) |
      (socket.is_ignored ? FlowTag::kIgnore : 0) |
      (socket.requests_server_close ? FlowTag::kServerClose : 0) |
      ((tcp_flags & (kFin | kRst)) != 0 || socket.state == SocketState::FinWait ? FlowTag::kClosing
                                                                                : 0) |
      (socket.state == SocketState::Opening ? FlowTag::kOpening : 0);
  return packet;
}

void VmStack::enter_waiting_state(Socket& socket, SocketState state) {
  set_state(socket, state);
  socket.retransmission_count = 0;
  arm_timer(socket, current_tick_ + kEarlyCheckTicks);
  transmit_message(socket);
}

/// Sends the message whose reply the socket's state awaits, and sets the retransmission timer.
void VmStack::transmit_message(Socket& socket) {
  Tick timeout = get_timeouts(socket)[socket.retransmission_count];
  if (socket.key.protocol != Protocol::Tcp || socket.state == SocketState::AwaitingReply) {
    send_request(socket);
    timeout += to_ticks(get_class(socket).reply_delay);
  } else {
    sink_.send_packet(
        make_packet(socket, socket.state == SocketState::Opening ? kSyn : kFin | kAck));
  }
  set_deadline(socket, current_tick_ + timeout);
}

void VmStack::send_request(const Socket& socket) {
  const TrafficClass& traffic_class = get_class(socket);
  Packet request = make_packet(socket, kAck | kPsh);
  request.payload_size = traffic_class.request_bytes;
  const bool is_last = traffic_class.close_mode == CloseMode::ServerFin
                           ? socket.requests_server_close
                           : socket.next_exchange_tick >= socket.close_tick;
  if (socket.has_late_reply && is_last) {
    request.tag.flags |= FlowTag::kRepeatReply;
  }
  sink_.send_message(request);
}

void VmStack::start_exchange(Socket& socket) {
  socket.received_bytes = 0;
  socket.requests_server_close =
      get_class(socket).close_mode == CloseMode::ServerFin && current_tick_ >= socket.close_tick;
  schedule_next_exchange(socket);
  enter_waiting_state(socket, SocketState::AwaitingReply);
}

void VmStack::schedule_next_exchange(Socket& socket) {
  const auto& interval = get_class(socket).exchange_interval;
  socket.next_exchange_tick = interval ? current_tick_ + to_ticks(*interval) : kNever;
}

void VmStack::close_connection(Socket& socket) {
  switch (get_class(socket).close_mode) {
    case CloseMode::Fin:
      enter_waiting_state(socket, SocketState::FinWait);
      break;
    case CloseMode::ServerFin:
      start_exchange(socket);
      break;
    case CloseMode::Reset:
      sink_.send_packet(make_packet(socket, kRst | kAck));
      [[fallthrough]];
    case CloseMode::Abandon:
      set_state(socket, SocketState::Free);
  }
}

void VmStack::handle_packet(const SocketKey& key, const Packet& packet) {
  Socket* socket = sockets_.find_socket(key);
  if (packet.kind == PacketKind::Tagged &&
      (socket == nullptr || socket->serial != packet.tag.serial)) {
    handle_unmatched_reply(key, packet);
  } else if (socket == nullptr || apply_vm_faults(*socket)) {
    return;
  } else if (packet.kind == PacketKind::Tagged) {
    handle_reply(*socket, packet);
  } else if (packet.kind == PacketKind::Challenge) {
    if (socket->state == SocketState::Opening &&
        packet.acknowledgment != socket->send_sequence + 1) {
      reject_handshake_reply(*socket, packet);
    }
  } else if (socket->state == SocketState::Opening) {
    // RFC 9293 3.10.7.3: a reset must acknowledge the SYN.
    if ((packet.tcp_flags & kRst) == 0 || packet.acknowledgment == socket->send_sequence + 1) {
      count_outcome(*socket, &ConnectionCounts::refused);
      set_state(*socket, SocketState::Free);
    }
  } else {
    break_connection(*socket, "the NAT rejected an established flow");
  }
}

/// A reply to an ended flow is harmless. One to a live flow must reach that flow's socket. In
/// LastAck both directions are complete, so the tuple may have passed to the VM's next flow.
void VmStack::handle_unmatched_reply(SocketKey key, const Packet& packet) {
  key.private_port = packet.tag.private_port;
  const Socket* origin = sockets_.find_socket(key);
  if (origin != nullptr && origin->serial == packet.tag.serial &&
      origin->state != SocketState::LastAck) {
    statistics_.violations.add_violation(&ViolationCounts::corrupt_packets, current_tick_, [&] {
      return "wrong private port: " + describe_packet(packet);
    });
  } else {
    ++statistics_.events.stale_replies;
  }
}

void VmStack::handle_reply(Socket& socket, const Packet& packet) {
  if (socket.state == SocketState::Opening) {
    handle_first_reply(socket, packet);
  } else if (packet.protocol == Protocol::Tcp && (packet.tag.flags & FlowTag::kOpening) != 0 &&
             (packet.tcp_flags & kSyn) == 0) {
    ++statistics_.events.stale_replies;  // A socket in TIME_WAIT answered an earlier SYN.
  } else if (packet.tag.observation != socket.public_endpoint) {
    break_connection(socket, "the public endpoint changed");
  } else if (packet.protocol == Protocol::Tcp) {
    handle_tcp_segment(socket, packet);
  } else if (socket.state == SocketState::AwaitingReply) {
    finish_exchange(socket);
  }
}

void VmStack::handle_first_reply(Socket& socket, const Packet& packet) {
  if (packet.protocol == Protocol::Tcp &&
      (packet.acknowledgment != socket.send_sequence + 1 || !has_valid_echoes(socket, packet))) {
    reject_handshake_reply(socket, packet);
    return;
  }
  if (packet.protocol == Protocol::Tcp && (packet.tcp_flags & kSyn) == 0) {
    return;
  }
  socket.public_endpoint = packet.tag.observation;
  count_outcome(socket, &ConnectionCounts::established);
  if (socket.key.vm >= plan_.initial_vm_count) [[unlikely]] {
    evacuated_vms_.record_reply(socket.key.vm, socket.class_index, current_tick_);
  }
  if (packet.protocol == Protocol::Tcp) {
    record_latency(socket, &ConnectionStatistics::setup_us, 0s);
    ++socket.send_sequence;
    socket.receive_sequence = packet.sequence + 1;
    socket.recent_timestamp = packet.timestamp;
    start_exchange(socket);
  } else {
    record_latency(socket, &ConnectionStatistics::setup_us, get_class(socket).reply_delay);
    finish_exchange(socket);
  }
}

/// Returns true if `segment` acknowledges and echoes numbers that `socket` has sent.
bool VmStack::has_valid_echoes(const Socket& socket, const Packet& segment) const {
  const Tick start_tick = to_ticks(socket.start_time);
  return is_in_window(segment.acknowledgment, socket.send_sequence) &&
         !is_before(socket.send_sequence + get_class(socket).request_bytes,
                    segment.acknowledgment) &&
         (!segment.has_timestamps ||
          segment.echoed_timestamp - get_timestamp(socket.key, start_tick) <=
              current_tick_ - start_tick);
}

/// As in Linux's tcp_rcv_synsent_state_process: sends a reset and, after a wrong acknowledgment of
/// the first SYN, sends the SYN again almost at once.
void VmStack::reject_handshake_reply(Socket& socket, const Packet& segment) {
  Packet reset = make_packet(socket, kRst);
  reset.sequence = segment.acknowledgment;
  reset.has_timestamps = false;
  sink_.send_packet(reset);
  if (socket.retransmission_count == 0 && segment.acknowledgment != socket.send_sequence + 1) {
    set_deadline(socket, current_tick_ + kSynRetryTicks);
  }
}

void VmStack::handle_tcp_segment(Socket& socket, const Packet& packet) {
  if ((packet.tcp_flags & kSyn) != 0) {
    return;
  }
  if (!has_valid_echoes(socket, packet)) {
    statistics_.violations.add_violation(&ViolationCounts::corrupt_packets, current_tick_, [&] {
      return fmt::format("{} has acknowledgment={} echoed_timestamp={}, but the VM is at {} and {}",
                         describe_packet(packet), packet.acknowledgment, packet.echoed_timestamp,
                         socket.send_sequence, get_timestamp(socket.key, current_tick_));
    });
    return;
  }
  if (is_before(socket.recent_timestamp, packet.timestamp)) {
    socket.recent_timestamp = packet.timestamp;
  }
  if (socket.state == SocketState::FinWait || socket.state == SocketState::LastAck) {
    if (packet.acknowledgment != socket.send_sequence + 1) {
      return;
    }
    if (socket.state == SocketState::FinWait) {
      ++socket.send_sequence;
      ++socket.receive_sequence;
      sink_.send_packet(make_packet(socket, kAck));
    }
    set_state(socket, SocketState::Free);
  } else if (socket.state == SocketState::AwaitingReply &&
             packet.sequence == socket.receive_sequence + socket.received_bytes) {
    const TrafficClass& traffic_class = get_class(socket);
    socket.received_bytes += packet.payload_size;
    if (socket.received_bytes == traffic_class.reply_bytes) {
      socket.send_sequence += traffic_class.request_bytes;
      socket.receive_sequence += traffic_class.reply_bytes + (packet.tcp_flags & kFin);
      finish_exchange(socket);
    }
  }
}

void VmStack::finish_exchange(Socket& socket) {
  const TrafficClass& traffic_class = get_class(socket);
  if (!socket.has_response) {
    socket.has_response = true;
    record_latency(socket, &ConnectionStatistics::response_us, traffic_class.reply_delay);
  }
  if (socket.requests_server_close) {
    enter_waiting_state(socket, SocketState::LastAck);
    return;
  }
  const bool is_close_due = current_tick_ >= socket.close_tick;
  if (socket.key.protocol == Protocol::Tcp &&
      (!is_close_due || traffic_class.close_mode == CloseMode::Abandon)) {
    sink_.send_packet(make_packet(socket, kAck));
  }
  if (is_close_due) {
    close_connection(socket);
  } else {
    set_state(socket, SocketState::Idle);
    set_deadline(socket, std::min(socket.close_tick, socket.next_exchange_tick));
  }
}

}  // namespace blocknat::sim
