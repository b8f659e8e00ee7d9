#include "agent/nat/tables/table_memory.h"

#include <mutex>

#include "base/huge_pages.h"

namespace blocknat::nat {
namespace {

constexpr std::size_t kSmallPageSize = 4096;
constexpr std::size_t kPagesPerRegion = kHugePageSize / kTablePageSize;
constexpr std::size_t kMaxReservePageCount = 8 * kPagesPerRegion;

/// Regions are kept for the life of the process; freed pages are reused.
class PagePool {
 public:
  void* allocate_page() {
    const std::scoped_lock lock(mutex_);
    if (free_pages_.empty()) {
      // The first region has small pages, so that an idle agent's resident memory stays small.
      add_region(map_memory(kHugePageSize, region_count_ == 0 ? PageSize::Small : PageSize::Huge));
    }
    const std::size_t reserve_count =
        std::min(region_count_ * kPagesPerRegion / 2, kMaxReservePageCount);
    if (shortage_handler_ && free_pages_.size() <= reserve_count) {
      shortage_handler_();
    }
    void* const page = free_pages_.back();
    free_pages_.pop_back();
    return page;
  }

  void free_page(void* page) {
    const std::scoped_lock lock(mutex_);
    free_pages_.push_back(page);
  }

  void add_prepared_region(std::byte* region) {
    const std::scoped_lock lock(mutex_);
    add_region(region);
  }

  void set_shortage_handler(std::function<void()> handler) {
    const std::scoped_lock lock(mutex_);
    shortage_handler_ = std::move(handler);
  }

 private:
  void add_region(std::byte* region) {
    ++region_count_;
    for (std::size_t offset = kHugePageSize; offset > 0; offset -= kTablePageSize) {
      free_pages_.push_back(region + offset - kTablePageSize);
    }
  }

  std::mutex mutex_;
  std::function<void()> shortage_handler_;
  std::vector<void*> free_pages_;
  std::size_t region_count_ = 0;
};

PagePool& get_page_pool() {
  // Never destroyed, since tables with static storage duration may outlive it.
  static auto* const pool = new PagePool;
  return *pool;
}

}  // namespace

void* allocate_table_page() {
  return get_page_pool().allocate_page();
}

void free_table_page(void* page) {
  get_page_pool().free_page(page);
}

void set_table_shortage_handler(std::function<void()> handler) {
  get_page_pool().set_shortage_handler(std::move(handler));
}

std::byte* prepare_table_region() {
  std::byte* const region = map_memory(kHugePageSize, PageSize::Huge);
  for (std::size_t offset = 0; offset < kHugePageSize; offset += kSmallPageSize) {
    region[offset] = {};
  }
  return region;
}

void add_table_region(std::byte* region) {
  get_page_pool().add_prepared_region(region);
}

}  // namespace blocknat::nat
