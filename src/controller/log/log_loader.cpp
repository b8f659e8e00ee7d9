#include "controller/log/log_loader.h"

namespace blocknat::controller {
namespace {

constexpr Duration kUnavailableRetryDelay = 20ms;
constexpr Duration kInvalidDataRetryDelay = 1s;

}  // namespace

void LogLoader::handle_store_status(const store::StoreStatus& status) {
  epoch_ = std::max(epoch_, status.epoch);
  entry_request_ = status.requested_entries_after;
  snapshot_boot_id_ = status.snapshot_boot_id;
}

void LogLoader::start_read(MonotonicTime current_time) {
  const bool is_needed = !is_loaded() || completed_token_ < requested_token_;
  if (!is_needed || is_reading_ || epoch_ == 0 || current_time < retry_time_) {
    return;
  }
  is_reading_ = true;
  revision_at_request_ = log_.get_committed_revision();
  store_.read_log(++last_request_id_, revision_at_request_.sequence);
}

void LogLoader::handle_read_result(store::RequestId request_id,
                                   std::optional<store::ReadResult> result,
                                   MonotonicTime current_time) {
  if (!is_reading_ || request_id != last_request_id_ || result_) {
    return;
  }
  if (!result || result->epoch < epoch_) {
    end_read();
    retry_time_ = current_time + kUnavailableRetryDelay;
    return;
  }
  epoch_ = result->epoch;
  forced_epoch_ = std::max(forced_epoch_, result->forced_epoch);
  if (std::optional<store::Checkpoint> checkpoint = std::exchange(result->checkpoint, {});
      checkpoint && checkpoint->sequence > log_.get_committed_revision().sequence) {
    checkpoint_ = {runner_, [bytes = std::move(checkpoint->data), &runner = runner_] {
                     return ClusterState::decode_snapshot(bytes, StateScope::Full, runner);
                   }};
  }
  result_ = std::move(result);
}

Status LogLoader::apply_read_result(MonotonicTime current_time) {
  if (!result_) {
    return {};
  }
  if (result_->epoch < epoch_) {
    end_read();
    return {};
  }
  const Result<Progress> progress = apply_next_part(*result_, current_time);
  if (progress == Progress::Incomplete) {
    return {};
  }
  const Revision head = to_revision(result_->head);
  end_read();
  if (!progress) {
    retry_time_ = current_time + kInvalidDataRetryDelay;
    return tl::make_unexpected(progress.error());
  }
  if (progress == Progress::Diverged) {
    discard_diverged_entries();
  } else if (log_.get_committed_revision().sequence >= head.sequence) {
    completed_token_ = last_request_id_;
    if (std::exchange(loaded_epoch_, epoch_) != epoch_) {
      loaded_revision_ = head;
    }
  }
  return {};
}

Result<LogLoader::Progress> LogLoader::apply_next_part(store::ReadResult& result,
                                                       MonotonicTime current_time) {
  if (result.head.sequence < revision_at_request_.sequence) {
    return Progress::Diverged;
  }
  if (std::optional<Result<ClusterState>> state = checkpoint_.take_result()) {
    BLOCKNAT_RETURN_IF_ERROR(*state);
    // The leader may have pushed entries meanwhile.
    if ((*state)->get_revision().sequence > log_.get_committed_revision().sequence) {
      log_.reset_state(std::move(**state));
    }
  } else if (checkpoint_.is_pending()) {
    return Progress::Incomplete;
  }
  for (std::size_t byte_count = 0; applied_entry_count_ < result.entries.size();) {
    if (byte_count >= kMaxReplayBytesPerStep) {
      return Progress::Incomplete;
    }
    std::string& bytes = result.entries[applied_entry_count_++];
    byte_count += bytes.size();
    BLOCKNAT_ASSIGN_OR_RETURN(entry, decode_entry(bytes));
    if (entry.is_successor_of(log_.get_committed_revision())) {
      BLOCKNAT_RETURN_IF_ERROR(log_.append_entry(std::move(bytes), std::move(entry), current_time));
    } else if (log_.get_ancestry(entry.revision) != Ancestry::Ancestor) {
      return Progress::Diverged;
    }
  }
  const bool is_consistent = result.head.sequence > log_.get_committed_revision().sequence ||
                             log_.get_ancestry(to_revision(result.head)) == Ancestry::Ancestor;
  return is_consistent ? Progress::Consistent : Progress::Diverged;
}

void LogLoader::end_read() {
  is_reading_ = false;
  result_.reset();
  applied_entry_count_ = 0;
  checkpoint_ = {};
}

void LogLoader::discard_diverged_entries() {
  loaded_epoch_ = 0;
  if (log_.get_committed_revision() != log_.get_revealed_revision()) {
    log_.discard_unrevealed_entries();
    return;
  }
  lost_revision_ = log_.get_revealed_revision();
  log_.reset_state(ClusterState());
}

}  // namespace blocknat::controller
