#include "agent/nat/tables/flow_table.h"

#include <string_view>

namespace blocknat::nat {

void FlowTable::erase_flow(std::uint32_t index) {
  if (has_deferred_insertions()) [[unlikely]] {
    flush_insertions();
  }
  Flow& flow = flows_[index];
  outbound_index_.erase_index(hash_key(flow.get_key(Direction::Outbound)), index);
  inbound_index_.erase_index(hash_key(flow.get_key(Direction::Inbound)), index);
  flow = {};
  timers_[index] = kNoTimer;
  flows_.free_index(index);
}

std::uint32_t FlowTable::collect_due_flows(std::int64_t tick, std::uint32_t start_index,
                                           FlowGroup& indexes) const {
  const std::uint32_t end_index = std::min<std::uint32_t>(
      (start_index / kTablePageSize + 1) * kTablePageSize, get_index_limit());
  // A vectorized byte search covers 64 flows per cache line, and needs no list maintenance.
  const std::string_view timers(reinterpret_cast<const char*>(&timers_[start_index]),
                                end_index - start_index);
  const auto due = static_cast<char>(encode_tick(tick));
  for (std::size_t offset = timers.find(due); offset != std::string_view::npos;
       offset = timers.find(due, offset + 1)) {
    if (indexes.size() == FlowGroup::capacity()) {
      return start_index + offset;
    }
    indexes.push_back(start_index + offset);
  }
  return end_index;
}

std::size_t FlowTable::get_memory_usage() const {
  return flows_.get_memory_usage() + outbound_index_.get_memory_usage() +
         inbound_index_.get_memory_usage() + timers_.get_memory_usage();
}

}  // namespace blocknat::nat
