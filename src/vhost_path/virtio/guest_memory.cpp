#include "vhost_path/virtio/guest_memory.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <atomic>
#include <mutex>

namespace blocknat::vhost_path {
namespace {

constexpr std::uint64_t kLogPageSize = 4096;

thread_local std::atomic<const GuestMemory*> accessed_memory = nullptr;

/// Returns false unless `mapping` contains `address`.
bool replace_with_zeros(const MemoryMapping& mapping, const void* address) {
  const std::size_t size = mapping.get_deleter().size;
  const std::uintptr_t offset =
      reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(mapping.get());
  return offset < size &&
         mmap(mapping.get(), size, PROT_READ | PROT_WRITE,
              MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
}

}  // namespace

GuestMemory::AccessGuard::AccessGuard(const GuestMemory& memory) {
  accessed_memory.store(&memory, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

GuestMemory::AccessGuard::~AccessGuard() {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  accessed_memory.store(nullptr, std::memory_order_relaxed);
}

void GuestMemory::handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const GuestMemory* const memory = accessed_memory.load(std::memory_order_relaxed);
  const auto replace_region = [&](const Region& region) {
    return replace_with_zeros(region.mapping, information->si_addr);
  };
  if (memory == nullptr || (!replace_region(memory->dirty_log_) &&
                            std::ranges::none_of(memory->regions_, replace_region))) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
}

Result<GuestMemory::Region> GuestMemory::map_region(const RegionDescription& description,
                                                    int descriptor) {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action{};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, nullptr);
  });
  // A page fault in another file system could wait for a disk, or for a process of the guest.
  struct statfs file_system{};
  struct stat file{};
  if (fstatfs(descriptor, &file_system) != 0 ||
      (file_system.f_type != TMPFS_MAGIC && file_system.f_type != HUGETLBFS_MAGIC) ||
      fstat(descriptor, &file) != 0 || !S_ISREG(file.st_mode)) {
    return make_error("the guest's memory is not a file of tmpfs or hugetlbfs");
  }
  const auto [guest_address, size, frontend_address, file_offset] = description;
  if (const std::uint64_t file_size = file.st_size; size == 0 || size > kMaxTotalSize ||
                                                    file_offset > file_size ||
                                                    size > file_size - file_offset) {
    return make_error("a region with size={} at file_offset={} does not fit file_size={}", size,
                      file_offset, file_size);
  }
  const std::uint64_t page_size = file_system.f_bsize;
  const std::uint64_t page_offset = file_offset % page_size;
  BLOCKNAT_ASSIGN_OR_RETURN(
      mapping, map_memory((page_offset + size + page_size - 1) / page_size * page_size, descriptor,
                          file_offset - page_offset));
  madvise(mapping.get(), mapping.get_deleter().size, MADV_DONTDUMP);
  const std::span bytes(mapping.get() + page_offset, size);
  return Region{guest_address, bytes, frontend_address, std::move(mapping)};
}

Status GuestMemory::add_region(const RegionDescription& description, int descriptor) {
  std::uint64_t free_size = kMaxTotalSize;
  for (const Region& region : regions_) {
    free_size -= region.bytes.size();
  }
  if (description.size > free_size) {
    return make_error("the guest's memory exceeds {} bytes", kMaxTotalSize);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(region, map_region(description, descriptor));
  regions_.push_back(std::move(region));
  return {};
}

Status GuestMemory::set_dirty_log(std::uint64_t size, std::uint64_t file_offset, int descriptor) {
  BLOCKNAT_ASSIGN_OR_RETURN(region,
                            map_region({.size = size, .file_offset = file_offset}, descriptor));
  dirty_log_ = std::move(region);
  return {};
}

std::uint8_t* GuestMemory::translate_frontend_range(std::uint64_t address,
                                                    std::uint64_t size) const {
  for (const Region& region : regions_) {
    if (const std::uint64_t offset = address - region.frontend_address;
        offset < region.bytes.size() && size <= region.bytes.size() - offset) {
      return &region.bytes[offset];
    }
  }
  return nullptr;
}

void GuestMemory::mark_dirty(std::uint64_t guest_address, std::uint64_t size) const {
  const std::uint64_t end_page = std::min((guest_address + size + kLogPageSize - 1) / kLogPageSize,
                                          std::uint64_t{8} * dirty_log_.bytes.size());
  for (std::uint64_t page = guest_address / kLogPageSize; page < end_page; ++page) {
    std::atomic_ref(dirty_log_.bytes[page / 8]).fetch_or(1U << page % 8);
  }
}

}  // namespace blocknat::vhost_path
