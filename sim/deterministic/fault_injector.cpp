#include "sim/deterministic/fault_injector.h"

#include <fmt/ranges.h>

namespace blocknat::deterministic {
namespace {

std::vector<Node*> list_nodes(auto& nodes) {
  std::vector<Node*> pointers;
  std::ranges::transform(nodes, std::back_inserter(pointers), [](Node& node) { return &node; });
  return pointers;
}

std::string join_names(const std::vector<Node*>& nodes) {
  std::vector<std::string> names;
  std::ranges::transform(nodes, std::back_inserter(names), &Node::get_name);
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace

FaultInjector::FaultInjector(World& world, Duration end_time)
    : world_(world),
      end_time_(end_time),
      max_interval_(world.random.draw_duration(300ms, 3s)),
      tiers_{list_nodes(world.controllers), list_nodes(world.borders), list_nodes(world.hosts)},
      faults_{&FaultInjector::change_resources} {
  for (const Fault fault :
       {&FaultInjector::crash_node, &FaultInjector::crash_tier, &FaultInjector::crash_leader,
        &FaultInjector::pause_node, &FaultInjector::isolate_node, &FaultInjector::split_network,
        &FaultInjector::impair_links, &FaultInjector::jump_wall_clock,
        &FaultInjector::upgrade_agent, &FaultInjector::remove_border,
        &FaultInjector::race_reassignment, &FaultInjector::restart_border_during_fence}) {
    if (world.random.draw_bool(0.4)) {
      faults_.insert(faults_.end(), 1 + world.random.draw_below(3), fault);
    }
  }
  if (world.has_source_rules) {
    faults_.insert(faults_.end(), 1 + faults_.size() / 3, &FaultInjector::change_source_rules);
  }
  if (world.has_migrations) {
    faults_.insert(faults_.end(), faults_.size(), &FaultInjector::migrate_vm);
  }
  std::ranges::for_each(world.nodes, &Node::back_up_disk);
  inject_next_fault();
}

void FaultInjector::inject_next_fault() {
  if (world_.scheduler.get_time() >= end_time_) {
    return;
  }
  schedule(world_.random.draw_duration(0s, max_interval_), [this] { inject_next_fault(); });
  for (Node* node : world_.nodes) {
    if (node->get_disk_state() == DiskState::Own && world_.random.draw_bool(0.3)) {
      node->back_up_disk();
    }
  }
  (this->*world_.draw_element(faults_))();
  world_.count_event("faults");
}

void FaultInjector::crash_node() {
  Node& node = draw_node();
  const Duration duration = draw_duration();
  crash(node, duration, draw_disk_state());
}

void FaultInjector::crash_tier() {
  for (Node* node : draw_tier()) {
    const Duration duration = draw_duration();
    if (world_.random.draw_bool(0.8)) {
      crash(*node, duration, draw_disk_state());
    }
  }
}

/// Stops the leader at a random step of the commit of a change.
void FaultInjector::crash_leader() {
  world_.region.change_floor();
  schedule(world_.random.draw_duration(0s, 20ms), [this, duration = draw_duration()] {
    for (ControllerNode& controller : world_.controllers) {
      if (controller.is_running() && controller.get_core().is_leader()) {
        if (world_.random.draw_bool(0.5)) {
          pause(controller, duration);
        } else {
          crash(controller, duration, draw_disk_state());
        }
      }
    }
  });
}

void FaultInjector::pause_node() {
  Node& node = draw_node();
  pause(node, draw_duration());
}

void FaultInjector::isolate_node() {
  Nodes first{world_.draw_element(world_.nodes)};
  Nodes second = world_.random.draw_bool(0.5) ? draw_tier() : world_.nodes;
  const Duration duration = draw_duration();
  if (world_.random.draw_bool(0.5)) {
    std::swap(first, second);
  }
  block_direction(first, second, duration);
  if (world_.random.draw_bool(0.5)) {
    block_direction(second, first, duration);
  }
}

void FaultInjector::split_network() {
  std::array<Nodes, 3> sides;  // The third side reaches both others.
  for (Node* node : world_.nodes) {
    sides.at(world_.random.draw_below(5) % 3).push_back(node);
  }
  partition(sides[0], sides[1], draw_duration());
}

void FaultInjector::impair_links() {
  const Nodes receivers = world_.random.draw_bool(0.5) ? draw_tier() : Nodes{&draw_node()};
  const auto change_links = [this, receivers](int change) {
    for (const Node* sender : world_.nodes) {
      for (const Node* receiver : receivers) {
        world_.network.change_impairment(*sender, *receiver, change);
      }
    }
  };
  const Duration duration = draw_duration();
  world_.trace("messages to {} are impaired for {:.3f} s", join_names(receivers),
               to_seconds(duration));
  change_links(1);
  schedule(duration, [change_links] { change_links(-1); });
}

void FaultInjector::jump_wall_clock() {
  const std::size_t index = world_.draw_element(world_.controllers).get_index();
  world_.wall_clock_offsets.at(index) = world_.random.draw_duration(-10000h, 10000h);
}

void FaultInjector::upgrade_agent() {
  HostNode& host = world_.draw_element(world_.hosts);
  host.post(0s, [&host] { host.upgrade_agent(); });
}

void FaultInjector::change_resources() {
  if (world_.random.draw_bool(0.1)) {
    world_.region.exchange_addresses();
  } else if (world_.random.draw_bool(0.5)) {
    world_.region.replace_vm();
  } else {
    world_.region.change_floor();
  }
}

void FaultInjector::change_source_rules() {
  world_.region.change_source_rules();
}

/// Another fault often hits a step of the move.
void FaultInjector::migrate_vm() {
  if (world_.scheduler.get_time() + 4s < end_time_) {
    world_.migrations.start_migration();
    schedule(world_.random.draw_duration(0s, world_.random.draw_bool(0.5) ? 150ms : 1s),
             [this] { (this->*world_.draw_element(faults_))(); });
  }
}

void FaultInjector::remove_border() {
  world_.region.declare_borders({&world_.draw_element(world_.borders)});
  schedule(draw_duration(), [this] { world_.region.declare_borders({}); });
}

/// A host, often with a border, is cut off until its blocks can be reassigned. It then reaches the
/// borders before it reaches the controllers.
void FaultInjector::race_reassignment() {
  Node& host = world_.draw_element(world_.hosts);
  Nodes stale_nodes{&host};
  if (world_.random.draw_bool(0.5)) {
    stale_nodes.push_back(&world_.draw_element(world_.borders));
  }
  Nodes other_nodes = list_other_nodes(stale_nodes);
  std::erase(other_nodes, &world_.internet);
  const Duration duration = world_.random.draw_duration(kHostTimeout, 4 * kHostTimeout);
  partition(stale_nodes, other_nodes, duration);
  partition({&host}, list_nodes(world_.controllers), duration + draw_duration());
  if (world_.random.draw_bool(0.5)) {
    pause(host, world_.random.draw_duration(0s, duration));
  }
  change_resources();
}

/// While a fence waits for a stale border, a border that has already reported loses its disk and
/// can catch up only from the stale one.
void FaultInjector::restart_border_during_fence() {
  Node* stale = &world_.draw_element(world_.borders);
  Node* restarted = &world_.draw_element(world_.borders);
  const Nodes other_nodes = list_other_nodes({stale, restarted});
  const Duration restart_delay = world_.random.draw_duration(300ms, 1s);
  const Duration catch_up_duration = world_.random.draw_duration(0s, 500ms);
  partition({stale}, {restarted}, restart_delay);
  partition({stale}, other_nodes, restart_delay + catch_up_duration);
  crash(world_.draw_element(world_.hosts), 1ms, DiskState::Empty);
  schedule(restart_delay - 1ms, [=, this] {
    partition({restarted}, other_nodes, catch_up_duration + draw_duration());
    crash(*restarted, 1ms, draw_disk_state());
  });
  schedule(restart_delay + catch_up_duration,
           [=, this] { partition({stale}, {restarted}, draw_duration()); });
}

void FaultInjector::crash(Node& node, Duration duration, DiskState disk_state) {
  record_silence(node, duration);
  node.kill(world_.random.draw_bool(0.5));
  schedule(duration, [this, &node, disk_state] {
    node.start(may_replace_disk(node, disk_state) ? disk_state : DiskState::Own);
  });
}

/// Any tier may have to start cold, which tolerates one old disk and several empty ones. A majority
/// of the controllers keep a log.
bool FaultInjector::may_replace_disk(const Node& node, DiskState disk_state) const {
  const Nodes& tier = get_tier(node);
  const auto count_peers = [&](DiskState state) -> std::size_t {
    return std::ranges::count_if(
        tier, [&](const Node* peer) { return peer != &node && peer->get_disk_state() == state; });
  };
  const std::size_t empty_count = count_peers(DiskState::Empty);
  if (disk_state == DiskState::Old) {
    return count_peers(DiskState::Old) == 0;
  }
  return &tier != &get_tier(world_.controllers.front()) || empty_count < tier.size() / 2;
}

void FaultInjector::pause(Node& node, Duration duration) {
  record_silence(node, duration);
  node.pause();
  schedule(duration, [&node] { node.resume(); });
}

void FaultInjector::partition(const Nodes& first, const Nodes& second, Duration duration) {
  block_direction(first, second, duration);
  block_direction(second, first, duration);
}

void FaultInjector::block_direction(const Nodes& senders, const Nodes& receivers,
                                    Duration duration) {
  world_.trace("{} cannot reach {} for {:.3f} s", join_names(senders), join_names(receivers),
               to_seconds(duration));
  const auto change_links = [=, this](int change) {
    for (const Node* sender : senders) {
      for (const Node* receiver : receivers) {
        world_.network.change_partition(*sender, *receiver, sender != receiver ? change : 0);
      }
    }
  };
  change_links(1);
  schedule(duration, [change_links] { change_links(-1); });
  if (std::ranges::find_first_of(receivers, list_nodes(world_.borders)) != receivers.end()) {
    for (const Node* sender : senders) {
      record_silence(*sender, duration);
    }
  }
}

void FaultInjector::record_silence(const Node& node, Duration duration) {
  world_.workload.record_silence(node, world_.scheduler.get_time() + duration);
}

void FaultInjector::schedule(Duration delay, Action action) {
  world_.scheduler.schedule(std::min(delay, end_time_ - world_.scheduler.get_time()),
                            std::move(action));
}

Duration FaultInjector::draw_duration() {
  static constexpr std::array<Duration, 3> kMaxDurations{300ms, 2s, 8s};
  return world_.random.draw_duration(1ms, world_.draw_element(kMaxDurations));
}

const FaultInjector::Nodes& FaultInjector::get_tier(const Node& node) const {
  return *std::ranges::find_if(
      tiers_, [&](const Nodes& tier) { return std::ranges::count(tier, &node) > 0; });
}

FaultInjector::Nodes FaultInjector::list_other_nodes(const Nodes& excluded) const {
  Nodes nodes = world_.nodes;
  std::erase_if(nodes, [&](const Node* node) { return std::ranges::count(excluded, node) > 0; });
  return nodes;
}

}  // namespace blocknat::deterministic
