#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace blocknat {

inline constexpr std::string_view kFilterLabelPrefix = "blocknat-filter.";

/// Returns the alternative name by which an interface declares that its tcx program `program_id`
/// passes every frame to the NAT. The agent cannot read a program's name without CAP_SYS_ADMIN.
inline std::string make_filter_label(std::uint32_t program_id) {
  return std::string(kFilterLabelPrefix) + std::to_string(program_id);
}

}  // namespace blocknat
