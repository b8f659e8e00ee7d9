#include "sim/deterministic/simulation.h"

#include "sim/deterministic/evacuations.h"
#include "sim/deterministic/fault_injector.h"
#include "sim/deterministic/outages.h"
#include "sim/deterministic/restores.h"
#include "sim/deterministic/stepping.h"

namespace blocknat::deterministic {
namespace {

constexpr Duration kFaultDuration = 15s;
/// The limit of P5.
constexpr Duration kConvergenceTimeout = 10s;
constexpr Duration kOverrideDelay = 5s;
constexpr Duration kOldDiskPhaseDuration = 3s;
constexpr Duration kRecoveryTimeout = 60s;

void create_nodes(World& world) {
  const auto add_nodes = [&](auto& nodes, std::string_view kind, std::size_t count) {
    while (nodes.size() < count) {
      nodes.emplace_back(world, fmt::format("{}-{}", kind, nodes.size()));
    }
  };
  add_nodes(world.controllers, "controller", world.random.draw_bool(0.15) ? 5 : 3);
  add_nodes(world.borders, "border", world.has_zones ? 5 : 2 + world.random.draw_below(3));
  add_nodes(world.hosts, "host", 3 + world.random.draw_below(3));
  for (Node* node : world.nodes) {
    node->start();
  }
}

/// Returns whether the borders can start from their own disks (S9).
bool has_border_disk_quorum(World& world) {
  const auto is_older = [](const BorderNode& first, const BorderNode& second) {
    return first.get_core().get_state().get_revision().is_before(
        second.get_core().get_state().get_revision());
  };
  const ClusterState& state =
      std::ranges::max_element(world.borders, is_older)->get_core().get_state();
  const auto& members = state.get_border_membership().members();
  const auto disk_count = std::ranges::count_if(members, [&](const proto::Border& member) {
    return find_node(world.borders, member.name()).get_core().get_durable_revision() != Revision{};
  });
  return disk_count >= 2 && 3 * disk_count > 2 * members.size();
}

MemberLog find_freshest_log(World& world) {
  MemberLog freshest_log;
  for (ControllerNode& node : world.controllers) {
    const std::optional<MemberLog>& log = node.get_member().get_log();
    if (log && log->get_position() > freshest_log.get_position()) {
      freshest_log = *log;
    }
  }
  return freshest_log;
}

/// Counts the controllers from which disk faults took entries that no surviving log has.
std::size_t count_erased_logs(World& world) {
  const Revision surviving = find_freshest_log(world).get_revision();
  return std::ranges::count_if(world.controllers, [&](const ControllerNode& node) {
    return surviving.is_before(node.get_erased_revision());
  });
}

/// Returns whether disk faults have replaced every copy of a committed entry, which has at least
/// two.
bool is_commit_erased(World& world) {
  const Revision surviving = find_freshest_log(world).get_revision();
  return count_erased_logs(world) >= 2 &&
         std::ranges::any_of(world.raft_groups, [&](const auto& entry) {
           // An entry that a seed only inherited is not committed until its epoch has appended one.
           const Revision committed = entry.second.get_log().get_revision();
           return committed.epoch == entry.first && surviving.is_before(committed);
         });
}

/// Returns whether enough of the borders that the freshest log names count toward a cold start
/// (S3).
bool has_witness_quorum(World& world) {
  const std::vector<std::string> members = find_freshest_log(world).entries.back()->border_names;
  const std::size_t witness_count = std::ranges::count_if(members, [&](const std::string& name) {
    return !find_node(world.borders, name).is_unconfirmed();
  });
  return 3 * witness_count > 2 * members.size();
}

/// Returns whether S3 lacks its quorum, so that only an operator can continue.
bool needs_override(World& world) {
  std::size_t log_count = 0;
  for (ControllerNode& node : world.controllers) {
    if (node.get_member().is_voting()) {
      return false;
    }
    log_count += node.get_member().get_log().has_value();
  }
  if (is_commit_erased(world)) {
    world.count_event("commits erased from every controller");
    return true;
  }
  return log_count <= world.controllers.size() / 2 + 1 &&
         !(has_border_disk_quorum(world) && has_witness_quorum(world));
}

/// Does what `blocknat controller force-cold-start` does, which revokes every block.
void force_cold_start(World& world) {
  world.count_event("forced cold starts");
  // A revealed commit was on a majority of the controllers (S2).
  if (count_erased_logs(world) > world.controllers.size() / 2) {
    world.lease_checker.accept_loss_after(find_freshest_log(world).get_head().sequence);
    world.region.record_change();  // The operator applies the manifests again.
  }
  for (const Node& host : world.hosts) {
    world.workload.exempt_host(host, Duration::max());
  }
  ControllerNode& node = world.draw_element(world.controllers);
  node.get_member().get_recovery().request_override(kStartUnixMilliseconds, node.get_time());
  confirm_unlisted_borders(world);
}

Status check_convergence(World& world) {
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  for (const BorderNode& node : world.borders) {
    if (!node.is_alive() || !node.get_core().is_forwarding() ||
        node.get_core().get_installed_table().get_digest() != state->get_leases().get_digest()) {
      return make_error("{} does not forward with the map of revision {}", node.get_name(),
                        to_string(state->get_revision()));
    }
  }
  return {};
}

Status check_recovery(World& world, Duration start_time) {
  world.workload.connect_idle_vms();
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  if (!world.region.is_applied()) {
    return make_error("the manifest is not applied");
  }
  if (!state->get_leases().list_revoked_blocks().empty() ||
      !state->get_inactive_addresses().empty()) {
    return make_error("{} blocks stay revoked and {} addresses stay withdrawn",
                      state->get_leases().get_revoked_count(),
                      state->get_inactive_addresses().size());
  }
  for (const auto& [move_id, move] : state->get_moves().get_moves()) {
    if (move.is_declared() || move.is_cancelled()) {
      return make_error("the move of {} does not end", move.source().name());
    }
  }
  for (ControllerNode& node : world.controllers) {
    if (!node.get_member().is_voting()) {
      return make_error("{} does not vote", node.get_name());
    }
  }
  return world.workload.check_connectivity(start_time);
}

void require_recovery(World& world) {
  const Duration start_time = world.scheduler.get_time();
  run_until(world, "no_convergence", kConvergenceTimeout, [&] { return check_convergence(world); });
  run_until(world, "no_recovery", kRecoveryTimeout,
            [&] { return check_recovery(world, start_time); });
}

/// Restarts several nodes at once with disks from before a fence, while they reach newer nodes.
void run_old_disk_phase(World& world) {
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  HostNode& host = world.draw_element(world.hosts);
  host.kill(true);
  host.start(DiskState::Empty);
  world.workload.offer_traffic(world.scheduler.get_time() + 2 * kOldDiskPhaseDuration);
  run_for(world, kOldDiskPhaseDuration);

  const auto restart_node = [&](Node& node, DiskState disk_state, Duration max_delay) {
    node.kill(world.random.draw_bool(0.5));
    world.scheduler.schedule(world.random.draw_duration(0s, max_delay),
                             [&node, disk_state] { node.start(disk_state); });
  };
  // Either a quorum of the controllers keeps running, or the borders show that it must be awaited.
  const bool keeps_quorum = world.random.draw_bool(0.5);
  const std::size_t controller_count = world.controllers.size();
  const std::size_t first_index = world.random.draw_below(controller_count);
  world.controllers[first_index].get_member().catch_up();
  for (std::size_t offset = 1;
       offset <= (keeps_quorum ? controller_count / 2 : controller_count - 1); ++offset) {
    restart_node(world.controllers[(first_index + offset) % controller_count], DiskState::Old,
                 100ms);
  }
  if (keeps_quorum) {
    world.count_event("old disks beside a running quorum");
    for (Node& border : world.borders) {
      restart_node(border, DiskState::Old, 100ms);
    }
  } else {
    world.count_event("cold starts with several old disks");
    restart_node(world.controllers[first_index], DiskState::Own, kOldDiskPhaseDuration);
  }
  run_for(world, kOldDiskPhaseDuration);
  require_recovery(world);
}

}  // namespace

RunResult run_simulation(std::uint64_t seed, const RunOptions& options) {
  World world(seed, options);
  create_nodes(world);
  world.region.declare_resources();
  run_until(world, "no_startup", kConvergenceTimeout, [&] { return check_recovery(world, 0s); });

  if (world.has_migrations) {
    world.region.declare_guest_ids();
    require_recovery(world);
  }

  const Duration end_time = world.scheduler.get_time() + kFaultDuration;
  world.workload.offer_traffic(end_time);
  FaultInjector injector(world, end_time);
  run_for(world, kFaultDuration);

  world.trace("the faults end");
  bool has_recovered = false;
  world.scheduler.schedule(kOverrideDelay, [&] {
    if (!has_recovered && needs_override(world)) {
      force_cold_start(world);
    }
  });
  require_recovery(world);
  has_recovered = true;
  if (world.result.violation.empty() && world.has_migrations) {
    world.migrations.run_strict_phase();
    world.migrations.run_failed_move_phase();
  } else if (world.result.violation.empty() && world.random.draw_bool(0.25)) {
    run_old_disk_phase(world);
  } else if (world.result.violation.empty() && world.random.draw_bool(0.4)) {
    run_outage(world);
    require_recovery(world);
  } else if (world.result.violation.empty() && world.random.draw_bool(0.1)) {
    erase_commit_from_controllers(world);
    require_recovery(world);
  } else if (world.result.violation.empty() && world.random.draw_bool(0.1)) {
    replace_vms_in_full_pool(world);
    require_recovery(world);
  } else if (world.result.violation.empty() && world.random.draw_bool(0.3)) {
    restore_backup(world);
    require_recovery(world);
  }
  if (world.result.violation.empty() && world.has_zones && !world.has_migrations) {
    evacuate_zone(world);
    require_recovery(world);
  }
  world.result.event_counts["store epochs"] = world.raft_groups.size();
  return world.result;
}

}  // namespace blocknat::deterministic
