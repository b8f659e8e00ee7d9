#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/condition_timer.h"
#include "base/random.h"
#include "base/time.h"
#include "protocol/store.pb.h"
#include "store/cold_start.h"
#include "store/recovery_peers.h"

namespace blocknat::store {

/// The effects of a RecoveryCore. No method may call back into the core before it returns.
class RecoveryActions {
 public:
  virtual ~RecoveryActions() = default;

  /// Sends `status` to every other controller. Delivery may fail.
  virtual void broadcast_status(const proto::RecoveryStatus& status) = 0;
  /// Makes `epoch` the durable promised epoch. Returns false if it could not.
  virtual bool save_promise(std::uint64_t epoch) = 0;
  /// Cancels any seed or join and ends the member. Completes with handle_member_stopped.
  virtual void stop_member() = 0;
  /// Starts a one-member cluster of `epoch` on a copy of the log, entries past the commit index
  /// included. Completes with handle_seed_ready or handle_member_failure.
  virtual void start_seed(std::uint64_t epoch, bool is_forced) = 0;
  /// Adds entries to the seed's copy. Completes like start_seed.
  virtual void extend_seed(std::vector<AppendRequest> appends) = 0;
  /// Replaces the entries and the checkpoint of the seed's copy. Completes like start_seed.
  virtual void replace_seed(std::shared_ptr<const RestoredLog> log) = 0;
  /// Durably makes the seed's copy this controller's log. Returns false if it could not.
  virtual bool adopt_seed() = 0;
  /// Joins `epoch` as a learner with empty data, through the member of `sponsor_name`. The new data
  /// replaces the log once it has caught up. Completes with handle_member_promoted or
  /// handle_member_failure.
  virtual void start_join(std::uint64_t epoch, const std::string& sponsor_name) = 0;
};

struct RecoveryConfig {
  std::string name;
  /// All declared controllers, this one included.
  std::vector<std::string> controller_names;
  std::uint64_t random_seed = 0;
  /// From the disk; see proto::StoreDiskState.
  std::uint64_t promised_epoch = 0;
};

/// Decides when this controller's store member stops, rejoins or seeds a cold start (S3). A member
/// never resumes from its own disk. models/store_recovery.pml checks the rules.
class RecoveryCore {
 public:
  /// The caller begins with handle_member_stopped.
  RecoveryCore(RecoveryConfig config, RecoveryActions& actions);

  void handle_peer_status(const std::string& peer_name, const proto::RecoveryStatus& status,
                          MonotonicTime current_time);
  /// Forgets a peer whose process has ended, without waiting for its timeout.
  void handle_peer_disconnected(const std::string& peer_name, MonotonicTime current_time);
  /// Replaces the reports of the borders that are reachable now.
  void handle_recovery_reports(std::vector<BorderRecoveryReport> recovery_reports,
                               MonotonicTime current_time);
  /// `position` is empty for an empty or unreadable disk.
  void handle_member_stopped(std::optional<LogPosition> position, MonotonicTime current_time);
  void handle_seed_ready(SeedContents contents, MonotonicTime current_time);
  void handle_member_promoted(MonotonicTime current_time);
  void handle_member_health(bool has_quorum, MonotonicTime current_time);
  /// The member exited, or a seed or join failed.
  void handle_member_failure(MonotonicTime current_time);
  /// Overrides S3 for an operator: every reachable member stops, and the freshest log continues in
  /// a forced epoch. Calls stop_member, unless the promise cannot be saved, and then returns false.
  /// The new epoch exceeds `restored_epoch`, that of a log which is to replace the local one.
  bool request_override(std::int64_t current_unix_ms, MonotonicTime current_time,
                        std::uint64_t restored_epoch = 0);
  /// Withdraws the request, which also ends once an epoch has a quorum, or after a timeout.
  void cancel_override() { requests_override_ = false; }
  void handle_timeout(MonotonicTime current_time);

  MonotonicTime get_next_deadline() const { return peers_.get_next_broadcast_time(); }
  proto::RecoveryStatus::Phase get_phase() const { return phase_; }
  /// The only epoch in which this controller may use the store.
  std::uint64_t get_promised_epoch() const { return config_.promised_epoch; }
  /// Controllers whose members have a quorum in the promised epoch, this one first.
  std::vector<std::string> get_serving_controllers() const;
  /// Whether a majority of the declared controllers has become voters in the promised epoch.
  bool is_established() const { return is_established_; }
  bool reaches_majority() const { return count_reachable_controllers() >= get_majority(); }
  /// Whether a majority of the controllers reports the promised epoch.
  bool has_majority_promise() const;
  /// Whether every reachable controller has stopped its member, and none has a log to offer. With
  /// `ignores_stopping`, a controller that has yet to read its disk counts as one without a log.
  bool lacks_logs(bool ignores_stopping) const;
  bool requests_override() const { return requests_override_; }
  bool is_peer_joining(const std::string& peer_name) const;
  /// The arguments describe the running member, and are ignored unless it is a voter.
  StoreStatus get_store_status(const LogHead& member_head, bool is_member_leader) const;

