#pragma once

#include <map>
#include <optional>

#include "agent/migration/services.h"
#include "agent/migration/table_importer.h"
#include "state/long_hold_ledger.h"

namespace blocknat::migration {

/// Applies the slices of the source's newest copy to a frozen VM's table, in order.
class SliceReceiver {
 public:
  explicit SliceReceiver(VmId move_id) : move_id_(move_id) {}

  /// Keeps `slice` for apply_slice, unless it is outdated or beyond the window. Fails if it has an
  /// unknown format or exceeds a limit.
  Status add_slice(proto::FlowSlice slice);
  /// Requires has_next_slice.
  const proto::FlowSlice& get_next_slice() const { return slices_.begin()->second; }
  std::size_t get_lost_count() const { return importer_ ? importer_->get_lost_count() : 0; }
  bool has_next_slice() const { return slices_.contains(sequence_ + 1); }
  /// Requires has_next_slice. Returns that slice, or nothing while the table is being created.
  /// The final slice has the long holds of all slices.
  Result<std::optional<proto::FlowSlice>> apply_slice(nat::Vm& vm, MigrationCounters& counters);

  std::uint64_t get_copy_id() const { return copy_id_; }
  std::uint64_t get_sequence() const { return sequence_; }

 private:
  VmId move_id_;
  std::uint64_t copy_id_ = 0;
  std::uint64_t sequence_ = 0;
  /// By sequence.
  std::map<std::uint64_t, proto::FlowSlice> slices_;
  std::optional<TableImporter> importer_;
  /// Of the slices so far.
  LongHoldMessages long_holds_;
};

}  // namespace blocknat::migration
