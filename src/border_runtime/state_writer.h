#pragma once

#include <filesystem>
#include <functional>

#include "border/replication/state_persister.h"
#include "io/file_descriptor.h"
#include "io/worker_thread.h"

namespace blocknat::border {

/// Writes and fsyncs the state file on its own thread, so that a slow disk delays neither lease
/// updates nor heartbeats.
class StateWriter {
 public:
  /// `on_completion` runs on the thread of `loop`.
  StateWriter(EventLoop& loop, std::filesystem::path path,
              std::function<void(const Status&)> on_completion);

  /// Requires that the previous write has completed.
  void start_write(StateWrite write);

 private:
  Status perform_write(const StateWrite& write);

  std::filesystem::path path_;
  std::function<void(const Status&)> on_completion_;
  FileDescriptor append_descriptor_;
  /// Last, because its destructor finishes a write that uses the other members.
  WorkerThread worker_;
};

}  // namespace blocknat::border
