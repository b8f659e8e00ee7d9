#include "agent/nat/rule_publisher.h"

#include <algorithm>
#include <bitset>
#include <vector>

#include "agent/flow/shared_memory.h"

namespace blocknat::nat {
namespace {

/// Its range of ports is empty.
constexpr flow::DeniedDestination kUnusedRule{
    .prefix = {0, UINT32_MAX}, .first_port = UINT16_MAX, .last_port = 0, .protocol = 0};

}  // namespace

void publish_rules(std::span<const flow::DeniedDestination> rules, flow::VmState& state) {
  const std::span<flow::DeniedDestination> table = state.denied_destinations;
  const std::size_t old_count = std::min<std::size_t>(state.denied_destination_count, table.size());
  std::vector new_rules(rules.begin(),
                        rules.begin() + std::min(std::ssize(rules), std::ssize(table)));
  std::bitset<flow::kMaxDeniedDestinations> is_used;
  for (std::size_t index = 0; index < old_count; ++index) {
    if (const auto rule = std::ranges::find(new_rules, table[index]); rule != new_rules.end()) {
      new_rules.erase(rule);
      is_used.set(index);
    }
  }
  std::uint8_t new_count = 0;
  auto next_rule = new_rules.begin();
  for (std::size_t index = 0; index < table.size(); ++index) {
    if (!is_used[index] && next_rule != new_rules.end()) {
      table[index] = *next_rule++;
      is_used.set(index);
    } else if (!is_used[index] && index < old_count) {
      table[index] = kUnusedRule;
    }
    new_count = is_used[index] ? static_cast<std::uint8_t>(index + 1) : new_count;
  }
  flow::store_shared(state.denied_destination_count, new_count);
}

}  // namespace blocknat::nat
