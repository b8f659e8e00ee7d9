#pragma once

#include <fmt/format.h>

#include <boost/json/value.hpp>
#include <charconv>
#include <optional>

namespace blocknat::config {

/// Inclusive, and written as "NUMBER" or "FIRST-LAST".
struct NumberRange {
  std::uint32_t first = 0;
  std::uint32_t last = 0;
};

/// Returns nothing unless 1 <= first <= last <= `maximum`.
inline std::optional<NumberRange> parse_number_range(std::string_view text, std::uint32_t maximum) {
  const auto parse_number = [](std::string_view digits) {
    std::uint32_t number = 0;
    const auto [parsed_end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc{} && parsed_end == digits.end() ? number : 0;
  };
  const std::size_t dash_index = text.find('-');
  const NumberRange range{parse_number(text.substr(0, dash_index)),
                          parse_number(text.substr(dash_index + 1))};
  return range.first != 0 && range.first <= range.last && range.last <= maximum
             ? std::optional(range)
             : std::nullopt;
}

inline boost::json::value encode_number_range(NumberRange range) {
  return range.first == range.last
             ? boost::json::value(range.first)
             : boost::json::value(fmt::format("{}-{}", range.first, range.last));
}

}  // namespace blocknat::config
