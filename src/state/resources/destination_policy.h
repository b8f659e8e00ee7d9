#pragma once

#include "base/prefix.h"
#include "base/result.h"
#include "protocol/resources.pb.h"

/// The destination rules of the region, of a gateway and of its tenant.
namespace blocknat {

using DestinationRules = google::protobuf::RepeatedPtrField<proto::DestinationRule>;

/// An agent has this many rules for each VM, of all kinds together.
inline constexpr int kMaxDestinationRules = 64;
/// A tenant cannot use up the rest, which an operator may need.
inline constexpr int kMaxTenantRules = 32;

inline int count_tenant_rules(const proto::Gateway& gateway) {
  return gateway.tenant_rules().denied_destinations_size() +
         gateway.tenant_rules().allowed_destinations_size();
}

/// Checks both limits.
Status check_rule_count(const proto::Gateway& gateway, int region_rule_count);

/// Returns whether each of `subset` equals one of `rules`.
bool includes_rules(const DestinationRules& rules, const DestinationRules& subset);

/// Returns false if no flow that `previous` has allowed ends under `gateway`, with the same region
/// rules.
bool may_deny_more(const proto::Gateway& previous, const proto::Gateway& gateway);

/// Ignores the rule's protocol. The port of ICMP is 0.
inline bool matches_endpoint(const proto::DestinationRule& rule, Endpoint endpoint) {
  return Ipv4Prefix{Ipv4Address(rule.address()), std::min(rule.prefix_length(), 32U)}.contains(
             endpoint.address) &&
         rule.first_port() <= endpoint.port && endpoint.port <= rule.last_port();
}

}  // namespace blocknat
