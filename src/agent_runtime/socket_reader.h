#pragma once

#include <functional>
#include <optional>

#include "agent/agent_core.h"
#include "agent/overload/syn_filter.h"
#include "agent_runtime/batch_pacer.h"
#include "agent_runtime/flood_filter.h"
#include "fastpath/offload_expander.h"
#include "io/cpu_wait_meter.h"
#include "io/datagram/datagram_socket.h"
#include "io/event_loop.h"

namespace blocknat::agent {

/// Schedules the reads of the tunnel socket and the stand-in link, and passes their datagrams and
/// the state of their queues to an AgentCore.
class SocketReader {
 public:
  struct Sockets {
    DatagramSocket& tunnel;
    /// Null without stand-in VMs.
    DatagramSocket* link = nullptr;
  };

  /// `batch_interval` applies only with a stand-in link. `on_core_input` runs after each batch.
  SocketReader(EventLoop& loop, AgentCore& core, Sockets sockets, Duration batch_interval,
               std::function<void()> on_core_input);

  /// Reads the sockets if a busy process's next batch is due. The event loop looks at them only
  /// after every ready handler, so a burst of controller messages calls this after each one.
  void receive_due_batch();

  /// Returns the number of bundles and SYNs that the stand-in link has dropped under overload.
  std::uint64_t query_link_drop_count() const;

 private:
  /// Reads the socket that became readable or, in a busy process with a stand-in link, waits for
  /// the next batch time and reads both.
  void receive_batch(void (SocketReader::*receive_readable)());
  /// Gives the time until the next batch to the core's timers, and sleeps for the rest.
  void wait_for_batch_time();
  void receive_tunnel_datagrams();
  void receive_link_datagrams();
  void handle_link_slice(std::span<const Datagram> datagrams, MonotonicTime arrival_time);
  void report_backlog(MonotonicTime start_time);
  bool has_backlog() const;

  AgentCore& core_;
  DatagramSocket& tunnel_socket_;
  DatagramSocket* link_socket_;
  std::function<void()> on_core_input_;
  BatchPacer link_pacer_;
  MonotonicTime last_tunnel_read_time_;
  std::uint64_t reported_expired_count_ = 0;
  CpuWaitMeter cpu_wait_meter_;
  SynFilter syn_filter_;
  std::uint64_t dropped_syn_count_ = 0;
  fastpath::OffloadExpander offload_expander_;
  /// Disengaged with stand-in VMs, whose datagrams bundle the frames of many addresses.
  std::optional<FloodFilter> flood_filter_;
  ReadWatcher tunnel_watcher_;
  std::optional<ReadWatcher> link_watcher_;
};

}  // namespace blocknat::agent
