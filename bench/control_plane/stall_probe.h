#pragma once

#include <string>
#include <thread>
#include <vector>

#include "base/time.h"
#include "launcher/cluster_layout.h"

namespace blocknat::bench {

/// Requests /status, which a node's main thread answers, from each node every 10 ms. The slowest
/// answer bounds that thread's longest stall, and includes the scheduler's delays.
class StallProbe {
 public:
  /// A node that is starting is measured from its first answer.
  explicit StallProbe(const std::vector<launcher::NodeSpec>& nodes);

  /// Ends the requests, and describes the longest stalls and the leader changes.
  std::string finish_probing();

 private:
  struct Target {
    launcher::NodeSpec node;
    Duration max_latency{};
    /// How often the node began to lead after its first answer.
    int takeover_count = 0;
  };

  static void probe_target(const std::stop_token& stop_token, Target& target);

  std::vector<Target> targets_;
  std::vector<std::jthread> threads_;
};

}  // namespace blocknat::bench
