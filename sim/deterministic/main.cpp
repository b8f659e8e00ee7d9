#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "sim/deterministic/simulation.h"

namespace {

using blocknat::deterministic::RunResult;

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  blocknat::deterministic::RunOptions run;
};

thread_local std::uint64_t current_seed = 0;

/// Names the seed when a core's own invariant check aborts the process.
void print_aborted_seed(int /*signal_number*/) {
  fmt::print("seed {}: aborted\n", current_seed);
  std::fflush(stdout);
}

/// Returns the number of seeds that failed.
std::uint64_t run_seeds(const Options& options) {
  std::atomic<std::uint64_t> next_seed = options.first_seed;
  std::mutex mutex;
  RunResult total;
  std::uint64_t failure_count = 0;
  const auto run_worker = [&] {
    while ((current_seed = next_seed++) < options.first_seed + options.seed_count) {
      const RunResult result = blocknat::deterministic::run_simulation(current_seed, options.run);
      const std::scoped_lock lock(mutex);
      total.fingerprint ^= result.fingerprint;
      for (const auto& [name, count] : result.event_counts) {
        total.event_counts[name] += count;
      }
      if (!result.violation.empty()) {
        ++failure_count;
        fmt::print("seed {}: {}\n", current_seed, result.violation);
        std::fflush(stdout);
      }
    }
  };
  std::vector<std::jthread> workers(options.job_count);
  for (std::jthread& worker : workers) {
    worker = std::jthread(run_worker);
  }
  workers.clear();
  for (const auto& [name, count] : total.event_counts) {
    fmt::print("{}: {}\n", name, count);
  }
  fmt::print("fingerprint: {:016x}\n{} passed, {} failed\n", total.fingerprint,
             options.seed_count - failure_count, failure_count);
  return failure_count;
}

}  // namespace

int main(int argument_count, char** arguments) try {
  Options options;
  CLI::App app("Runs the controller, border and agent cores in virtual time under seeded faults.");
  app.add_option("--seed", options.first_seed, "First seed")->capture_default_str();
  app.add_option("--count", options.seed_count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "Number of threads")->check(CLI::Range(1, 1024));
  app.add_flag("--trace", options.run.prints_trace, "Print faults, log messages and lease changes");
  app.add_flag("--min-stream-reuse-delay", options.run.has_min_stream_reuse_delay,
               "Let long holds expire after 1 s");
  app.add_flag("--migrations", options.run.has_migrations,
               "Migrate VMs during the faults and after them");
  app.add_flag("--mappings", options.run.has_mappings, "Use endpoint-independent mapping");
  app.add_flag("--source-rules", options.run.has_source_rules,
               "Give the gateways source rules, which change during the faults");
  CLI11_PARSE(app, argument_count, arguments);
  std::signal(SIGABRT, print_aborted_seed);
  return run_seeds(options) == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
