#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/address.h"
#include "io/file_descriptor.h"

namespace blocknat::agent {

/// The lock that a running agent holds, and the process nonces of its earlier holders. An agent
/// that holds the lock, and has bound the underlay endpoint at which an earlier holder ran, has
/// proved that holder dead (S7) once it has erased that holder's AgentMemory. Losing its contents
/// only loses the proof, so it is never synced.
class HostLock {
 public:
  /// Fails if another agent runs in `data_directory`.
  static Result<FileDescriptor> lock_directory(const std::filesystem::path& data_directory);

  /// Returns a value that changes when the lock file is created anew. An agent whose data directory
  /// was erased, as before it joins another cluster, thus resumes nothing.
  static std::uint64_t identify_file(const FileDescriptor& descriptor);

  /// `descriptor` comes from lock_directory, in this process or before a live handover. The caller
  /// has bound `underlay`, and uses the memory at `memory_location`.
  HostLock(FileDescriptor descriptor, Endpoint underlay, const std::string& memory_location);

  std::vector<std::uint64_t> get_dead_nonces(const std::string& host_name) const;
  void record_nonce(const std::string& host_name, std::uint64_t nonce);
  int get_descriptor() const { return descriptor_.get(); }

 private:
  void read_nonces(const std::set<std::string>& expected_headers);
  void append_line(const std::string& line);

  FileDescriptor descriptor_;
  std::map<std::string, std::vector<std::uint64_t>> dead_nonces_;
  off_t file_size_ = 0;
};

}  // namespace blocknat::agent
