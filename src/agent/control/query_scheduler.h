#pragma once

#include <map>
#include <optional>

#include "base/time.h"
#include "protocol/diagnostics.pb.h"

namespace blocknat::agent {

/// Limits the share of the packet thread's time that queries about large flow tables take.
class QueryScheduler {
 public:
  struct Query {
    std::uint64_t query_id = 0;
    proto::DiagnosticsRequest request;
    /// The estimated processing time.
    Duration cost{};
  };

  /// A query up to this cost needs no scheduling.
  static constexpr Duration kNegligibleCost = 200us;
  /// Queries take one part in this many of the time, after a burst of kBurstCost.
  static constexpr int kTimeShareDivisor = 10;
  static constexpr Duration kBurstCost = 100ms;
  /// The API has stopped waiting by then.
  static constexpr Duration kQueryLifetime = 1s;
  static constexpr std::size_t kMaxQueryCount = 64;

  /// Past kMaxQueryCount, the most costly query is dropped.
  void add_query(Query query, MonotonicTime current_time);
  /// Returns the cheapest waiting query if the budget allows one, and charges its cost.
  std::optional<Query> take_query(MonotonicTime current_time);
  MonotonicTime get_next_deadline() const;

 private:
  struct WaitingQuery {
    Query query;
    MonotonicTime expiry_time;
  };

  std::multimap<Duration, WaitingQuery> queries_by_cost_;
  /// When the budget is full again.
  MonotonicTime refill_time_;
};

}  // namespace blocknat::agent
