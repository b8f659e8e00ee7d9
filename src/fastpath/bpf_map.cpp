#include "fastpath/bpf_map.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/mman.h>

#include <cstring>

namespace blocknat::fastpath {

Result<BpfMap> BpfMap::create(const MapDefinition& definition) {
  bpf_map_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf rejects nonzero padding.
  options.sz = sizeof options;
  options.map_flags = definition.flags;
  options.inner_map_fd = definition.inner_descriptor;
  FileDescriptor descriptor(bpf_map_create(definition.type, definition.name, definition.key_size,
                                           definition.value_size, definition.capacity, &options));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot create a BPF map with capacity={}", definition.capacity);
  }
  return adopt_descriptor(std::move(descriptor));
}

Result<BpfMap> BpfMap::open(const PinDirectory& pins, const std::string& name) {
  return adopt_descriptor(pins.find_object(name));
}

Result<BpfMap> BpfMap::open_or_create(const PinDirectory& pins, const std::string& name,
                                      const MapDefinition& definition) {
  if (FileDescriptor descriptor = pins.find_object(name); descriptor.is_valid()) {
    return adopt_descriptor(std::move(descriptor));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(map, create(definition));
  BLOCKNAT_RETURN_IF_ERROR(pins.pin_object(map.get_descriptor(), name));
  return map;
}

Status BpfMap::store_value(const void* key, const void* value) const {
  if (bpf_map_update_elem(get_descriptor(), key, value, BPF_ANY) != 0) {
    return make_system_error("cannot update a BPF map");
  }
  report_change(key, value);
  return {};
}

void BpfMap::erase_key(const void* key) const {
  bpf_map_delete_elem(get_descriptor(), key);
  report_change(key, nullptr);
}

void BpfMap::report_change(const void* key, const void* value) const {
  for (const ChangeHandler& handler : change_handlers_) {
    std::uint64_t key_number = 0;
    std::memcpy(&key_number, key, key_size_);
    handler(key_number, value);
  }
}

bool BpfMap::find_next_key(const void* key, void* next_key) const {
  return bpf_map_get_next_key(get_descriptor(), key, next_key) == 0;
}

void BpfMap::add_counters(std::span<std::uint64_t> sums) const {
  std::vector<std::uint64_t> counters(sums.size() * std::max(libbpf_num_possible_cpus(), 0));
  const std::uint32_t key = 0;
  bpf_map_lookup_elem(get_descriptor(), &key, counters.data());
  for (std::size_t index = 0; index < counters.size(); ++index) {
    sums[index % sums.size()] += counters[index];
  }
}

Result<BpfMap> BpfMap::adopt_descriptor(FileDescriptor descriptor) {
  bpf_map_info info{};
  if (std::uint32_t size = sizeof info;
      bpf_obj_get_info_by_fd(descriptor.get(), &info, &size) != 0) {
    return make_system_error("cannot open a BPF map");
  }
  BpfMap map;
  map.key_size_ = info.key_size;
  if ((info.map_flags & BPF_F_MMAPABLE) != 0) {
    map.size_ = std::size_t{info.max_entries} * info.value_size;
    void* memory =
        mmap(nullptr, map.size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
    if (memory == MAP_FAILED) {
      return make_system_error("cannot map {} bytes of a BPF array", map.size_);
    }
    map.memory_ = {memory, [size = map.size_](void* start) { munmap(start, size); }};
  }
  map.descriptor_ = std::make_shared<FileDescriptor>(std::move(descriptor));
  return map;
}

}  // namespace blocknat::fastpath
