#include "sim/deterministic/restores.h"

#include "controller/log/hash_chain.h"
#include "sim/deterministic/scenario_steps.h"
#include "sim/deterministic/stepping.h"
#include "state/replaced_state.h"

namespace blocknat::deterministic {
namespace {

constexpr Duration kOperatorInterval = 1s;
constexpr Duration kStepTimeout = 20s;

ControllerNode* find_leader(World& world) {
  const auto leader = std::ranges::find_if(world.controllers, [](ControllerNode& node) {
    return node.is_alive() && node.get_core().is_leader();
  });
  return leader == world.controllers.end() ? nullptr : &*leader;
}

bool is_verifying(ControllerNode* leader) {
  return leader != nullptr &&
         leader->get_core().get_state().get_border_membership().has_verification();
}

void poll_verification(World& world, bool was_verifying, int remaining_count) {
  if (!world.may_confirm_unlisted_borders) {
    return;
  }
  ControllerNode* leader = find_leader(world);
  if (was_verifying && is_verifying(leader) && world.region.is_applied()) {
    world.count_event("unlisted borders confirmed down");
    leader->post(0s, [leader] {
      leader->get_core().confirm_borders_down({}, [](const controller::CommandOutcome&) {}, {});
    });
  }
  if (remaining_count > 0) {
    world.scheduler.schedule(kOperatorInterval, [=, &world, is_waiting = is_verifying(leader)] {
      poll_verification(world, is_waiting, remaining_count - 1);
    });
  }
}

/// Cuts `group` off from every other node but the internet if `change` is 1, and heals that if -1.
void separate_nodes(World& world, const Nodes& group, int change) {
  for (const Node* node : group) {
    for (const Node* other : world.nodes) {
      const bool is_cut = std::ranges::count(group, other) == 0 && other != &world.internet;
      change_partition(world, *node, *other, is_cut ? change : 0);
    }
  }
}

void declare_borders(World& world, const Nodes& absent_borders) {
  world.region.declare_borders(absent_borders);
  run_until(world, "no_membership_change", 3 * get_barrier_duration(world) + kStepTimeout,
            [&] { return check_membership(world, world.borders.size() - absent_borders.size()); });
}

void require_manifest(World& world) {
  run_until(world, "no_recovery", kStepTimeout, [&]() -> Status {
    return world.region.is_applied() ? Status() : make_error("the manifest is not applied");
  });
}

/// Opens flows under a timeout that the backup lacks, within the fixed bound or beyond it.
void open_long_flows(World& world) {
  const Duration timeout = world.random.draw_bool(0.5) ? 30s : 2 * kUnknownHistoryProbation;
  world.region.set_datagram_timeout(timeout);
  require_manifest(world);
  run_for(world, 3s);
  world.internet.set_datagram_timeout(timeout);
  world.workload.offer_traffic(world.scheduler.get_time() + 1s);
  run_for(world, 1500ms);
  // The hosts return to the backup's timeouts at any time from now on.
  world.internet.set_datagram_timeout(kDatagramTimeout);
}

/// Sends the request to random controllers until a leader has revoked every block again.
void request_restore(World& world, const ClusterState& backup) {
  const std::uint64_t previous_epoch = world.raft_groups.rbegin()->first;
  const auto is_restored = [&] {
    ControllerNode* leader = find_leader(world);
    return leader != nullptr &&
           leader->get_core().get_state().get_revoke_all_epoch() > previous_epoch;
  };
  for (int attempt = 0; attempt < 20 && !is_restored(); ++attempt) {
    ControllerNode& node = world.draw_element(world.controllers);
    node.post(0s, [&world, &node, state = std::make_shared<ClusterState>(backup)] {
      node.get_core().await_current_state([&world, &node, state](bool is_current) {
        world.trace("{} takes the restore with is_current={}", node.get_name(), is_current);
        world.count_event(is_current ? "restores with a quorum read"
                                     : "restores without a quorum read");
        node.get_core().prepare_override(is_current, state.get());
        node.get_member().restore_log(controller::encode_restored_log(*state));
      });
    });
    for (int step = 0; step < 60 && !is_restored(); ++step) {
      run_for(world, 100ms);
    }
  }
  if (!is_restored()) {
    world.report_violation("no_restore: no controller has completed the restore");
  }
}

/// Restarts the controllers of `nodes` at once, and its borders at any time within 8 s.
void restart_with_lost_disks(World& world, const Nodes& controllers, const Nodes& borders) {
  kill_nodes(world, controllers);
  for (Node* controller : controllers) {
    // No majority of logs remains, so only the restore starts the store.
    const bool keeps_disk = controller == controllers.front() && world.random.draw_bool(0.5);
    controller->start(keeps_disk ? DiskState::Own : DiskState::Empty);
  }
  if (world.random.draw_bool(0.7)) {
    kill_nodes(world, borders);
    for (Node* border : borders) {
      const DiskState disk_state = world.random.draw_bool(0.3) ? DiskState::Empty : DiskState::Own;
      world.scheduler.schedule(world.random.draw_duration(0s, 8s),
                               [border, disk_state] { border->start(disk_state); });
    }
  }
}

}  // namespace

void confirm_unlisted_borders(World& world) {
  world.may_confirm_unlisted_borders = true;
  poll_verification(world, /*was_verifying=*/false, /*remaining_count=*/20);
}

void restore_backup(World& world) {
  require_witnesses(world);
  world.may_confirm_unlisted_borders = false;
  for (const Node& host : world.hosts) {
    world.workload.exempt_host(host, Duration::max());
  }
  const Nodes borders = draw_nodes(world, world.borders, world.borders.size());
  const auto first_added = borders.end() - world.random.draw_below(borders.size() / 2 + 1);
  declare_borders(world, {first_added, borders.end()});

  // The backup is the state of a controller that may stay at this revision.
  Nodes controllers = draw_nodes(world, world.controllers, world.controllers.size());
  const bool loses_quorum = world.random.draw_bool(0.6);
  const Nodes stale_controllers(controllers.end() - (world.random.draw_bool(0.4) ? 1 : 0),
                                controllers.end());
  separate_nodes(world, stale_controllers, 1);
  run_for(world, 500ms);
  const ClusterState backup =
      find_node(world.controllers, controllers.back()->get_name()).get_core().get_state();
  controllers.resize(controllers.size() - stale_controllers.size());
  declare_borders(world, {});
  require_witnesses(world);
  open_long_flows(world);

  Nodes minority;
  if (world.random.draw_bool(0.7)) {
    minority = {first_added, borders.end()};
    minority.push_back(&world.draw_element(world.hosts));
    world.workload.record_silence(*minority.back(), world.scheduler.get_time() + 1h);
  }
  separate_nodes(world, minority, 1);
  if (loses_quorum) {
    restart_with_lost_disks(world, controllers, {borders.begin(), first_added});
  }
  const bool heals_early = world.random.draw_bool(0.5);
  separate_nodes(world, heals_early ? stale_controllers : Nodes(), -1);
  run_for(world, world.random.draw_duration(0s, 1s));
  request_restore(world, backup);
  if (world.random.draw_bool(0.3)) {
    run_for(world, world.random.draw_duration(0s, 2s));
    request_restore(world, backup);
  }
  separate_nodes(world, heals_early ? Nodes() : stale_controllers, -1);
  if (world.random.draw_bool(0.3)) {
    world.region.record_change();
  }
  world.workload.offer_traffic(world.scheduler.get_time() + 12s);
  run_for(world, 12s);

  separate_nodes(world, minority, -1);
  run_for(world, 2s);
  world.region.record_change();
  confirm_unlisted_borders(world);
  require_manifest(world);
  require_witnesses(world);
}

}  // namespace blocknat::deterministic
