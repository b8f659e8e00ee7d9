#pragma once

#include <vector>

#include "agent/nat/config.h"
#include "state/resources/destination_policy.h"

namespace blocknat::agent {

flow::AddressPrefix make_prefix(std::uint32_t address, std::uint32_t length);

/// Returns all destination rules of the gateway's VMs.
std::vector<flow::DeniedDestination> build_rule_table(const DestinationRules& region_rules,
                                                      const proto::Gateway& gateway);

std::vector<nat::SourceRule> build_source_rules(const proto::Gateway& gateway);

}  // namespace blocknat::agent
