#include "attachment/forwarding_rules.h"

#include <algorithm>
#include <set>

namespace blocknat::attachment {
namespace {

bool is_match(const InterfaceMatch& match, const NamedInterface& interface) {
  return match.name.empty() ? match.index == interface.index
                            : (interface.name + '\0').starts_with(match.name);
}

}  // namespace

ForwardingRules::ForwardingRules(std::vector<NetfilterChain> base_chains,
                                 std::span<const IpRule> rules)
    : base_chains_(std::move(base_chains)) {
  for (const IpRule& rule : rules) {
    rules_[{rule.family, rule.table_name, rule.chain_name}].push_back(rule);
    uses_conntrack_ |= rule.uses_conntrack;
  }
}

bool ForwardingRules::may_concern(const NamedInterface& interface,
                                  const NamedInterface& port) const {
  return std::ranges::any_of(base_chains_, &NetfilterChain::has_drop_policy) ||
         may_concern_direction(interface, port, /*is_reply=*/false) ||
         may_concern_direction(port, interface, /*is_reply=*/true);
}

bool ForwardingRules::may_concern_direction(const NamedInterface& input,
                                            const NamedInterface& output, bool is_reply) const {
  std::vector<ChainKey> pending_chains;
  pending_chains.reserve(base_chains_.size());
  for (const NetfilterChain& chain : base_chains_) {
    pending_chains.emplace_back(chain.family, chain.table_name, chain.name);
  }
  for (std::set<ChainKey> visited_chains; !pending_chains.empty();) {
    const auto chain = rules_.find(pending_chains.back());
    pending_chains.pop_back();
    if (chain == rules_.end() || !visited_chains.insert(chain->first).second) {
      continue;
    }
    for (const IpRule& rule : chain->second) {
      if (!std::ranges::all_of(rule.interface_matches, [&](const InterfaceMatch& match) {
            return is_match(match, match.is_output ? output : input);
          })) {
        continue;
      }
      if (rule.may_restrict ||
          std::ranges::count(rule.interface_matches, is_reply, &InterfaceMatch::is_output) != 0) {
        return true;
      }
      if (!rule.next_chain_name.empty()) {
        pending_chains.emplace_back(rule.family, rule.table_name, rule.next_chain_name);
      }
    }
  }
  return false;
}

}  // namespace blocknat::attachment
