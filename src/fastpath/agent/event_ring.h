#pragma once

#include <functional>

#include "fastpath/agent/agent_map_set.h"

struct ring_buffer;

namespace blocknat::fastpath {

/// Reads the records that the agent's programs queue for the daemon, without system calls.
class EventRing {
 public:
  using FlowEventHandler = std::function<void(const FlowEventRecord&)>;

  static Result<std::unique_ptr<EventRing>> open(const BpfMap& map);

  /// Reads a bounded batch. Returns true if it had a SignalRecord.
  bool read_records(const FlowEventHandler& handle_flow_event);
  /// Returns a descriptor that a SignalRecord or a filling ring makes readable.
  int get_descriptor() const { return map_.get_descriptor(); }

 private:
  explicit EventRing(BpfMap map) : map_(std::move(map)) {}

  BpfMap map_;
  std::shared_ptr<ring_buffer> ring_;
  /// The state of the current read_records.
  const FlowEventHandler* handle_flow_event_ = nullptr;
  std::size_t record_count_ = 0;
  bool has_signal_ = false;
};

}  // namespace blocknat::fastpath
