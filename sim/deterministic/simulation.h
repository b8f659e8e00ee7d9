#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace blocknat::deterministic {

struct RunOptions {
  /// Does not change the run.
  bool prints_trace = false;
  /// VMs have a `guest_id`, and migrate during the faults and after them.
  bool has_migrations = false;
  /// The gateways have two addresses each, and source rules that change during the faults.
  bool has_source_rules = false;
  /// Long holds otherwise mask defects of holds and probations.
  bool has_min_stream_reuse_delay = false;
  /// The gateways have `mapping: endpoint_independent`.
  bool has_mappings = false;
};

struct RunResult {
  /// Empty if every invariant held and the cluster recovered.
  std::string violation;
  /// A hash of the time of every step. Two runs of one seed have the same value.
  std::uint64_t fingerprint = 0;
  /// How often the situations that the run is meant to reach occurred. The keys are literals.
  std::map<std::string_view, std::uint64_t> event_counts;
};

/// Runs the real cores of a small region in virtual time: start-up, traffic with faults, and
/// recovery.
RunResult run_simulation(std::uint64_t seed, const RunOptions& options);

}  // namespace blocknat::deterministic
