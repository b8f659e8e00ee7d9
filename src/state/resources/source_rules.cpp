#include "state/resources/source_rules.h"

#include <algorithm>
#include <set>

#include "base/prefix.h"

namespace blocknat {
namespace {

constexpr std::uint32_t kIcmp = 1;

Ipv4Prefix get_prefix(const proto::DestinationRule& rule) {
  return {Ipv4Address(rule.address()), rule.prefix_length()};
}

bool have_common_destination(const proto::DestinationRule& first,
                             const proto::DestinationRule& second) {
  // An ICMP flow has the port 0.
  const std::uint32_t last_port = first.protocol() == kIcmp || second.protocol() == kIcmp
                                      ? 0
                                      : std::min(first.last_port(), second.last_port());
  return (get_prefix(first).contains(get_prefix(second).address) ||
          get_prefix(second).contains(get_prefix(first).address)) &&
         (first.protocol() == 0 || second.protocol() == 0 ||
          first.protocol() == second.protocol()) &&
         std::max(first.first_port(), second.first_port()) <= last_port;
}

Status validate_addresses(const proto::Gateway& gateway) {
  std::set<std::uint32_t> reserved_addresses;
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    if (rule.addresses().empty() || rule.destinations().empty()) {
      return make_error("source_rules: each rule needs addresses and destinations");
    }
    for (const std::uint32_t address : rule.addresses()) {
      if (std::ranges::count(gateway.addresses(), address) == 0) {
        return make_error("source_rules: {} is not among the gateway's addresses",
                          to_string(Ipv4Address(address)));
      }
      if (!reserved_addresses.insert(address).second) {
        return make_error("source_rules: {} is reserved twice", to_string(Ipv4Address(address)));
      }
    }
  }
  if (std::ssize(reserved_addresses) == gateway.addresses_size()) {
    return make_error("source_rules: no address is left for the other destinations");
  }
  return {};
}

Status validate_destinations(const proto::Gateway& gateway) {
  const auto& rules = gateway.source_rules();
  for (int index = 0; index < rules.size(); ++index) {
    for (int earlier_index = 0; earlier_index < index; ++earlier_index) {
      const auto& destinations = rules[index].destinations();
      const auto& earlier_destinations = rules[earlier_index].destinations();
      if (const auto overlap = std::find_first_of(
              destinations.begin(), destinations.end(), earlier_destinations.begin(),
              earlier_destinations.end(), have_common_destination);
          overlap != destinations.end()) {
        return make_error("source_rules: destination {} of rule [{}] overlaps one of rule [{}]",
                          to_string(get_prefix(*overlap)), index, earlier_index);
      }
    }
  }
  return {};
}

}  // namespace

int count_source_rule_destinations(const proto::Gateway& gateway) {
  int destination_count = 0;
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    destination_count += rule.destinations_size();
  }
  return destination_count;
}

Ipv4Address find_rule_address(const proto::Gateway& gateway, Ipv4Address address) {
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    if (std::ranges::count(rule.addresses(), address.get_value()) != 0) {
      return get_rule_address(rule);
    }
  }
  return {};
}

std::uint32_t count_usable_addresses(const proto::Gateway& gateway, Ipv4Address rule_address) {
  std::uint32_t address_count = rule_address == Ipv4Address() ? gateway.addresses_size() : 0;
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    if (rule_address == Ipv4Address()) {
      address_count -= rule.addresses_size();
    } else if (get_rule_address(rule) == rule_address) {
      address_count = rule.addresses_size();
    }
  }
  for (const proto::AddressDrain& drain : gateway.draining_addresses()) {
    address_count -= find_rule_address(gateway, Ipv4Address(drain.address())) == rule_address;
  }
  return address_count;
}

Status validate_source_rules(const proto::Gateway& gateway) {
  if (gateway.source_rules().empty()) {
    return {};
  }
  if (!gateway.address_pool().empty()) {
    return make_error(
        "source_rules: cannot be combined with address_pool, which adds and removes addresses by "
        "itself; list the pool's addresses in `addresses` instead");
  }
  if (gateway.source_rules_size() > kMaxSourceRules) {
    return make_error("source_rules: {} rules exceed the limit of {}", gateway.source_rules_size(),
                      kMaxSourceRules);
  }
  if (const int count = count_source_rule_destinations(gateway);
      count > kMaxSourceRuleDestinations) {
    return make_error("source_rules: {} destinations exceed the limit of {}", count,
                      kMaxSourceRuleDestinations);
  }
  BLOCKNAT_RETURN_IF_ERROR(validate_addresses(gateway));
  return validate_destinations(gateway);
}

Status check_source_rule_drains(const proto::Gateway& gateway) {
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    if (count_usable_addresses(gateway, get_rule_address(rule)) == 0) {
      return make_error(
          "source_rules: every address of the rule with {} would be draining; add another to the "
          "rule first, or remove the rule",
          to_string(get_rule_address(rule)));
    }
  }
  if (!gateway.source_rules().empty() && count_usable_addresses(gateway) == 0) {
    return make_error(
        "source_rules: every unreserved address would be draining; add another first");
  }
  return {};
}

void remove_gateway_address(proto::Gateway& gateway, std::uint32_t address) {
  const auto remove_address = [&](auto& addresses) {
    addresses.erase(std::remove(addresses.begin(), addresses.end(), address), addresses.end());
  };
  remove_address(*gateway.mutable_addresses());
  for (proto::SourceRule& rule : *gateway.mutable_source_rules()) {
    remove_address(*rule.mutable_addresses());
  }
}

}  // namespace blocknat
