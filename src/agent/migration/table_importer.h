#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <string_view>
#include <vector>

#include "agent/nat/flow_tables.h"

namespace blocknat::migration {

/// Takes a step toward an empty table of at least `slot_count` records for a frozen VM. Returns
/// true when it has one.
Result<bool> prepare_empty_table(nat::FlowTables& tables, std::uint32_t slot_count);

/// Mirrors the slots of a TableExporter in the table of a frozen VM, under lease aliases.
class TableImporter {
 public:
  /// `slot_count` is that of the source's table.
  TableImporter(VmId move_id, std::uint32_t slot_count);

  /// Applies an array of FlowRecord, and returns their number. It skips those that are invalid or
  /// do not fit, so their flows are reset at their next packet. `tables` was empty at first, and
  /// has had no other writer.
  std::size_t import_records(const nat::FlowTables& tables, std::string_view bytes);

  /// Returns the number of valid records that did not fit.
  std::size_t get_lost_count() const { return lost_count_; }

 private:
  void replace_record(flow::Context& context, std::uint32_t source_slot,
                      const std::optional<flow::Flow>& imported);
  /// Inserts `pending`, both of whose buckets are full, by moving records to their other buckets.
  /// A few records per million need that, because the hosts hash with different seeds.
  void displace_records(flow::Context& context, flow::Slot& slot, flow::Flow pending);

  VmId move_id_;
  std::uint32_t slot_count_;
  /// The local slot of each of the source's. It grows in the first pass.
  std::vector<flow::Slot> slots_;
  /// For this slice. Each displacement searches `slots_`.
  std::uint32_t remaining_displacement_count_ = 0;
  std::size_t lost_count_ = 0;
};

/// Moves the records of a frozen VM from lease aliases to the leases that the log has transferred.
class TableRebinder {
 public:
  /// By the alias.
  using Leases = boost::unordered_flat_map<std::uint64_t, flow::PortRange>;

  /// Handles a bounded number of records. Returns true when it has handled all of them.
  bool rebind_slice(const nat::FlowTables& tables, const Leases& leases);

 private:
  /// Counts the buckets of table 0, then those of table 1.
  std::uint32_t next_bucket_ = 0;
};

}  // namespace blocknat::migration
