#include "history/history_recorder.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "history/port_tracker.h"
#include "io/clock.h"

namespace blocknat::history {
namespace {

constexpr Duration kFlushInterval = 200ms;
constexpr Duration kRetryInterval = 10s;
constexpr std::size_t kMaxQueuedBytes = 64 << 20;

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
      worker_(loop) {
  if (const auto position = writer_.resume_segment()) {
    last_revision_ = position->revision;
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
  if (queued_bytes_ > kMaxQueuedBytes) {
    handle_write_status(make_error("more than {} bytes are waiting for the disk", kMaxQueuedBytes));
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
  if (changes.reloaded || segment_record_bytes_ >= options_.max_record_bytes) {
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
  // Results arrive in order, so every earlier write has been handled before this one.
  // A history of a later epoch, such as another cluster's, does not record this state's entries.
  worker_.submit_job([] { return true; },
                     [this, epoch = state.get_revision().epoch, callback = std::move(callback)](
                         bool) { callback(last_revision_ && last_revision_->epoch <= epoch); });
}

void HistoryRecorder::start_segment(const ClusterState& state, std::int64_t start_unix_ms) {
  flush_buffer();
  last_revision_.reset();
  if (get_monotonic_time() < retry_time_ || queued_bytes_ > kMaxQueuedBytes) {
    return;
  }
  last_revision_ = state.get_revision();
  segment_record_bytes_ = 0;
  submit_write(state.encode_snapshot(StateScope::Full), [this, revision = state.get_revision(),
                                                         start_unix_ms](std::string_view snapshot) {
    return writer_.start_segment({.revision = revision, .payload = snapshot}, start_unix_ms);
  });
}

void HistoryRecorder::flush_buffer() {
  if (!buffer_.empty()) {
    submit_write(std::exchange(buffer_, {}),
                 [this](std::string_view frames) { return writer_.append_records(frames); });
  }
}

void HistoryRecorder::submit_write(std::string bytes,
                                   std::function<Status(std::string_view)> write_bytes) {
  const std::size_t byte_count = bytes.size();
  queued_bytes_ += byte_count;
  worker_.submit_job([bytes = std::move(bytes),
                      write_bytes = std::move(write_bytes)] { return write_bytes(bytes); },
                     [this, byte_count](const Status& status) {
                       queued_bytes_ -= byte_count;
                       handle_write_status(status);
                     });
}

void HistoryRecorder::handle_write_status(const Status& status) {
  if (status || !last_revision_) {
    return;
  }
  spdlog::error("the lease history will have a gap: {}", status.error().message);
  ++failure_count_;
  last_revision_.reset();
  buffer_.clear();
  retry_time_ = get_monotonic_time() + kRetryInterval;
}

}  // namespace blocknat::history
