#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace blocknat::fastpath {

/// A directory of a BPF file system, whose maps, programs and links outlive the process. Only one
/// daemon uses it at a time. Names must not contain '.' or '/'. Copies refer to one directory.
class PinDirectory {
 public:
  /// Creates `path` and its parents. Fails if they would not be on a BPF file system.
  static Result<PinDirectory> open(const std::filesystem::path& path);
  /// Creates a file system without a mount point, which ends with the last copy of the result.
  static Result<PinDirectory> create_private();

  /// Atomically replaces the object that has `name`, if any.
  Status pin_object(int descriptor, const std::string& name) const;
  /// Returns an invalid descriptor if no object has `name`.
  FileDescriptor find_object(const std::string& name) const;
  void unpin_object(const std::string& name) const;
  std::vector<std::string> list_names(std::string_view prefix = "") const;

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::shared_ptr<FileDescriptor> mount_;
};

}  // namespace blocknat::fastpath
