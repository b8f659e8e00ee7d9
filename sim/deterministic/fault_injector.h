#pragma once

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

/// Injects random, overlapping faults. Every fault is undone by `end_time`. Each run uses a random
/// subset of the kinds, so that rare kinds are not always masked by the others.
class FaultInjector {
 public:
  FaultInjector(World& world, Duration end_time);

 private:
  using Nodes = std::vector<Node*>;
  using Fault = void (FaultInjector::*)();

  void inject_next_fault();

  void crash_node();
  void crash_tier();
  void crash_leader();
  void pause_node();
  void isolate_node();
  void split_network();
  void impair_links();
  void jump_wall_clock();
  void upgrade_agent();
  void change_resources();
  void migrate_vm();
  void change_source_rules();
  void remove_border();
  void race_reassignment();
  void restart_border_during_fence();

  void crash(Node& node, Duration duration, DiskState disk_state);
  bool may_replace_disk(const Node& node, DiskState disk_state) const;
  void pause(Node& node, Duration duration);
  void partition(const Nodes& first, const Nodes& second, Duration duration);
  void block_direction(const Nodes& senders, const Nodes& receivers, Duration duration);
  void record_silence(const Node& node, Duration duration);
  /// Runs `action` after `delay`, or at the end time if that is earlier.
  void schedule(Duration delay, Action action);

  Duration draw_duration();
  DiskState draw_disk_state() { return static_cast<DiskState>(world_.random.draw_below(5) % 3); }
  const Nodes& draw_tier() { return world_.draw_element(tiers_); }
  Node& draw_node() { return *world_.draw_element(draw_tier()); }
  const Nodes& get_tier(const Node& node) const;
  Nodes list_other_nodes(const Nodes& excluded) const;

  World& world_;
  Duration end_time_;
  Duration max_interval_;
  /// Controllers, borders and hosts.
  std::array<Nodes, 3> tiers_;
  std::vector<Fault> faults_;
};

}  // namespace blocknat::deterministic
