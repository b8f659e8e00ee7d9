// The steps that the scripted scenarios share.
#pragma once

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

using Nodes = std::vector<Node*>;

/// Returns `count` different elements of `nodes`.
Nodes draw_nodes(World& world, auto& nodes, std::size_t count) {
  const std::size_t first_index = world.random.draw_below(nodes.size());
  Nodes drawn_nodes;
  while (drawn_nodes.size() < count) {
    drawn_nodes.push_back(&nodes[(first_index + drawn_nodes.size()) % nodes.size()]);
  }
  return drawn_nodes;
}

/// Returns the time that one pass of the fence rounds may wait for the borders' and hosts' permits.
Duration get_barrier_duration(const World& world);
void kill_nodes(World& world, const Nodes& nodes);
/// Cuts both directions between `first` and `second` if `change` is 1, and restores them if -1.
void change_partition(World& world, const Node& first, const Node& second, int change);
/// Runs until every host is a witness, and every border a member.
void require_witnesses(World& world);
Status check_membership(World& world, std::size_t member_count);

}  // namespace blocknat::deterministic
