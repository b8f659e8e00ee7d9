#include "agent/migration/table_exporter.h"

#include <bit>

#include "agent/flow/table.h"
#include "agent/migration/flow_record.h"

namespace blocknat::migration {
namespace {

/// Either limit keeps a slice to about 0.2 ms.
constexpr std::uint32_t kMaxBucketsPerSlice = 1024;
constexpr std::size_t kMaxBytesPerSlice = 1024 * sizeof(FlowRecord);

/// Every change of a flow changes its control word, its lease if the VM's previous move ends, or
/// the words that track_established_segment writes. The tuple tells two flows of one slot apart.
std::uint64_t compute_digest(const flow::Flow& flow) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const std::uint64_t tuple = std::uint64_t{flow.remote_address ^ flow.public_address} << 32 |
                              std::uint32_t{flow.remote_port} << 16 | flow.public_port;
  if (flow.control.state == flow::FlowState::Free) {
    return 0;
  }
  std::uint64_t digest = tuple * kMultiplier + flow.lease_id;
  for (const std::uint32_t word :
       {flow.vm_end, flow.vm_acknowledgment, flow.remote_end, flow.remote_acknowledgment,
        std::uint32_t{flow.vm_max_window} << 16 | flow.remote_max_window}) {
    digest = digest * kMultiplier + word;
  }
  return std::bit_cast<std::uint64_t>(flow.control) ^ digest * kMultiplier;
}

}  // namespace

TableExporter::TableExporter(const nat::FlowTables& tables)
    : table_set_(tables.get_state().tables), guest_epoch_(tables.get_state().guest_epoch) {
  digests_.reserve(get_slot_count());
}

bool TableExporter::is_current(const nat::FlowTables& tables) const {
  return flow::have_same_bits(table_set_, tables.get_state().tables) &&
         guest_epoch_ == tables.get_state().guest_epoch;
}

bool TableExporter::export_slice(const nat::FlowTables& tables, std::string& records) {
  const std::span buckets = tables.get_current_buckets();
  const TableClock clock{tables.make_context().get_time_ms(), guest_epoch_};
  const auto end = std::min<std::uint32_t>(next_bucket_ + kMaxBucketsPerSlice, buckets.size());
  digests_.resize(std::max<std::size_t>(digests_.size(), std::size_t{end} * flow::kFlowsPerBucket));
  for (; next_bucket_ < end && records.size() < kMaxBytesPerSlice; ++next_bucket_) {
    prefetch_records(buckets.subspan(next_bucket_));
    const flow::Bucket& bucket = buckets[next_bucket_];
    for (std::uint32_t index = 0; index < flow::kFlowsPerBucket; ++index) {
      const std::uint32_t slot = next_bucket_ * flow::kFlowsPerBucket + index;
      if (flow::load_shared(bucket.tags[index]) == 0 && digests_[slot] == 0) {
        continue;
      }
      flow::Flow flow;
      flow::copy_flow(bucket.flows[index], flow);
      if (const std::uint64_t digest = compute_digest(flow); digest != digests_[slot]) {
        digests_[slot] = digest;
        const FlowRecord record = encode_record(slot, flow, clock);
        records.append(reinterpret_cast<const char*>(&record), sizeof record);
      }
    }
  }
  if (next_bucket_ < buckets.size()) {
    return false;
  }
  restart_pass();
  return true;
}

}  // namespace blocknat::migration
