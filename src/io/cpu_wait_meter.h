#pragma once

#include "congestion/queue_monitor.h"

namespace blocknat {

/// Measures the time for which the calling thread was runnable but had no CPU.
class CpuWaitMeter {
 public:
  /// Returns `read` with its `cpu_wait_duration`, if it would otherwise be slow. That includes the
  /// waits since the previous such read, so only an isolated slow read can be missed.
  congestion::QueueMonitor::Read add_wait(congestion::QueueMonitor::Read read) {
    if (read.is_slow()) [[unlikely]] {
      read.cpu_wait_duration = take_wait_duration();
    }
    return read;
  }

 private:
  /// Returns the wait since the previous call, or zero if the kernel does not account for it.
  Duration take_wait_duration();

  Duration total_wait_duration_{};
};

}  // namespace blocknat
