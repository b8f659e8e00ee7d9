#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "controller/interface/vm_distribution.h"
#include "protocol/control.pb.h"
#include "state/cluster_state.h"

namespace blocknat::controller {

struct HostStatus {
  /// Time since any controller heard the host's current incarnation. Empty if none has.
  std::optional<Duration> report_age;
  /// Time since a border reported the host. Empty if none has.
  std::optional<Duration> border_report_age;
  bool is_connected = false;
  /// The agent has applied the host's current configuration and leases. `applied_revision` may
  /// still be older, because only heartbeats advance it while the host's state is unchanged.
  bool has_current_state = false;
  /// The agent has applied the host's current VMs, gateways and borders.
  bool has_current_config = false;
  /// See AgentReport.is_opening_interfaces.
  bool is_opening_interfaces = false;
  Revision applied_revision;
  /// The last AgentReport.statistics.
  std::string statistics;
  /// Empty if the agent has not been heard.
  std::string release;

  bool is_in_sync() const { return is_connected && has_current_state; }
};

/// The last report of one border.
struct BorderStatus {
  std::string name;
  std::string release;
  Duration report_age{};
  bool is_connected = false;
  bool is_member = false;
  bool is_caught_up = false;
  bool is_drained = false;
  Revision applied_revision;
  Revision durable_revision;
  std::uint64_t lease_digest = 0;
  std::uint64_t promised_epoch = 0;
  /// The age of the first committed entry that the border has not applied, or zero.
  Duration lag{};
  /// The last BorderReport.health.
  std::string health;
};

/// Block counts of one gateway, over its addresses that are neither draining nor withdrawn.
struct PoolStatus {
  std::uint32_t total_blocks = 0;
  std::uint32_t free_blocks = 0;
  std::uint32_t leased_blocks = 0;
  /// Fencing or quarantined.
  std::uint32_t revoked_blocks = 0;
  /// The sum of the floors.
  std::uint32_t floor_blocks = 0;
  /// The part of `floor_blocks` that is not leased or revoked.
  std::uint32_t reserved_blocks = 0;
  /// The blocks that denied VMs are assumed to need beyond those that they have.
  std::uint64_t claimed_blocks = 0;
  /// The floor in force, from the declared addresses.
  std::uint32_t floor_ports_per_vm = 0;
  std::uint32_t host_count = 0;
  /// The blocks do not suffice for one slice per VM.
  bool is_oversubscribed = false;
};

/// A condition that needs an operator. `name` is one of kAlertNames.
struct Alert {
  std::string name;
  std::string message;
};

inline constexpr const char* kAlertNames[] = {"NoLeader",         "StoreUnavailable",
                                              "WatermarkStalled", "HistoryLost",
                                              "FenceBlocked",     "RevocationSuspended"};

struct ControllerStatus {
  std::string name;
  bool is_reachable = false;
  Revision committed_revision;
  Revision durable_revision;
  Revision revealed_revision;
  /// Both are empty if the controller has not been heard.
  std::string release;
  std::string zone;
};

/// A feature that the log has not enabled: see state/features.h.
struct PendingFeature {
  std::string name;
  /// The role and name of a node that has not reported support for it.
  std::optional<std::string> unsupporting_node;
};

struct ClusterStatus {
  std::string name;
  /// Empty if this controller hears no leader.
  std::string leader;
  /// The state is loaded and the watermark is established. Before that, get_state() is stale.
  bool is_ready = false;
  Revision committed_revision;
  Revision revealed_revision;
  std::vector<ControllerStatus> controllers;
  std::vector<Alert> alerts;
  std::vector<PendingFeature> pending_features;
};

struct CommandSuccess {
  proto::ResourceChangeSet changes;
  Revision revision;
};
using CommandOutcome = tl::expected<CommandSuccess, proto::ApplyError>;
using CommandCallback = std::function<void(CommandOutcome)>;
/// Returns whether the client of a command has stopped waiting. Empty if it cannot.
using AbandonmentCheck = std::function<bool()>;
using ReadCallback = std::function<void(bool is_current)>;
/// Receives a host's HostStatus.statistics just before `next` replaces it.
using StatisticsObserver =
    std::function<void(HostId host_id, const std::string& previous, const std::string& next)>;
using QueryCallback = std::function<void(Result<std::string>)>;

/// Follows the revealed state. After a restart, entries since the last checkpoint are repeated.
class StateObserver {
 public:
  virtual ~StateObserver() = default;

