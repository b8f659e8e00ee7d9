#include "agent/control/rule_table.h"

#include <algorithm>

namespace blocknat::agent {

static_assert(kMaxDestinationRules == flow::kMaxDeniedDestinations);

flow::AddressPrefix make_prefix(std::uint32_t address, std::uint32_t length) {
  return {address, static_cast<std::uint32_t>(~std::uint64_t{0} << (32 - std::min(length, 32U)))};
}

std::vector<flow::DeniedDestination> build_rule_table(const DestinationRules& region_rules,
                                                      const proto::Gateway& gateway) {
  std::vector<flow::DeniedDestination> table;
  const auto add_rules = [&](const DestinationRules& rules, flow::RuleKind kind) {
    for (const proto::DestinationRule& rule : rules) {
      table.push_back({make_prefix(rule.address(), rule.prefix_length()),
                       static_cast<std::uint16_t>(rule.first_port()),
                       static_cast<std::uint16_t>(rule.last_port()),
                       static_cast<std::uint8_t>(rule.protocol()), kind});
    }
  };
  // The kernel program reads the table while it changes. In this order, a tenant's edit moves none
  // of the operator's rules.
  add_rules(gateway.denied_destinations(), flow::RuleKind::GatewayDenial);
  add_rules(region_rules, flow::RuleKind::RegionDenial);
  add_rules(gateway.exempt_destinations(), flow::RuleKind::Exemption);
  add_rules(gateway.tenant_rules().allowed_destinations(), flow::RuleKind::TenantAllowance);
  add_rules(gateway.tenant_rules().denied_destinations(), flow::RuleKind::TenantDenial);
  return table;
}

}  // namespace blocknat::agent
