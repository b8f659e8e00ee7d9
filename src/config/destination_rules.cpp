#include "config/destination_rules.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/prefix.h"

namespace blocknat::config {
namespace {

constexpr std::uint32_t kIcmp = 1;
constexpr std::array<std::uint32_t, 4> kProtocolNumbers{0, 6, 17, kIcmp};
/// In the order of kProtocolNumbers.
const std::initializer_list<std::string_view> kProtocolNames{"any", "tcp", "udp", "icmp"};

/// Reads "PORT" or "FIRST-LAST".
void decode_ports(const ConfigNode& node, proto::DestinationRule& rule) {
  const auto parse_port = [](std::string_view text) {
    std::uint16_t port = 0;
    const auto [parsed_end, error] = std::from_chars(text.begin(), text.end(), port);
    return error == std::errc{} && parsed_end == text.end() ? port : 0;
  };
  const std::string_view text = node.as_string();
  const std::size_t dash_index = text.find('-');
  rule.set_first_port(parse_port(text.substr(0, dash_index)));
  rule.set_last_port(parse_port(text.substr(dash_index + 1)));
  if (rule.first_port() == 0 || rule.last_port() < rule.first_port()) {
    node.throw_error(
        fmt::format("expected a port from 1 to 65535, or a range such as 135-139; found {}",
                    quote_input(text)));
  }
  if (rule.protocol() == kIcmp) {
    node.throw_error("icmp has no ports");
  }
}

}  // namespace

proto::DestinationRule decode_destination_rule(const ConfigNode& node) {
  node.check_keys({"address", "protocol", "ports"});
  if (node.get_entries().empty()) {
    node.throw_error("expected address, protocol or ports; `address: 0.0.0.0/0` denies everything");
  }
  proto::DestinationRule rule;
  rule.set_last_port(UINT16_MAX);
  if (const ConfigNode* address = node.find("address")) {
    const Result<Ipv4Prefix> prefix = parse_ipv4_prefix(address->as_string());
    if (!prefix) {
      address->throw_error(prefix.error().message);
    }
    rule.set_address(prefix->address.get_value());
    rule.set_prefix_length(prefix->length);
  }
  if (const ConfigNode* protocol = node.find("protocol")) {
    rule.set_protocol(kProtocolNumbers.at(protocol->as_choice(kProtocolNames)));
  }
  if (const ConfigNode* ports = node.find("ports")) {
    decode_ports(*ports, rule);
  }
  return rule;
}

boost::json::object encode_destination_rule(const proto::DestinationRule& rule) {
  boost::json::object object;
  object["address"] = to_string(Ipv4Prefix{Ipv4Address(rule.address()), rule.prefix_length()});
  if (const auto* number = std::ranges::find(kProtocolNumbers, rule.protocol());
      number != kProtocolNumbers.end()) {
    object["protocol"] = std::data(kProtocolNames)[number - kProtocolNumbers.begin()];
  }
  if (rule.first_port() != 0) {
    object["ports"] =
        rule.first_port() == rule.last_port()
            ? boost::json::value(rule.first_port())
            : boost::json::value(fmt::format("{}-{}", rule.first_port(), rule.last_port()));
  }
  return object;
}

}  // namespace blocknat::config
