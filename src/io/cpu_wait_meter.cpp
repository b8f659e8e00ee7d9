#include "io/cpu_wait_meter.h"

#include <cstdint>
#include <fstream>
#include <utility>

namespace blocknat {

Duration CpuWaitMeter::take_wait_duration() {
  std::int64_t run_ns = 0;
  std::int64_t wait_ns = 0;
  if (!(std::ifstream("/proc/thread-self/schedstat") >> run_ns >> wait_ns)) {
    return {};
  }
  return Duration(wait_ns) - std::exchange(total_wait_duration_, Duration(wait_ns));
}

}  // namespace blocknat
