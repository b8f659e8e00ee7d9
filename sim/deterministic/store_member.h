#pragma once

#include "sim/deterministic/raft_group.h"
#include "store/recovery_core.h"

namespace blocknat::deterministic {

class ControllerNode;

struct StoreDisk {
  std::uint64_t promised_epoch = 0;
  std::optional<MemberLog> log;
};

/// One controller's store member: the real RecoveryCore, acting on a RaftGroup instead of etcd.
class StoreMember final : store::RecoveryActions {
 public:
  StoreMember(World& world, ControllerNode& node, StoreDisk& disk);
  ~StoreMember() override { leave_group(); }

  /// Copies the group's log to this member, if it has a quorum.
  void catch_up();
  /// Like StoreService::force_cold_start with a log, but reports no outcome.
  void restore_log(store::RestoredLog log);
  const std::optional<MemberLog>& get_log() const { return disk_.log; }
  store::RecoveryCore& get_recovery() { return recovery_; }
  bool is_voting() const { return group_ != nullptr; }
  bool is_member_of(const RaftGroup& group) const { return group_ == &group; }

 private:
  void broadcast_status(const proto::RecoveryStatus& status) override;
  bool save_promise(std::uint64_t epoch) override;
  void stop_member() override;
  void start_seed(std::uint64_t epoch, bool is_forced) override;
  void extend_seed(std::vector<store::AppendRequest> appends) override;
  void replace_seed(std::shared_ptr<const store::RestoredLog> log) override;
  bool adopt_seed() override;
  void start_join(std::uint64_t epoch, const std::string& sponsor_name) override;

  /// Installs the restored log once a majority has promised its epoch, or abandons it.
  void continue_restore();
  void finish_stopping();
  /// Runs `step` after a random delay, unless stop_member is called first.
  void schedule_step(Action step);
  /// Returns the sponsor's group, or reports a failure and returns null if it has no quorum.
  RaftGroup* find_group_to_join(std::uint64_t epoch, const std::string& sponsor_name);
  void enter_group(RaftGroup& group);
  void leave_group();
  void write_log(const MemberLog& log, bool is_committed);
  void poll_member();
  void publish_status();

  World& world_;
  ControllerNode& node_;
  StoreDisk& disk_;
  store::RecoveryCore recovery_;
  RaftGroup* group_ = nullptr;
  MemberLog seed_log_;
  bool is_seed_forced_ = false;
  /// Set while a restore waits for the promises of `restore_epoch_`.
  std::optional<store::RestoredLog> restored_log_;
  std::uint64_t restore_epoch_ = 0;
  std::uint64_t stop_count_ = 0;
  store::LogHead local_head_;
  store::StoreStatus status_;
};

}  // namespace blocknat::deterministic
