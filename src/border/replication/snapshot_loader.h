#pragma once

#include <optional>
#include <string>

#include "border/forwarding/table_installer.h"
#include "state/snapshot_transfer.h"

namespace blocknat::border {

/// Receives a snapshot, and decodes and installs it in a task.
///
/// That task writes the slots that the forwarders read, which may always be ahead of the reported
/// revision. Until its result is taken, the caller must change neither its state nor those slots.
class SnapshotLoader {
 public:
  struct LoadedState {
    ClusterState state;
    /// Its slots are equal to `state`. Absent if `state` is not later than the one to replace.
    std::optional<TableInstaller> installer;
  };

  explicit SnapshotLoader(TaskRunner& runner) : runner_(runner) {}

  SnapshotReceiver& get_receiver() { return receiver_; }
  const SnapshotReceiver& get_receiver() const { return receiver_; }
  /// `installer` is at `applied_revision`. Requires that no load is pending.
  void start_loading(std::string snapshot, const Revision& applied_revision,
                     const TableInstaller& installer);
  bool is_loading() const { return task_.is_pending(); }
  /// Returns the result of a finished load, once. After an error, no slot has changed.
  std::optional<Result<LoadedState>> take_result() { return task_.take_result(); }

  proto::SnapshotProgress get_progress(MonotonicTime current_time) const;

 private:
  TaskRunner& runner_;
  SnapshotReceiver receiver_;
  BackgroundTask<Result<LoadedState>> task_;
};

}  // namespace blocknat::border
