#include "sim/deterministic/scenario_steps.h"

#include "sim/deterministic/stepping.h"

namespace blocknat::deterministic {
namespace {

Status check_witnesses(World& world) {
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  const proto::WitnessMarker& marker = state->get_witness_marker();
  if (!marker.settled() || marker.reduced_durability() ||
      marker.witnesses_size() != std::ssize(world.hosts) ||
      !state->get_border_membership().settled() ||
      state->get_border_membership().members_size() != std::ssize(world.borders)) {
    return make_error("not every host is a witness, or not every border a member");
  }
  return {};
}

}  // namespace

Duration get_barrier_duration(const World& world) {
  return get_permit_wait(world.permit_duration) + tunnel::EgressPermit::kMaxLifetime;
}

void kill_nodes(World& world, const Nodes& nodes) {
  for (Node* node : nodes) {
    node->kill(world.random.draw_bool(0.5));
  }
}

void change_partition(World& world, const Node& first, const Node& second, int change) {
  world.network.change_partition(first, second, change);
  world.network.change_partition(second, first, change);
}

void require_witnesses(World& world) {
  run_until(world, "no_witnesses", 3 * get_barrier_duration(world) + 10s,
            [&] { return check_witnesses(world); });
  // A border that the fence command has powered off starts again within this time.
  run_for(world, 2500ms);
}

Status check_membership(World& world, std::size_t member_count) {
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  const proto::BorderMembership& membership = state->get_border_membership();
  return membership.settled() && std::cmp_equal(membership.members_size(), member_count)
             ? Status()
             : make_error("the membership has not settled with {} borders", member_count);
}

}  // namespace blocknat::deterministic
