#pragma once

#include <memory>
#include <vector>

#include "apps/border/options.h"
#include "border/border_core.h"
#include "border/paths/uplink_monitor.h"
#include "border_runtime/bird_monitor.h"
#include "border_runtime/drop_reporter.h"
#include "border_runtime/gossip_transport.h"
#include "border_runtime/link_sampler.h"
#include "border_runtime/marker_file.h"
#include "border_runtime/path_prober.h"
#include "border_runtime/state_writer.h"
#include "border_runtime/worker.h"
#include "io/http/http.h"
#include "io/thread_task_runner.h"

namespace blocknat::border {

/// Connects a BorderCore to its sessions, disk, workers and monitoring server.
class BorderDaemon final : private BorderOutputs {
 public:
  static Result<std::unique_ptr<BorderDaemon>> start(EventLoop& loop, const TlsContext& tls,
                                                     const BorderOptions& options);

  /// Withdraws from the router and the agents, forwards until they have moved to other borders,
  /// and then stops the loop.
  void shut_down();

 private:
  BorderDaemon(EventLoop& loop, const TlsContext& tls, const BorderOptions& options,
               FileDescriptor directory_lock, std::string_view state_file);

  void send_report(const proto::BorderReport& report) override;
  void send_gossip(const std::string& peer_name, const proto::GossipMessage& message) override;
  void write_state(StateWrite write) override;
  TaskRunner& get_task_runner() override { return task_runner_; }
  void report_invalid_snapshot(const Error& error) override;
  void mirror_changes(const ClusterState& state, const StateChanges& changes) override;
  void mirror_forwarding(bool is_forwarding) override;
  void mirror_relayed_hosts(const ClusterState& state,
                            const std::set<Ipv4Address>& host_addresses) override;

  Status start_services(const TlsContext& tls);
  Status start_fast_path();
  Status start_path_prober();
  void connect_to_controller(const TlsContext& tls, Endpoint controller);
  void handle_controller_message(Session& session, std::string_view bytes);
  void handle_peer_message(const std::string& peer_name, std::string_view bytes);
  void handle_write_completion(const Status& status);
  void handle_routing_change();
  void handle_path_report(const PathReport& report);
  void handle_timeout();
  void update_idle_state(MonotonicTime current_time);
  /// Requires `tun_services_`.
  std::vector<Ipv4Address> list_local_addresses() const;
  bool is_uplink_up(MonotonicTime current_time) const;
  /// Acts on the core's condition and deadline. Called after each input to the core.
  void follow_core();
  void configure_path_prober();
  void log_condition() const;

  EventLoop& loop_;
  BorderOptions options_;
  std::string name_;
  FileDescriptor directory_lock_;
  /// Null if all packets are forwarded in user space.
  std::unique_ptr<fastpath::BorderFastPath> fast_path_;
  ThreadTaskRunner task_runner_{loop_, [this] { handle_timeout(); }};
  BorderCore core_;
  StateWriter state_writer_;
  /// UplinkMonitor::has_had_steady_traffic.
  MarkerFile steady_traffic_file_;
  /// UplinkMonitor::expects_outage.
  MarkerFile uplink_outage_file_;
  /// Null with stand-in routers.
  std::unique_ptr<TunServices> tun_services_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::unique_ptr<PathProber> path_prober_;
  PathConfig path_config_;
  PathReport path_report_;
  /// The table whose hosts the prober has.
  std::shared_ptr<const ForwardingTable> prober_table_;
  GossipTransport gossip_transport_;
  std::vector<std::unique_ptr<SessionClient>> controller_clients_;
  std::unique_ptr<HttpServer> monitoring_server_;
  BirdMonitor bird_monitor_;
  DropReporter drop_reporter_;
  LinkSampler link_sampler_{loop_, core_.get_shared_state().get_flow_rate_limits()};
  Timer core_timer_;
  Timer exit_timer_;
  /// The daemon's own checks run at this time even if the core is never idle until its deadline.
  MonotonicTime next_check_time_;
  std::uint64_t inbound_packet_count_ = 0;
  MonotonicTime last_inbound_time_;
  UplinkMonitor uplink_monitor_;
  /// The calls of update_idle_state before which the kernel had forwarded an internet packet.
  std::uint64_t kernel_internet_count_ = 0;
  BorderCondition condition_ = BorderCondition::CatchingUp;
  link::HelloState routing_state_ = link::HelloState::Down;
  bool is_shutting_down_ = false;
};

}  // namespace blocknat::border
