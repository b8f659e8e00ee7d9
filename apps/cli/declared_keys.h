#pragma once

#include <map>
#include <string>

#include "config/config_node.h"

namespace blocknat::cli {

/// Tells which keys a valid manifest sets. It refers to `root`.
class DeclaredKeys {
 public:
  explicit DeclaredKeys(const config::ConfigNode& root);

  /// Returns whether the manifest declares the resource without `key`, which resets that key.
  bool is_omitted(const std::string& kind, const std::string& name, std::string_view key) const;

 private:
  /// By kind and name.
  std::map<std::pair<std::string, std::string>, const config::ConfigNode*> declarations_;
};

}  // namespace blocknat::cli
