#include "base/time.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <cmath>
#include <span>
#include <utility>

namespace blocknat {

namespace {

/// In descending order, which is the order of the terms of a duration.
constexpr std::array<std::pair<std::string_view, Duration>, 6> kUnits{
    {{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}}};

std::string_view skip_space(std::string_view text) {
  return text.substr(text.starts_with(' ') ? 1 : 0);
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  constexpr Duration kMaxDuration = 36500 * 24h;
  double nanoseconds = 0;
  std::string_view remainder = text;
  std::span allowed_units(kUnits.data(), kUnits.size());
  do {
    double count = 0;
    const auto [number_end, error] =
        std::from_chars(remainder.begin(), remainder.end(), count, std::chars_format::fixed);
    remainder = skip_space({number_end, remainder.end()});
    const std::string_view suffix = remainder.substr(0, remainder.find_first_of("0123456789 "));
    const auto unit = std::ranges::find_if(
        allowed_units, [&](const auto& entry) { return boost::iequals(suffix, entry.first); });
    if (error != std::errc{} || !std::isfinite(count) || count < 0 || unit == allowed_units.end()) {
      return make_error(
          "invalid duration '{}': expected a number and a unit (us, ms, s, m, h, d), such as 30s "
          "or 1m30s",
          text);
    }
    nanoseconds += count * static_cast<double>(unit->second.count());
    allowed_units = {unit + 1, allowed_units.end()};
    remainder = skip_space(remainder.substr(suffix.size()));
  } while (!remainder.empty());
  if (nanoseconds > static_cast<double>(kMaxDuration.count())) {
    return make_error("duration '{}' exceeds the limit of 36500d", text);
  }
  return Duration{std::llround(nanoseconds)};
}

Result<Duration> parse_bounded_duration(std::string_view field_name, std::string_view text,
                                        Duration maximum) {
  Result<Duration> duration = parse_duration(text);
  if (!duration) {
    return make_error("{}: {}", field_name, duration.error().message);
  }
  if (*duration > maximum) {
    return make_error("{}: {} exceeds the limit of {}", field_name, text, format_duration(maximum));
  }
  return duration;
}

std::string format_duration(Duration duration) {
  if (duration % 1s == 0s) {
    return fmt::format("{}s", duration / 1s);
  }
  if (duration % 1ms == 0s) {
    return fmt::format("{}ms", duration / 1ms);
  }
  return fmt::format("{}us", duration / 1us);
}

}  // namespace blocknat
