#include "base/huge_pages.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/check.h"

namespace blocknat {
namespace {

std::size_t get_padding(std::uintptr_t value) {
  return -value % kHugePageSize;
}

}  // namespace

std::byte* map_memory(std::size_t size, PageSize page_size) {
  size += get_padding(size);
  void* const mapping = ::mmap(nullptr, size + kHugePageSize, PROT_READ | PROT_WRITE,
                               MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  BLOCKNAT_CHECK(mapping != MAP_FAILED, "out of memory: size={}", size);
  const std::size_t offset = get_padding(reinterpret_cast<std::uintptr_t>(mapping));
  std::byte* const memory = static_cast<std::byte*>(mapping) + offset;
  if (offset != 0) {
    ::munmap(mapping, offset);
  }
  ::munmap(memory + size, kHugePageSize - offset);
  // Advisory: on a kernel without transparent huge pages it fails, and only speed differs.
  ::madvise(memory, size, page_size == PageSize::Huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  return memory;
}

void unmap_memory(std::byte* memory, std::size_t size) {
  ::munmap(memory, size + get_padding(size));
}

}  // namespace blocknat
