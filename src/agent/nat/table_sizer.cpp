#include "agent/nat/table_sizer.h"

#include <algorithm>

#include "agent/flow/shared_memory.h"

namespace blocknat::nat {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr std::int64_t kShrinkPercent = 5;
constexpr std::int64_t kCrowdedPercent = 40;
/// 2.4 GiB, for about 18 million records.
constexpr std::int64_t kMaxHostBucketCount = std::int64_t{2} * flow::kMaxBucketCount;

/// A table grows when its records fill `growth_percent` of it, to a size of which they fill
/// `initial_percent`.
struct Density {
  std::int64_t growth_percent;
  std::int64_t initial_percent;
};

/// Free space in a shared table is what kernel programs can use while the agent is absent. That is
/// cheap only for a small one.
Density choose_density(const FlowTables& tables) {
  constexpr std::uint32_t kMinDenseBucketCount = 16384;
  return tables.get_view().is_shared &&
                 tables.get_state().tables.bucket_count < kMinDenseBucketCount
             ? Density{55, 20}
             : Density{78, 52};
}

}  // namespace

bool TableSizer::resize_table(const Load& load) {
  if (!tables_.is_creating()) {
    if (tables_.is_moving() || awaits_retry()) {
      return false;
    }
    const std::uint32_t bucket_count = choose_bucket_count(load);
    if (bucket_count == tables_.get_state().tables.bucket_count) {
      return false;
    }
    tables_.start_resize(bucket_count);
  }
  const Result<bool> is_finished = tables_.finish_creation();
  if (!is_finished) {
    retry_time_ = host_.current_time + kRetryInterval;
    host_.sink.report_error(is_finished.error());
  }
  return is_finished.value_or(false);
}

void TableSizer::publish_record_threshold() const {
  flow::VmState& state = tables_.get_state();
  const std::int64_t capacity = std::int64_t{state.tables.bucket_count} * flow::kFlowsPerBucket;
  const std::int64_t growth_count = capacity * choose_density(tables_).growth_percent / 100;
  const std::int32_t record_count = flow::load_shared(state.record_count);
  // The first record starts the sweeps. Above the growth count, a resize is running or impossible.
  flow::store_shared(state.record_threshold, record_count <= 0              ? 0
                                             : record_count <= growth_count ? growth_count
                                                                            : INT32_MAX);
}

std::uint32_t TableSizer::choose_bucket_count(const Load& load) const {
  const flow::VmState& state = tables_.get_state();
  const std::int64_t bucket_count = state.tables.bucket_count;
  const std::int64_t capacity = bucket_count * flow::kFlowsPerBucket;
  const std::int64_t record_count =
      flow::load_shared(state.record_count) + std::int64_t{load.pending_count};
  const Density density = choose_density(tables_);
  // A kernel program can use every open port toward two destinations without the agent.
  const std::int64_t port_bucket_count =
      load.open_port_count * (tables_.get_view().is_shared ? 2 : 1) / flow::kFlowsPerBucket;
  const std::int64_t ideal_count =
      std::max({record_count * 100 / density.initial_percent / flow::kFlowsPerBucket,
                port_bucket_count * 3 / 2, std::int64_t{host_.options.min_bucket_count}});
  if (record_count * 100 < capacity * kShrinkPercent && ideal_count * 2 <= bucket_count) {
    return static_cast<std::uint32_t>(ideal_count);
  }
  // Both buckets of a tuple can be full long before the table is.
  const bool is_crowded = load.needs_space && record_count * 100 > capacity * kCrowdedPercent;
  const std::int64_t min_grown_count = (bucket_count * 3 + 1) / 2;
  const std::int64_t allowed_count =
      std::min({std::max(ideal_count, min_grown_count), std::int64_t{flow::kMaxBucketCount},
                std::max<std::int64_t>(
                    host_.compute_share(kMaxHostBucketCount, host_.bucket_count - bucket_count),
                    host_.options.min_bucket_count)});
  const bool needs_growth = bucket_count == 0 || port_bucket_count > bucket_count || is_crowded ||
                            record_count * 100 > capacity * density.growth_percent;
  return static_cast<std::uint32_t>(
      needs_growth && allowed_count >= min_grown_count ? allowed_count : bucket_count);
}

}  // namespace blocknat::nat
