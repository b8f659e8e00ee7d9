#include "sim/deterministic/border_node.h"

#include "sim/deterministic/world.h"

namespace blocknat::deterministic {

link::HelloState BorderNode::get_announced_state() const {
  return get_world().scheduler.get_time() - hello_time_ < link::kHelloTimeout
             ? hello_state_
             : link::HelloState::Down;
}

bool BorderNode::is_forwarding() const {
  return is_alive() && core_->is_forwarding() && get_time() < core_->get_permit_deadline();
}

bool BorderNode::is_unconfirmed() const {
  return !disk_.current.is_confirmed &&
         (!confirmed_head_ || core_->get_state().get_revision().is_before(*confirmed_head_));
}

void BorderNode::receive_update(const proto::BorderUpdate& update) {
  if (!confirmed_head_ && update.confirmed_boot_id() == boot_id_) {
    confirmed_head_ = from_proto(update.confirmed_head());
  }
  check_status(core_->handle_update(update, get_time()));
}

void BorderNode::receive_datagram(const Datagram& datagram) {
  forwarder_->handle_tunnel_datagram(datagram, get_time());
  bundler_.flush();
}

void BorderNode::receive_uplink_packet(std::span<std::uint8_t> packet) {
  forwarder_->handle_uplink_packets({&packet, 1}, get_time());
  bundler_.flush();
}

void BorderNode::start_process(DiskState disk_state) {
  disk_.replace(disk_state);
  session_id_ = get_world().random() | 1;
  boot_id_ = get_world().random() | 1;
  confirmed_head_.reset();
  core_.emplace(border::BorderConfig{.name = get_name(),
                                     .boot_id = boot_id_,
                                     .permit_duration = get_world().permit_duration,
                                     .snapshot_chunk_bytes = kSnapshotChunkBytes},
                disk_.current.state_file, static_cast<BorderOutputs&>(*this), get_time());
  forwarder_.emplace(core_->get_shared_state(), bundler_, static_cast<UplinkSink&>(*this));
  post(0s, [this] { handle_tick(); });
}

void BorderNode::end_process(bool is_power_loss) {
  Random& random = get_world().random;
  if (pending_write_ && random.draw_bool(0.5)) {
    if (!pending_write_->replaces_file) {
      std::string bytes = pending_write_->encode_bytes();
      bytes.resize(random.draw_below(bytes.size() + 1));
      pending_write_ = {.records = std::move(bytes)};
    }
    finish_write();
  }
  pending_write_.reset();
  forwarder_.reset();
  core_.reset();
  if (!is_power_loss) {
    for (ControllerNode& controller : get_world().controllers) {
      controller.close_session(*this, session_id_);
    }
  }
}

void BorderNode::handle_resume(Duration pause_duration) {
  if (pause_duration > kMaxBorderStall) {
    discard_packets();
  }
}

void BorderNode::handle_tick() {
  World& world = get_world();
  post(border::Forwarder::kTimeoutInterval, [this] { handle_tick(); });
  core_->set_uplink_up(world.network.are_connected(*this, world.internet), get_time());
  forwarder_->handle_timeout(get_time());
  bundler_.flush();
  if (!world.network.is_partitioned(*this, world.internet)) {
    hello_state_ = core_->get_routing_state();
    hello_time_ = world.scheduler.get_time();
  }
}

void BorderNode::send_report(const proto::BorderReport& report) {
  if (report.unconfirmed() != is_unconfirmed()) {
    get_world().report_violation("wrong_confirmation: {} reports unconfirmed={}", get_name(),
                                 report.unconfirmed());
  }
  for (ControllerNode& controller : get_world().controllers) {
    get_world().network.send_message(*this, controller,
                                     [this, &controller, session_id = session_id_, report] {
                                       controller.get_core().handle_border_report(
                                           session_id, get_name(), report, controller.get_time());
                                     });
  }
}

void BorderNode::send_gossip(const std::string& peer_name, const proto::GossipMessage& message) {
  BorderNode& peer = find_node(get_world().borders, peer_name);
  get_world().network.send_message(*this, peer, [this, &peer, message] {
    peer.check_status(peer.core_->handle_gossip(get_name(), message, peer.get_time()));
  });
}

void BorderNode::write_state(border::StateWrite write) {
  Random& random = get_world().random;
  pending_write_ = std::move(write);
  is_pending_write_confirmed_ = !is_unconfirmed();
  const Duration duration = random.draw_duration(100us, random.draw_bool(0.02) ? 500ms : 5ms);
  if (duration > 100ms) {
    slow_write_end_time_ = get_world().scheduler.get_time() + duration;
  }
  post(duration, [this] {
    finish_write();
    core_->handle_write_completion(true, get_time());
    if (core_->is_forwarding() &&
        core_->get_durable_revision() == core_->get_state().get_revision()) {
      mark_disk_current();
    }
  });
}

void BorderNode::finish_write() {
  if (pending_write_->replaces_file) {
    disk_.current.state_file.clear();
  }
  disk_.current.state_file += pending_write_->encode_bytes();
  disk_.current.is_confirmed = is_pending_write_confirmed_;
  pending_write_.reset();
}

void BorderNode::send_packets(border::PacketBatch packets) {
  Internet& internet = get_world().internet;
  for (const auto packet : packets) {
    get_world().lease_checker.check_outbound_packet(packet);
    get_world().network.send_packet(*this, internet,
                                    [&internet, bytes = Bytes(packet.begin(), packet.end())] {
                                      internet.receive_packet(bytes);
                                    });
  }
}

void BorderNode::check_status(const Status& status) const {
  if (!status) {
    get_world().report_violation("invalid_update: {}: {}", get_name(), status.error().message);
  }
}

}  // namespace blocknat::deterministic
