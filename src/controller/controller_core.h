#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/wall_time.h"
#include "controller/command_tracker.h"
#include "controller/fencing/override_planner.h"
#include "controller/interface/control_plane.h"
#include "controller/interface/controller_options.h"
#include "controller/interface/controller_output.h"
#include "controller/leader/leader.h"
#include "controller/log/checkpointer.h"
#include "controller/nodes/leader_election.h"
#include "controller/nodes/outdated_nodes.h"
#include "controller/publishing/agent_publisher.h"
#include "controller/publishing/border_publisher.h"
#include "controller/publishing/query_relay.h"
#include "controller/read_barrier.h"
#include "controller/request_forwarder.h"
#include "store/cold_start.h"

namespace blocknat::controller {

struct ControllerStatistics {
  std::size_t agent_session_count = 0;
  std::uint64_t agent_report_count = 0;
  std::uint64_t agent_resync_count = 0;
  std::uint64_t border_snapshot_count = 0;
  std::uint64_t takeover_count = 0;
};

/// All protocol logic of one controller, free of I/O.
///
/// The input methods only record what they are given. Every output happens in handle_timeout,
/// which the caller must call at get_next_deadline(). An input usually moves that deadline to the
/// present, so a caller that delivers several inputs first gets their outputs in one batch.
class ControllerCore : public ControlPlane {
 public:
  ControllerCore(ControllerOptions options, store::LogStore& store, ControllerOutput& output,
                 MonotonicTime current_time);

  /// In these three, the name comes from the session's certificate.
  void handle_agent_report(SessionId session_id, const std::string& host_name,
                           const proto::AgentReport& report, MonotonicTime current_time);
  void handle_border_report(SessionId session_id, const std::string& border_name,
                            const proto::BorderReport& report, MonotonicTime current_time);
  void handle_peer_message(const std::string& peer_name, proto::PeerMessage message,
                           MonotonicTime current_time);
  void handle_session_closed(SessionId session_id, MonotonicTime current_time);
  /// Optional: replaces a killed leader sooner than its timeout would.
  void handle_peer_disconnected(const std::string& peer_name, MonotonicTime current_time);

  /// The methods of store::LogStoreObserver, with the time.
  void handle_store_status(const store::StoreStatus& status, MonotonicTime current_time);
  void handle_append_result(store::RequestId request_id, store::AppendOutcome outcome,
                            MonotonicTime current_time);
  void handle_read_result(store::RequestId request_id, std::optional<store::ReadResult> result,
                          MonotonicTime current_time);
  void handle_checkpoint_result() { checkpointer_.handle_checkpoint_result(); }

  void handle_fence_result(std::uint64_t fence_id, bool is_success, MonotonicTime current_time);

  /// `wall_time` is for lease history and address drain deadlines only.
  void handle_timeout(MonotonicTime current_time, WallTime wall_time);
  MonotonicTime get_next_deadline() const;

  bool is_leader() const { return leader_ && leader_->is_established(); }
  bool is_ready() const { return is_ready_; }
  const LogReplica& get_log() const { return log_; }
  ControllerStatistics get_statistics() const;
  /// Returns the evidence of the connected borders for a cold start of the store (S3).
  std::vector<store::BorderRecoveryReport> get_recovery_reports() const;

