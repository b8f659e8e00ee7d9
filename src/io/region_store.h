#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"

namespace blocknat {

struct Region {
  /// Page-aligned. It may be longer than requested.
  std::span<std::byte> bytes;
  /// Of the BPF array that has the bytes, or -1.
  int descriptor = -1;
  /// Keeps the other fields valid until the region is removed or the store is destroyed.
  std::shared_ptr<void> owner;
};

/// Named regions of memory that outlive the process, but not the boot. A process that is killed
/// during a call has made either the whole change or none. Only one process uses a store at a time.
/// Thread-safe. A name has at most 39 letters, digits and hyphens.
class RegionStore {
 public:
  virtual ~RegionStore() = default;

  /// Returns zeroed memory. Requires that no region has `name`, and that `element_size` is a
  /// multiple of 8.
  virtual Result<Region> create_region(const std::string& name, std::size_t element_count,
                                       std::size_t element_size) = 0;
  virtual std::optional<Region> find_region(const std::string& name) = 0;
  /// Returns the region's memory to the system. Does nothing if no region has `name`.
  virtual void remove_region(const std::string& name) = 0;
  virtual std::vector<std::string> list_regions(const std::string& prefix) = 0;
};

}  // namespace blocknat
