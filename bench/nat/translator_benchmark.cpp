#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>

#include "bench/nat/workload.h"

// With `valgrind --tool=callgrind --instr-atstart=no`, only the measured iterations are counted.
#if __has_include(<valgrind/callgrind.h>)
#include <valgrind/callgrind.h>
#else
#define CALLGRIND_START_INSTRUMENTATION
#define CALLGRIND_STOP_INSTRUMENTATION
#define RUNNING_ON_VALGRIND 0
#endif

namespace blocknat::nat {
namespace {

constexpr std::size_t kGroupSize = 128;

/// Reports the translators' time as that of the iteration, and per item as the counter `name`.
class IterationTimer {
 public:
  IterationTimer(benchmark::State& state, const char* name) : state_(state), name_(name) {
    CALLGRIND_START_INSTRUMENTATION;
  }
  ~IterationTimer() {
    CALLGRIND_STOP_INSTRUMENTATION;
    std::ranges::sort(item_times_ns_);
    state_.counters["median_ns"] = item_times_ns_[item_times_ns_.size() / 2];
    state_.counters[name_] = static_cast<double>(total_time_.count()) / item_count_;
  }

  void record_iteration(Duration time, std::size_t item_count) {
    state_.SetIterationTime(to_seconds(time));
    total_time_ += time;
    item_count_ += item_count;
    item_times_ns_.push_back(static_cast<double>(time.count()) / item_count);
  }

