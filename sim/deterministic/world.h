#pragma once

#include <deque>

#include "sim/deterministic/border_node.h"
#include "sim/deterministic/controller_node.h"
#include "sim/deterministic/host_node.h"
#include "sim/deterministic/internet.h"
#include "sim/deterministic/lease_checker.h"
#include "sim/deterministic/migrations.h"
#include "sim/deterministic/region.h"
#include "sim/deterministic/simulation.h"
#include "sim/deterministic/streams.h"
#include "sim/deterministic/workload.h"

namespace blocknat::deterministic {

inline constexpr Duration kHostTimeout = 2s;
inline constexpr Duration kReuseDelay = 1s;
/// The UDP and ICMP idle timeout.
inline constexpr Duration kDatagramTimeout = 1s;
/// A border daemon discards the packets that were queued during a longer stall.
inline constexpr Duration kMaxBorderStall = 500ms;
inline constexpr Ipv4Address kPrivateAddress{10, 0, 0, 5};
inline constexpr std::int64_t kStartUnixMilliseconds = 1'800'000'000'000;

/// Everything in one run. All of it is a function of the seed.
struct World {
  World(std::uint64_t seed, const RunOptions& options)
      : prints_trace(options.prints_trace),
        has_migrations(options.has_migrations),
        has_mappings(options.has_mappings),
        has_source_rules(options.has_source_rules),
        random(seed),
        stream_reuse_delay(options.has_min_stream_reuse_delay ? 1s : 15s),
        has_zones(seed % 8 == 7) {}

  auto& draw_element(auto& container) { return container[random.draw_below(container.size())]; }

  std::vector<std::string> list_controller_names() const {
    std::vector<std::string> names;
    std::ranges::transform(controllers, std::back_inserter(names), &Node::get_name);
    return names;
  }

  void count_event(std::string_view name) { ++result.event_counts[name]; }

  template <typename... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (prints_trace) {
      fmt::print("{:8.4f} {}\n", to_seconds(scheduler.get_time()),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  /// Ends the run after the current step. The message starts with the name of the invariant.
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (result.violation.empty()) {
      result.violation = fmt::format("{} (at {:.4f} s)",
                                     fmt::format(format, std::forward<Arguments>(arguments)...),
                                     to_seconds(scheduler.get_time()));
    }
  }

  bool prints_trace;
  bool has_migrations;
  bool has_mappings;
  bool has_source_rules;
  RunResult result;
  Random random;
  Duration stream_reuse_delay;
  /// There are five borders, and the first two of them share a zone, as do the next two.
  bool has_zones;
  bool has_fence_command = random.draw_bool(0.5);
  /// A short permit expires during the faults.
  Duration permit_duration =
      random.draw_bool(0.9) ? random.draw_duration(1500ms, 3s) : kPermitDuration;
  /// Streams keep blocks from being released, so only some runs have them.
  bool has_streams = random.draw_bool(0.3);
  /// False while a restore has stopped borders that will return with their disks.
  bool may_confirm_unlisted_borders = false;
  Scheduler scheduler;
  Network network{random};
  std::array<Duration, Network::kMaxNodeCount> wall_clock_offsets{};
  /// By store epoch.
  std::map<std::uint64_t, RaftGroup> raft_groups;
  LeaseChecker lease_checker{*this};
  Region region{*this};
  Workload workload{*this};
  Streams streams{*this};
  Migrations migrations{*this};

  /// Every node, by index.
  std::vector<Node*> nodes;
  Internet internet{*this};
  std::deque<ControllerNode> controllers;
  std::deque<BorderNode> borders;
  std::deque<HostNode> hosts;
};

/// Requires a node with that name.
template <typename NodeType>
NodeType& find_node(std::deque<NodeType>& nodes, std::string_view name) {
  return *std::ranges::find(nodes, name, &Node::get_name);
}

}  // namespace blocknat::deterministic
