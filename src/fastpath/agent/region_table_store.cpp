#include "fastpath/agent/region_table_store.h"

#include <sys/mman.h>

#include "io/background_cpus.h"

namespace blocknat::fastpath {
namespace {

constexpr std::uint32_t kStatesPerChunk = 32;
/// MADV_COLLAPSE of Linux 6.1, which glibc 2.36 lacks.
constexpr int kCollapseAdvice = 25;
constexpr const char* kStatePrefix = "states-";
constexpr const char* kTablePrefix = "table-";

std::uint32_t get_key(nat::VmIndex vm_index, std::uint32_t table) {
  return 2 * vm_index + table;
}

std::string get_name(const char* prefix, std::uint32_t number) {
  return prefix + std::to_string(number);
}

std::uint32_t parse_number(const std::string& name) {
  return std::strtoul(&name[name.find('-') + 1], nullptr, 10);
}

flow::Bucket* get_buckets(const std::optional<Region>& region) {
  return region ? reinterpret_cast<flow::Bucket*>(region->bytes.data()) : nullptr;
}

}  // namespace

std::vector<nat::VmIndex> RegionTableStore::list_vms() {
  std::vector<nat::VmIndex> indexes;
  for (const std::string& name : regions_.list_regions(kStatePrefix)) {
    for (std::uint32_t offset = 0; offset < kStatesPerChunk; ++offset) {
      const auto index = static_cast<nat::VmIndex>(parse_number(name) * kStatesPerChunk + offset);
      if (find_state(index)->vm_id != 0) {
        indexes.push_back(index);
      }
    }
  }
  return indexes;
}

flow::VmState* RegionTableStore::find_state(nat::VmIndex vm_index) {
  const std::uint32_t chunk = vm_index / kStatesPerChunk;
  if (!state_chunks_.contains(chunk)) {
    const std::string name = get_name(kStatePrefix, chunk);
    const std::optional<Region> existing = regions_.find_region(name);
    const Result<Region> region =
        existing ? *existing : regions_.create_region(name, kStatesPerChunk, sizeof(flow::VmState));
    if (!region) {
      return nullptr;
    }
    state_chunks_[chunk] = *region;
  }
  return reinterpret_cast<flow::VmState*>(state_chunks_[chunk].bytes.data()) +
         vm_index % kStatesPerChunk;
}

Result<flow::Bucket*> RegionTableStore::create_table(nat::VmIndex vm_index, std::uint32_t table,
                                                     std::uint32_t bucket_count) {
  Table& entry = tables_[get_key(vm_index, table)];
  if (!std::exchange(entry.is_being_created, true)) {
    start_change(get_key(vm_index, table), bucket_count);
  }
  if (entry.change.wait_for(0s) != std::future_status::ready) {
    return nullptr;
  }
  entry.is_being_created = false;
  BLOCKNAT_ASSIGN_OR_RETURN(region, std::exchange(entry.change, {}).get());
  entry.region = std::move(region);
  return get_buckets(entry.region);
}

void RegionTableStore::wait_for_tables() {
  for (const auto& [key, table] : tables_) {
    if (table.change.valid()) {
      table.change.wait();
    }
  }
}

flow::Bucket* RegionTableStore::find_table(nat::VmIndex vm_index, std::uint32_t table) {
  const auto [entry, is_new] = tables_.try_emplace(get_key(vm_index, table));
  if (is_new) {
    entry->second.region = regions_.find_region(get_name(kTablePrefix, entry->first));
  }
  return get_buckets(entry->second.region);
}

void RegionTableStore::destroy_table(nat::VmIndex vm_index, std::uint32_t table) {
  const std::uint32_t key = get_key(vm_index, table);
  if (find_table(vm_index, table) != nullptr || tables_[key].is_being_created) {
    tables_[key].is_being_created = false;
    start_change(key, 0);
  }
}

void RegionTableStore::finish_recovery() {
  for (const std::string& name : regions_.list_regions(kTablePrefix)) {
    if (!tables_.contains(parse_number(name))) {
      start_change(parse_number(name), 0);
    }
  }
}

void RegionTableStore::start_change(std::uint32_t key, std::uint32_t bucket_count) {
  Table& table = tables_[key];
  table.change = std::async(std::launch::async,
                            [this, key, bucket_count, previous_change = std::move(table.change),
                             old_region = std::exchange(table.region, {})]() mutable {
                              move_to_background_cpus();
                              if (previous_change.valid()) {
                                std::exchange(previous_change, {}).wait();
                              }
                              old_region.reset();
                              return replace_region(key, bucket_count);
                            });
}

Result<Region> RegionTableStore::replace_region(std::uint32_t key, std::uint32_t bucket_count) {
  const std::string name = get_name(kTablePrefix, key);
  if (bucket_count == 0) {
    BLOCKNAT_RETURN_IF_ERROR(publish_table(key, nullptr));
    regions_.remove_region(name);
    return Region{};
  }
  regions_.remove_region(name);
  BLOCKNAT_ASSIGN_OR_RETURN(region,
                            regions_.create_region(name, bucket_count, sizeof(flow::Bucket)));
  // Saves the packet thread the page faults.
  madvise(region.bytes.data(), region.bytes.size(), MADV_POPULATE_WRITE);
  // A memory file gets huge pages this way whatever its mount options are. It fails for a BPF map.
  madvise(region.bytes.data(), region.bytes.size(), kCollapseAdvice);
  BLOCKNAT_RETURN_IF_ERROR(publish_table(key, &region));
  return region;
}

}  // namespace blocknat::fastpath
