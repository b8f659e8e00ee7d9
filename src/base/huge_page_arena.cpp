#include "base/huge_page_arena.h"

#include <algorithm>

#include "base/check.h"
#include "base/huge_pages.h"

namespace blocknat {
namespace {

constexpr std::size_t kAlignment = 64;
constexpr std::size_t kSmallPageSize = 4096;
constexpr std::size_t kSpareChunkCount = 2;

std::size_t round_size(std::size_t size) {
  return (std::max<std::size_t>(size, 1) + kAlignment - 1) / kAlignment * kAlignment;
}

}  // namespace

HugePageArena::~HugePageArena() {
  for (std::byte* const chunk : spare_chunks_) {
    unmap_memory(chunk, kChunkSize);
  }
}

void HugePageArena::prepare_chunks() {
  std::unique_lock lock(mutex_);
  while (spare_chunks_.size() < kSpareChunkCount) {
    lock.unlock();
    std::byte* const chunk = map_memory(kChunkSize, PageSize::Huge);
    for (std::size_t offset = 0; offset < kChunkSize; offset += kSmallPageSize) {
      chunk[offset] = std::byte{1};
    }
    lock.lock();
    spare_chunks_.push_back(chunk);
  }
}

std::size_t HugePageArena::get_used_chunk_count() const {
  const std::scoped_lock lock(mutex_);
  return used_chunks_.size();
}

void* HugePageArena::do_allocate(std::size_t size, std::size_t alignment) {
  BLOCKNAT_CHECK(alignment <= kAlignment, "alignment={}", alignment);
  size = round_size(size);
  if (size > kChunkSize) {
    return map_memory(size, PageSize::Huge);
  }
  const std::scoped_lock lock(mutex_);
  std::byte* address = nullptr;
  std::size_t free_size = kChunkSize;
  if (const auto best_fit = extents_by_size_.lower_bound({size, nullptr});
      best_fit != extents_by_size_.end()) {
    address = best_fit->second;
    free_size = remove_extent(extents_.find(address));
  } else {
    if (spare_chunks_.empty()) {
      spare_chunks_.push_back(map_memory(kChunkSize, PageSize::Huge));
    }
    address = spare_chunks_.back();
    spare_chunks_.pop_back();
    used_chunks_.insert(address);
  }
  if (free_size > size) {
    add_extent(address + size, free_size - size);
  }
  return address;
}

void HugePageArena::do_deallocate(void* pointer, std::size_t size, std::size_t /*alignment*/) {
  auto* address = static_cast<std::byte*>(pointer);
  size = round_size(size);
  if (size > kChunkSize) {
    unmap_memory(address, size);
    return;
  }
  const std::scoped_lock lock(mutex_);
  // Two chunks may be adjacent, but no extent spans them.
  if (const auto next = extents_.find(address + size);
      next != extents_.end() && !used_chunks_.contains(next->first)) {
    size += remove_extent(next);
  }
  if (auto previous = extents_.lower_bound(address);
      previous != extents_.begin() && !used_chunks_.contains(address)) {
    --previous;
    if (previous->first + previous->second == address) {
      address = previous->first;
      size += remove_extent(previous);
    }
  }
  if (size != kChunkSize) {
    add_extent(address, size);
    return;
  }
  used_chunks_.erase(address);
  if (spare_chunks_.size() <= kSpareChunkCount) {
    spare_chunks_.push_back(address);
  } else {
    unmap_memory(address, kChunkSize);
  }
}

void HugePageArena::add_extent(std::byte* address, std::size_t size) {
  extents_.emplace(address, size);
  extents_by_size_.emplace(size, address);
}

std::size_t HugePageArena::remove_extent(Extents::iterator extent) {
  const auto [address, size] = *extent;
  extents_by_size_.erase({size, address});
  extents_.erase(extent);
  return size;
}

HugePageArena& get_process_arena() {
  // It is never destroyed, because static objects may still have memory in it.
  static auto* const arena = new HugePageArena;
  return *arena;
}

}  // namespace blocknat
