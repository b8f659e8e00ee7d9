#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "sim/standin/traffic/arrival_process.h"
#include "sim/standin/traffic/connection_recorder.h"
#include "sim/standin/traffic/evacuated_vms.h"
#include "sim/standin/traffic/socket_table.h"
#include "sim/standin/traffic/tagged_packet.h"
#include "sim/standin/traffic/timer_wheel.h"

namespace blocknat::sim {

/// Returns an outbound packet of the socket `key`, sent at `tick`, without flags or payload.
Packet make_outbound_packet(const Plan& plan, const SocketKey& key, Tick tick);

/// The client TCP, UDP and ICMP stacks of one worker's VMs: handshakes, exchanges, retransmissions
/// and closes. It reports established flows that stop working or change their public port (P4).
class VmStack {
 public:
  VmStack(const Plan& plan, std::size_t socket_capacity, PacketSink& sink,
          EvacuatedVms& evacuated_vms, TrafficStatistics& statistics);

  /// Sets the time, relative to the start of the warm-up, of the calls that follow.
  void set_time(Duration current_time);

  void prefetch_vm(std::uint32_t vm) const {
    __builtin_prefetch(&plan_.vms[vm]);
    __builtin_prefetch(&last_port_by_vm_[vm], 1);
  }
  /// Opens the connections, and empties `arrivals`.
  void open_connections(ArrivalBatch& arrivals);
  /// Runs a bounded number of due timers, and returns true if none is left.
  bool run_timers();

  void prefetch_socket(const SocketKey& key) const {
    sockets_.prefetch_socket(sockets_.get_slot(key));
    __builtin_prefetch(&plan_.vms[std::min<std::size_t>(key.vm, plan_.vms.size() - 1)]);
  }
  /// Handles an intact `packet` that belongs to the VM of `key` and is addressed to that socket.
  void handle_packet(const SocketKey& key, const Packet& packet);

  /// Resolves every connection that still awaits a reply as failed or broken.
  void expire_pending_connections();

  /// Returns the number of connections that await a reply.
  std::uint64_t get_pending_count() const { return pending_count_; }
  /// Returns the number of connections that are established and not yet closed.
  std::uint64_t get_live_count() const { return live_count_; }

 private:
  const TrafficClass& get_class(const Socket& socket) const {
    return plan_.scenario.classes[socket.class_index];
  }
  SocketKey select_next_port(const Arrival& arrival);
  void open_connection(const SocketKey& key, const Arrival& arrival);
  void set_state(Socket& socket, SocketState state);
  void set_deadline(Socket& socket, Tick deadline_tick);
  void arm_timer(Socket& socket, Tick latest_tick);
  void count_outcome(const Socket& socket, std::uint64_t ConnectionCounts::* outcome);
  void record_latency(const Socket& socket, Histogram ConnectionStatistics::* histogram,
                      Duration server_delay);

  Packet make_packet(const Socket& socket, std::uint8_t tcp_flags) const;
  void enter_waiting_state(Socket& socket, SocketState state);
  void transmit_message(Socket& socket);
  void send_request(const Socket& socket);
  void start_exchange(Socket& socket);
  void schedule_next_exchange(Socket& socket);
  void close_connection(Socket& socket);

  void handle_reply(Socket& socket, const Packet& packet);
  void handle_first_reply(Socket& socket, const Packet& packet);
  bool has_valid_echoes(const Socket& socket, const Packet& segment) const;
  void reject_handshake_reply(Socket& socket, const Packet& segment);
  void handle_tcp_segment(Socket& socket, const Packet& packet);
  void handle_unmatched_reply(SocketKey key, const Packet& packet);
  void finish_exchange(Socket& socket);

  void run_timer_batch(std::span<const std::uint32_t> slots);
  void handle_timer(Socket& socket);
  bool apply_vm_faults(Socket& socket);
  void sweep_stopped_vms();
  void expire_connection(Socket& socket, std::string_view reason);
  void break_connection(Socket& socket, std::string_view reason);

  const Plan& plan_;
  PacketSink& sink_;
  EvacuatedVms& evacuated_vms_;
  TrafficStatistics& statistics_;
  ConnectionRecorder recorder_;
  SocketTable sockets_;
  /// A timer is valid only if its tick is the socket's timer_tick.
  TimerWheel timers_;
  std::vector<std::uint16_t> last_port_by_vm_;
  Duration current_time_{};
  Tick current_tick_ = 0;
  std::uint32_t last_serial_ = 0;
  std::uint64_t pending_count_ = 0;
  std::uint64_t live_count_ = 0;
  std::size_t next_fault_index_ = 0;
  std::size_t unswept_slot_count_ = 0;
};

}  // namespace blocknat::sim
