#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace blocknat {

/// Parses a number of bits per second with the decimal unit kbit, Mbit or Gbit, such as "2.5Gbit",
/// or "0". Returns kbit/s. The range is 1kbit to 4000Gbit.
Result<std::uint32_t> parse_bandwidth(std::string_view text);

/// Formats `kbit_per_second` in the largest unit that represents it exactly.
std::string format_bandwidth(std::uint32_t kbit_per_second);

}  // namespace blocknat
