#pragma once

#include <optional>

#include "agent/host_agent.h"
#include "agent/usage_ledger.h"
#include "agent_runtime/checkpoint_store.h"
#include "agent_runtime/host_file.h"

namespace blocknat::agent {

/// Samples one host's counters into a UsageLedger. It keeps the ledger in the agent's memory for a
/// restart, and on disk for a reboot.
class UsageRecorder {
 public:
  /// A power loss costs this much traffic, plus the time of one write.
  static constexpr Duration kSampleInterval = 5s;

  /// Create it before `host` is resumed. With null `regions`, the ledger ends with the process.
  UsageRecorder(EventLoop& loop, HostAgent& host, RegionStore* regions,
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
  std::vector<VmTraffic> list_traffic() const;
  void record_sample();
  void save_to_memory();
  void save_to_disk();
  void handle_timeout();

  HostAgent& host_;
  std::optional<CheckpointStore> memory_;
  std::optional<HostFile> file_;
  std::optional<UsageLedger> ledger_;
  bool is_report_due_ = true;
  Timer timer_;
};

}  // namespace blocknat::agent
