#pragma once

#include <cstdint>
#include <filesystem>

#include "sim/standin/processes/layout.h"

namespace blocknat::sim {

struct RunContext {
  RunSettings settings;
  Plan plan;
  Layout layout;

  /// A VM that migrates stays in the worker of its first host.
  std::uint32_t get_vm_worker_index(std::uint32_t vm) const {
    return layout.vm_worker_by_host[plan.vms[vm].host];
  }

  /// Returns the file with which API clients find the run's cluster.
  std::filesystem::path get_client_context_path() const {
    return std::filesystem::path(settings.work_directory) / "context.yaml";
  }
};

/// Parses the scenario, and derives the plan and the layout.
Result<RunContext> make_run_context(RunSettings settings);

[[nodiscard]] Status write_run_settings(const RunSettings& settings,
                                        const std::filesystem::path& path);
Result<RunContext> read_run_context(const std::filesystem::path& settings_path);

/// Returns a hash of the settings on which all machines of a run must agree.
std::uint64_t compute_fingerprint(RunSettings settings);

}  // namespace blocknat::sim
