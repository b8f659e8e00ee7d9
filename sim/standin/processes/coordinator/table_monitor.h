#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <thread>

#include "sim/standin/processes/coordinator/node_reader.h"
#include "sim/standin/processes/run_context.h"
#include "sim/standin/report/lease_auditor.h"
#include "sim/standin/report/report.h"

namespace blocknat::sim {

/// The faults in force, as far as they affect what the nodes' tables should hold.
struct FaultState {
  /// Nodes that are killed, paused or cut off from the control plane.
  std::set<const launcher::NodeSpec*> unavailable_nodes;
  /// When the last group of overlapping faults ended; nullopt before and during a group.
  std::optional<MonotonicTime> recovery_start_time;
};

/// Reads the nodes' tables on its own thread. It finds the leader, times the borders' convergence
/// (P5) and audits the leases (P3).
class TableMonitor {
 public:
  TableMonitor(const RunContext& context, MonotonicTime start_time);

  void set_fault_state(FaultState fault_state);
  /// Returns the controller that last claimed leadership, unless it is unavailable.
  std::optional<std::uint32_t> find_leader();
  std::uint64_t get_lease_count() const { return lease_count_; }

  /// Starts the final audit of every table. Call it after the traffic and the faults have ended.
  void request_final_audit() { is_final_audit_requested_ = true; }
  bool is_finished() const { return is_finished_; }
  /// Requires is_finished().
  const TableObservations& get_observations() const { return observations_; }

 private:
  using Revision = decltype(NodeStatus::revision);

  /// The wait for every running border to reach a revision that was committed after `start_time`.
  struct Convergence {
    MonotonicTime start_time;
    std::optional<Revision> target_revision;
    NodeReader::Nodes lagging_borders;
  };

  void run_monitor(const std::stop_token& stop_token);
  NodeReader::Nodes list_available(const std::vector<launcher::NodeSpec>& nodes);
  Tick get_tick() const;
  void poll_controllers();
  void check_digest(const launcher::NodeSpec& node, const NodeStatus& status);
  void follow_fault_state();
  bool poll_convergence(Convergence& convergence);
  void measure_end_state();
  void read_refusal_counts();
  void run_final_audit(const std::stop_token& stop_token);
  std::vector<LeaseRow> read_leases(const NodeReader::Nodes& nodes, bool is_required);

  const RunContext& context_;
  const MonotonicTime start_time_;

  std::mutex mutex_;
  FaultState fault_state_;
  std::atomic<const launcher::NodeSpec*> leader_ = nullptr;
  std::atomic<std::uint64_t> lease_count_ = 0;
  std::atomic<bool> is_final_audit_requested_ = false;
  std::atomic<bool> is_finished_ = false;

  // Owned by the monitor's thread.
  NodeReader reader_;
  TableObservations observations_;
  LeaseAuditor auditor_{observations_.violations};
  /// From the latest poll; nullopt if a leader is expected but none answered.
  std::optional<Revision> committed_revision_;
  std::map<Revision, std::string> digest_by_revision_;
  std::optional<MonotonicTime> last_recovery_start_time_;
  std::optional<Convergence> convergence_;

  std::jthread thread_;
};

}  // namespace blocknat::sim
