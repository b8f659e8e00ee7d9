#include "base/bandwidth.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <utility>

namespace blocknat {
namespace {

constexpr std::array<std::pair<std::string_view, std::uint32_t>, 3> kUnits{
    {{"Gbit", 1'000'000}, {"Mbit", 1000}, {"kbit", 1}}};
constexpr double kMaxKbitPerSecond = 4e9;

}  // namespace

Result<std::uint32_t> parse_bandwidth(std::string_view text) {
  if (text == "0") {
    return 0;
  }
  double count = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), count, std::chars_format::fixed);
  const std::string_view suffix(number_end, text.end());
  const auto* unit = std::ranges::find_if(
      kUnits, [&](const auto& entry) { return boost::iequals(suffix, entry.first); });
  if (error != std::errc{} || !std::isfinite(count) || unit == kUnits.end()) {
    return make_error(
        "expected 0, or bits per second with the unit kbit, Mbit or Gbit, such as 100Mbit");
  }
  const double kbit_per_second = count * unit->second;
  if (count != 0 && (kbit_per_second < 1 || kbit_per_second > kMaxKbitPerSecond)) {
    return make_error("the bandwidth must be between 1kbit and 4000Gbit");
  }
  return static_cast<std::uint32_t>(std::llround(kbit_per_second));
}

std::string format_bandwidth(std::uint32_t kbit_per_second) {
  const auto& [name, size] = *std::ranges::find_if(
      kUnits, [&](const auto& entry) { return kbit_per_second % entry.second == 0; });
  return kbit_per_second == 0 ? "0" : fmt::format("{}{}", kbit_per_second / size, name);
}

}  // namespace blocknat
