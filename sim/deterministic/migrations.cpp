#include "sim/deterministic/migrations.h"

#include "sim/deterministic/outages.h"
#include "sim/deterministic/stepping.h"

namespace blocknat::deterministic {
namespace {

constexpr Duration kMoveTimeout = 10s;
/// Every open connection sends at least once in this time.
constexpr Duration kReplyTimeout = 1500ms;
/// Resumed controllers have a leader and their agents after this time.
constexpr Duration kReconnectTime = 3s;

}  // namespace

const proto::Vm* Migrations::find_vm(const std::string& interface) const {
  const auto& vms = world_.region.get_manifest().vms();
  const auto vm = std::ranges::find(vms, interface, &proto::Vm::interface);
  return vm != vms.end() ? &*vm : nullptr;
}

HostNode& Migrations::draw_destination(const proto::Vm& vm) {
  while (true) {
    if (HostNode& host = world_.draw_element(world_.hosts); host.get_name() != vm.host()) {
      return host;
    }
  }
}

void Migrations::submit_migration(const proto::Vm& vm, proto::VmMigration::Action action,
                                  const HostNode& destination) {
  proto::ApplyRequest request;
  proto::VmMigration& migration = *request.add_vm_migrations();
  migration.set_name(vm.name());
  migration.set_action(action);
  migration.set_host(destination.get_name());
  world_.trace("{} of {} to {}", proto::VmMigration::Action_Name(action), vm.name(),
               destination.get_name());
  ControllerNode& controller = world_.draw_element(world_.controllers);
  controller.post(0s, [&controller, request] {
    controller.get_core().submit_apply(request, [](const controller::CommandOutcome&) {}, {});
  });
}

void Migrations::switch_guest(const std::string& interface, HostNode& destination) {
  HostNode& source = world_.workload.move_guest(interface, destination);
  world_.trace("{} leaves {} for {}", interface, source.get_name(), destination.get_name());
  world_.count_event("migrations");
  has_removed_interface_ = world_.random.draw_bool(0.5);
  if (has_removed_interface_) {
    source.post(world_.random.draw_duration(0s, 20ms), [this, &source, interface] {
      if (&world_.workload.get_guest_host(interface) != &source) {
        source.remove_interface(interface);
      }
    });
  }
  if (world_.random.draw_bool(0.5)) {
    destination.post_packet(0s, [&destination, interface] { destination.query_guest(interface); });
  }
}

void Migrations::complete_migration(const std::string& interface, HostNode& destination) {
  const Duration switch_delay = world_.random.draw_duration(0s, 30ms);
  const Duration declaration_delay = world_.random.draw_duration(0s, 150ms);
  busy_interfaces_.insert(interface);
  world_.scheduler.schedule(
      switch_delay, [this, interface, &destination] { switch_guest(interface, destination); });
  world_.scheduler.schedule(declaration_delay, [this, interface, &destination] {
    world_.region.declare_host(interface, destination.get_name());
  });
  world_.scheduler.schedule(std::max(switch_delay, declaration_delay) + 1ms,
                            [this, interface] { busy_interfaces_.erase(interface); });
}

void Migrations::start_migration() {
  const proto::Vm vm = world_.draw_element(world_.region.get_manifest().vms());
  if (!busy_interfaces_.insert(vm.interface()).second) {
    return;
  }
  HostNode& destination = draw_destination(vm);
  world_.workload.exempt_guest(vm.interface(), Duration::max());
  // The orchestrator is wrong: another guest has the interface, before or after the switch.
  if (world_.region.has_late_guest_id(vm) && world_.random.draw_bool(0.3)) {
    world_.scheduler.schedule(world_.random.draw_duration(0s, 1s), [this, vm] {
      world_.trace("{} has another guest", vm.interface());
      world_.workload.replace_guest(vm.interface());
      world_.count_event("other guests during a migration");
    });
  }
  if (world_.random.draw_bool(0.4)) {
    complete_migration(vm.interface(), destination);
    return;
  }
  submit_migration(vm, proto::VmMigration::ANNOUNCE, destination);
  world_.scheduler.schedule(world_.random.draw_duration(0s, 1s), [this, vm, &destination] {
    if (world_.random.draw_bool(0.7)) {
      complete_migration(vm.interface(), destination);
      return;
    }
    // The guest may run on the destination for a while, and return.
    if (world_.random.draw_bool(0.7)) {
      switch_guest(vm.interface(), destination);
    }
    world_.scheduler.schedule(world_.random.draw_duration(0s, 2s), [this, vm, &destination] {
      if (world_.random.draw_bool(0.5)) {
        complete_migration(vm.interface(), destination);
        return;
      }
      switch_guest(vm.interface(), find_node(world_.hosts, vm.host()));
      world_.region.cancel_migration(vm.interface());
      busy_interfaces_.erase(vm.interface());
      world_.count_event("cancelled migrations");
    });
  });
}

void Migrations::inject_tolerated_fault(HostNode& source, HostNode& destination) {
  HostNode& host = world_.random.draw_bool(0.5) ? source : destination;
  Node& other_node = world_.random.draw_bool(0.5)
                         ? static_cast<Node&>(world_.draw_element(world_.borders))
                         : world_.draw_element(world_.controllers);
  const std::uint64_t kind = world_.random.draw_below(5);
  const Duration duration = world_.random.draw_duration(1ms, 400ms);
  world_.scheduler.schedule(world_.random.draw_duration(0s, 200ms), [=, this, &host, &other_node] {
    if (kind == 0) {
      host.kill(/*is_power_loss=*/false);
      world_.scheduler.schedule(duration, [&host] { host.start(); });
    } else if (kind <= 2) {
      Node& node = kind == 1 ? host : other_node;
      node.pause();
      world_.scheduler.schedule(duration, [&node] { node.resume(); });
    } else if (kind == 3) {
      host.post(0s, [&host] { host.upgrade_agent(); });
    }
  });
}

void Migrations::announce_migration(const proto::Vm& vm, HostNode& destination) {
  submit_migration(vm, proto::VmMigration::ANNOUNCE, destination);
  run_for(world_, 300ms);
}

void Migrations::wait_for_moves() {
  run_until(world_, "stuck_move", kMoveTimeout, [&]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world_));
    const auto& moves = state->get_moves().get_moves();
    if (!busy_interfaces_.empty() || !world_.region.is_applied() ||
        std::ranges::any_of(moves, [](const auto& entry) { return entry.second.is_declared(); })) {
      return make_error("{} moves remain", moves.size());
    }
    return {};
  });
  const Duration start_time = world_.scheduler.get_time();
  run_until(world_, "broken_flow", kMoveTimeout,
            [&] { return world_.workload.check_replies(start_time); });
}

