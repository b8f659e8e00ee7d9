#pragma once

#include "controller/interface/control_plane.h"
#include "store/log_store.h"

namespace blocknat::controller {

/// Writes a checkpoint when replaying the log would cost about as much as loading one.
/// A checkpoint holds only revealed state, so a controller that loads it may reveal it (S2).
class Checkpointer : public StateObserver {
 public:
  /// `max_entry_count` limits the entries between checkpoints.
  Checkpointer(store::LogStore& store, TaskRunner& runner, std::size_t max_entry_count)
      : store_(store), runner_(runner), max_entry_count_(max_entry_count) {}

  /// Called on the leader only.
  void start_checkpoint_if_due(const ClusterState& revealed_state);
  /// Passes a checkpoint to the store once its task has encoded it.
  void write_encoded_checkpoint();
  void handle_checkpoint_result() { is_writing_ = false; }

  void handle_state_reloaded(const ClusterState& state) override;
  void handle_entry_revealed(const DecodedEntry& entry, const StateChanges& changes,
                             const ClusterState& state) override;

 private:
  store::LogStore& store_;
  TaskRunner& runner_;
  std::size_t max_entry_count_;
  BackgroundTask<std::string> encoding_;
  Revision encoded_revision_;
  store::RequestId last_request_id_ = 0;
  bool is_writing_ = false;
  std::size_t entry_count_ = 0;
  std::size_t change_count_ = 0;
};

}  // namespace blocknat::controller
