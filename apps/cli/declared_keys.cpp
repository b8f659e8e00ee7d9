#include "apps/cli/declared_keys.h"

#include <algorithm>

#include "config/manifest.h"
#include "state/resources/resource_kind.h"

namespace blocknat::cli {
namespace {

/// A declaration can end a drain or a migration, but has no key for them.
constexpr auto kDerivedKeys = std::to_array<std::string_view>(
    {"allows_migration", "announced_host", "announced_interface", "draining_addresses"});

}  // namespace

DeclaredKeys::DeclaredKeys(const config::ConfigNode& root) {
  const auto add_declaration = [this](std::string_view kind_text, const config::ConfigNode& node) {
    if (const auto kind = config::parse_kind(kind_text)) {
      const config::ConfigNode* name = node.find("name");
      declarations_[{std::string(get_kind_name(*kind)), name != nullptr ? name->as_string() : ""}] =
          &node;
    }
  };
  if (const config::ConfigNode* kind = root.find("kind")) {
    add_declaration(kind->as_string(), root);
    return;
  }
  for (const config::ConfigNode& entry : root.get_entries()) {
    for (const config::ConfigNode& node :
         entry.is_list() ? entry.get_items() : std::span(&entry, 1)) {
      add_declaration(entry.get_key(), node);
    }
  }
}

bool DeclaredKeys::is_omitted(const std::string& kind, const std::string& name,
                              std::string_view key) const {
  const auto entry = declarations_.find({kind, name});
  return entry != declarations_.end() && entry->second->find(key) == nullptr &&
         std::ranges::count(kDerivedKeys, key) == 0;
}

}  // namespace blocknat::cli
