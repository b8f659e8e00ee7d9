#include "sim/deterministic/node.h"

#include "base/default_ports.h"
#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

Node::Node(World& world, std::string name)
    : world_(world), name_(std::move(name)), index_(world.nodes.size()) {
  world.nodes.push_back(this);
}

void Node::start(DiskState disk_state) {
  if (is_alive()) {
    return;
  }
  constexpr std::array kDiskNames{"its own", "an empty", "an old"};
  world_.trace("{} starts with {} disk", name_,
               kDiskNames.at(static_cast<std::size_t>(disk_state)));
  state_ = State::Running;
  ++boot_count_;
  if (disk_state != DiskState::Own || !has_boot_memory()) {
    clock_offset_ = world_.random.draw_duration(1min, 1000h);
  }
  armed_deadline_ = kNoDeadline;
  if (disk_state != DiskState::Own) {
    disk_state_ = disk_state;
  }
  start_process(disk_state);
  arm_timer();
}

void Node::kill(bool is_power_loss) {
  if (!is_alive()) {
    return;
  }
  world_.trace("{} {}", name_, is_power_loss ? "loses power" : "is killed");
  end_process(is_power_loss);
  state_ = State::Down;
  deferred_actions_.clear();
}

void Node::pause() {
  if (!is_running()) {
    return;
  }
  world_.trace("{} is paused", name_);
  state_ = State::Paused;
  pause_time_ = world_.scheduler.get_time();
}

void Node::resume() {
  if (state_ != State::Paused) {
    return;
  }
  world_.trace("{} resumes", name_);
  state_ = State::Running;
  handle_resume(world_.scheduler.get_time() - pause_time_);
  for (Action& action : std::exchange(deferred_actions_, {})) {
    post(0s, std::move(action));
  }
}

void Node::post(Duration delay, Action action) {
  world_.scheduler.schedule(delay,
                            [this, boot_count = boot_count_, action = std::move(action)]() mutable {
                              if (boot_count != boot_count_) {
                                return;
                              }
                              if (is_running()) {
                                action();
                                arm_timer();
                              } else if (is_alive()) {
                                deferred_actions_.push_back(std::move(action));
                              }
                            });
}

void Node::post_packet(Duration delay, Action action) {
  post(delay, [this, generation = packet_generation_, action = std::move(action)] {
    if (generation == packet_generation_) {
      action();
    }
  });
}

void Node::start_task(std::function<void()> task) {
  Random& random = world_.random;
  post(random.draw_duration(100us, random.draw_bool(0.1) ? 300ms : 5ms),
       [this, task = std::move(task)] {
         task();
         post(world_.random.draw_duration(0s, 1ms), [this] { handle_timeout(); });
       });
}

void Node::send_datagrams(std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    Node& receiver = *world_.nodes.at(datagram.peer.address.get_value() & 0xff);
    world_.network.send_packet(
        *this, receiver,
        [this, &receiver, bytes = Bytes(datagram.bytes.begin(), datagram.bytes.end())]() mutable {
          receiver.receive_datagram({get_underlay(), bytes});
        });
  }
}

Endpoint Node::get_underlay() const {
  return {{10, 1, 1, static_cast<std::uint8_t>(index_)}, kTunnelPort};
}

MonotonicTime Node::get_time() const {
  return MonotonicTime(world_.scheduler.get_time() + clock_offset_);
}

void Node::arm_timer() {
  // Timers fire slightly late, so that one call can follow several inputs.
  const MonotonicTime deadline = std::max(get_next_deadline(), get_time() + 20us);
  if (deadline >= armed_deadline_) {
    return;
  }
  armed_deadline_ = deadline;
  post(deadline - get_time(), [this, deadline] {
    if (deadline == armed_deadline_) {
      armed_deadline_ = kNoDeadline;
      handle_timeout();
    }
  });
}

}  // namespace blocknat::deterministic
