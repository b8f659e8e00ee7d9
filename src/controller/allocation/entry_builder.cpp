#include "controller/allocation/entry_builder.h"

namespace blocknat::controller {

void EntryBuilder::stage_record(proto::LogRecord record) {
  StateChanges changes;
  writer_.stage_record(std::move(record), changes);
  pools_.apply_changes(changes);
  has_gateway_change_ |= !changes.gateways.empty();
  changed_hosts_.insert(changed_hosts_.end(), changes.hosts.begin(), changes.hosts.end());
  fence_serial_ += changes.reloaded ? 1 : 0;
  for (const BlockChange& change : changes.blocks) {
    fence_serial_ += change.state == BlockState::Fencing ? 1 : 0;
    if (change.state == BlockState::Quarantined) {
      quarantined_blocks_.push_back(change);
    }
  }
}

void EntryBuilder::stage_records(std::vector<proto::LogRecord> records) {
  for (proto::LogRecord& record : records) {
    stage_record(std::move(record));
  }
}

void EntryBuilder::stage_transition(proto::BlockList blocks, BlockState state) {
  if (blocks.block_keys().empty()) {
    return;
  }
  proto::LogRecord record;
  if (state == BlockState::Free) {
    *record.mutable_free() = std::move(blocks);
  } else if (state == BlockState::Fencing) {
    *record.mutable_fence() = std::move(blocks);
  } else {
    *record.mutable_quarantine() = std::move(blocks);
  }
  stage_record(std::move(record));
}

}  // namespace blocknat::controller
