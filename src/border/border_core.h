#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "border/border_condition.h"
#include "border/forwarding/shared_state.h"
#include "border/forwarding/table_installer.h"
#include "border/reach_tracker.h"
#include "border/replication/catch_up.h"
#include "border/replication/controller_tracker.h"
#include "border/replication/gossip.h"
#include "border/replication/outputs.h"
#include "border/replication/permit.h"
#include "border/replication/replica.h"
#include "border/replication/snapshot_loader.h"
#include "border/replication/witness_tracker.h"
#include "state/permit_rules.h"

namespace blocknat::border {

struct BorderConfig {
  std::string name;
  /// Random, nonzero and new for each process.
  std::uint64_t boot_id = 0;
  Duration permit_duration = kPermitDuration;
  /// This machine's. If it is unspecified, it matches any declared address.
  Ipv4Address underlay_address;
  std::size_t snapshot_chunk_bytes = kDefaultSnapshotChunkBytes;
};

/// All protocol logic of a border apart from the packet path, without I/O. Packets are handled by
/// one or more Forwarder objects, constructed from get_shared_state.
class BorderCore {
 public:
  /// `state_file` is the contents of the state file; it is empty for an empty disk. The constructor
  /// calls only get_task_runner of `outputs`.
  BorderCore(BorderConfig config, std::string_view state_file, BorderOutputs& outputs,
             MonotonicTime current_time);

  /// An error means that the message held an invalid snapshot or entry; the core stays usable.
  Status handle_update(const proto::BorderUpdate& update, MonotonicTime current_time);
  Status handle_gossip(std::string_view peer_name, const proto::GossipMessage& message,
                       MonotonicTime current_time);
  void handle_write_completion(bool succeeded, MonotonicTime current_time);
  /// Reports whether the router is reachable and the forwarders run. Initially true.
  void set_uplink_up(bool is_up, MonotonicTime current_time);
  /// Reports what the PathMonitor concludes: Healthy, Lossy or HostsUnreachable.
  void set_path_condition(BorderCondition condition, MonotonicTime current_time);
  /// These exchange the times of the last packets from the internet with the peers. See
  /// UplinkMonitor.
  void set_internet_reception_time(MonotonicTime time) {
    gossip_.set_internet_reception_time(time);
  }
  MonotonicTime get_peer_reception_time() const { return gossip_.get_peer_reception_time(); }
  void handle_timeout(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

  SharedState& get_shared_state() { return shared_state_; }
  std::uint32_t get_flow_rate_limit() const {
    return shared_state_.get_flow_rate_limits().get_limit();
  }
  const ClusterState& get_state() const { return replica_.get_state(); }
  const Revision& get_durable_revision() const {
    return replica_.get_persister().get_durable_state().revision;
  }
  bool is_unconfirmed() const { return replica_.get_persister().is_unconfirmed(); }
  const TableInstaller& get_installed_table() const { return installer_; }
  BorderCondition get_condition() const { return condition_; }
  /// Returns what the border asks of the router.
  link::HelloState get_routing_state() const { return routing_state_; }
  CatchUpSource get_catch_up_source() const { return catch_up_source_; }
  /// Returns when forwarding ends unless the permit is renewed (S8), or kNoDeadline.
  MonotonicTime get_permit_deadline() const { return permit_.get_deadline(get_state()); }
  /// Returns whether the border has caught up (S9), has a permit and is a member.
  bool is_forwarding() const { return condition_ > BorderCondition::NotMember; }
  bool has_controller(MonotonicTime current_time) const;
  std::size_t count_live_peers(MonotonicTime current_time) const;
  std::size_t count_relayed_hosts() const { return relays_.size(); }
  /// Returns the number of installed slots that audits have found to be wrong.
  std::uint64_t get_repaired_slot_count() const { return repaired_slot_count_; }

 private:
  bool is_caught_up() const { return catch_up_source_ != CatchUpSource::None; }
  /// `message` is a BorderUpdate, or the GossipMessage of `peer_name`. `head` is the sender's
  /// revision, which bounds that of the snapshot and the entries.
  Status apply_log(std::string_view peer_name, const Revision& head, const auto& message,
                   MonotonicTime current_time);
  /// Takes over the state from a snapshot whose task has finished, if there is one.
  Status finish_loading();
  void publish_changes(const StateChanges& changes);
  /// Derives the condition from the inputs so far, and emits every output that is due.
  void reconcile(MonotonicTime current_time);
  void apply_host_observations(MonotonicTime current_time);
  /// Returns whether this border's disk counts toward a cold start. The hosts first have
  /// kColdStartDelay to show it a newer revision, which then also stops its peers.
  bool offers_disk(MonotonicTime current_time) const;
  /// Returns whether another machine is the member with this border's name.
  bool is_member_at_other_address() const;
  void update_catch_up(MonotonicTime current_time);
  void update_permit(MonotonicTime current_time);
  /// See ResetQueue. Call it after publish_view.
  void update_resets(MonotonicTime current_time);
  void update_witnesses(MonotonicTime current_time);
  void update_condition(MonotonicTime current_time);
  BorderCondition evaluate_condition(MonotonicTime current_time) const;
  link::HelloState evaluate_routing_state(MonotonicTime current_time) const;
  std::vector<Endpoint> list_forwarding_peers(MonotonicTime current_time) const;
  /// See GossipMessage.heard_border_count.
  std::uint32_t count_heard_borders(MonotonicTime current_time) const;
  std::vector<Endpoint> list_reassembly_borders(MonotonicTime current_time) const;
  void update_relays(MonotonicTime current_time);
  void publish_view(MonotonicTime current_time);
  void send_report(MonotonicTime current_time);
  proto::BorderLiveness collect_liveness(MonotonicTime current_time);

  BorderConfig config_;
  BorderOutputs& outputs_;
  MonotonicTime start_time_;
  /// The daemon opens its sockets between `start_time_` and this time.
  std::optional<MonotonicTime> first_input_time_;
  Replica replica_;
  TableInstaller installer_;
  SnapshotLoader loader_;
  BackgroundTask<std::string> requested_snapshot_;
  SharedState shared_state_;
  TokenClock token_clock_;
  Gossip gossip_;
  ControllerTracker controllers_;
  WitnessTracker witnesses_;
  Permit permit_;
  /// When the batch of ResetQueue that awaits a quorum read was started.
  std::optional<MonotonicTime> reset_batch_time_;
  MonotonicTime next_reset_batch_time_;

  /// The newest revision in any agent's probe.
  Revision agent_revision_;
  CatchUpSource catch_up_source_ = CatchUpSource::None;
  /// Forwarding also waits for the revisions in agents' probes, unless the witnesses show that they
  /// hold no completed fence. Reports do not: a cold start of the store may need them before it can
  /// supply those revisions.
  bool has_started_ = false;
  BorderCondition condition_ = BorderCondition::CatchingUp;
  link::HelloState routing_state_ = link::HelloState::Down;
  LagTracker lag_behind_agents_;
  ReachTracker reach_;
  RelayMap relays_;
  bool is_uplink_up_ = true;
  BorderCondition path_condition_ = BorderCondition::Healthy;
  std::uint64_t round_token_ = 0;
  MonotonicTime round_token_time_;
  /// The fields of the same names in the next report.
  std::uint64_t attested_round_token_ = 0;
  Revision witnessed_marker_;
  std::uint64_t report_sequence_ = 0;
  std::uint64_t repaired_slot_count_ = 0;
  MonotonicTime next_report_time_;
  MonotonicTime next_liveness_time_;
  MonotonicTime next_audit_time_;
};

}  // namespace blocknat::border
