#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "io/file_descriptor.h"
#include "io/region_store.h"

namespace blocknat {

/// Keeps regions in one sparse file of a memory file system, which it maps once.
class MemoryFile final : public RegionStore {
 public:
  /// Creates the file if it is missing, and erases one of another format. Fails if the file is on a
  /// disk, belongs to another user, or is in use by another process.
  static Result<std::unique_ptr<MemoryFile>> open(const std::filesystem::path& path);
  MemoryFile(const MemoryFile&) = delete;
  MemoryFile& operator=(const MemoryFile&) = delete;
  ~MemoryFile() override;

  Result<Region> create_region(const std::string& name, std::size_t element_count,
                               std::size_t element_size) override;
  std::optional<Region> find_region(const std::string& name) override;
  void remove_region(const std::string& name) override;
  std::vector<std::string> list_regions(const std::string& prefix) override;

 private:
  struct Extent;
  struct Header;

  MemoryFile(FileDescriptor file, std::byte* memory);
  Region get_region(const Extent& extent) const;
  void free_extent(Extent& extent);

  FileDescriptor file_;
  std::byte* memory_;
  Header& header_;
  std::mutex mutex_;
  std::map<std::string, Extent*> used_extents_;
  /// Keyed by size.
  std::multimap<std::size_t, Extent*> free_extents_;
};

}  // namespace blocknat
