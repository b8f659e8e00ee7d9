#pragma once

#include <deque>
#include <memory>
#include <thread>

#include "border/forwarding/forwarding_table.h"
#include "border/paths/path_monitor.h"
#include "border_runtime/router_socket.h"
#include "io/datagram/datagram_socket.h"
#include "io/event_loop.h"

namespace blocknat::border {

/// Runs a PathMonitor on its own sockets and real-time thread, so that neither a flood nor a busy
/// CPU looks like a failure. The public methods are thread-safe.
class PathProber final : private PathOutputs {
 public:
  /// Both run on the prober's thread.
  struct Handlers {
    /// Called when the report changes.
    std::function<void(const PathReport&)> on_report;
    /// See Uplink::is_router_late.
    std::function<bool()> is_router_late;
  };

  static Result<std::unique_ptr<PathProber>> start(Ipv4Address underlay_address,
                                                   bool has_router_socket, Handlers handlers);
  PathProber(const PathProber&) = delete;
  PathProber& operator=(const PathProber&) = delete;
  ~PathProber() override;

  void set_config(PathConfig config);
  void set_router_hops(std::vector<RouterHop> hops);
  /// Sets the hosts that get notices.
  void set_hosts(const ForwardingTable& table);

 private:
  /// A notice that is on its way to every host.
  struct PendingNotice {
    Ipv4Address peer;
    Duration lifetime{};
    std::size_t next_host_index = 0;
  };

  PathProber(std::unique_ptr<DatagramSocket> socket, std::optional<RouterSocket> router_socket,
             Handlers handlers);

  void send_peer_probe(Ipv4Address peer, const PeerProbe& probe) override;
  void send_uplink_echo(std::size_t uplink_index, std::uint64_t sequence) override;
  void send_notices(Ipv4Address peer, Duration lifetime) override;

  void receive_peer_probes();
  void receive_uplink_echoes();
  void send_notice_batch();
  /// Runs the monitor's timeout, and acts on its outputs. Called after each input.
  void follow_monitor();

  std::unique_ptr<DatagramSocket> socket_;
  std::optional<RouterSocket> router_socket_;
  Handlers handlers_;
  Bundler bundler_{*socket_};
  PathMonitor monitor_{*this};
  PathReport report_;
  std::vector<RouterHop> hops_;
  /// One host for each tunnel endpoint.
  std::vector<std::pair<Endpoint, HostId>> hosts_;
  std::deque<PendingNotice> pending_notices_;
  /// Added to the sequence of each echo, so that an outsider cannot forge answers.
  std::uint64_t echo_secret_;
  EventLoop loop_;
  ReadWatcher peer_watcher_;
  std::optional<ReadWatcher> router_watcher_;
  Timer timer_;
  std::thread thread_;
};

}  // namespace blocknat::border
