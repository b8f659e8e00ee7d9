#pragma once

#include "base/address.h"
#include "base/result.h"
#include "protocol/resources.pb.h"

/// A gateway's source rules. The addresses of each rule are a pool of their own, without floors.
namespace blocknat {

inline constexpr int kMaxSourceRules = 8;
/// Of all rules together. They also count toward kMaxDestinationRules.
inline constexpr int kMaxSourceRuleDestinations = 32;

int count_source_rule_destinations(const proto::Gateway& gateway);

/// Returns the address that identifies the pool of a valid `rule`.
inline Ipv4Address get_rule_address(const proto::SourceRule& rule) {
  return Ipv4Address(rule.addresses(0));
}

/// Returns get_rule_address of the rule that reserves `address`, or 0.0.0.0 if none does.
Ipv4Address find_rule_address(const proto::Gateway& gateway, Ipv4Address address);

inline bool is_address_reserved(const proto::Gateway& gateway, Ipv4Address address) {
  return find_rule_address(gateway, address) != Ipv4Address();
}

/// Counts the addresses that are not draining, and for which find_rule_address is `rule_address`.
std::uint32_t count_usable_addresses(const proto::Gateway& gateway, Ipv4Address rule_address = {});

Status validate_source_rules(const proto::Gateway& gateway);

/// Fails if the drains of a gateway with rules leave a rule, or the other flows, no address.
Status check_source_rule_drains(const proto::Gateway& gateway);

/// Removes `address` from `addresses` and from its rule.
void remove_gateway_address(proto::Gateway& gateway, std::uint32_t address);

}  // namespace blocknat
