#pragma once

#include "agent/nat/flow_tables.h"

namespace blocknat::nat {

/// Keeps one VM's table in proportion to its records and ports, within its share of the host.
class TableSizer {
 public:
  struct Load {
    std::int64_t open_port_count = 0;
    /// The packets that would each add a record.
    std::uint32_t pending_count = 0;
    /// One of them has found no room.
    bool needs_space = false;
  };

  TableSizer(HostServices& host, FlowTables& tables) : host_(host), tables_(tables) {}

  /// Starts or continues the creation of a table. Returns true when that becomes the current one.
  bool resize_table(const Load& load);
  /// Makes a kernel program signal the agent when the table should grow.
  void publish_record_threshold() const;
  /// Returns true during the pause after a failed creation.
  bool awaits_retry() const { return host_.current_time < retry_time_; }

 private:
  std::uint32_t choose_bucket_count(const Load& load) const;

  HostServices& host_;
  FlowTables& tables_;
  MonotonicTime retry_time_;
};

}  // namespace blocknat::nat
