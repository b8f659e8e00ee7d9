#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "controller/controller_core.h"
#include "state/host_view.h"
#include "state/log_follower.h"

namespace blocknat::controller {

inline constexpr Ipv4Address kShopAddress(203, 0, 113, 1);
inline constexpr Ipv4Address kBankAddress(203, 0, 113, 2);
inline constexpr Duration kHostTimeout = 10s;
inline constexpr Duration kReuseDelay = 3s;
/// The UDP timeout plus kReuseDelay. A block with a holder stays quarantined only for the latter.
inline constexpr Duration kQuarantine = 8s;

/// The log that all controllers of a TestRegion share.
struct TestLog {
  std::uint64_t epoch = 1;
  std::uint64_t forced_epoch = 0;
  std::vector<store::AppendRequest> entries;
  std::optional<store::Checkpoint> checkpoint;
  /// The next appends that commit and yet report an unknown outcome.
  int unknown_outcome_count = 0;
  /// False while an epoch lacks a majority of voters.
  bool accepts_appends = true;

  store::LogHead get_head() const {
    return entries.empty() ? store::LogHead{} : entries.back().new_head;
  }
};

/// An agent reduced to its side of the control protocol.
struct TestAgent {
  std::string name;
  SessionId session_id = 0;
  std::size_t controller_index = 0;
  bool is_connected = true;
  bool receives_updates = true;
  HostView view;
  proto::AgentReport report;
  proto::AgentUpdate last_update;
  int full_update_count = 0;

  /// The demand is for the host's first VM.
  void request_blocks(std::uint32_t gateway_id, std::uint32_t block_count);
  void release_all_leases();
  std::size_t count_probations() const;
  std::size_t get_lease_count() const { return view.get_leases().size(); }
};

/// A border reduced to its side of the control protocol.
struct TestBorder {
  std::string name;
  bool is_connected = true;
  bool receives_updates = true;
  bool syncs_disk = true;
  bool answers_second_round = true;
  bool reaches_witnesses = true;
  /// Replaces the applied revision in its reports.
  std::optional<Revision> reported_revision;
  /// The controllers that exchange no message with this border.
  std::set<std::string> unreachable_controllers;
  LogFollower follower;
  proto::BorderReport report;
  int snapshot_count = 0;
  bool was_durability_requested = false;
};

/// Three real ControllerCores in virtual time, with three borders and four hosts. host-0 and host-1
/// have a VM of gateway 1 (shop), and host-2 and host-3 one of gateway 2 (bank).
class TestRegion {
 public:
  class Node;

  /// With `is_old_release`, the log starts without features, and every node reports none until
  /// its name is removed from `old_nodes`.
  explicit TestRegion(bool is_old_release = false, std::size_t border_count = 3);
  ~TestRegion();

  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  CommandOutcome apply_request(const proto::ApplyRequest& request,
                               std::size_t controller_index = 0);
  CommandOutcome confirm_down(const std::vector<std::string>& names);
  CommandOutcome confirm_zone_down(const std::string& zone);
  /// Restores `backup` through one controller. Returns whether it knows the replaced history.
  bool restore_backup(ClusterState backup, std::size_t controller_index = 0);
  /// Requests blocks for a host from its gateway, and returns whether it gets them within
  /// `timeout`.
  bool lease_blocks(std::size_t host_index, std::uint32_t block_count, Duration timeout = 1s);

  void start_controller(std::size_t index);
  void kill_controller(std::size_t index);
  void set_controller_paused(std::size_t index, bool is_paused);
  /// Replaces the agent with a new process.
  void restart_agent(std::size_t index, bool proves_predecessor_dead);
  void restart_border_empty(std::size_t index);

  ControllerCore& get_controller(std::size_t index);
  std::size_t get_leader_index();
  ControllerCore& get_leader() { return get_controller(get_leader_index()); }
  const LeaseMap& get_leases() { return get_leader().get_state().get_leases(); }
  MonotonicTime get_time() const { return current_time_; }
  bool has_alert(const std::string& name);

  proto::ApplyRequest manifest;
  TestLog log;
  /// The nodes that report only `old_node_features`.
  std::set<std::string> old_nodes;
  std::uint64_t old_node_features = 0;
  /// The nodes that report no version, as release 0.1.0 does.
  std::set<std::string> unsupported_nodes;
  std::vector<TestAgent> agents;
  std::vector<TestBorder> borders;
  /// The hosts that every border reports as heard.
  std::vector<std::uint32_t> border_heard_hosts;
  /// The hosts whose kernel programs return the borders' echoes.
  std::set<std::uint32_t> forwarding_hosts;
  /// The controllers whose messages to their peers stay in flight while they are in this set.
  std::set<std::string> delayed_senders;
  /// The controllers' WallTime, with `unix_ms` relative to the right time.
  WallTime wall_clock_error;
  /// The controllers whose incoming peer messages are lost.
  std::set<std::string> disconnected_receivers;
  /// The controllers whose store reads fail, and whose local head stays as it is.
  std::set<std::string> storeless_controllers;
  /// These two apply to the controllers that start from now on.
  std::size_t max_entries_per_checkpoint = 16;
  TaskRunner* task_runner = &TaskRunner::get_inline_runner();
  bool fence_command_succeeds = false;
  std::vector<std::string> fenced_borders;

 private:
  void run_step();
  void send_agent_report(TestAgent& agent);
  void send_border_report(std::size_t index);
  void deliver_agent_update(SessionId session_id, const proto::AgentUpdate& update);
  void deliver_border_update(TestBorder& border, const proto::BorderUpdate& update);
  CommandOutcome run_command(const std::function<void(CommandCallback)>& submit);

  MonotonicTime current_time_{1h};
  std::uint64_t last_id_ = 100;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace blocknat::controller
