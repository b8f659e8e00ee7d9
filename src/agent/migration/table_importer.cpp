#include "agent/migration/table_importer.h"

#include "agent/flow/table.h"
#include "agent/migration/flow_record.h"
#include "agent/migration/lease_alias.h"
#include "agent/migration/table_exporter.h"

namespace blocknat::migration {
namespace {

constexpr std::size_t kPrefetchDistance = 8;
constexpr std::uint32_t kReboundBucketsPerSlice = 1024;

/// Prefetches what inserting `record` touches.
void prefetch_insertion(const flow::Context& context, const FlowRecord& record) {
  const std::uint64_t seed = context.view->state->hash_seed;
  const std::uint32_t table = context.tables.current_table;
  flow::Key key{record.public_address, record.remote_address, record.public_port,
                record.remote_port, record.protocol};
  const flow::KeyHash public_hash = flow::compute_hash(key, seed);
  const flow::Bucket* bucket = flow::find_bucket(context, table, public_hash);
  __builtin_prefetch(bucket->tags);
  __builtin_prefetch(&bucket->flows[public_hash.get_tag() % flow::kFlowsPerBucket]);
  key.local_address = record.private_address;
  key.local_port = record.private_port;
  const flow::KeyHash private_hash = flow::compute_hash(key, seed);
  __builtin_prefetch(
      &flow::find_bucket(context, table, private_hash)
           ->private_entries[private_hash.get_tag() % flow::kPrivateEntriesPerBucket]);
}

bool has_same_index_entries(const flow::Flow& first, const flow::Flow& second) {
  return first.get_key(flow::Direction::Inbound) == second.get_key(flow::Direction::Inbound) &&
         first.get_key(flow::Direction::Outbound) == second.get_key(flow::Direction::Outbound) &&
         flow::is_forwarding(first.control.state) == flow::is_forwarding(second.control.state);
}

void erase_record(flow::Context& context, flow::Slot& slot) {
  context.flow = *flow::find_record(context, slot);
  context.view->state->live_count -= flow::is_live(context.flow.control.state);
  nat::FlowTables::erase_flow(context, std::exchange(slot, flow::kNoSlot));
}

flow::Slot insert_record(flow::Context& context, const flow::Flow& imported) {
  context.flow = imported;
  const flow::Slot slot = nat::FlowTables::insert_flow(context, imported.control);
  context.view->state->live_count += slot != flow::kNoSlot && flow::is_live(imported.control.state);
  return slot;
}

}  // namespace

Result<bool> prepare_empty_table(nat::FlowTables& tables, std::uint32_t slot_count) {
  if (tables.is_moving()) {
    tables.move_flows();
    return false;
  }
  flow::Context context = tables.make_context();
  const std::span buckets = tables.get_current_buckets();
  for (std::uint32_t index = 0; index < buckets.size() && tables.get_state().record_count > 0;
       ++index) {
    nat::visit_used_records(buckets[index], [&](std::uint32_t flow_index) {
      flow::Slot slot =
          flow::make_slot(context.tables.current_table, index * flow::kFlowsPerBucket + flow_index);
      erase_record(context, slot);
    });
  }
  const std::uint32_t bucket_count = slot_count / flow::kFlowsPerBucket;
  if (!tables.is_creating()) {
    if (buckets.size() >= bucket_count) {
      return true;
    }
    tables.start_resize(bucket_count);
  }
  return tables.finish_creation().map([](bool /*is_created*/) { return false; });
}

TableImporter::TableImporter(VmId move_id, std::uint32_t slot_count)
    : move_id_(move_id), slot_count_(slot_count) {
  slots_.reserve(slot_count);
}

std::size_t TableImporter::import_records(const nat::FlowTables& tables, std::string_view bytes) {
  const std::span records(reinterpret_cast<const FlowRecord*>(bytes.data()),
                          bytes.size() / sizeof(FlowRecord));
  flow::Context context = tables.make_context();
  remaining_displacement_count_ = flow::kFlowsPerBucket;
  const TableClock clock{context.get_time_ms(), tables.get_state().guest_epoch};
  for (std::size_t index = 0; index < records.size(); ++index) {
    if (index + kPrefetchDistance < records.size()) {
      prefetch_insertion(context, records[index + kPrefetchDistance]);
    }
    const FlowRecord& record = records[index];
    if (record.slot >= slot_count_) {
      continue;
    }
    if (record.slot >= slots_.size()) {
      slots_.resize(record.slot + 1, flow::kNoSlot);
    }
    std::optional<flow::Flow> imported = decode_record(record, clock);
    if (imported) {
      imported->lease_id = make_lease_alias(move_id_, imported->lease_id).get_value();
      // The next sweep ends such a flow. Until then no guest may get its epoch.
      std::uint8_t& epoch_count = tables.get_state().unswept_epoch_count;
      epoch_count = std::max<std::uint8_t>(epoch_count, record.is_of_former_guest != 0);
    }
    replace_record(context, record.slot, imported);
  }
  return records.size();
}

void TableImporter::replace_record(flow::Context& context, std::uint32_t source_slot,
                                   const std::optional<flow::Flow>& imported) {
  flow::Slot& slot = slots_[source_slot];
  if (slot != flow::kNoSlot) {
    flow::Flow& record = *flow::find_record(context, slot);
    if (imported && has_same_index_entries(record, *imported)) {
      context.view->state->live_count +=
          flow::is_live(imported->control.state) - flow::is_live(record.control.state);
      record = *imported;
      return;
    }
    erase_record(context, slot);
  }
  if (imported) {
    slot = insert_record(context, *imported);
    if (slot == flow::kNoSlot) [[unlikely]] {
      displace_records(context, slot, *imported);
    }
  }
}

void TableImporter::displace_records(flow::Context& context, flow::Slot& slot, flow::Flow pending) {
  for (flow::Slot* pending_slot = &slot; remaining_displacement_count_ != 0;) {
    --remaining_displacement_count_;
    const flow::KeyHash hash = flow::compute_hash(pending.get_key(flow::Direction::Inbound),
                                                  context.view->state->hash_seed);
    const auto victim_slot = std::ranges::find(
        slots_, flow::get_first_slot(context, context.tables.current_table, hash, 0) +
                    remaining_displacement_count_);
    if (victim_slot == slots_.end()) {
      break;
    }
    const flow::Flow victim = *flow::find_record(context, *victim_slot);
    erase_record(context, *victim_slot);
    *pending_slot = insert_record(context, pending);
    lost_count_ += *pending_slot == flow::kNoSlot;
    *victim_slot = insert_record(context, victim);
    if (*victim_slot != flow::kNoSlot) {
      return;
    }
    pending = victim;
    pending_slot = &*victim_slot;
  }
  ++lost_count_;
}

bool TableRebinder::rebind_slice(const nat::FlowTables& tables, const Leases& leases) {
  const std::size_t first_count = tables.get_buckets(0).size();
  const std::uint32_t end =
      std::min(next_bucket_ + kReboundBucketsPerSlice, tables.get_total_bucket_count());
  for (; next_bucket_ < end; ++next_bucket_) {
    const std::uint32_t table = next_bucket_ >= first_count;
    const std::span buckets = tables.get_buckets(table).subspan(next_bucket_ - table * first_count);
    prefetch_records(buckets);
    nat::visit_used_records(buckets[0], [&](std::uint32_t index) {
      flow::Flow& record = buckets[0].flows[index];
      const auto entry = leases.find(record.lease_id);
      if (entry == leases.end()) {
        return;
      }
      // With direct egress, no border would check the port.
      const flow::PortRange& range = entry->second;
      if (record.public_address == range.address &&
          static_cast<std::uint16_t>(record.public_port - range.ports.first) < range.ports.count) {
        record.lease_id = range.lease_id;
      }
    });
  }
  return next_bucket_ >= tables.get_total_bucket_count();
}

}  // namespace blocknat::migration
