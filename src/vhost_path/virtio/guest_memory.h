#pragma once

#include <csignal>
#include <span>
#include <vector>

#include "vhost_path/nic/memory_mapping.h"

namespace blocknat::vhost_path {

/// One entry of the message SetMemoryTable.
struct RegionDescription {
  std::uint64_t guest_address = 0;
  std::uint64_t size = 0;
  /// Where the front end has mapped the region.
  std::uint64_t frontend_address = 0;
  std::uint64_t file_offset = 0;
};

/// This process's mappings of a guest's memory and of its dirty log.
class GuestMemory {
 public:
  static constexpr std::size_t kMaxRegionCount = 8;
  /// Keeps one front end from exhausting the address space.
  static constexpr std::uint64_t kMaxTotalSize = 4ULL << 40U;

  /// The memory may be accessed only while this thread has an AccessGuard for it. If the front end
  /// has truncated a file, the access then replaces that mapping with zeros, instead of ending the
  /// process with SIGBUS.
  class [[nodiscard]] AccessGuard {
   public:
    explicit AccessGuard(const GuestMemory& memory);
    AccessGuard(const AccessGuard&) = delete;
    AccessGuard& operator=(const AccessGuard&) = delete;
    ~AccessGuard();
  };

  /// Both fail unless `descriptor` is a file of tmpfs or hugetlbfs that contains the range.
  Status add_region(const RegionDescription& description, int descriptor);
  Status set_dirty_log(std::uint64_t size, std::uint64_t file_offset, int descriptor);
  void remove_regions() { regions_.clear(); }

  /// Returns the longest contiguous prefix of the range, which is empty outside the regions.
  std::span<std::uint8_t> translate_guest_range(std::uint64_t address, std::uint64_t size) const {
    for (const Region& region : regions_) {
      if (const std::uint64_t offset = address - region.guest_address;
          offset < region.bytes.size()) {
        return region.bytes.subspan(offset, std::min(size, region.bytes.size() - offset));
      }
    }
    return {};
  }
  /// Returns null unless the whole range of the front end's addresses lies in one region.
  std::uint8_t* translate_frontend_range(std::uint64_t address, std::uint64_t size) const;
  /// Ignores the pages that the dirty log does not cover.
  void mark_dirty(std::uint64_t guest_address, std::uint64_t size) const;

 private:
  struct Region {
    std::uint64_t guest_address = 0;
    std::span<std::uint8_t> bytes;
    std::uint64_t frontend_address = 0;
    MemoryMapping mapping;
  };

  static Result<Region> map_region(const RegionDescription& description, int descriptor);
  static void handle_bus_error(int signal_number, siginfo_t* information, void* context);

  std::vector<Region> regions_;
  Region dirty_log_;
};

}  // namespace blocknat::vhost_path