 private:
  void reconcile(MonotonicTime current_time);
  void reconcile_stopped(MonotonicTime current_time);
  void reconcile_seeding(MonotonicTime current_time);
  void reconcile_voting(MonotonicTime current_time);
  /// Returns whether the seed must wait for entries that only the borders have.
  bool recover_border_entries(MonotonicTime current_time);
  /// Discards what was decided for the seed's previous contents.
  void discard_seed_contents();
  void follow_newest_promise(MonotonicTime current_time);
  void propose_cold_start(MonotonicTime current_time);
  /// Changes the promised epoch only if it could be saved.
  bool promise_epoch(std::uint64_t epoch, MonotonicTime current_time);
  void enter_phase(proto::RecoveryStatus::Phase phase);
  void begin_voting(MonotonicTime current_time);
  void update_withdrawal(MonotonicTime current_time);
  void begin_stopping();
  void stop_member();
  /// Whether `condition` has held in every call of this phase for the last `duration`.
  bool has_persisted(bool condition, Duration duration, MonotonicTime current_time);

  const std::string* find_sponsor() const;
  Status check_proposal(MonotonicTime current_time) const;
  proto::RecoveryStatus build_status(MonotonicTime current_time) const;
  /// Returns the status of the peer that seeds the promised epoch, if this member is stopped.
  const proto::RecoveryStatus* find_seed() const;
  std::uint64_t get_round_token() const;
  std::size_t count_voters() const;
  std::size_t count_logs() const;
  /// Whether this controller lets the peer with `status` seed if its log is the freshest.
  bool may_defer_to(const proto::RecoveryStatus& status) const;
  bool is_override_requested() const;
  bool admits_all() const;
  Duration get_quorum_loss_timeout() const;
  std::size_t get_majority() const { return config_.controller_names.size() / 2 + 1; }
  std::size_t count_reachable_controllers() const {
    return peers_.get_reachable_peers().size() + 1;
  }

  RecoveryConfig config_;
  RecoveryActions& actions_;
  Random random_;
  std::uint64_t boot_id_;
  RecoveryPeers peers_;

  proto::RecoveryStatus::Phase phase_ = proto::RecoveryStatus::STOPPING;
  std::optional<LogPosition> log_position_;
  bool has_quorum_ = false;
  bool is_established_ = false;
  /// While set, the promised epoch may not be durable. The controller then uses the other members,
  /// and counts as down in a cold start. It tries to save the promise again at this time.
  std::optional<MonotonicTime> save_retry_time_;
  /// Not durable: a controller that returns much later must not repeat the override.
  bool requests_override_ = false;
  MonotonicTime override_deadline_;
  bool is_forced_ = false;
  std::optional<SeedContents> seed_contents_;
  /// Runs while the borders are asked for the entries after `seed_contents_`.
  ConditionTimer entry_request_timer_;
  bool requests_entries_ = false;
  std::uint64_t snapshot_boot_id_ = 0;
  ColdStartRounds rounds_;
  /// The peers that promised the epoch which this controller proposed.
  std::vector<std::uint64_t> participant_boot_ids_;
  /// The peers whose join has failed since this controller adopted its seed, and when it did.
  std::set<std::string> failed_joiner_names_;
  MonotonicTime voting_start_time_;
  /// Set while this controller offers no log, because its peers could not join its seed.
  std::optional<MonotonicTime> withdrawal_time_;
  std::size_t failure_count_ = 0;
  /// How many of this controller's seeds a later promise has ended since it last voted.
  std::size_t superseded_seed_count_ = 0;
  MonotonicTime next_proposal_time_;

  std::vector<BorderRecoveryReport> recovery_reports_;

  /// Times the condition that ends the current phase.
  ConditionTimer wait_timer_;
  /// Runs while this controller offers its log, and hears fewer than a majority of logs.
  ConditionTimer minority_timer_;
  MonotonicTime retry_time_;
  std::string wait_reason_;
};

}  // namespace blocknat::store
