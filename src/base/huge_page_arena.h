#pragma once

#include <cstddef>
#include <map>
#include <memory_resource>
#include <mutex>
#include <set>
#include <vector>

namespace blocknat {

/// Packs objects of any size onto transparent huge pages, so that random accesses to thousands of
/// small tables rarely miss the TLB. Each object is aligned to a cache line. Thread-safe.
class HugePageArena final : public std::pmr::memory_resource {
 public:
  /// The unit in which memory is mapped and unmapped. A larger object gets its own mapping.
  static constexpr std::size_t kChunkSize = 32 << 20;

  HugePageArena() = default;
  HugePageArena(const HugePageArena&) = delete;
  HugePageArena& operator=(const HugePageArena&) = delete;
  /// Every object must have been deallocated.
  ~HugePageArena() override;

  /// Maps and touches the next chunks. The first touch of a huge page takes milliseconds in a
  /// virtual machine, so a thread without deadlines calls this periodically.
  void prepare_chunks();
  /// Returns the number of chunks that have an object.
  std::size_t get_used_chunk_count() const;

 private:
  using Extents = std::map<std::byte*, std::size_t>;

  void* do_allocate(std::size_t size, std::size_t alignment) override;
  void do_deallocate(void* pointer, std::size_t size, std::size_t alignment) override;
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
  void add_extent(std::byte* address, std::size_t size);
  /// Returns the size of the extent.
  std::size_t remove_extent(Extents::iterator extent);

  mutable std::mutex mutex_;
  std::set<std::byte*> used_chunks_;
  std::vector<std::byte*> spare_chunks_;
  /// The free parts of the used chunks.
  Extents extents_;
  std::set<std::pair<std::size_t, std::byte*>> extents_by_size_;
};

/// Returns an arena that lasts as long as the process.
HugePageArena& get_process_arena();

}  // namespace blocknat
