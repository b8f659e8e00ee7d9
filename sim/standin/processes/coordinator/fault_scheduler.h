#pragma once

#include <future>
#include <string>
#include <vector>

#include "api/client/api_client.h"
#include "sim/standin/processes/coordinator/participant_group.h"
#include "sim/standin/processes/coordinator/table_monitor.h"

namespace blocknat::sim {

/// Starts and ends the plan's faults on time: node faults through the supervisors, and changes of
/// declared resources through the API.
class FaultScheduler {
 public:
  FaultScheduler(const RunContext& context, ParticipantGroup& participants, TableMonitor& monitor,
                 api::ApiClient& api_client);

  /// Takes the steps that are due at `run_time`, without blocking. A fault that needs a leader is
  /// retried until the end of the run.
  void advance_time(Duration run_time);

  /// Returns true while an API request is in flight or a temporary fault is active.
  bool is_busy() const;

  /// Returns a sentence for each fault that has not taken place.
  std::vector<std::string> list_missed_faults() const;
  /// Returns the longest time from the start of a migration until its `apply --wait` returned.
  Duration get_max_migration() const { return max_migration_; }

 private:
  enum class Phase : std::uint8_t { Waiting, Active, Ended };

  struct Entry {
    Phase phase = Phase::Waiting;
    std::vector<const launcher::NodeSpec*> nodes;
    Tick end_tick = kNever;
    std::shared_future<Status> announcement;
    std::optional<MonotonicTime> migration_start_time;
    std::string error = "no controller was the leader";
  };

  bool advance_node_fault(std::uint32_t index, Tick tick);
  bool advance_announcement(std::uint32_t index);
  bool advance_resource_fault(std::uint32_t index, Tick tick);
  Result<boost::json::value> send_request(std::uint32_t index);
  void publish_fault_state();

  const RunContext& context_;
  ParticipantGroup& participants_;
  TableMonitor& monitor_;
  api::ApiClient& api_client_;
  std::vector<Entry> entries_;
  std::future<Result<boost::json::value>> request_;
  Duration max_migration_{};
};

}  // namespace blocknat::sim
