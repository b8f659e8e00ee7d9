#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>

#include "base/copy_on_write.h"
#include "base/ids.h"
#include "base/long_hold_set.h"
#include "base/result.h"
#include "protocol/log.pb.h"

namespace blocknat {

using LongHoldMessages = google::protobuf::RepeatedPtrField<proto::LongHold>;

/// Appends `hold` with an end time that counts from `start_time`, unless it has ended by then.
void append_long_hold(const LongHold& hold, Duration start_time, LongHoldMessages& messages);
/// Returns nothing if `message` is invalid. The end time is the message's remaining duration.
std::optional<LongHold> decode_long_hold(const proto::LongHold& message);
std::vector<LongHold> decode_valid_holds(const LongHoldMessages& messages);

/// The committed long holds (S10). They belong to public ports, so no change of a block's lease,
/// size or gateway affects them, nor the removal of its address.
///
/// They end by the hold clock, which only leaders advance, each by its own monotonic clock. Time
/// without a leader is lost, so a hold may last longer than requested, and never shorter.
class LongHoldLedger {
 public:
  /// Above both counts, an address keeps only LongHoldSet::kMinHoldLimit holds per group of ports.
  static constexpr std::size_t kMaxRegionHoldCount = 262'144;
  static constexpr std::size_t kMaxAddressHoldCount = 2048;

  Status import_snapshot(const proto::Snapshot& snapshot);
  void export_snapshot(proto::Snapshot& snapshot) const;
  /// Changes nothing if `record` is invalid.
  Status apply_record(const proto::LongHoldRecord& record);
  /// Adds holds whose durations count from `clock_ms`. Changes nothing if one is invalid.
  Status add_holds(const LongHoldMessages& messages, std::uint64_t clock_ms);
  /// Appends every hold with its remaining duration.
  void export_holds(LongHoldMessages& messages) const;
  void forget_host(HostId host_id) { batch_ids_.erase(host_id); }

  const LongHoldSet& get_holds() const { return *holds_; }
  Duration get_clock() const { return clock_; }
  /// Returns the ID of the host's last committed batch, or 0.
  std::uint64_t get_batch_id(HostId host_id) const;

 private:
  CopyOnWrite<LongHoldSet> holds_;
  Duration clock_{};
  boost::unordered_flat_map<HostId, std::uint64_t> batch_ids_;
};

}  // namespace blocknat
