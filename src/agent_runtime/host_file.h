#pragma once

#include <google/protobuf/message_lite.h>

#include <filesystem>

#include "io/worker_thread.h"

namespace blocknat::agent {

/// A file in the data directory that keeps the last of a series of one host's messages.
class HostFile {
 public:
  /// The header has `file_name`, the format's version and `host_name`.
  HostFile(EventLoop& loop, const std::filesystem::path& data_directory, std::string_view file_name,
           std::string_view host_name);
  /// Waits for one more attempt to write the last message.
  ~HostFile();

  /// Returns false if the file is missing, damaged, or of another host or version.
  [[nodiscard]] bool load_message(google::protobuf::MessageLite& message) const;
  /// Writes durably on another thread, until it succeeds. Skips a repetition of the last message.
  void save_message(const google::protobuf::MessageLite& message);

 private:
  void start_write();

  std::filesystem::path path_;
  std::string header_;
  std::string contents_;
  /// No write of `contents_` has succeeded or is in progress.
  bool needs_write_ = false;
  bool has_write_error_ = false;
  Timer retry_timer_;
  WorkerThread writer_;
};

}  // namespace blocknat::agent
