#include "sim/deterministic/controller_node.h"

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {
namespace {

/// Delivers `update` to the client that has the session, unless it closes the session first.
template <typename Client, typename Update>
void send_update(Network& network, const Node& sender, std::deque<Client>& clients,
                 controller::SessionId session_id, const Update& update) {
  const auto match = std::ranges::find(clients, session_id, &Client::get_session_id);
  if (match != clients.end()) {
    network.send_message(sender, *match, [&client = *match, session_id, update] {
      if (client.get_session_id() == session_id) {
        client.receive_update(update);
      }
    });
  }
}

}  // namespace

void ControllerNode::close_session(const Node& client, controller::SessionId session_id) {
  get_world().network.send_message(
      client, *this, [this, session_id] { core_->handle_session_closed(session_id, get_time()); });
}

void ControllerNode::start_process(DiskState disk_state) {
  World& world = get_world();
  if (disk_state != DiskState::Own && disk_.current.log &&
      erased_revision_.is_before(disk_.current.log->get_revision())) {
    erased_revision_ = disk_.current.log->get_revision();
  }
  disk_.replace(disk_state);
  const controller::ControllerOptions options{
      .name = get_name(),
      .controller_names = world.list_controller_names(),
      .seed = world.random(),
      .has_fence_command = world.has_fence_command,
      .permit_duration = world.permit_duration,
      .max_entries_per_checkpoint = 10 + world.random.draw_below(100),
      .snapshot_chunk_bytes = kSnapshotChunkBytes,
      .task_runner = this};
  core_.emplace(options, client_, static_cast<ControllerOutput&>(*this), get_time());
  core_->add_state_observer(world.lease_checker);
  member_.emplace(world, *this, disk_.current);
}

void ControllerNode::end_process(bool is_power_loss) {
  member_.reset();
  core_.reset();
  for (ControllerNode& peer : get_world().controllers) {
    if (!is_power_loss && &peer != this) {
      get_world().network.send_message(*this, peer, [this, &peer] {
        peer.core_->handle_peer_disconnected(get_name(), peer.get_time());
        peer.member_->get_recovery().handle_peer_disconnected(get_name(), peer.get_time());
      });
    }
  }
}

void ControllerNode::handle_timeout() {
  if (member_->is_voting() && member_->get_recovery().is_established()) {
    mark_disk_current();
  }
  const Duration wall_time =
      get_world().scheduler.get_time() + get_world().wall_clock_offsets.at(get_index());
  core_->handle_timeout(get_time(), {kStartUnixMilliseconds + to_milliseconds(wall_time)});
}

void ControllerNode::send_agent_update(controller::SessionId session_id,
                                       const proto::AgentUpdate& update) {
  send_update(get_world().network, *this, get_world().hosts, session_id, update);
}

void ControllerNode::send_border_update(controller::SessionId session_id,
                                        const proto::BorderUpdate& update) {
  send_update(get_world().network, *this, get_world().borders, session_id, update);
}

void ControllerNode::send_peer_message(const std::string& peer_name,
                                       const proto::PeerMessage& message) {
  ControllerNode& peer = find_node(get_world().controllers, peer_name);
  get_world().network.send_message(*this, peer, [this, &peer, message] {
    peer.core_->handle_peer_message(get_name(), message, peer.get_time());
  });
}

void ControllerNode::run_fence_command(std::uint64_t fence_id,
                                       const std::vector<std::string>& borders) {
  World& world = get_world();
  const Duration delay = world.random.draw_duration(1ms, 300ms);
  world.scheduler.schedule(delay, [&world, borders] {
    for (const std::string& name : borders) {
      Node& border = find_node(world.borders, name);
      border.kill(true);
      world.scheduler.schedule(world.random.draw_duration(1ms, 2s), [&border] { border.start(); });
    }
  });
  world.count_event("fence commands");
  post(delay + 1ms, [this, fence_id] { core_->handle_fence_result(fence_id, true, get_time()); });
}

void ControllerNode::log_event(const std::string& message) {
  if (message.starts_with("the fence rounds continue without")) {
    get_world().count_event(message.ends_with("witnesses") ? "rounds without the witnesses"
                                                           : "rounds without a border");
  }
  if (message.starts_with("an earlier fence")) {
    get_world().count_event("overlapping fences");
  }
  get_world().trace("{}: {}", get_name(), message);
}

}  // namespace blocknat::deterministic
