#include "agent/nat/collision_detector.h"

#include <algorithm>

#include "agent/flow/tcp_state_machine.h"

namespace blocknat::nat {
namespace {

/// Searches take about a twentieth of a CPU at most, and one takes a few milliseconds at most.
constexpr Duration kSearchIntervalPerBucket = 1us;
constexpr Duration kSearchBurst = 100ms;
constexpr std::uint32_t kMaxBucketCount = 65536;

/// Only the VM's sequence numbers count, because a SYN proxy changes the server's.
bool is_acknowledged_flow(const flow::Flow& flow, const flow::Context& context) {
  const flow::TcpConnection connection = flow::unpack_connection(flow);
  return flow.protocol == IpProtocol::Tcp && flow::is_live(connection.state) &&
         flow.public_address == context.key.local_address &&
         is_sequence_between(context.segment.acknowledgment,
                             connection.remote.acknowledgment - kMinTcpHistory,
                             connection.vm.end) &&
         flow.get_key(flow::Direction::Inbound) != context.key;
}

}  // namespace

CollisionDetector::Result CollisionDetector::find_connection(const flow::Context& context,
                                                             MonotonicTime current_time) {
  const std::uint32_t bucket_count = tables_.get_total_bucket_count();
  if (bucket_count > kMaxBucketCount || search_time_ > current_time + kSearchBurst) {
    return {.may_be_live = true};
  }
  search_time_ = std::max(search_time_, current_time) + bucket_count * kSearchIntervalPerBucket;
  Result result;
  for (const std::uint32_t table : {0U, 1U}) {
    for (const flow::Bucket& bucket : tables_.get_buckets(table)) {
      visit_used_records(bucket, [&](std::uint32_t index) {
        if (flow::load_shared(bucket.flows[index].public_port) != context.key.local_port) {
          return;
        }
        flow::Flow flow;
        flow::copy_flow(bucket.flows[index], flow);
        if (is_acknowledged_flow(flow, context)) {
          result = {true, flow};
        }
      });
    }
  }
  return result;
}

}  // namespace blocknat::nat
