#pragma once

#include <memory>

#include "io/datagram/datagram_socket.h"
#include "sim/standin/processes/participants/participant.h"
#include "sim/standin/traffic/tagged_packet.h"

namespace blocknat::sim {

/// The base of a participant that exchanges packets over a stand-in link.
class TrafficWorker : public Participant, protected PacketSink {
 protected:
  TrafficWorker(const RunContext& context, ParticipantKind kind,
                std::unique_ptr<DatagramSocket> socket);

  virtual void handle_datagram(const Datagram& datagram) = 0;
  /// Does the work that is due, and returns the run time at which more is due.
  virtual Duration advance_time(Duration run_time) = 0;
  virtual std::uint64_t get_live_count() const { return 0; }

  void append_packet(Endpoint destination, std::uint32_t port_number, const Packet& packet);
  /// Returns a time before which every datagram that arrived has been handled.
  MonotonicTime get_last_drain_time() const { return last_drain_time_; }

  std::unique_ptr<DatagramSocket> socket_;
  Bundler bundler_;

 private:
  void run_step() override;
  bool drain_socket();
  void send_progress();
  void wait_for_work(MonotonicTime step_start_time, Duration timeout);

  MonotonicTime last_drain_time_;
  MonotonicTime next_poll_time_;
  Duration next_progress_time_{};
  std::size_t sent_example_count_ = 0;
  /// Packets sent since the event loop was last polled.
  std::uint64_t recent_packet_count_ = 0;
  std::uint64_t step_count_ = 0;
  bool is_paced_ = false;
};

}  // namespace blocknat::sim