bool Migrations::is_move_known(const proto::Vm& vm, const HostNode& destination) const {
  const auto has_move = [&](const HostNode& host) {
    return std::ranges::any_of(host.get_agent().get_view().get_config().moves(),
                               [&](const proto::HostMove& move) {
                                 return move.move().source().name() == vm.name() &&
                                        move.move().destination().host() == destination.get_name();
                               });
  };
  return has_move(destination) && has_move(find_node(world_.hosts, vm.host()));
}

void Migrations::resume_cancelled_migration(const proto::Vm& vm, HostNode& destination) {
  announce_migration(vm, destination);
  if (!is_move_known(vm, destination)) {
    return;
  }
  const HostNode& source = find_node(world_.hosts, vm.host());
  isolate_from_controllers(world_, source, 1);
  switch_guest(vm.interface(), destination);
  run_for(world_, world_.random.draw_duration(0s, 200ms));
  submit_migration(vm, proto::VmMigration::CANCEL, destination);
  run_for(world_, 300ms);
  if (world_.random.draw_bool(0.5)) {
    announce_migration(vm, draw_destination(vm));
  }
  world_.region.declare_host(vm.interface(), destination.get_name());
  run_for(world_, 500ms);
  isolate_from_controllers(world_, source, -1);
  world_.count_event("resumed migrations");
}

void Migrations::migrate_without_controllers(const proto::Vm& vm, HostNode& destination) {
  announce_migration(vm, destination);
  if (!is_move_known(vm, destination)) {
    return;
  }
  for (Node& controller : world_.controllers) {
    controller.pause();
  }
  switch_guest(vm.interface(), destination);
  const Duration start_time = world_.scheduler.get_time();
  run_for(world_, kReplyTimeout);
  run_until(world_, "broken_flow", kReplyTimeout,
            [&] { return world_.workload.check_replies(start_time); });
  world_.count_event("migrations without a controller");
  for (Node& controller : world_.controllers) {
    controller.resume();
  }
  if (!has_removed_interface_ && world_.random.draw_bool(0.5)) {
    run_for(world_, kReconnectTime);
    // Nobody cancels the announcement, so the source must notice the guest.
    switch_guest(vm.interface(), find_node(world_.hosts, vm.host()));
    world_.count_event("returns to a sealed source");
    run_for(world_, kReplyTimeout);
    return;
  }
  world_.region.declare_host(vm.interface(), destination.get_name());
}

