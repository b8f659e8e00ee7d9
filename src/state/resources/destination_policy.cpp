#include "state/resources/destination_policy.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "state/resources/source_rules.h"

namespace blocknat {

Status check_rule_count(const proto::Gateway& gateway, int region_rule_count) {
  const int tenant_count = count_tenant_rules(gateway);
  if (gateway.denied_destinations_size() > kMaxDestinationRules) {
    return make_error("denied_destinations: {} rules exceed the limit of {}",
                      gateway.denied_destinations_size(), kMaxDestinationRules);
  }
  if (tenant_count > kMaxTenantRules) {
    return make_error("tenant_rules: {} rules exceed the limit of {}", tenant_count,
                      kMaxTenantRules);
  }
  const int source_count = count_source_rule_destinations(gateway);
  if (region_rule_count + gateway.denied_destinations_size() + gateway.exempt_destinations_size() +
          tenant_count + source_count >
      kMaxDestinationRules) {
    return make_error(
        "{} rules of the region, {} denied_destinations, {} exempt_destinations{} and {} "
        "tenant_rules together exceed the limit of {}",
        region_rule_count, gateway.denied_destinations_size(), gateway.exempt_destinations_size(),
        source_count != 0 ? fmt::format(", {} destinations of source_rules", source_count) : "",
        tenant_count, kMaxDestinationRules);
  }
  return {};
}

bool includes_rules(const DestinationRules& rules, const DestinationRules& subset) {
  return std::all_of(subset.begin(), subset.end(), [&](const proto::DestinationRule& rule) {
    return std::any_of(rules.begin(), rules.end(), [&](const proto::DestinationRule& other) {
      return google::protobuf::util::MessageDifferencer::Equals(rule, other);
    });
  });
}

bool may_deny_more(const proto::Gateway& previous, const proto::Gateway& gateway) {
  const DestinationRules& previous_allowlist = previous.tenant_rules().allowed_destinations();
  const DestinationRules& allowlist = gateway.tenant_rules().allowed_destinations();
  return !includes_rules(gateway.exempt_destinations(), previous.exempt_destinations()) ||
         !includes_rules(previous.tenant_rules().denied_destinations(),
                         gateway.tenant_rules().denied_destinations()) ||
         (!allowlist.empty() &&
          (previous_allowlist.empty() || !includes_rules(allowlist, previous_allowlist)));
}

}  // namespace blocknat
