#include "base/prefix.h"

#include <charconv>

namespace blocknat {

Result<Ipv4Prefix> parse_ipv4_prefix(std::string_view text) {
  const std::size_t slash_index = text.find('/');
  BLOCKNAT_ASSIGN_OR_RETURN(address, parse_ipv4_address(text.substr(0, slash_index)));
  Ipv4Prefix prefix{.address = address};
  if (slash_index == std::string_view::npos) {
    return prefix;
  }
  const auto [parsed_end, error] =
      std::from_chars(text.begin() + slash_index + 1, text.end(), prefix.length);
  if (error != std::errc{} || parsed_end != text.end() || prefix.length > 32) {
    return make_error("invalid prefix length after {}/: expected 0 to 32", to_string(address));
  }
  if (const std::uint32_t offset = address.get_value() % prefix.count_addresses(); offset != 0) {
    return make_error(
        "{} has host bits set: the network is {}", to_string(prefix),
        to_string(Ipv4Prefix{Ipv4Address(address.get_value() - offset), prefix.length}));
  }
  return prefix;
}

std::string to_string(Ipv4Prefix prefix) {
  return fmt::format("{}/{}", to_string(prefix.address), prefix.length);
}

}  // namespace blocknat