void Migrations::start_second_move(const std::string& interface) {
  const auto run_while = [&](const auto& condition) {
    for (int step = 0; step < 2000 && condition(); ++step) {
      run_for(world_, 1ms);
    }
  };
  run_while([&] { return !busy_interfaces_.empty() || !world_.region.is_applied(); });
  world_.count_event("second moves");
  HostNode& destination = draw_destination(*find_vm(interface));
  // A source that knows of no move must take the sender on a new interface for another guest (P1).
  run_while([&] {
    return has_removed_interface_ &&
           std::ranges::count(destination.get_agent().get_view().get_config().vms(), interface,
                              &proto::Vm::interface) > 0;
  });
  world_.region.declare_host(interface, destination.get_name());
  switch_guest(interface, destination);
}

void Migrations::run_strict_phase() {
  wait_for_moves();
  for (const proto::Vm& vm : world_.region.get_manifest().vms()) {
    world_.region.cancel_migration(vm.interface());
  }
  run_for(world_, 1s);
  wait_for_moves();
  for (const proto::Vm& vm : world_.region.get_manifest().vms()) {
    world_.workload.exempt_guest(vm.interface(), world_.scheduler.get_time());
  }
  world_.workload.offer_traffic(world_.scheduler.get_time() + 4s);
  run_for(world_, 500ms);
  for (int round = 0; round < 3 && world_.result.violation.empty(); ++round) {
    const proto::Vm vm = world_.draw_element(world_.region.get_manifest().vms());
    HostNode& destination = draw_destination(vm);
    world_.workload.open_lasting_connections(vm, 5);
    run_for(world_, 100ms);
    if (world_.random.draw_bool(0.2)) {
      migrate_without_controllers(vm, destination);
      wait_for_moves();
      continue;
    }
    if (world_.random.draw_bool(0.15)) {
      resume_cancelled_migration(vm, destination);
      wait_for_moves();
      continue;
    }
    if (world_.random.draw_bool(0.5)) {
      announce_migration(vm, destination);
    }
    complete_migration(vm.interface(), destination);
    if (world_.random.draw_bool(0.7)) {
      inject_tolerated_fault(find_node(world_.hosts, vm.host()), destination);
      run_for(world_, 700ms);
    } else {
      start_second_move(vm.interface());
    }
    wait_for_moves();
  }
}

void Migrations::run_failed_move_phase() {
  const proto::Vm vm = world_.draw_element(world_.region.get_manifest().vms());
  HostNode& source = find_node(world_.hosts, vm.host());
  HostNode& destination = draw_destination(vm);
  world_.workload.exempt_guest(vm.interface(), Duration::max());
  announce_migration(vm, destination);
  switch_guest(vm.interface(), destination);
  run_for(world_, 300ms);
  const bool loses_source = world_.random.draw_bool(0.5);
  HostNode& lost_host = loses_source ? source : destination;
  // Neither host reports the stream at once.
  for (const HostNode* host : {&source, &destination}) {
    isolate_from_controllers(world_, *host, 1);
  }
  const std::uint32_t flow_id = world_.workload.open_datagram_flow(vm);
  run_for(world_, 100ms);
  const std::optional<TaggedPacket> reply = world_.workload.make_reply(flow_id);
  for (int index = 0; reply && index < 3; ++index) {
    world_.internet.route_packet(*reply);
    run_for(world_, 50ms);
  }
  const LeaseId lease_id =
      reply ? world_.lease_checker.find_lease(source.get_name(), reply->destination) : LeaseId();
  lost_host.kill(/*is_power_loss=*/true);
  isolate_from_controllers(world_, lost_host, -1);
  world_.scheduler.schedule(100ms, [&lost_host] { lost_host.start(); });
  world_.scheduler.schedule(loses_source ? 2 * kReuseDelay : 500ms,
                            [this, host = loses_source ? &destination : &source] {
                              isolate_from_controllers(world_, *host, -1);
                            });
  if (!reply) {
    return;
  }
  world_.count_event("streams of a failed move");
  run_until(world_, "lost_long_hold", kMoveTimeout, [&]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(state, get_committed_state(world_));
    if (state->get_long_holds().get_holds().contains_any_port(reply->destination, 1)) {
      return {};
    }
    const HostId source_id(state->get_resources().get_hosts().find_by_name(vm.host())->uid());
    if (state->get_leases().find_host_block(source_id, lease_id) == nullptr) {
      world_.report_violation("lost_long_hold: lease {} has ended without that of stream {}",
                              lease_id.get_value(), flow_id);
    }
    return make_error("the log lacks that of stream {}", flow_id);
  });
}

}  // namespace blocknat::deterministic
