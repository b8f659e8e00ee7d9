#pragma once

#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "base/random.h"
#include "sim/standin/traffic/binding_checker.h"
#include "sim/standin/traffic/time_wait_table.h"

namespace blocknat::sim {

/// One worker's share of the internet, without I/O: the servers, which check and answer every
/// outbound packet, and the source of unsolicited packets. All packets of a public tuple must
/// reach the same worker. Times are relative to the start of the warm-up.
class InternetServers {
 public:
  struct Options {
    std::uint32_t worker_count = 1;
    std::uint64_t seed = 0;
    Tick clock_tolerance = 0;
  };

  InternetServers(const Plan& plan, const Options& options, PacketSink& sink,
                  TrafficStatistics& statistics);

  void handle_packets(std::span<const Packet> packets, Duration current_time);

  /// Sends the delayed replies and the unsolicited packets that are due.
  void advance_time(Duration current_time);

  /// Records whether the outbound `packet` left its zone to reach the border.
  void count_zone_bytes(const Packet& packet, std::uint32_t border_index);

 private:
  struct DelayedReply {
    Duration send_time;
    Packet reply;

    bool operator>(const DelayedReply& other) const { return send_time > other.send_time; }
  };

  void answer_packet(const Packet& packet, Duration current_time);
  void answer_syn(const Packet& syn, Packet& reply, Tick current_tick);
  void answer_request(Packet& reply, Duration current_time);
  void remember_tuple(const Packet& reply);
  void schedule_unsolicited_packet();
  Packet make_unsolicited_packet();

  const Plan& plan_;
  PacketSink& sink_;
  TrafficStatistics& statistics_;
  BindingChecker checker_;
  TimeWaitTable time_waits_;
  Random random_;
  std::priority_queue<DelayedReply, std::vector<DelayedReply>, std::greater<>> delayed_replies_;
  /// Recent replies, whose destinations are ports in use.
  std::vector<Packet> recent_replies_;
  std::size_t reply_count_ = 0;
  double unsolicited_rate_;
  std::chrono::duration<double> next_unsolicited_time_{};
};

}  // namespace blocknat::sim
