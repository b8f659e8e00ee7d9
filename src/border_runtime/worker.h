#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "border/forwarding/overload_guard.h"
#include "border_runtime/options.h"
#include "border_runtime/stall_guard.h"
#include "border_runtime/tun_uplink.h"
#include "fastpath/offload_expander.h"
#include "io/cpu_wait_meter.h"
#include "io/datagram/datagram_socket.h"

namespace blocknat::border {

/// A forwarding thread with its own tunnel socket, uplink and Forwarder. The worker with index 0
/// also sends the router hellos and host echoes, so these stop when forwarding does.
class Worker {
 public:
  /// `tun_services` is null with stand-in routers.
  static Result<std::unique_ptr<Worker>> start(const BorderOptions& options,
                                               std::size_t worker_index, SharedState& shared_state,
                                               TunServices* tun_services);

  /// Announces `state` at once. Like the other public methods, it is thread-safe.
  void set_routing_state(link::HelloState state);
  bool is_stalled(MonotonicTime current_time) const { return guard_->is_stalled(current_time); }
  bool reaches_router(MonotonicTime current_time) const {
    return uplink_->reaches_router(current_time);
  }
  bool is_router_late(MonotonicTime current_time) const {
    return uplink_->is_router_late(current_time);
  }
  const ForwarderCounters& get_counters() const { return forwarder_.get_counters(); }

 private:
  Worker(std::unique_ptr<StallGuard> guard, std::unique_ptr<DatagramSocket> tunnel_socket,
         std::unique_ptr<Uplink> uplink, SharedState& shared_state,
         OverloadGuard::WorkerPosition position);

  void run_loop(const std::stop_token& stop_token, bool is_primary, Duration batch_interval);
  /// Waits for packets until `deadline` and forwards one batch. Returns whether more may be queued.
  bool forward_batch(MonotonicTime deadline, int max_read_count);
  bool receive_packets(bool reads_tunnel, bool reads_uplink);
  void receive_host_probes();
  void receive_tunnel_backlog(std::uint64_t max_read_count);
  /// Sends the batch's output.
  void finish_batch();
  void count_kernel_drops();

  std::unique_ptr<StallGuard> guard_;
  std::unique_ptr<DatagramSocket> tunnel_socket_;
  /// See steer_probes. Null except in the worker with index 0.
  std::unique_ptr<DatagramSocket> probe_socket_;
  std::unique_ptr<Uplink> uplink_;
  GuardedSink tunnel_sink_;
  Bundler tunnel_bundler_{tunnel_sink_};
  Forwarder forwarder_;
  OverloadGuard overload_guard_;
  CpuWaitMeter cpu_wait_meter_;
  fastpath::OffloadExpander offload_expander_;
  /// When the current batch began.
  MonotonicTime batch_time_;
  std::atomic<link::HelloState> routing_state_ = link::HelloState::Down;
  /// An eventfd, which is readable after `routing_state_` has changed.
  FileDescriptor state_event_;
  KernelDrops counted_drops_;
  /// Last, so that the thread ends before the other members are destroyed.
  std::jthread thread_;
};

}  // namespace blocknat::border
