#include "base/identity.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace blocknat {
namespace {

constexpr auto kRoleNames = std::to_array<std::string_view>(
    {"controller", "border", "agent", "admin", "orchestrator", "viewer", "hypervisor", "tenant"});

}  // namespace

std::string_view to_string(Role role) {
  return kRoleNames.at(static_cast<std::size_t>(role));
}

Result<Role> parse_role(std::string_view text) {
  const auto* match = std::ranges::find(kRoleNames, text);
  if (match == kRoleNames.end()) {
    return make_error("invalid role '{}': expected one of {}", text, fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(match - kRoleNames.begin());
}

}  // namespace blocknat
