#include "agent/control/query_scheduler.h"

#include <algorithm>

namespace blocknat::agent {

void QueryScheduler::add_query(Query query, MonotonicTime current_time) {
  const Duration cost = query.cost;
  queries_by_cost_.emplace(cost, WaitingQuery{std::move(query), current_time + kQueryLifetime});
  if (queries_by_cost_.size() > kMaxQueryCount) {
    queries_by_cost_.erase(std::prev(queries_by_cost_.end()));
  }
}

std::optional<QueryScheduler::Query> QueryScheduler::take_query(MonotonicTime current_time) {
  if (current_time < get_next_deadline()) {
    return std::nullopt;
  }
  std::erase_if(queries_by_cost_,
                [&](const auto& entry) { return current_time >= entry.second.expiry_time; });
  if (queries_by_cost_.empty()) {
    return std::nullopt;
  }
  Query query = std::move(queries_by_cost_.extract(queries_by_cost_.begin()).mapped().query);
  refill_time_ = std::max(refill_time_, current_time) + query.cost * kTimeShareDivisor;
  return query;
}

MonotonicTime QueryScheduler::get_next_deadline() const {
  return queries_by_cost_.empty() ? kNoDeadline : refill_time_ - kBurstCost * kTimeShareDivisor;
}

}  // namespace blocknat::agent
