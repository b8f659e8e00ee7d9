#pragma once

#include <cstdint>

#include "sim/standin/traffic/statistics.h"
#include "sim/standin/traffic/tuple_table.h"

namespace blocknat::sim {

/// The servers' sockets in TIME_WAIT, with the rules of Linux's tcp_timewait_state_process.
class TimeWaitTable {
 public:
  static constexpr Tick kTimeWaitTicks = 60'000;

  enum class Verdict : std::uint8_t { Accept, Drop, Acknowledge };

  /// Holds the share of one of `worker_count` workers.
  TimeWaitTable(const Plan& plan, std::uint32_t worker_count, EventCounts& events);

  void prefetch_socket(const Packet& segment) const;

  /// Starts or restarts TIME_WAIT on a `fin` that answers the server's own FIN.
  void enter_time_wait(const Packet& fin, Tick current_tick);

  /// Ends TIME_WAIT if `syn` is newer than the old connection. With Verdict::Acknowledge, sets the
  /// old connection's numbers in `reply`.
  [[nodiscard]] Verdict handle_syn(const Packet& syn, Tick current_tick, Packet& reply);

  /// Ends TIME_WAIT if `reset` has the next sequence number, unless the server sets tcp_rfc1337.
  void handle_reset(const Packet& reset, Tick current_tick);

  void remove_expired(Tick current_tick) { sockets_.advance_sweep(current_tick); }

 private:
  struct alignas(32) TimeWaitSocket {
    std::uint64_t key;
    Tick expiry_tick;
    /// The earliest tick at which another rejected SYN is acknowledged.
    Tick next_acknowledgment_tick;
    std::uint32_t receive_sequence;
    std::uint32_t send_sequence;
    std::uint32_t recent_timestamp;
    bool has_timestamps;
    bool is_protected;
  };

  TimeWaitSocket* find_socket(const Packet& segment, Tick current_tick);

  const Plan& plan_;
  EventCounts& events_;
  TupleTable<TimeWaitSocket> sockets_;
};

}  // namespace blocknat::sim
