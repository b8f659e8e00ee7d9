// The small objects of table_memory.h.

#include <array>
#include <mutex>
#include <new>
#include <span>
#include <utility>

#include "agent/nat/tables/stages.h"
#include "agent/nat/tables/table_memory.h"

namespace blocknat::nat {
namespace {

/// Larger objects come from the heap, and under AddressSanitizer all do, so that it checks them.
constexpr std::size_t kMaxObjectSize = __has_feature(address_sanitizer) ? 0 : kTablePageSize;

/// Divides table pages into objects of whole cache lines, with a free list for each size.
class ObjectPool {
 public:
  void* allocate_object(std::size_t size) {
    const std::scoped_lock lock(mutex_);
    if (FreeObject*& head = free_lists_[count_lines(size)]; head != nullptr) {
      return std::exchange(head, head->next);
    }
    if (unused_bytes_.size() < size) {
      unused_bytes_ = {static_cast<std::byte*>(allocate_table_page()), kTablePageSize};
    }
    return std::exchange(unused_bytes_, unused_bytes_.subspan(count_lines(size) * kCacheLineSize))
        .data();
  }

  void free_object(void* object, std::size_t size) {
    const std::scoped_lock lock(mutex_);
    FreeObject*& head = free_lists_[count_lines(size)];
    head = new (object) FreeObject{head};
  }

 private:
  struct FreeObject {
    FreeObject* next;
  };

  static std::size_t count_lines(std::size_t size) {
    return (size + kCacheLineSize - 1) / kCacheLineSize;
  }

  std::mutex mutex_;
  std::span<std::byte> unused_bytes_;
  std::array<FreeObject*, kTablePageSize / kCacheLineSize + 1> free_lists_{};
};

constinit ObjectPool object_pool;

}  // namespace

void* allocate_table_object(std::size_t size) {
  return size <= kMaxObjectSize ? object_pool.allocate_object(size)
                                : ::operator new(size, std::align_val_t{kCacheLineSize});
}

void free_table_object(void* object, std::size_t size) {
  if (size <= kMaxObjectSize) {
    object_pool.free_object(object, size);
  } else {
    ::operator delete(object, std::align_val_t{kCacheLineSize});
  }
}

}  // namespace blocknat::nat
