// One controller's cost of the usage records of 10,000 hosts with 60 of 2,500 gateways each.

#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "base/random.h"
#include "tests/support/temporary_directory.h"
#include "usage/usage_store.h"

namespace blocknat::usage {
namespace {

constexpr int kHostCount = 10'000;
constexpr int kGatewayCount = 2500;
constexpr int kGatewaysPerHost = 60;

/// Returns each host's final period, with counts that grow with `round`.
std::vector<proto::UsagePeriod> make_periods(std::int64_t hour, std::uint64_t round,
                                             int host_count = kHostCount,
                                             int gateways_per_host = kGatewaysPerHost) {
  Random random(1);
  std::vector<proto::UsagePeriod> periods(host_count);
  for (int index = 0; index < host_count; ++index) {
    UsageByGateway usage;
    for (int gateway = 0; gateway < gateways_per_host; ++gateway) {
      const std::uint64_t number = (index * 997 + gateway * 41) % kGatewayCount;
      const std::uint64_t count = round * (1 + random() % 10'000);
      usage[{fmt::format("tenant-{}", number), fmt::format("gateway-{}", number)}] = {
          count, count * 5000, count * 50'000, count * 20, count * 40};
    }
    periods[index].set_host(fmt::format("host-{}", index));
    periods[index].set_hour(hour);
    periods[index].set_id(random() | 1);
    periods[index].set_is_final(true);
    *periods[index].mutable_gateways() = encode_usage(usage);
  }
  return periods;
}

/// An iteration is the work of 5 s: one report of every host, and a commit.
void merge_reports(benchmark::State& state) {
  const TemporaryDirectory directory;
  UsageStore store(directory.get_path() / "usage", 1);
  for (std::uint64_t round = 1; state.KeepRunning(); ++round) {
    state.PauseTiming();
    const std::vector<proto::UsagePeriod> periods = make_periods(1, round);
    state.ResumeTiming();
    for (const proto::UsagePeriod& period : periods) {
      store.merge_period(period);
    }
    state.counters["period_bytes"] = static_cast<double>(store.get_uncommitted_bytes());
    store.commit_changes();
  }
}
BENCHMARK(merge_reports)->Iterations(4)->Unit(benchmark::kMillisecond);

/// Reads one tenant's 30 days, and reports the disk space of a summarized hour.
void read_month(benchmark::State& state) {
  constexpr int kHourCount = 720;
  const TemporaryDirectory directory;
  UsageStore store(directory.get_path() / "usage", 1);
  std::vector<proto::UsagePeriod> periods = make_periods(1, 720, kHostCount, 1);
  for (int hour = 1; hour <= kHourCount; ++hour) {
    for (proto::UsagePeriod& period : periods) {
      period.set_hour(hour);
      store.merge_period(period);
    }
    store.summarize_periods(hour + 1, INT64_MAX);
    store.commit_changes();
  }
  while (state.KeepRunning()) {
    benchmark::DoNotOptimize(store.read_page({1, kHourCount + 1, "tenant-7", INT32_MAX, 10'000}));
  }
  state.counters["bytes_per_hour"] =
      static_cast<double>(std::filesystem::file_size(directory.get_path() / "usage")) / kHourCount;
}
BENCHMARK(read_month)->Iterations(4)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blocknat::usage
