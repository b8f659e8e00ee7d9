#include "agent/nat/table_sizer.h"

#include <algorithm>

#include "agent/flow/shared_memory.h"

namespace blocknat::nat {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr std::int64_t kGrowthPercent = 55;
constexpr std::int64_t kShrinkPercent = 5;
/// 2.4 GiB, for about 18 million records.
constexpr std::int64_t kMaxHostBucketCount = std::int64_t{2} * flow::kMaxBucketCount;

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
  const std::int64_t growth_count = capacity * kGrowthPercent / 100;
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
  // The kernel program can then use every open port toward two destinations without the agent.
  const std::int64_t port_bucket_count = load.open_port_count * 2 / flow::kFlowsPerBucket;
  constexpr std::int64_t kLargeRecordCount = 1 << 18;
  const std::int64_t ideal_count =
      std::max({record_count * (record_count < kLargeRecordCount ? 5 : 3) / flow::kFlowsPerBucket,
                port_bucket_count * 3 / 2, std::int64_t{host_.options.min_bucket_count}});
  if (record_count * 100 < capacity * kShrinkPercent && ideal_count * 2 <= bucket_count) {
    return static_cast<std::uint32_t>(ideal_count);
  }
  const std::int64_t allowed_count =
      std::min({ideal_count, std::int64_t{flow::kMaxBucketCount},
                std::max<std::int64_t>(
                    host_.compute_share(kMaxHostBucketCount, host_.bucket_count - bucket_count),
                    host_.options.min_bucket_count)});
  const bool needs_growth = bucket_count == 0 || port_bucket_count > bucket_count ||
                            record_count * 100 > capacity * kGrowthPercent;
  return static_cast<std::uint32_t>(
      needs_growth && allowed_count * 2 >= bucket_count * 3 ? allowed_count : bucket_count);
}

}  // namespace blocknat::nat
