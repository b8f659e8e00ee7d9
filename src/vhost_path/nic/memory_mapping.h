#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <memory>

#include "base/result.h"

namespace blocknat::vhost_path {

struct MappingDeleter {
  void operator()(std::uint8_t* start) const { munmap(start, size); }

  std::size_t size = 0;
};

using MemoryMapping = std::unique_ptr<std::uint8_t, MappingDeleter>;

/// Maps `size` bytes at `offset` of the file `descriptor`, or zeroed private memory if that is -1.
inline Result<MemoryMapping> map_memory(std::size_t size, int descriptor = -1,
                                        std::uint64_t offset = 0) {
  const int flags = descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  void* const start = mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_NORESERVE, descriptor,
                           static_cast<off_t>(offset));
  if (start == MAP_FAILED) {
    return make_system_error("cannot map {} bytes", size);
  }
  return MemoryMapping(static_cast<std::uint8_t*>(start), {size});
}

}  // namespace blocknat::vhost_path
