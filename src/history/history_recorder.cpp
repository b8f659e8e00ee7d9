#include "history/history_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/port_tracker.h"

namespace blocknat::history {
namespace {

constexpr Duration kFlushInterval = 200ms;
constexpr std::size_t kMaxBacklogSnapshotCount = 3;
/// See HistoryOptions::max_record_bytes.
constexpr std::size_t kSnapshotScaleBytes = 32 << 20;

std::string encode_record(const proto::LogEntry& entry, const StateChanges& changes) {
  proto::HistoryRecord record;
  record.set_time_unix_ms(entry.time_unix_ms());
  record.set_time_uncertainty_ms(entry.time_uncertainty_ms());
  record.set_is_time_uncompared(entry.is_time_uncompared());
  for (const proto::LogRecord& log_record : entry.records()) {
    if (log_record.has_resource_changes()) {
      *record.add_resource_changes() = log_record.resource_changes();
    }
  }
  for (const BlockChange& block : changes.blocks) {
    if (can_send(block.state) != can_send(block.previous_state)) {
      record.add_block_keys(block.key.to_integer());
      record.add_lease_ids(can_send(block.state) ? block.lease_id.get_value() : 0);
      record.add_host_ids(block.host_id.get_value());
      record.add_gateway_ids(block.gateway_id.get_value());
      record.add_block_sizes(block.block_size);
      record.add_owner_counts(can_send(block.state) ? block.owners.size() : 0);
      if (can_send(block.state)) {
        append_owners(block.owners, *record.mutable_vm_ids());
      }
    }
  }
  if (record.vm_ids().empty()) {
    record.clear_owner_counts();
  }
  return record.SerializeAsString();
}

}  // namespace

HistoryRecorder::HistoryRecorder(EventLoop& loop, const HistoryOptions& options)
    : options_(options),
      writer_(options),
      flush_timer_(loop, [this] { flush_buffer(); }),
      retry_timer_(loop, [this] { write_backlog(); }),
      worker_(loop) {
  if (const auto position = writer_.resume_segment()) {
    last_revision_ = position->revision;
    segment_snapshot_bytes_ = position->snapshot_bytes;
    segment_record_bytes_ = position->record_bytes;
  }
}

HistoryRecorder::~HistoryRecorder() {
  flush_buffer();
}

void HistoryRecorder::record_entry(const DecodedEntry& entry, const StateChanges& changes,
                                   const ClusterState& state) {
  if (last_revision_ && !last_revision_->is_before(entry.revision)) {
    return;
  }
  // A segment that started too early would hide the end of its predecessor.
  const std::int64_t latest_unix_ms =
      entry.entry.time_unix_ms() + entry.entry.time_uncertainty_ms();
  // A forced epoch may succeed an old entry, after which a lost history went on. The new segment
  // leaves that interval as a gap.
  if (!last_revision_ || !entry.is_successor_of(*last_revision_) ||
      std::ranges::any_of(entry.entry.records(), &proto::LogRecord::has_revoke_all)) {
    start_segment(state, latest_unix_ms);
    return;
  }
  if (backlog_record_bytes_ > options_.max_backlog_bytes) {
    spdlog::error("the lease history will have a gap: {} bytes are waiting for the disk",
                  backlog_record_bytes_);
    ++failure_count_;
    last_revision_.reset();
    return;
  }
  if (buffer_.empty()) {
    flush_timer_.set_timeout(kFlushInterval);
  }
  const std::size_t previous_size = buffer_.size();
  append_frame({.revision = entry.revision, .payload = encode_record(entry.entry, changes)},
               buffer_);
  segment_record_bytes_ += buffer_.size() - previous_size;
  last_revision_ = entry.revision;
  if (changes.reloaded || is_segment_full()) {
    start_segment(state, latest_unix_ms);
  }
}

void HistoryRecorder::flush_state(const ClusterState& state, WallTime wall_time,
                                  std::function<void(bool)> callback) {
  if (!last_revision_ || last_revision_->is_before(state.get_revision())) {
    if (!wall_time.is_compared) {
      flush_buffer();
      worker_.submit_job([] { return false; }, std::move(callback));
      return;
    }
    start_segment(state, wall_time.get_latest_unix_ms());
  }
  flush_buffer();
  // A history of a later epoch, such as another cluster's, does not record this state's entries.
  const bool is_queued = last_revision_ && last_revision_->epoch <= state.get_revision().epoch;
  write_backlog([is_queued, callback = std::move(callback)](bool is_written) {
    callback(is_queued && is_written);
  });
}

void HistoryRecorder::start_segment(const ClusterState& state, std::int64_t start_unix_ms) {
  flush_buffer();
  last_revision_.reset();
  if (backlog_snapshot_count_ == kMaxBacklogSnapshotCount ||
      backlog_record_bytes_ > options_.max_backlog_bytes) {
    return;
  }
  last_revision_ = state.get_revision();
  segment_record_bytes_ = 0;
  ++backlog_snapshot_count_;
  worker_.submit_job(
      [this, state, start_unix_ms] {
        std::string snapshot = state.encode_snapshot(StateScope::Full);
        const std::size_t snapshot_bytes = snapshot.size();
        writer_.queue_write(
            {.segment_start = HistoryWriter::SegmentStart{state.get_revision(), start_unix_ms},
             .bytes = std::move(snapshot)});
        return snapshot_bytes;
      },
      [this](std::size_t snapshot_bytes) { segment_snapshot_bytes_ = snapshot_bytes; });
  write_backlog();
}

bool HistoryRecorder::is_segment_full() const {
  // The current segment continues for as long as the disk is behind.
  return backlog_snapshot_count_ == 0 &&
         backlog_record_bytes_ + buffer_.size() <= options_.max_backlog_bytes &&
         segment_record_bytes_ / (1 + segment_snapshot_bytes_ / kSnapshotScaleBytes) >=
             options_.max_record_bytes;
}

void HistoryRecorder::flush_buffer() {
  if (!buffer_.empty()) {
    backlog_record_bytes_ += buffer_.size();
    queue_write({.bytes = std::exchange(buffer_, {})});
  }
}

void HistoryRecorder::queue_write(HistoryWriter::Write write) {
  worker_.submit_job(
      [this, write = std::move(write)]() mutable {
        writer_.queue_write(std::move(write));
        return true;
      },
      [](bool) {});
  write_backlog();
}

void HistoryRecorder::write_backlog(std::function<void(bool)> on_complete) {
  const auto handle_progress =
      [this, on_complete = std::move(on_complete)](const HistoryWriter::Progress& progress) {
        backlog_record_bytes_ -= progress.record_bytes;
        backlog_snapshot_count_ -= progress.snapshot_count;
        if (!progress.status) {
          spdlog::error("cannot write the lease history; retrying: {}",
                        progress.status.error().message);
          ++failure_count_;
          retry_timer_.set_timeout(options_.retry_interval);
        }
        if (on_complete) {
          on_complete(!progress.has_backlog);
        }
      };
  worker_.submit_job([this] { return writer_.write_backlog(); }, handle_progress);
}

}  // namespace blocknat::history