  const ClusterState& get_state() const override { return log_.get_revealed_state(); }
  ClusterStatus get_cluster_status() const override;
  HostStatus get_host_status(HostId host_id) override;
  HostMoveSupport get_move_support(HostId host_id) const override;
  std::vector<BorderStatus> get_border_statuses() const override;
  bool is_border_silence_confirmed(const std::string& name) const override;
  PoolStatus get_pool_status(GatewayId gateway_id) override;
  PoolStatus get_rule_pool_status(GatewayId gateway_id, Ipv4Address rule_address) override {
    return agent_publisher_.get_views().get_pool(gateway_id, rule_address).get_status();
  }
  VmDistribution get_vm_distribution(GatewayId gateway_id) override {
    return agent_publisher_.get_views().get_pool(gateway_id).get_distribution();
  }
  void submit_apply(proto::ApplyRequest request, CommandCallback callback,
                    AbandonmentCheck is_abandoned) override;
  void confirm_borders_down(std::vector<std::string> borders, CommandCallback callback,
                            AbandonmentCheck is_abandoned) override;
  void confirm_zone_down(std::string zone, CommandCallback callback,
                         AbandonmentCheck is_abandoned) override;
  void await_current_state(ReadCallback callback) override;
  bool prepare_override(bool is_current, ClusterState* backup) override;
  void cancel_override() override { override_.cancel_override(); }
  void query_agent(HostId host_id, std::string request, QueryCallback callback) override;
  void add_state_observer(StateObserver& observer) override { log_.add_observer(observer); }
  void set_statistics_observer(StatisticsObserver observer) override {
    hosts_.set_statistics_observer(std::move(observer));
  }

 private:
  void advance_time(MonotonicTime current_time);
  void record_input(MonotonicTime current_time);
  void record_heartbeat(HostId host_id, const proto::AgentReport& report);
  void log_address_mismatch(const std::string& border_name, const proto::BorderReport& report);
  /// Returns whether `report` is from another machine than the member that has its name.
  bool is_from_other_machine(const std::string& border_name,
                             const proto::BorderReport& report) const;
  void start_border_snapshot_decoding(const std::string& border_name, const std::string& snapshot);
  void collect_border_snapshot();
  void route_host_request(proto::HostRequest request);
  void append_pushed_entries(proto::PeerMessage& message);
  void submit_command(proto::Command command, CommandCallback callback,
                      AbandonmentCheck is_abandoned);

  void handle_tick();
  void apply_read_result();
  void update_leadership();
  void handle_writer_outcome(LogWriter::Outcome outcome);
  void step_down(std::string_view reason);
  void advance_watermark();
  void update_borders();
  void route_commands();
  void flush_peer_messages();

  Peer* find_leader_peer();
  std::uint64_t get_leader_term() const;
  proto::PeerStatus make_peer_status() const;
  std::vector<Alert> get_leader_alerts() const;
  std::vector<Alert> get_alerts() const;

  ControllerOptions options_;
  store::LogStore& store_;
  ControllerOutput& output_;
  Random random_;
  std::uint64_t boot_id_;
  /// Starts at a random value, so that no acknowledgement for an earlier process matches.
  std::uint64_t message_sequence_ = boot_id_ >> 8;
  store::StoreStatus store_status_;
  /// From the border with `store_status_.snapshot_boot_id`. May be null.
  std::shared_ptr<const store::RestoredLog> border_snapshot_;
  BackgroundTask<Result<store::RestoredLog>> border_snapshot_decoding_;
  /// By border name, the last process that log_address_mismatch has reported.
  std::map<std::string, std::uint64_t> mismatched_boot_ids_;

  LogReplica log_;
  LogLoader loader_;
  HistoryMonitor history_;
  Checkpointer checkpointer_;
  PeerDirectory peers_;
  BorderDirectory borders_;
  HostDirectory hosts_;
  OutdatedNodes outdated_nodes_{output_};
  BorderPublisher border_publisher_;
  AgentPublisher agent_publisher_;
  CommandTracker commands_;
  ReadBarrier reads_{log_, peers_};
  OverridePlanner override_{log_, peers_, history_};
  RequestForwarder forwarder_;
  QueryRelay queries_;
  LeaderElection election_;
  std::unique_ptr<Leader> leader_;

  MonotonicTime current_time_;
  MonotonicTime tick_time_;
  /// When the process last started or resumed.
  MonotonicTime stall_end_time_;
  /// The latest revision that was known to exist at the previous tick.
  Revision announced_revision_;
  bool has_new_input_ = false;
  bool is_ready_ = false;
  std::uint64_t agent_report_count_ = 0;
  std::uint64_t takeover_count_ = 0;
};

}  // namespace blocknat::controller