  /// Precedes handle_state_reloaded.
  virtual void compare_states(const ClusterState& /*previous*/, const ClusterState& /*state*/) {}
  /// The state was replaced by a checkpoint, so entries may have been skipped.
  virtual void handle_state_reloaded(const ClusterState& state) = 0;
  /// `state` includes `entry`.
  virtual void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                                     const ClusterState& state) = 0;
};

/// What the API needs from a controller, leader or not. Each callback runs exactly once, within
/// 10 s, and never inside the call that took it.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  /// Returns the state at the watermark (S2).
  virtual const ClusterState& get_state() const = 0;
  virtual ClusterStatus get_cluster_status() const = 0;
  virtual HostStatus get_host_status(HostId host_id) = 0;
  virtual HostMoveSupport get_move_support(HostId host_id) const = 0;
  /// Returns the borders that have reported to this controller, sorted by name.
  virtual std::vector<BorderStatus> get_border_statuses() const = 0;
  /// Returns whether the fault is the border's if it is not connected: this controller has been
  /// running, it hears a majority of the controllers, and none of them hears the border.
  virtual bool is_border_silence_confirmed(const std::string& name) const = 0;
  virtual PoolStatus get_pool_status(GatewayId gateway_id) = 0;
  /// The same for the addresses of one source rule, which get_pool_status does not count.
  virtual PoolStatus get_rule_pool_status(GatewayId gateway_id, Ipv4Address rule_address) = 0;
  virtual VmDistribution get_vm_distribution(GatewayId gateway_id) = 0;

  /// If `is_current`, get_state() includes every change that any controller had confirmed before
  /// this call. Takes at most 1 s.
  virtual void await_current_state(ReadCallback callback) = 0;
  /// On success, get_state() includes the changes when `callback` runs. The request never takes
  /// effect after one that is submitted, on any controller, once `callback` has run or
  /// `is_abandoned` holds.
  virtual void submit_apply(proto::ApplyRequest request, CommandCallback callback,
                            AbandonmentCheck is_abandoned) = 0;
  /// States that `borders` are powered off now (S8). It applies to the fence or the removal that
  /// is waiting for them, and fails if there is none or if one of them is still heard. An empty
  /// list stands for every border that is not a member, and ends a MembershipVerification (S4).
  virtual void confirm_borders_down(std::vector<std::string> borders, CommandCallback callback,
                                    AbandonmentCheck is_abandoned) = 0;
  /// States that every machine of `zone` is powered off now (S8), which fences the leases of its
  /// hosts. Fails with CONFLICT if one of them is heard. Until the fences are complete, it fails
  /// with UNAVAILABLE, and must be repeated for as long as the statement holds.
  virtual void confirm_zone_down(std::string zone, CommandCallback callback,
                                 AbandonmentCheck is_abandoned) = 0;
  /// Must precede each restore, whose `backup` it turns into the state to install, and each forced
  /// cold start, for which `backup` is null. `is_current` comes from await_current_state. Returns
  /// whether the whole replaced history is known (S4).
  virtual bool prepare_override(bool is_current, ClusterState* backup) = 0;
  /// Must follow if the store then fails.
  virtual void cancel_override() = 0;
  /// Sends AgentQuery.request to a host through whichever controller serves it.
  virtual void query_agent(HostId host_id, std::string request, QueryCallback callback) = 0;

  /// `observer` must outlive the controller.
  virtual void add_state_observer(StateObserver& observer) = 0;
  virtual void set_statistics_observer(StatisticsObserver observer) = 0;
};

}  // namespace blocknat::controller
