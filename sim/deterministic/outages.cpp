#include "sim/deterministic/outages.h"

#include "sim/deterministic/scenario_steps.h"
#include "sim/deterministic/stepping.h"

namespace blocknat::deterministic {
namespace {

/// The limit of P4.
constexpr Duration kMaxReplyLoss = 2s;
constexpr Duration kGrantTimeout = 10s;

void kill_controllers(World& world) {
  kill_nodes(world, draw_nodes(world, world.controllers, world.controllers.size()));
}

void isolate_nodes(World& world, const Nodes& nodes, int change) {
  for (const Node* node : nodes) {
    for (const Node* other : world.nodes) {
      change_partition(world, *node, *other, node != other ? change : 0);
    }
  }
}

/// Gives `host` a new incarnation that cannot prove the old one dead, which fences its leases.
void reinstall_host(World& world, Node& host) {
  world.workload.exempt_host(host, world.scheduler.get_time());
  host.kill(true);
  host.start(DiskState::Empty);
}

Status check_forwarding(const World& world) {
  for (const BorderNode& border : world.borders) {
    if (border.is_alive() && !border.is_forwarding()) {
      return make_error("{} does not forward", border.get_name());
    }
  }
  return {};
}

void require_commit(World& world) {
  world.region.change_floor();
  run_until(world, "no_grants", kGrantTimeout, [&]() -> Status {
    BLOCKNAT_RETURN_IF_ERROR(get_committed_state(world));
    return world.region.is_applied() ? Status() : make_error("the manifest is not applied");
  });
}

Status check_fences(World& world) {
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  const std::size_t count = state->get_leases().get_fencing_count();
  return count == 0 ? Status() : make_error("{} blocks stay fencing", count);
}

void require_fences(World& world) {
  run_for(world, 1s);
  run_until(world, "no_reclamation", 3 * get_barrier_duration(world) + 5s,
            [&] { return check_fences(world); });
}

/// The controllers and some borders stay down, and the other borders restart together.
void restart_remaining_borders(World& world) {
  const Nodes borders = draw_nodes(world, world.borders, world.borders.size());
  const std::size_t restart_count = 1 + world.random.draw_below(borders.size());
  kill_controllers(world);
  run_for(world, world.random.draw_duration(0s, 1s));
  kill_nodes(world, borders);
  // One disk is enough only while the witnesses remember a forwarding border.
  if (restart_count > 1 && world.random.draw_bool(0.5)) {
    run_for(world, 2 * world.permit_duration);
  }
  std::for_each_n(borders.begin(), restart_count, [](Node* border) { border->start(); });
  run_until(world, "no_restart", kMaxReplyLoss, [&] { return check_forwarding(world); });
  world.count_event("border restarts without a controller");
}

/// One border outlives the controllers and its peers by several permits.
void keep_one_border(World& world) {
  kill_controllers(world);
  kill_nodes(world, draw_nodes(world, world.borders, world.borders.size() - 1));
  const Duration end_time = world.scheduler.get_time() + 3 * world.permit_duration;
  while (world.scheduler.get_time() < end_time && world.result.violation.empty()) {
    run_until(world, "expired_permit", 0s, [&] { return check_forwarding(world); });
  }
}

/// Restarts one of a bare majority of the controllers while a minority of the borders is down.
/// Returns false, with those borders started, if a slow disk had made the leader reduce the
/// durability: half of the borders are then too few for a cold start (S3).
bool restart_beside_dead_borders(World& world) {
  const Duration start_time = world.scheduler.get_time();
  const Nodes controllers = draw_nodes(world, world.controllers, world.controllers.size() / 2 + 1);
  const Nodes borders = draw_nodes(world, world.borders, (world.borders.size() - 1) / 2);
  kill_nodes(world, borders);
  kill_nodes(world, {controllers.begin() + 1, controllers.end()});
  run_for(world, world.random.draw_duration(0s, 2s));
  kill_nodes(world, {controllers.front()});
  run_for(world, 10ms);
  const auto is_reduced = [](const BorderNode& border) {
    return border.is_alive() &&
           border.get_core().get_state().get_witness_marker().reduced_durability();
  };
  const auto was_slow = [&](const BorderNode& border) {
    return border.is_alive() && border.get_slow_write_end_time() >= start_time;
  };
  const bool needs_borders = std::ranges::any_of(world.borders, is_reduced) &&
                             std::ranges::any_of(world.borders, was_slow);
  if (needs_borders) {
    std::ranges::for_each(borders, [](Node* border) { border->start(); });
  }
  controllers.front()->start();
  require_commit(world);
  return !needs_borders;
}

/// A bare majority of the controllers needs a cold start while a minority of the borders is down.
void restart_second_controller(World& world) {
  while (!restart_beside_dead_borders(world) && world.result.violation.empty()) {
    std::ranges::for_each(world.controllers, [](Node& node) { node.start(); });
    require_witnesses(world);
  }
  world.count_event("cold starts of a bare majority");
}

/// A bare majority of the controllers continues with a third of the borders. One of them then
/// returns with an old disk, beside the nodes that have missed those entries.
void reduce_durability(World& world) {
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  const Nodes controllers = draw_nodes(world, world.controllers, world.controllers.size());
  const Nodes absent_controllers(controllers.begin(), controllers.begin() + controllers.size() / 2);
  const Nodes absent_borders = draw_nodes(world, world.borders, world.borders.size() * 2 / 3);
  kill_nodes(world, absent_controllers);
  isolate_nodes(world, absent_borders, 1);
  // An agent's revision would show the cold start that it lacks entries.
  for (const Node& host : world.hosts) {
    isolate_from_controllers(world, host, 1);
  }
  require_commit(world);
  world.count_event("commits on a third of the borders");

  kill_controllers(world);
  for (Node& border : world.borders) {
    if (std::ranges::count(absent_borders, &border) == 0) {
      border.kill(true);
    }
  }
  controllers.back()->start(DiskState::Old);
  std::ranges::for_each(absent_controllers, [](Node* node) { node->start(); });
  run_for(world, 100ms);
  isolate_nodes(world, absent_borders, -1);
  run_for(world, 4s);
  for (const Node& host : world.hosts) {
    isolate_from_controllers(world, host, -1);
  }
}

/// A fence skips a dead border, which then starts with only an old disk beside it.
void skip_dead_border(World& world) {
  if (world.borders.size() < 3) {
    return;
  }
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  const Nodes borders = draw_nodes(world, world.borders, world.borders.size());
  borders.front()->kill(true);
  reinstall_host(world, world.draw_element(world.hosts));
  require_fences(world);
  world.count_event("reclamations beside a dead border");

  kill_controllers(world);
  kill_nodes(world, borders);
  borders.front()->start();
  borders.back()->start(DiskState::Old);
  run_for(world, kMaxReplyLoss);
}

/// A fence skips the borders of a zone, which still hear each other. They then start with only an
/// old disk beside them.
void isolate_zone(World& world) {
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  const Nodes zone{&world.borders[0], &world.borders[1]};
  const auto change_links = [&](int change) {
    for (const Node* node : zone) {
      for (const Node* other : world.nodes) {
        change_partition(world, *node, *other, std::ranges::count(zone, other) == 0 ? change : 0);
      }
    }
  };
  change_links(1);
  reinstall_host(world, world.draw_element(world.hosts));
  require_fences(world);
  world.count_event("reclamations beside an isolated zone");

  kill_controllers(world);
  kill_nodes(world, draw_nodes(world, world.borders, world.borders.size()));
  change_links(-1);
  std::ranges::for_each(zone, [](Node* border) { border->start(); });
  world.borders.back().start(DiskState::Old);
  run_for(world, kMaxReplyLoss);
}

/// A fence passes without most witnesses, which then are all that a border with an old disk hears.
void skip_witnesses(World& world) {
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  const Nodes hosts = draw_nodes(world, world.hosts, world.hosts.size());
  const Nodes absent_hosts(hosts.begin() + 1, hosts.end());
  for (const Node* host : hosts) {
    world.workload.record_silence(*host, world.scheduler.get_time() + 1h);
  }
  isolate_nodes(world, absent_hosts, 1);
  reinstall_host(world, *hosts.front());
  require_fences(world);

  kill_controllers(world);
  kill_nodes(world, draw_nodes(world, world.borders, world.borders.size()));
  hosts.front()->pause();
  isolate_nodes(world, absent_hosts, -1);
  world.draw_element(world.borders).start(DiskState::Old);
  run_for(world, kMaxReplyLoss);
  hosts.front()->resume();
}

/// A border leaves and joins again, with a new ID, while one host has no controller.
void replace_border(World& world) {
  const HostNode& host = world.draw_element(world.hosts);
  const auto declare_borders = [&](const Nodes& absent_borders) {
    const std::size_t count = world.borders.size() - absent_borders.size();
    world.region.declare_borders(absent_borders);
    run_until(world, "no_membership_change", kGrantTimeout, [&]() -> Status {
      BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
      return std::cmp_equal(state->get_border_membership().members_size(), count)
                 ? Status()
                 : make_error("the membership does not have {} borders", count);
    });
    run_until(world, "stale_membership", kMaxReplyLoss, [&]() -> Status {
      const agent::BorderMonitor& borders = host.get_agent().get_services().borders;
      return borders.list_addresses().size() == count && borders.count_forwarding_borders() == count
                 ? Status()
                 : make_error("{} does not use {} borders", host.get_name(), count);
    });
  };
  isolate_from_controllers(world, host, 1);
  declare_borders({&world.draw_element(world.borders)});
  declare_borders({});
  isolate_from_controllers(world, host, -1);
  world.count_event("borders learned without a controller");
}

/// More than a third of the borders are lost. The operator deletes them, confirms them down, and
/// later declares them again with empty disks.
void retire_dead_borders(World& world) {
  if (world.borders.size() < 2) {
    return;
  }
  const Nodes borders = draw_nodes(world, world.borders, world.borders.size() / 3 + 1);
  std::vector<std::string> names;
  std::ranges::transform(borders, std::back_inserter(names), &Node::get_name);
  kill_nodes(world, borders);
  reinstall_host(world, world.draw_element(world.hosts));
  world.region.declare_borders(borders);
  run_until(world, "no_membership_change", 3 * get_barrier_duration(world) + kGrantTimeout, [&] {
    ControllerNode& controller = world.draw_element(world.controllers);
    controller.post(0s, [&controller, names] {
      controller.get_core().confirm_borders_down(names, [](const controller::CommandOutcome&) {},
                                                 {});
    });
    return check_membership(world, world.borders.size() - borders.size());
  });
  require_fences(world);
  world.count_event("removals of more than a third of the borders");
  std::ranges::for_each(borders, [](Node* node) { node->start(DiskState::Empty); });
  world.region.declare_borders({});
}

/// Three controllers need a cold start, and two of them cannot reach each other.
void cut_controller_link(World& world) {
  if (world.controllers.size() != 3) {
    return;
  }
  const Nodes controllers = draw_nodes(world, world.controllers, 3);
  change_partition(world, *controllers[0], *controllers[1], 1);
  kill_controllers(world);
  std::ranges::for_each(controllers, [](Node* node) { node->start(); });
  require_commit(world);
  change_partition(world, *controllers[0], *controllers[1], -1);
  world.count_event("cold starts with a cut link");
}

/// A host is cut off until its leases are fenced, and then reaches only the borders.
void reconnect_fenced_host(World& world) {
  Node& host = world.draw_element(world.hosts);
  world.workload.record_silence(host, world.scheduler.get_time() + 1h);
  isolate_from_controllers(world, host, 1);
  // The host still receives its address probes, so it uses a new egress permit at once.
  const auto change_border_links = [&](int change) {
    for (const Node& border : world.borders) {
      world.network.change_partition(host, border, change);
    }
  };
  change_border_links(1);
  run_for(world, 2 * kHostTimeout);
  require_fences(world);
  change_border_links(-1);
  world.workload.offer_traffic(world.scheduler.get_time() + kMaxReplyLoss);
  run_for(world, kMaxReplyLoss);
  isolate_from_controllers(world, host, -1);
}

/// Lets only a bare majority of the controllers join an epoch. A quorum of those members, which is
/// a minority of the controllers, is then cut off with a border and a host. With three controllers,
/// that is the seed before anyone has joined it.
void isolate_store_quorum(World& world) {
  const std::size_t minority_count = world.controllers.size() / 2;
  kill_controllers(world);
  for (Node* controller : draw_nodes(world, world.controllers, minority_count + 1)) {
    controller->start();
  }
  Nodes minority;
  const std::size_t voter_count = 2 * minority_count - 1;
  const Duration deadline = world.scheduler.get_time() + kGrantTimeout;
  while (minority.size() < voter_count && world.scheduler.get_time() < deadline &&
         world.result.violation.empty()) {
    run_for(world, 2ms);
    minority.clear();
    for (ControllerNode& controller : world.controllers) {
      if (controller.is_alive() && controller.get_member().is_voting()) {
        minority.push_back(&controller);
      }
    }
  }
  if (minority_count > 1) {
    require_commit(world);
  }
  minority.resize(std::min(minority.size(), minority_count));
  if (world.borders.size() >= 3) {
    minority.push_back(&world.draw_element(world.borders));
  }
  Node& host = world.draw_element(world.hosts);
  minority.push_back(&host);
  world.workload.record_silence(host, world.scheduler.get_time() + 1h);
  const auto change_links = [&](int change) {
    for (const Node* node : minority) {
      for (const Node* other : world.nodes) {
        const bool is_cut = std::ranges::count(minority, other) == 0 && other != &world.internet;
        change_partition(world, *node, *other, is_cut ? change : 0);
      }
    }
  };
  change_links(1);
  std::ranges::for_each(world.controllers, [](Node& node) { node.start(); });
  run_for(world, 2 * kHostTimeout + get_barrier_duration(world) + 3s);
  change_links(-1);
  world.count_event("etcd quorums of a minority");
}

}  // namespace

void isolate_from_controllers(World& world, const Node& host, int change) {
  for (const Node& controller : world.controllers) {
    change_partition(world, host, controller, change);
  }
}

void erase_commit_from_controllers(World& world) {
  require_witnesses(world);
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  const Nodes controllers = draw_nodes(world, world.controllers, world.controllers.size());
  const auto first_present = controllers.begin() + controllers.size() / 2;
  kill_nodes(world, {controllers.begin(), first_present});
  require_commit(world);
  for (BorderNode& border : world.borders) {
    border.kill(true);
    border.start(DiskState::Empty);
    run_until(world, "no_restart", kGrantTimeout, [&]() -> Status {
      return border.is_forwarding() && !border.is_unconfirmed()
                 ? Status()
                 : make_error("{} has not caught up from the store", border.get_name());
    });
  }
  kill_controllers(world);
  (*first_present)->start(DiskState::Old);
  std::for_each(first_present + 1, controllers.end(),
                [](Node* node) { node->start(DiskState::Empty); });
  std::ranges::for_each(controllers, [](Node* node) { node->start(); });
  require_commit(world);
}

void replace_vms_in_full_pool(World& world) {
  const std::string gateway_name = world.region.get_manifest().gateways().rbegin()->name();
  const auto run_connections = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      world.workload.open_connections(gateway_name, 20);
      run_for(world, 100ms);
    }
  };
  world.region.fill_last_pool();
  run_for(world, 2s);
  run_connections(kReuseDelay);
  world.region.replace_all_vms();
  run_connections(3 * kReuseDelay);
  world.count_event("replacements of the VMs in a full pool");
}

void run_outage(World& world) {
  static constexpr std::array kOutages{restart_remaining_borders,
                                       keep_one_border,
                                       restart_second_controller,
                                       reduce_durability,
                                       skip_dead_border,
                                       skip_witnesses,
                                       replace_border,
                                       retire_dead_borders,
                                       cut_controller_link,
                                       reconnect_fenced_host,
                                       isolate_store_quorum};
  require_witnesses(world);
  if (world.result.violation.empty()) {
    world.workload.offer_traffic(world.scheduler.get_time() + 3s);
    run_for(world, world.random.draw_duration(0s, 1s));
    // Few worlds have five controllers, and only there can a minority commit.
    const bool prefers_store_quorum = world.controllers.size() > 3 && world.random.draw_bool(0.75);
    if (world.has_zones && world.random.draw_bool(0.5)) {
      isolate_zone(world);
    } else {
      (prefers_store_quorum ? isolate_store_quorum : world.draw_element(kOutages))(world);
    }
  }
  std::ranges::for_each(world.nodes, [](Node* node) { node->start(); });
}

}  // namespace blocknat::deterministic
