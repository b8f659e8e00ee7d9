#include "border/replication/state_persister.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "border/replication/state_file.h"

namespace blocknat::border {
namespace {

constexpr Duration kMinWriteInterval = 25ms;
constexpr Duration kRetryDelay = 1s;
/// The file is compacted when its entries exceed both this size and that of its snapshot.
constexpr std::size_t kMinCompactionSize = std::size_t{4} << 20U;
/// The header of a snapshot's record, and an epoch promise.
constexpr std::size_t kMaxRecordOverhead = 64;

}  // namespace

std::string StateWrite::encode_bytes() const {
  std::string bytes = records;
  if (snapshot != nullptr) {
    const std::string payload = snapshot->encode_border_snapshot();
    bytes.reserve(bytes.size() + payload.size() + kMaxRecordOverhead);
    append_state_record(bytes, StateRecordKind::Snapshot, payload);
  }
  if (epoch_promise) {
    append_epoch_promise(bytes, *epoch_promise);
  }
  return bytes;
}

void StatePersister::record_entry(std::string_view encoded_entry) {
  if (needs_snapshot_) {
    return;
  }
  append_state_record(pending_records_, StateRecordKind::Entry, encoded_entry);
  if (appended_size_ + pending_records_.size() >
      std::max(kMinCompactionSize, snapshot_size_) * (100 + compaction_delay_percent_) / 100) {
    require_snapshot();
  }
}

void StatePersister::require_snapshot() {
  needs_snapshot_ = true;
  pending_records_.clear();
}

void StatePersister::record_scope_change() {
  has_unsaved_scope_ = true;
  require_snapshot();
}

void StatePersister::set_unconfirmed(bool is_unconfirmed) {
  if (std::exchange(is_unconfirmed_, is_unconfirmed) != is_unconfirmed) {
    has_unsaved_confirmation_ = !is_unconfirmed;
    require_snapshot();
  }
}

std::optional<StateWrite> StatePersister::take_write(const ClusterState& state,
                                                     std::uint64_t promised_epoch,
                                                     bool is_caught_up,
                                                     MonotonicTime current_time) {
  const DurableState target{is_caught_up ? state.get_revision() : durable_.revision,
                            promised_epoch};
  const bool is_needed =
      !in_flight_ &&
      (target != durable_ || (is_caught_up && (has_unsaved_confirmation_ || has_unsaved_scope_)));
  is_postponed_ = is_needed && current_time < next_write_time_;
  if (!is_needed || is_postponed_) {
    return std::nullopt;
  }
  StateWrite write =
      is_caught_up
          ? build_state_write(state)
          : StateWrite{true, loaded_bytes_.empty() ? std::string(kStateFileHeader) : loaded_bytes_};
  if (write.replaces_file || promised_epoch != durable_.promised_epoch) {
    write.epoch_promise = promised_epoch;
  }
  in_flight_ = target;
  next_write_time_ = current_time + kMinWriteInterval;
  return write;
}

void StatePersister::complete_write(bool succeeded, MonotonicTime current_time) {
  BLOCKNAT_CHECK(in_flight_.has_value());
  if (succeeded) {
    durable_ = *in_flight_;
  } else {
    // After a failed write or fsync the contents of the file are unknown.
    require_snapshot();
    next_write_time_ = current_time + kRetryDelay;
  }
  in_flight_.reset();
}

StateWrite StatePersister::build_state_write(const ClusterState& state) {
  if (!needs_snapshot_) {
    appended_size_ += pending_records_.size();
    return {.replaces_file = false, .records = std::exchange(pending_records_, {})};
  }
  StateWrite write{.replaces_file = true, .records = std::string(kStateFileHeader)};
  if (is_unconfirmed_) {
    append_state_record(write.records, StateRecordKind::Unconfirmed, "");
  }
  write.snapshot = std::make_shared<const ClusterState>(state);
  needs_snapshot_ = false;
  has_unsaved_confirmation_ = false;
  has_unsaved_scope_ = false;
  snapshot_size_ = state.estimate_snapshot_bytes();
  appended_size_ = 0;
  std::string().swap(loaded_bytes_);
  return write;
}

}  // namespace blocknat::border
