#pragma once

#include <string>
#include <vector>

#include "api/client/client_context.h"
#include "install/install_layout.h"

namespace blocknat::install {

struct Finding {
  /// A daemon's role, or "cluster".
  std::string subject;
  std::string check;
  /// What was observed, or what is wrong and what to do.
  Result<std::string> outcome;
  /// A failure of this check degrades nothing yet.
  bool is_advisory = false;

  bool is_failure() const { return !outcome && !is_advisory; }
};

/// Checks the daemon of `role` that is configured on this machine.
void check_node(const InstallLayout& layout, Role role, std::vector<Finding>& findings);

/// Checks a user's credentials and the cluster's status.
void check_cluster(const api::ClientContext& context, std::vector<Finding>& findings);

}  // namespace blocknat::install
