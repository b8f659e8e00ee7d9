#pragma once

#include <optional>

#include "agent/control/usage_ledger.h"
#include "agent/host_agent.h"
#include "agent_runtime/agent_memory.h"
#include "agent_runtime/host_file.h"

namespace blocknat::agent {

/// Erases `memory`, after it has written the usage up to the last packet to disk.
void erase_memory_keeping_usage(AgentMemory& memory, const std::filesystem::path& data_directory,
                                const std::string& host_name);

/// Samples one host's counters into a UsageLedger. It keeps the ledger in the agent's memory for a
/// restart, and on disk for a reboot.
class UsageRecorder {
 public:
  /// A power loss costs this much traffic, plus the time of one write.
  static constexpr Duration kSampleInterval = 5s;

  /// Create it before `host` is resumed. With null `memory`, the ledger ends with the process.
  UsageRecorder(EventLoop& loop, HostAgent& host, AgentMemory* memory,
                const std::filesystem::path& data_directory);
  ~UsageRecorder();

  /// Call it when the host's view has a new configuration, before that takes effect.
  void handle_config_change();
  /// Returns the content of AgentReport.usage, which is empty unless a report is due.
  std::string take_report();
  void handle_receipt(const std::string& encoded_receipt);
  /// Takes the last sample before the process exits.
  void stop_recording(bool can_kernel_forward);

 private:
  void record_sample();
  void save_to_memory();
  void save_to_disk();
  void handle_timeout();

  HostAgent& host_;
  /// Null without memory.
  CheckpointStore* checkpoints_;
  std::optional<HostFile> file_;
  std::optional<UsageLedger> ledger_;
  bool is_report_due_ = true;
  /// The first one is random, so that the hosts of a process do not all sample at once.
  Duration sample_interval_;
  Timer timer_;
};

}  // namespace blocknat::agent
