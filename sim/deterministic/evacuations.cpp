#include "sim/deterministic/evacuations.h"

#include "sim/deterministic/scenario_steps.h"
#include "sim/deterministic/stepping.h"

namespace blocknat::deterministic {
namespace {

constexpr const char* kZone = "zone-0";
constexpr Duration kFloorTimeout = 20s;

/// The last gateway's VMs that start in the zone.
enum VmIndex : std::uint8_t { kFirstEvacuee = 4, kSecondEvacuee, kReplacedVm, kResidentVm };

Nodes list_zone_nodes(World& world) {
  return {&world.controllers[0], &world.borders[0], &world.borders[1], &world.hosts[0]};
}

/// The zone keeps its own links and its router.
void change_zone_partition(World& world, int change) {
  const Nodes zone = list_zone_nodes(world);
  for (const Node* node : zone) {
    for (const Node* other : world.nodes) {
      const bool is_cut = std::ranges::count(zone, other) == 0 && other != &world.internet;
      change_partition(world, *node, *other, is_cut ? change : 0);
    }
  }
}

/// Succeeds once the manifest is applied, and each of `vm_indexes` has half of its floor.
Status check_floors(World& world, std::initializer_list<VmIndex> vm_indexes) {
  BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world));
  if (!world.region.is_applied()) {
    return make_error("the manifest is not applied");
  }
  const proto::Gateway& gateway = *world.region.get_manifest().gateways().rbegin();
  for (const VmIndex index : vm_indexes) {
    const std::string& name = world.region.get_manifest().vms(index).name();
    const proto::Vm& vm = *state->get_resources().get_vms().find_by_name(name);
    const auto block_count = std::ranges::count_if(
        state->get_leases().get_host_blocks(HostId(vm.host_uid())), [&](const HostBlock& block) {
          return block.state == BlockState::Leased && block.vm_id == VmId(vm.attachment_id());
        });
    // Holds keep some blocks of removed VMs leased. Half of a floor still exceeds the free blocks.
    if (block_count * gateway.block_size() < gateway.min_ports_per_vm() / 2) {
      return make_error("{} has only {} blocks", name, block_count);
    }
  }
  return {};
}

/// Repeats `zone confirm-down`, one attempt at a time, until it succeeds.
void confirm_zone_down(World& world) {
  struct Progress {
    bool is_waiting = false;
    bool is_complete = false;
  };
  const auto progress = std::make_shared<Progress>();
  ControllerNode& controller = world.controllers[1];
  run_until(world, "no_confirmation", kFloorTimeout, [&]() -> Status {
    if (progress->is_complete) {
      return {};
    }
    if (!std::exchange(progress->is_waiting, true)) {
      controller.post(0s, [&controller, progress] {
        controller.get_core().confirm_zone_down(
            kZone,
            [progress](const controller::CommandOutcome& outcome) {
              *progress = {.is_complete = outcome.has_value()};
            },
            {});
      });
    }
    return make_error("{} is not confirmed down", kZone);
  });
  world.count_event("zones confirmed down");
}

}  // namespace

void evacuate_zone(World& world) {
  HostNode& host = world.hosts[0];
  const auto draw_surviving_host = [&]() -> HostNode& {
    return world.hosts[1 + world.random.draw_below(world.hosts.size() - 1)];
  };
  const auto all_vms = {kFirstEvacuee, kSecondEvacuee, kReplacedVm, kResidentVm};
  for (const VmIndex index : all_vms) {
    world.region.replace_vm(index, host);
  }
  world.region.declare_zone(host, kZone);
  world.region.fill_last_pool();
  run_until(world, "no_floor", kFloorTimeout, [&] { return check_floors(world, all_vms); });
  require_witnesses(world);
  for (const VmIndex index : all_vms) {
    for (const IpProtocol protocol : {IpProtocol::Tcp, IpProtocol::Udp}) {
      world.workload.open_lasting_connections(world.region.get_manifest().vms(index), 5, protocol);
    }
  }
  run_for(world, 500ms);

  // The resident VM's connections must survive a partition.
  const bool is_partitioned = world.random.draw_bool(0.6);
  if (is_partitioned) {
    change_zone_partition(world, 1);
  } else {
    world.workload.exempt_host(host, Duration::max());
    kill_nodes(world, list_zone_nodes(world));
  }
  world.workload.offer_traffic(world.scheduler.get_time() + 6s);
  world.region.replace_vm(kReplacedVm, draw_surviving_host());
  for (const VmIndex index : {kFirstEvacuee, kSecondEvacuee}) {
    world.region.evacuate_vm(index, draw_surviving_host());
    run_for(world, world.random.draw_duration(0s, 4s));
  }
  // The fence command starts the borders again.
  if (!is_partitioned && !world.has_fence_command && world.random.draw_bool(0.5)) {
    confirm_zone_down(world);
  }
  run_until(world, "no_evacuation", 2 * get_barrier_duration(world) + kFloorTimeout,
            [&] { return check_floors(world, {kFirstEvacuee, kSecondEvacuee, kReplacedVm}); });
  world.count_event("evacuations");

  world.workload.stop_former_guests();
  change_zone_partition(world, is_partitioned ? -1 : 0);
  std::ranges::for_each(world.nodes, [](Node* node) { node->start(); });
}

}  // namespace blocknat::deterministic
