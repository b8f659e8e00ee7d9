#pragma once

#include <utility>

#include "controller/allocation/pool_index.h"
#include "controller/log/log_writer.h"

namespace blocknat::controller {

/// About 1 MiB of an entry.
inline constexpr std::size_t kMaxFencesPerRecord = 131072;

/// Stages the records of a leader's next entry, and keeps the pools and the changes that the
/// planners depend on.
class EntryBuilder {
 public:
  EntryBuilder(const LogReplica& log, LogWriter& writer)
      : state_(log.get_head_state()), writer_(writer), pools_(state_) {}

  /// Includes the staged records.
  const ClusterState& get_state() const { return state_; }
  const Pool& get_pool(GatewayId gateway_id, Ipv4Address rule_address = {}) {
    return pools_.get_pool(gateway_id, rule_address);
  }
  std::uint64_t get_pool_build_count() const { return pools_.get_build_count(); }
  std::size_t get_staged_bytes() const { return writer_.get_staged_bytes(); }

  void stage_record(proto::LogRecord record);
  void stage_records(std::vector<proto::LogRecord> records);
  /// Stages the transition of `blocks` to `state`, if there are any.
  void stage_transition(proto::BlockList blocks, BlockState state);

  /// Returns the blocks that have been quarantined since the last call.
  std::vector<BlockChange> take_quarantined_blocks() {
    return std::exchange(quarantined_blocks_, {});
  }
  /// Returns the hosts whose declaration, VMs, moves or incarnation changed since the last call.
  std::vector<HostId> take_changed_hosts() { return std::exchange(changed_hosts_, {}); }
  /// Returns a number that increases whenever a block starts fencing.
  std::uint64_t get_fence_serial() const { return fence_serial_; }
  /// Initially true, and set by each change of a gateway or of its assigned addresses.
  bool has_gateway_change() const { return has_gateway_change_; }
  void clear_gateway_change() { has_gateway_change_ = false; }

 private:
  const ClusterState& state_;
  LogWriter& writer_;
  PoolIndex pools_;
  std::vector<BlockChange> quarantined_blocks_;
  std::vector<HostId> changed_hosts_;
  std::uint64_t fence_serial_ = 0;
  bool has_gateway_change_ = true;
};

}  // namespace blocknat::controller
