#include "agent/nat/vm_limiter.h"

#include <algorithm>
#include <array>

namespace blocknat::nat {
namespace {

std::array<std::pair<DropReason, DropRecord>, 2> read_drops(const flow::VmLimits& limits) {
  const auto sum_buckets = [](std::span<const flow::TrafficBucket> buckets) {
    DropRecord record;
    for (const flow::TrafficBucket& bucket : buckets) {
      record.count += flow::load_shared(bucket.dropped_packets);
      record.last_time = std::max(record.last_time,
                                  MonotonicTime(Duration(flow::load_shared(bucket.last_drop_ns))));
    }
    return record;
  };
  return {{{DropReason::BandwidthLimit, sum_buckets(limits.limit_buckets)},
           {DropReason::FairShare, sum_buckets(limits.share_buckets)}}};
}

}  // namespace

void add_bandwidth_drops(const flow::VmLimits& limits, DropRecords& records) {
  for (const auto& [reason, record] : read_drops(limits)) {
    if (record.count != 0) {
      records[to_string(reason)] = record;
    }
  }
}

void add_bandwidth_drops(const flow::VmLimits& limits, ReasonCounters<DropReason>& counters) {
  for (const auto& [reason, record] : read_drops(limits)) {
    counters[reason] += record.count;
  }
}

}  // namespace blocknat::nat
