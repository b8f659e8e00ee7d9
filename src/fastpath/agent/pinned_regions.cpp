#include "fastpath/agent/pinned_regions.h"

namespace blocknat::fastpath {
namespace {

constexpr std::string_view kPinPrefix = "region-";
/// BPF_F_INNER_MAP lets arrays of different sizes share a map of maps.
constexpr std::uint32_t kArrayFlags = BPF_F_MMAPABLE | BPF_F_INNER_MAP;

std::string get_pin_name(const std::string& name) {
  return std::string(kPinPrefix) + name;
}

Region to_region(const BpfMap& map) {
  return {map.get_elements<std::byte>(), map.get_descriptor(), std::make_shared<BpfMap>(map)};
}

}  // namespace

MapDefinition PinnedRegions::define_array(std::size_t element_count, std::size_t element_size) {
  return {.value_size = static_cast<std::uint32_t>(element_size),
          .capacity = static_cast<std::uint32_t>(element_count),
          .flags = kArrayFlags};
}

Result<Region> PinnedRegions::create_region(const std::string& name, std::size_t element_count,
                                            std::size_t element_size) {
  BLOCKNAT_ASSIGN_OR_RETURN(map, BpfMap::create(define_array(element_count, element_size)));
  BLOCKNAT_RETURN_IF_ERROR(pins_.pin_object(map.get_descriptor(), get_pin_name(name)));
  return to_region(map);
}

std::optional<Region> PinnedRegions::find_region(const std::string& name) {
  const Result<BpfMap> map = BpfMap::open(pins_, get_pin_name(name));
  return map ? std::optional(to_region(*map)) : std::nullopt;
}

void PinnedRegions::remove_region(const std::string& name) {
  pins_.unpin_object(get_pin_name(name));
}

std::vector<std::string> PinnedRegions::list_regions(const std::string& prefix) {
  std::vector<std::string> names = pins_.list_names(get_pin_name(prefix));
  for (std::string& name : names) {
    name.erase(0, kPinPrefix.size());
  }
  return names;
}

}  // namespace blocknat::fastpath
