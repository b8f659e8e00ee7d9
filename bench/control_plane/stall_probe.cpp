#include "bench/control_plane/stall_probe.h"

#include "io/clock.h"
#include "io/http/http.h"

namespace blocknat::bench {

StallProbe::StallProbe(const std::vector<launcher::NodeSpec>& nodes) {
  targets_.reserve(nodes.size());
  for (const launcher::NodeSpec& node : nodes) {
    threads_.emplace_back(probe_target, std::ref(targets_.emplace_back(node)));
  }
}

std::string StallProbe::finish_probing() {
  threads_.clear();
  Duration controller_stall{};
  Duration border_stall{};
  int takeover_count = 0;
  for (const Target& target : targets_) {
    Duration& stall =
        target.node.kind == launcher::NodeKind::Controller ? controller_stall : border_stall;
    stall = std::max(stall, target.max_latency);
    takeover_count += target.takeover_count;
  }
  return fmt::format("  longest stall: controller {} ms, border {} ms; {} takeovers",
                     to_milliseconds(controller_stall), to_milliseconds(border_stall),
                     takeover_count);
}

void StallProbe::probe_target(const std::stop_token& stop_token, Target& target) {
  for (std::optional<bool> was_leader; !stop_token.stop_requested();
       std::this_thread::sleep_for(10ms)) {
    const MonotonicTime start_time = get_monotonic_time();
    const auto response = send_http_request({.server = target.node.get_metrics_endpoint()},
                                            {.target = "/status"}, 30s);
    if (!response) {
      continue;
    }
    const bool is_leader = response->body.find("\"leader\":true") != std::string::npos;
    if (was_leader) {
      target.max_latency = std::max(target.max_latency, get_monotonic_time() - start_time);
      target.takeover_count += is_leader && !*was_leader ? 1 : 0;
    }
    was_leader = is_leader;
  }
}

}  // namespace blocknat::bench
