#pragma once

#include <map>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "congestion/uplink_load.h"
#include "io/device/links.h"

namespace blocknat {

/// Reads the kernel's statistics of a node's network devices, to detect congestion.
class LinkLoadMonitor {
 public:
  /// `declared_kbit_per_second` is the bandwidth of all uplinks together, or 0 if only their link
  /// speeds limit them.
  explicit LinkLoadMonitor(std::uint32_t declared_kbit_per_second = 0)
      : declared_kbit_per_second_(declared_kbit_per_second) {}

  /// Returns the load of the devices that carry the local `addresses`, since the previous call. It
  /// may block.
  congestion::UplinkLoads query_loads(const std::vector<Ipv4Address>& addresses);

  struct Counters {
    std::uint64_t sent_bytes = 0;
    std::uint64_t sent_packets = 0;
    std::uint64_t received_bytes = 0;
    std::uint64_t received_packets = 0;
    std::uint64_t receive_drop_count = 0;
    std::uint32_t queue_drop_count = 0;
    std::uint32_t queue_throttle_count = 0;
    std::uint32_t backlog_bytes = 0;
  };
  struct Uplink {
    /// 0 if the device is virtual, or does not report its speed.
    double max_bytes_per_second = 0;
    /// False for a bond, bridge or VLAN device, whose traffic the devices below it count.
    bool is_lowest = true;
  };

  /// Returns the load of one device over an interval of `seconds`.
  static congestion::UplinkLoads compute_loads(const Uplink& uplink, const Counters& previous,
                                               const Counters& current, double seconds);

 private:
  void add_uplink(unsigned interface_index, const LinkTable& links);
  std::map<unsigned, Counters> query_counters() const;

  std::uint32_t declared_kbit_per_second_;
  /// Both by interface index.
  std::map<unsigned, Uplink> uplinks_;
  std::map<unsigned, Counters> counters_;
  MonotonicTime counter_time_;
  MonotonicTime next_discovery_time_;
};

}  // namespace blocknat
