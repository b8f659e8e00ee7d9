#pragma once

// Which destinations a VM's rules deny. The order of the rules does not matter.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/layout.h"

namespace blocknat::flow {

/// The kinds of a VM's rules, and those of the rules that match one destination, as bits.
class RuleMatches {
 public:
  /// Reads at most kMaxDeniedDestinations rules.
  [[gnu::always_inline]] RuleMatches(const DeniedDestination* rules, uint32_t rule_count,
                                     const Key& key) {
    for (uint32_t index = 0; index < kMaxDeniedDestinations && index < rule_count; ++index) {
      const DeniedDestination& rule = rules[index];
      present_kinds_ |= to_bit(rule.kind);
      if (rule.prefix.contains_address(key.remote_address) && key.remote_port >= rule.first_port &&
          key.remote_port <= rule.last_port &&
          (rule.protocol == 0 || rule.protocol == static_cast<uint8_t>(key.protocol))) {
        matching_kinds_ |= to_bit(rule.kind);
      }
    }
  }

  constexpr bool ends_flow() const {
    return has_match(RuleKind::TenantDenial) ||
           (has_match(RuleKind::RegionDenial) && !has_match(RuleKind::Exemption)) ||
           (present_kinds_ & ~matching_kinds_ & to_bit(RuleKind::TenantAllowance)) != 0;
  }
  constexpr bool refuses_flow() const { return has_match(RuleKind::GatewayDenial) || ends_flow(); }
  constexpr bool has_source_rules() const {
    return (present_kinds_ & to_bit(RuleKind::SourceRule)) != 0;
  }
  constexpr bool matches_source_rule() const { return has_match(RuleKind::SourceRule); }

 private:
  static constexpr uint32_t to_bit(RuleKind kind) { return 1U << static_cast<uint8_t>(kind); }
  constexpr bool has_match(RuleKind kind) const { return (matching_kinds_ & to_bit(kind)) != 0; }

  uint32_t present_kinds_ = 0;
  uint32_t matching_kinds_ = 0;
};

/// Returns whether the VM may not open a flow with the outbound `key`.
[[gnu::always_inline]] inline bool is_destination_denied(const VmState& vm, const Key& key) {
  return vm.denied_destination_count != 0 &&
         RuleMatches(vm.denied_destinations, vm.denied_destination_count, key).refuses_flow();
}

/// Returns whether an existing flow must end.
inline bool is_flow_denied(const VmState& vm, const Flow& flow) {
  return vm.denied_destination_count != 0 &&
         RuleMatches(vm.denied_destinations, vm.denied_destination_count,
                     flow.get_key(Direction::Outbound))
             .ends_flow();
}

}  // namespace blocknat::flow
