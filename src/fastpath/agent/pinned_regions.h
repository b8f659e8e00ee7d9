#pragma once

#include "fastpath/bpf_map.h"
#include "io/region_store.h"

namespace blocknat::fastpath {

/// Keeps each region in a pinned BPF array, which a map of maps can hold.
class PinnedRegions final : public RegionStore {
 public:
  static MapDefinition define_array(std::size_t element_count, std::size_t element_size);

  explicit PinnedRegions(PinDirectory pins) : pins_(std::move(pins)) {}

  Result<Region> create_region(const std::string& name, std::size_t element_count,
                               std::size_t element_size) override;
  std::optional<Region> find_region(const std::string& name) override;
  void remove_region(const std::string& name) override;
  std::vector<std::string> list_regions(const std::string& prefix) override;

 private:
  PinDirectory pins_;
};

}  // namespace blocknat::fastpath
