#include "io/memory_file.h"

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <atomic>
#include <bit>

#include "base/huge_pages.h"

namespace blocknat {
namespace {

/// "blknmem" and the format version.
constexpr std::uint64_t kFormat = 0x626c6b6e6d656d01;
/// Only address space: a page is allocated when a region uses it.
constexpr std::size_t kFileSize = std::size_t{256} << 30;
constexpr std::size_t kPageSize = 4096;
constexpr std::size_t kMaxExtentCount = 1 << 20;

std::size_t align_to_huge_page(std::size_t offset) {
  return (offset + kHugePageSize - 1) / kHugePageSize * kHugePageSize;
}

/// A huge page of the file can be mapped whole only at an address that is aligned like its offset.
void* map_aligned_file(int descriptor) {
  void* const reservation =
      mmap(nullptr, kFileSize + kHugePageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reservation == MAP_FAILED) {
    return reservation;
  }
  const auto start = reinterpret_cast<std::uintptr_t>(reservation);
  const std::size_t padding = align_to_huge_page(start) - start;
  std::byte* const address = static_cast<std::byte*>(reservation) + padding;
  munmap(reservation, padding);
  munmap(address + kFileSize, kHugePageSize - padding);
  return mmap(address, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, descriptor, 0);
}

}  // namespace

/// A range of the file, which keeps its offset and capacity when it is reused.
struct MemoryFile::Extent {
  std::uint64_t offset;
  std::uint64_t capacity;
  /// 0 while the extent is free. Writing it commits the creation or the removal of a region.
  std::atomic<std::uint64_t> size;
  std::array<char, 40> name;
};

struct MemoryFile::Header {
  std::uint64_t format;
  std::atomic<std::uint64_t> extent_count;
  alignas(kPageSize) std::array<Extent, kMaxExtentCount> extents;
};

Result<std::unique_ptr<MemoryFile>> MemoryFile::open(const std::filesystem::path& path) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct stat status{};
  struct statfs file_system{};
  if (!file.is_valid() || fstat(file.get(), &status) != 0 ||
      fstatfs(file.get(), &file_system) != 0) {
    return make_system_error("cannot open {}", path.string());
  }
  if (file_system.f_type != TMPFS_MAGIC || status.st_uid != geteuid() ||
      (status.st_size != 0 && status.st_size != kFileSize)) {
    return make_error("{} is not this user's memory file on a tmpfs", path.string());
  }
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("cannot lock {}", path.string());
  }
  std::uint64_t format = 0;
  if ((pread(file.get(), &format, sizeof format, 0) != sizeof format || format != kFormat) &&
      (ftruncate(file.get(), 0) != 0 || ftruncate(file.get(), kFileSize) != 0 ||
       pwrite(file.get(), &kFormat, sizeof kFormat, 0) != sizeof kFormat)) {
    return make_system_error("cannot initialize {}", path.string());
  }
  void* memory = map_aligned_file(file.get());
  if (memory == MAP_FAILED) {
    return make_system_error("cannot map {}", path.string());
  }
  madvise(memory, kFileSize, MADV_DONTDUMP);
  return std::unique_ptr<MemoryFile>(
      new MemoryFile(std::move(file), static_cast<std::byte*>(memory)));
}

MemoryFile::MemoryFile(FileDescriptor file, std::byte* memory)
    : file_(std::move(file)), memory_(memory), header_(*reinterpret_cast<Header*>(memory)) {
  for (Extent& extent : std::span(header_.extents).first(header_.extent_count)) {
    if (extent.size != 0) {
      used_extents_[extent.name.data()] = &extent;
    } else {
      free_extents_.emplace(extent.capacity, &extent);
    }
  }
}

MemoryFile::~MemoryFile() {
  munmap(memory_, kFileSize);
}

Result<Region> MemoryFile::create_region(const std::string& name, std::size_t element_count,
                                         std::size_t element_size) {
  const std::scoped_lock lock(mutex_);
  const std::size_t size = (element_count * element_size + kPageSize - 1) / kPageSize * kPageSize;
  const std::size_t capacity = std::bit_ceil(size);
  if (!free_extents_.contains(capacity)) {
    const std::size_t count = header_.extent_count;
    const Extent* last = count != 0 ? &header_.extents[count - 1] : nullptr;
    const std::size_t end = last != nullptr ? last->offset + last->capacity : sizeof(Header);
    const std::size_t offset = capacity < kHugePageSize ? end : align_to_huge_page(end);
    if (count == kMaxExtentCount || offset + capacity > kFileSize) {
      return make_error("the memory file has no room for a region of size={}", size);
    }
    header_.extents[count].offset = offset;
    header_.extents[count].capacity = capacity;
    ++header_.extent_count;
    free_extents_.emplace(capacity, &header_.extents[count]);
  }
  const auto entry = free_extents_.find(capacity);
  Extent& extent = *entry->second;
  // A process that was killed in remove_region has left its data. Without the allocation, a full
  // file system would raise SIGBUS later.
  free_extent(extent);
  if (fallocate(file_.get(), 0, static_cast<off_t>(extent.offset), static_cast<off_t>(size)) != 0) {
    return make_system_error("cannot allocate a region of size={}", size);
  }
  free_extents_.erase(entry);
  extent.name = {};
  name.copy(extent.name.data(), extent.name.size() - 1);
  extent.size = size;
  used_extents_[name] = &extent;
  return get_region(extent);
}

std::optional<Region> MemoryFile::find_region(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const auto entry = used_extents_.find(name);
  return entry == used_extents_.end() ? std::nullopt : std::optional(get_region(*entry->second));
}

void MemoryFile::remove_region(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = used_extents_.extract(name)) {
    free_extent(*entry.mapped());
    free_extents_.emplace(entry.mapped()->capacity, entry.mapped());
  }
}

std::vector<std::string> MemoryFile::list_regions(const std::string& prefix) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> names;
  for (auto entry = used_extents_.lower_bound(prefix);
       entry != used_extents_.end() && entry->first.starts_with(prefix); ++entry) {
    names.push_back(entry->first);
  }
  return names;
}

Region MemoryFile::get_region(const Extent& extent) const {
  return {.bytes = {memory_ + extent.offset, extent.size}};
}

void MemoryFile::free_extent(Extent& extent) {
  extent.size = 0;
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(extent.offset), static_cast<off_t>(extent.capacity));
}

}  // namespace blocknat
