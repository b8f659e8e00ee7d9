#include "agent/control/rule_table.h"

#include <algorithm>

namespace blocknat::agent {
namespace {

static_assert(kMaxDestinationRules == flow::kMaxDeniedDestinations);

void add_rules(const DestinationRules& rules, flow::RuleKind kind,
               std::vector<flow::DeniedDestination>& table) {
  for (const proto::DestinationRule& rule : rules) {
    table.push_back({make_prefix(rule.address(), rule.prefix_length()),
                     static_cast<std::uint16_t>(rule.first_port()),
                     static_cast<std::uint16_t>(rule.last_port()),
                     static_cast<std::uint8_t>(rule.protocol()), kind});
  }
}

}  // namespace

flow::AddressPrefix make_prefix(std::uint32_t address, std::uint32_t length) {
  return {address, static_cast<std::uint32_t>(~std::uint64_t{0} << (32 - std::min(length, 32U)))};
}

std::vector<flow::DeniedDestination> build_rule_table(const DestinationRules& region_rules,
                                                      const proto::Gateway& gateway) {
  std::vector<flow::DeniedDestination> table;
  add_rules(gateway.denied_destinations(), flow::RuleKind::GatewayDenial, table);
  add_rules(region_rules, flow::RuleKind::RegionDenial, table);
  add_rules(gateway.exempt_destinations(), flow::RuleKind::Exemption, table);
  add_rules(gateway.tenant_rules().allowed_destinations(), flow::RuleKind::TenantAllowance, table);
  add_rules(gateway.tenant_rules().denied_destinations(), flow::RuleKind::TenantDenial, table);
  for (const proto::SourceRule& rule : gateway.source_rules()) {
    add_rules(rule.destinations(), flow::RuleKind::SourceRule, table);
  }
  return table;
}

std::vector<nat::SourceRule> build_source_rules(const proto::Gateway& gateway) {
  std::vector<nat::SourceRule> rules;
  for (const proto::SourceRule& declared : gateway.source_rules()) {
    nat::SourceRule& rule = rules.emplace_back();
    for (const std::uint32_t address : declared.addresses()) {
      rule.addresses.emplace_back(address);
    }
    add_rules(declared.destinations(), flow::RuleKind::SourceRule, rule.destinations);
  }
  std::erase_if(rules, [](const nat::SourceRule& rule) { return rule.addresses.empty(); });
  return rules;
}

}  // namespace blocknat::agent
