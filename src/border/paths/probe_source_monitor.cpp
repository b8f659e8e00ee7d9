#include "border/paths/probe_source_monitor.h"

#include <algorithm>

namespace blocknat::border {

ProbeSourceMonitor::Verdict ProbeSourceMonitor::check_source(Ipv4Address source,
                                                             MonotonicTime current_time) {
  const std::scoped_lock lock(mutex_);
  Source& state = sources_[source];
  const bool is_test_due = current_time >= state.next_test_time;
  if (is_test_due) {
    state.next_test_time = current_time + kTestInterval;
    state.rejection_time = std::min(state.rejection_time, current_time + kTestTimeout);
  }
  return {.is_accepted = current_time < state.rejection_time, .is_test_due = is_test_due};
}

void ProbeSourceMonitor::handle_answer(Ipv4Address source) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = sources_.find(source); entry != sources_.end()) {
    entry->second.rejection_time = kNoDeadline;
  }
}

}  // namespace blocknat::border
