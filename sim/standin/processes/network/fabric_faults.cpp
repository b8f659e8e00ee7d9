#include "sim/standin/processes/network/fabric_faults.h"

#include "io/script_runner.h"

namespace blocknat::sim {
namespace {

constexpr int kLossResolution = 1'000'000;

/// A loss is drawn once, on reception. The fabric's own packets to other machines are only sent.
constexpr std::string_view kRuleset = R"(flush ruleset
table ip faults {{
  chain prerouting {{
    type filter hook prerouting priority raw
{0}{1}  }}
  chain output {{
    type filter hook output priority raw
{0}  }}
}}
)";

}  // namespace

void FabricFaults::set_rules(Ipv4Address address, std::span<const LinkFaultRule> rules) {
  NodeRules node_rules;
  for (const LinkFaultRule& rule : rules) {
    const std::string peers = fmt::format("{}/{}", to_string(rule.prefix), rule.prefix_length);
    if (rule.fault.partitioned) {
      node_rules.partitions +=
          fmt::format("ip saddr {0} ip daddr {1} drop\nip saddr {1} ip daddr {0} drop\n",
                      to_string(address), peers);
    } else if (const int count = static_cast<int>(rule.fault.packet_fraction * kLossResolution);
               count > 0) {
      node_rules.losses +=
          fmt::format("ip saddr {} ip daddr {} ip protocol udp numgen random mod {} <= {} drop\n",
                      peers, to_string(address), kLossResolution, count - 1);
    }
  }
  has_changes_ |= std::exchange(rules_by_address_[address], node_rules) != node_rules;
}

void FabricFaults::drop_kernel_echoes(Ipv4Address address) {
  // The kind and the argument of a tunnel::Echo with `is_for_kernel`.
  rules_by_address_[address].losses += fmt::format(
      "ip daddr {} udp length 56 @th,144,8 0x85 @th,256,32 1 drop\n", to_string(address));
  has_changes_ = true;
}

Status FabricFaults::apply_rules() {
  if (!std::exchange(has_changes_, false)) {
    return {};
  }
  NodeRules all_rules;
  for (const auto& [address, rules] : rules_by_address_) {
    all_rules.partitions += rules.partitions;
    all_rules.losses += rules.losses;
  }
  return run_script({"nft", "-f"}, fmt::format(kRuleset, all_rules.partitions, all_rules.losses));
}

}  // namespace blocknat::sim
