#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "sim/standin/report/report.h"

namespace blocknat::sim {

/// Accumulates the CPU time, user plus system, the run-queue wait and the peak memory of processes.
class UsageMeter {
 public:
  /// Samples a running process. If `is_measured`, the CPU time since its previous sample, or since
  /// its start, is added to `kind`.
  void sample_process(const std::string& kind, pid_t process_id, bool is_measured);
  /// Like sample_process, for the kernel thread that receives a device's packets.
  void sample_receive_thread(const std::string& kind, pid_t thread_id, bool is_measured);
  /// Like sample_process, for the machine's steal time. One process per machine calls it.
  void sample_machine(bool is_measured);

  /// Moves the CPU time that a simulator process spent on guests' devices to the agents.
  void charge_guest_ports(double cpu_seconds);

  const UsageByKind& get_usage() const { return usage_; }

 private:
  struct RunQueueTime {
    double total_seconds = 0;
    double measured_seconds = 0;
  };

  /// Returns the CPU time since the previous call for `process_id`, or since its start.
  double take_cpu_seconds(pid_t process_id);

  UsageByKind usage_;
  std::map<pid_t, double> cpu_seconds_by_process_;
  std::map<pid_t, RunQueueTime> run_queue_time_by_process_;
  double steal_seconds_ = 0;
};

}  // namespace blocknat::sim
