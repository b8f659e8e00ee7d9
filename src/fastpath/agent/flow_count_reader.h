#pragma once

#include "agent/flow/flow_counts.h"
#include "base/time.h"
#include "fastpath/agent/agent_map_set.h"

namespace blocknat::fastpath {

/// Takes the flows' counts from the programs, which add to one of two maps.
class FlowCountReader {
 public:
  /// A program that has read FlowCountState::current_map uses that map for less than this.
  static constexpr Duration kGracePeriod = 50ms;
  using RecordHandler = std::function<void(const flow::CountRecord&)>;

  /// `maps` outlives this object.
  FlowCountReader(const AgentMapSet& maps, MonotonicTime current_time)
      : maps_(maps), switch_time_(current_time) {}

  /// Empties the map that the programs no longer use, and makes them use it. So a packet is passed
  /// on by the second call after it. It makes no system call while both maps are empty.
  void read_records(MonotonicTime current_time, const RecordHandler& handle_record);

 private:
  const AgentMapSet& maps_;
  MonotonicTime switch_time_;
};

}  // namespace blocknat::fastpath
