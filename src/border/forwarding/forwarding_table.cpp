#include "border/forwarding/forwarding_table.h"

#include <mutex>

#include "base/huge_pages.h"

namespace blocknat::border {
namespace {

/// Backs large allocations with transparent huge pages.
class HugePageResource final : public std::pmr::memory_resource {
  void* do_allocate(std::size_t size, std::size_t alignment) override {
    return size >= kHugePageSize ? map_memory(size, PageSize::Huge)
                                 : std::pmr::new_delete_resource()->allocate(size, alignment);
  }

  void do_deallocate(void* memory, std::size_t size, std::size_t alignment) override {
    if (size >= kHugePageSize) {
      unmap_memory(static_cast<std::byte*>(memory), size);
    } else {
      std::pmr::new_delete_resource()->deallocate(memory, size, alignment);
    }
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
};

/// One pool for all threads. The standard synchronized pool has one for each, and the threads that
/// load a snapshot are short-lived.
class SlotPool final : public std::pmr::memory_resource {
  void* do_allocate(std::size_t size, std::size_t alignment) override {
    const std::scoped_lock lock(mutex_);
    return pool_.allocate(size, alignment);
  }

  void do_deallocate(void* memory, std::size_t size, std::size_t alignment) override {
    const std::scoped_lock lock(mutex_);
    pool_.deallocate(memory, size, alignment);
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  std::mutex mutex_;
  HugePageResource upstream_;
  std::pmr::unsynchronized_pool_resource pool_{
      {.max_blocks_per_chunk = 512, .largest_required_pool_block = 65536}, &upstream_};
};

}  // namespace

std::shared_ptr<SlotArray> make_slot_array(std::size_t slot_count) {
  // Never destroyed, because a table with static storage duration may outlive it.
  static auto* const pool = new SlotPool;
  return std::make_shared<SlotArray>(slot_count, pool);
}

}  // namespace blocknat::border
