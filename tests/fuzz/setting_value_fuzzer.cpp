// A bandwidth, prefix or duration that parses must format to a text with the same value.

#include "api/client/server_names.h"
#include "base/bandwidth.h"
#include "base/check.h"
#include "base/prefix.h"
#include "base/time.h"
#include "config/destination_rules.h"

namespace blocknat {
namespace {

void check_round_trip(std::string_view text, auto parse_value, auto format_value) {
  if (const auto value = parse_value(text)) {
    const auto copy = parse_value(format_value(*value));
    BLOCKNAT_CHECK(copy && *copy == *value, "{} is formatted as {}", text, format_value(*value));
  }
}

}  // namespace
}  // namespace blocknat

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace blocknat;
  const std::string text(data, data + size);
  for (const char* unit : {"", "kbit", "Mbit", "Gbit"}) {
    check_round_trip(text + unit, parse_bandwidth, format_bandwidth);
  }
  for (const char* start : {"", "10.0.0.0/"}) {
    check_round_trip(start + text, parse_ipv4_prefix,
                     [](Ipv4Prefix prefix) { return to_string(prefix); });
  }
  if (parse_duration(text).value_or(0s) % 1us == 0s) {  // format_duration has no smaller unit.
    check_round_trip(text, parse_duration, format_duration);
  }
  BLOCKNAT_CHECK(!parse_endpoint(text, /*default_port=*/1) || api::validate_server(text));
  if (const auto rule = config::parse_destination(text)) {
    BLOCKNAT_CHECK(matches_endpoint(
        *rule, {Ipv4Address(rule->address()), static_cast<std::uint16_t>(rule->last_port())}));
  }
  return 0;
}
