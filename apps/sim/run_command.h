#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/standin/processes/run_context.h"

namespace blocknat::sim {

inline constexpr int kExitPassed = 0;
inline constexpr int kExitFailed = 1;
/// A bad file or option, or a cluster that could not start.
inline constexpr int kExitError = 2;

struct RunOptions {
  /// The fields that the command line sets directly.
  RunSettings settings;
  std::string report_path;
  std::string batch_interval = format_duration(settings.batch_interval_us * 1us);
  std::string interrupt_interval = format_duration(settings.interrupt_interval_us * 1us);
  std::string rack_network;
  std::string switch_interval = format_duration(settings.switch_interval_us * 1us);
  std::optional<bool> pins_cpus;
  std::vector<std::string> machines;
};

/// Runs this machine's part of a scenario, and returns kExitPassed or kExitFailed.
Result<int> run_scenario(const RunOptions& options);

}  // namespace blocknat::sim