 private:
  benchmark::State& state_;
  const char* name_;
  Duration total_time_{};
  std::size_t item_count_ = 0;
  std::vector<double> item_times_ns_;
};

/// Returns `count`, or `callgrind_count` under Valgrind.
int get_iteration_count(int count, int callgrind_count) {
  return RUNNING_ON_VALGRIND != 0 ? callgrind_count : count;
}

/// Moves kGroupSize uniformly chosen connections to the front, and returns them.
std::span<Connection> sample_connections(std::vector<Connection>& connections, Random& random) {
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    std::swap(connections[index],
              connections[index + random.draw_below(connections.size() - index)]);
  }
  return std::span(connections).first(kGroupSize);
}

/// Data segments on uniformly chosen flows, which is the worst case for the caches.
void measure_established_packet(benchmark::State& state, bool are_tables_shared) {
  Workload workload({.are_tables_shared = are_tables_shared});
  std::vector<Connection> connections = workload.open_connections(state.range(0));
  // The last resize ends meanwhile.
  workload.advance_time(1s);
  state.counters["bytes_per_flow"] =
      static_cast<double>(workload.get_memory_usage()) / connections.size();
  workload.take_translator_time();
  Random random(2);
  IterationTimer timer(state, "ns_per_packet");
  while (state.KeepRunning()) {
    workload.send_segments(sample_connections(connections, random), {true, kTcpAck, 200});
    workload.send_segments(sample_connections(connections, random), {false, kTcpAck, 1000});
    timer.record_iteration(workload.take_translator_time(), 2 * kGroupSize);
  }
}
BENCHMARK_CAPTURE(measure_established_packet, shared, true)
    ->Name("shared_table_packet")
    ->Arg(40'000)
    ->UseManualTime()
    ->Iterations(get_iteration_count(10'000, 400));
BENCHMARK_CAPTURE(measure_established_packet, private, false)
    ->Name("established_packet")
    ->Arg(1000)
    ->Arg(40'000)
    ->Arg(1'000'000)
    ->UseManualTime()
    ->Iterations(get_iteration_count(10'000, 400));

/// SYNs on a host that replaces 2,560 of its flows each second, so that it also has 150,000 holds.
void measure_new_flow(benchmark::State& state, bool are_tables_shared) {
  Workload workload({.are_tables_shared = are_tables_shared});
  std::vector<Connection> connections = workload.open_connections(state.range(0));
  Random random(2);
  const auto replace_connections = [&] {
    const std::span<Connection> group = sample_connections(connections, random);
    workload.close_connections(group);
    workload.advance_time(50ms);
    std::ranges::copy(workload.draw_connections(kGroupSize), group.begin());
    workload.take_translator_time();
    workload.send_segments(group, {true, kTcpSyn});
    const Duration syn_time = workload.take_translator_time();
    workload.complete_handshakes(group);
    return syn_time;
  };
  for (int iteration = 0; iteration < 2000; ++iteration) {
    replace_connections();
  }
  IterationTimer timer(state, "ns_per_flow");
  while (state.KeepRunning()) {
    timer.record_iteration(replace_connections(), kGroupSize);
  }
}
BENCHMARK_CAPTURE(measure_new_flow, shared, true)
    ->Name("shared_table_flow")
    ->Arg(40'000)
    ->UseManualTime()
    ->Iterations(get_iteration_count(5000, 600));
BENCHMARK_CAPTURE(measure_new_flow, private, false)
    ->Name("new_flow")
    ->Arg(40'000)
    ->Arg(1'000'000)
    ->UseManualTime()
    ->Iterations(get_iteration_count(5000, 600));

/// Short connections for two reuse delays; the argument is the number of destinations. All of the
/// translator's table memory is attributed to the holds.
void measure_held_tuple(benchmark::State& state) {
  Workload workload({.destination_count = static_cast<std::uint32_t>(state.range(0))});
  IterationTimer timer(state, "ns_per_connection");
  while (state.KeepRunning()) {
    std::vector<Connection> connections = workload.open_connections(kGroupSize);
    workload.close_connections(connections);
    workload.advance_time(50ms);
    timer.record_iteration(workload.take_translator_time(), kGroupSize);
  }
  const auto hold_count =
      static_cast<double>(workload.sum_counter(&TranslatorCounters::held_tuple_count));
  state.counters["held_tuples"] = hold_count;
  state.counters["bytes_per_held_tuple"] = workload.get_memory_usage() / hold_count;
}
BENCHMARK(measure_held_tuple)
    ->Name("held_tuple")
    ->Arg(100)
    ->Arg(1000)
    ->Arg(10'000)
    ->Arg(1'000'000)
    ->UseManualTime()
    ->Iterations(2400);

/// Whole connections (8 packets, timers, holds and leases) at a region's 500 per host and second,
/// with log-normal lifetimes. The argument is the number of hosts that share the thread.
void measure_region_connection(benchmark::State& state) {
  constexpr std::size_t kStepsPerSecond = 500;
  const auto host_count = static_cast<std::uint32_t>(state.range(0));
  Workload workload({.host_count = host_count});
  Random random(2);
  std::lognormal_distribution<double> lifetime_steps(std::log(8.0 * kStepsPerSecond), 1.2);
  std::vector<std::vector<Connection>> closing_by_step(200 * kStepsPerSecond);
  std::size_t step = 0;
  const auto run_step = [&] {
    std::vector<Connection> connections = workload.open_connections(host_count);
    workload.send_segments(connections, {true, kTcpAck, 200});
    workload.send_segments(connections, {false, kTcpAck, 1000});
    for (const Connection& connection : connections) {
      const std::size_t closing_step = step + static_cast<std::size_t>(lifetime_steps(random));
      closing_by_step[std::min(closing_step, closing_by_step.size() - 1)].push_back(connection);
    }
    connections = std::move(closing_by_step[step++]);
    workload.close_connections(connections);
    workload.advance_time(Duration(1s) / kStepsPerSecond);
    return workload.take_translator_time();
  };
  while (step < 90 * kStepsPerSecond) {
    run_step();
  }
  IterationTimer timer(state, "ns_per_connection");
  while (state.KeepRunning()) {
    timer.record_iteration(run_step(), host_count);
  }
  state.counters["live_flows"] = workload.sum_counter(&TranslatorCounters::live_flow_count);
  state.counters["held_tuples"] = workload.sum_counter(&TranslatorCounters::held_tuple_count);
  state.counters["bytes"] = workload.get_memory_usage();
  constexpr int kColdStepCount = 4000;
  workload.set_cache_eviction(1 << 20);
  Duration cold_time{};
  for (int cold_step = 0; cold_step < kColdStepCount; ++cold_step) {
    cold_time += run_step();
  }
  state.counters["cold_ns_per_connection"] =
      static_cast<double>(cold_time.count()) / kColdStepCount / host_count;
}
BENCHMARK(measure_region_connection)
    ->Name("region_connection")
    ->Arg(256)
    ->UseManualTime()
    ->Iterations(10'000);

/// Like region_connection, on fewer hosts and in full batches. It reports each Phase, and the bytes
/// per record, live or held.
void measure_connection_phases(benchmark::State& state) {
  const auto host_count = static_cast<std::uint32_t>(state.range(0));
  const double steps_per_second = 500.0 * host_count / kGroupSize;
  Workload workload({.host_count = host_count});
  Random random(2);
  std::lognormal_distribution<double> lifetime_steps(std::log(8.0 * steps_per_second), 1.2);
  std::vector<std::vector<Connection>> closing_by_step(20'000 + 200 * steps_per_second);
  std::size_t step = 0;
  const auto run_step = [&] {
    std::vector<Connection> connections = workload.open_connections(kGroupSize);
    for (const Connection& connection : connections) {
      const std::size_t closing_step = step + static_cast<std::size_t>(lifetime_steps(random));
      closing_by_step[std::min(closing_step, closing_by_step.size() - 1)].push_back(connection);
    }
    connections = std::move(closing_by_step[step++]);
    // The data is sent before the close, so that two of the 8 packets find a cold record.
    workload.send_segments(connections, {true, kTcpAck, 200});
    workload.send_segments(connections, {false, kTcpAck, 1000});
    workload.close_connections(connections);
    workload.advance_time(std::chrono::duration_cast<Duration>(1s / steps_per_second));
    return workload.take_translator_time();
  };
  while (step < 90 * steps_per_second) {
    run_step();
  }
  workload.take_phase_times();
  IterationTimer timer(state, "ns_per_connection");
  while (state.KeepRunning()) {
    timer.record_iteration(run_step(), kGroupSize);
  }
  const PhaseTimes times = workload.take_phase_times();
  const double connection_count = static_cast<double>(state.iterations()) * kGroupSize;
  for (const auto& [name, phase] :
       {std::pair("syn_ns", Phase::Syn), std::pair("other_ns", Phase::OtherSegment),
        std::pair("timer_ns", Phase::Timer)}) {
    state.counters[name] = times[static_cast<std::size_t>(phase)].count() / connection_count;
  }
  state.counters["bytes_per_record"] =
      static_cast<double>(workload.get_memory_usage()) /
      (workload.sum_counter(&TranslatorCounters::live_flow_count) +
       workload.sum_counter(&TranslatorCounters::held_tuple_count));
}
BENCHMARK(measure_connection_phases)
    ->Name("connection_phases")
    ->Arg(16)
    ->Arg(150)
    ->UseManualTime()
    ->Iterations(get_iteration_count(8800, 938));

}  // namespace
}  // namespace blocknat::nat
