#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "agent/nat/flow_tables.h"

namespace blocknat::migration {

/// Prefetches for a scan that is about to read the first of `buckets`.
inline void prefetch_records(std::span<const flow::Bucket> buckets) {
  if (buckets.size() > 4) {
    __builtin_prefetch(&buckets[4]);
    nat::visit_used_records(
        buckets[1], [&](std::uint32_t index) { __builtin_prefetch(&buckets[1].flows[index]); });
  }
}

/// Reads a VM's table in passes, while packets may change it. Each pass yields the slots that have
/// changed since the previous one, so a pass over a frozen table completes an exact copy.
class TableExporter {
 public:
  /// Requires that `tables` is not moving its flows.
  explicit TableExporter(const nat::FlowTables& tables);

  /// Returns false once the table or the guest has been replaced, which needs a new exporter.
  bool is_current(const nat::FlowTables& tables) const;
  std::uint32_t get_slot_count() const { return table_set_.bucket_count * flow::kFlowsPerBucket; }

  void restart_pass() { next_bucket_ = 0; }
  /// Appends a bounded number of FlowRecord to `records`. Returns true at the end of a pass.
  bool export_slice(const nat::FlowTables& tables, std::string& records);

 private:
  flow::TableSet table_set_;
  std::uint8_t guest_epoch_;
  std::uint32_t next_bucket_ = 0;
  /// By slot: a digest of the record that was exported last, or 0. It grows in the first pass.
  std::vector<std::uint64_t> digests_;
};

}  // namespace blocknat::migration
