// The part of VmStack that handles timeouts and stopped VMs.
#include <boost/describe/enum_to_string.hpp>

#include "sim/standin/traffic/address_plan.h"
#include "sim/standin/traffic/socket_states.h"
#include "sim/standin/traffic/vm_stack.h"

namespace blocknat::sim {
namespace {

constexpr std::size_t kSlotsPerSweep = 4096;
/// A worker reads replies only between steps. Without this bound, each step of an overloaded worker
/// is longer than the last, and its own socket drops the replies.
constexpr std::size_t kTimersPerStep = 1024;

}  // namespace

bool VmStack::run_timers() {
  for (std::size_t count = 0; timers_.get_tick() < current_tick_ && count < kTimersPerStep;) {
    const std::span<const std::uint32_t> slots = timers_.advance_tick();
    count += slots.size();
    for (std::size_t offset = 0; offset < slots.size(); offset += kBatchSize) {
      run_timer_batch(slots.subspan(offset, std::min(kBatchSize, slots.size() - offset)));
    }
  }
  sweep_stopped_vms();
  return timers_.get_tick() >= current_tick_;
}

void VmStack::run_timer_batch(std::span<const std::uint32_t> slots) {
  for (const std::uint32_t slot : slots) {
    sockets_.prefetch_socket(slot);
  }
  for (const std::uint32_t slot : slots) {
    __builtin_prefetch(&plan_.vms[sockets_.get_socket(slot).key.vm]);
  }
  for (const std::uint32_t slot : slots) {
    Socket& socket = sockets_.get_socket(slot);
    if (socket.state != SocketState::Free && socket.timer_tick == timers_.get_tick()) {
      socket.timer_tick = kNever;
      handle_timer(socket);
    }
  }
}

void VmStack::handle_timer(Socket& socket) {
  if (apply_vm_faults(socket)) {
    return;
  }
  if (socket.deadline_tick > timers_.get_tick()) {
    set_deadline(socket, socket.deadline_tick);
  } else if (socket.state != SocketState::Idle) {
    if (++socket.retransmission_count < get_timeouts(socket).size()) {
      ++statistics_.events.retransmissions;
      transmit_message(socket);
    } else {
      expire_connection(socket, "retransmissions got no reply");
    }
  } else if (current_time_ >= plan_.get_end_time()) {
    return;  // No exchange starts after the end of the run.
  } else if (current_tick_ >= socket.close_tick) {
    close_connection(socket);
  } else {
    start_exchange(socket);
  }
}

/// Discards the socket of a killed or deleted VM, and defers the timer of a paused one. Returns
/// true in both cases.
bool VmStack::apply_vm_faults(Socket& socket) {
  const std::uint32_t vm = socket.key.vm;
  if (!plan_.vms[vm].has_faults) {
    return false;
  }
  const Tick resume_tick = plan_.get_resume_tick(vm, current_tick_);
  const bool is_lost =
      resume_tick == kNever || plan_.loses_state(vm, to_ticks(socket.start_time), current_tick_);
  if (!is_lost && resume_tick == current_tick_) {
    return false;
  }
  if (socket.state == SocketState::Opening) {
    recorder_.update_statistics(socket, [](ConnectionStatistics& entry) {
      --entry.counts.offered;
      ++entry.counts.interrupted;
    });
  }
  if (is_lost || socket.state == SocketState::Opening) {
    set_state(socket, SocketState::Free);
  } else {
    set_deadline(socket, std::max(socket.deadline_tick, resume_tick));
  }
  return true;
}

/// Frees the idle sockets of killed and deleted VMs a few at a time, so that they stop counting
/// as live.
void VmStack::sweep_stopped_vms() {
  for (; next_fault_index_ < plan_.faults.size() &&
         plan_.faults[next_fault_index_].start_tick <= current_tick_;
       ++next_fault_index_) {
    const PlannedFault& fault = plan_.faults[next_fault_index_];
    if (!fault.replacements.empty() || fault.definition.target >= FaultTarget::Host) {
      unswept_slot_count_ = sockets_.get_capacity();
    }
  }
  for (std::size_t count = std::min(unswept_slot_count_, kSlotsPerSweep); count > 0; --count) {
    Socket& socket = sockets_.get_socket(--unswept_slot_count_);
    if (socket.state != SocketState::Free) {
      apply_vm_faults(socket);
    }
  }
}

void VmStack::expire_pending_connections() {
  for (std::size_t slot = 0; slot < sockets_.get_capacity() && pending_count_ > 0; ++slot) {
    Socket& socket = sockets_.get_socket(slot);
    if (is_pending(socket.state) && !apply_vm_faults(socket)) {
      expire_connection(socket, "no reply until the end of the run");
    }
  }
}

void VmStack::expire_connection(Socket& socket, std::string_view reason) {
  if (socket.state == SocketState::Opening) {
    count_outcome(socket,
                  socket.is_ignored ? &ConnectionCounts::unanswered : &ConnectionCounts::failed);
    set_state(socket, SocketState::Free);
  } else {
    break_connection(socket, reason);
  }
}

void VmStack::break_connection(Socket& socket, std::string_view reason) {
  // In LastAck both directions are complete, so the NAT may already have ended the flow.
  if (socket.state == SocketState::LastAck) {
    set_state(socket, SocketState::Free);
    return;
  }
  count_outcome(socket, &ConnectionCounts::broken);
  if (!plan_.is_flow_exempt(socket.key.vm, socket.public_endpoint >> 16,
                            to_ticks(socket.start_time), current_tick_)) {
    statistics_.violations.add_violation(&ViolationCounts::broken_flows, current_tick_, [&] {
      return fmt::format(
          "{}: class={} host={} public_endpoint={} age={}ms state={} retransmissions={} {}", reason,
          get_class(socket).name, plan_.vms[socket.key.vm].host,
          to_string(unpack_public_endpoint(socket.public_endpoint)),
          to_milliseconds(current_time_ - socket.start_time),
          boost::describe::enum_to_string(socket.state, ""), socket.retransmission_count,
          describe_packet(make_packet(socket, 0)));
    });
  }
  set_state(socket, SocketState::Free);
}

}  // namespace blocknat::sim
