#pragma once

#include <filesystem>

#include "io/worker_thread.h"

namespace blocknat::border {

/// One flag for the next process, as the presence of an empty file. It never blocks the loop.
class MarkerFile {
 public:
  MarkerFile(EventLoop& loop, std::filesystem::path path);

  bool is_set() const { return is_set_; }
  /// Call it periodically: it does nothing during a write, or shortly after one has failed.
  void set_value(bool value, MonotonicTime current_time);

 private:
  std::filesystem::path path_;
  bool is_set_ = false;
  MonotonicTime retry_time_;
  WorkerThread writer_;
};

}  // namespace blocknat::border
