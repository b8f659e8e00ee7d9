#pragma once

#include <vector>

#include "io/datagram/datagram_socket.h"
#include "sim/standin/processes/participants/participant.h"

namespace blocknat::sim {

/// Passes queued datagrams to `handle_datagram`, and returns true if none is left. Receiving is
/// cheaper than sending, so draining the queue before each flush makes bundles grow with the load.
template <typename Handler>
bool drain_socket(DatagramSocket& socket, Handler handle_datagram) {
  constexpr int kMaxBatchCount = 128;
  for (int batch = 0; batch < kMaxBatchCount; ++batch) {
    for (const Datagram& datagram : socket.receive_datagrams()) {
      handle_datagram(datagram);
    }
    if (!socket.has_backlog()) {
      return true;
    }
  }
  return false;
}

/// The base of a participant that receives and sends packets in paced batches.
class TrafficWorker : public Participant {
 protected:
  /// One of `descriptors` is readable whenever packets are queued.
  TrafficWorker(const RunContext& context, ParticipantKind kind, std::vector<int> descriptors);

  /// Handles queued packets, and returns true if none is left.
  virtual bool receive_packets() = 0;
  virtual void flush_packets() = 0;
  /// Does the work that is due, and returns the run time at which more is due.
  virtual Duration advance_time(Duration run_time) = 0;
  virtual std::uint64_t get_live_count() const { return 0; }

  /// The rate of these calls decides whether the worker is paced.
  void count_sent_packet() { count_sent_packets(1); }
  void count_sent_packets(std::size_t count) { recent_packet_count_ += count; }
  /// Returns a time before which every packet that arrived has been handled.
  MonotonicTime get_last_drain_time() const { return last_drain_time_; }

 private:
  void run_step() override;
  void send_progress();
  void wait_for_work(MonotonicTime step_start_time, Duration timeout);

  std::vector<int> descriptors_;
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
