#pragma once

#include "border/border_core.h"
#include "border/forwarding/forwarder.h"
#include "sim/deterministic/node.h"

namespace blocknat::deterministic {

/// Runs a BorderCore and one Forwarder.
class BorderNode final : public Node, border::BorderOutputs, border::UplinkSink {
 public:
  using Node::Node;

  /// Requires a node that is alive.
  const border::BorderCore& get_core() const { return *core_; }
  std::uint64_t get_session_id() const { return session_id_; }
  /// Returns whether this border has lost its disk and has not applied a head that a controller
  /// confirmed since (S3). This is derived from the faults and messages, not read from the core.
  bool is_unconfirmed() const;
  /// Returns the scheduler's time at the end of the last write that takes over 100 ms.
  Duration get_slow_write_end_time() const { return slow_write_end_time_; }
  /// Returns what the router concludes from this border's hellos.
  link::HelloState get_announced_state() const;
  /// Returns whether the border would forward a packet now, or if it were resumed now.
  bool is_forwarding() const;

  void receive_update(const proto::BorderUpdate& update);
  void receive_datagram(const Datagram& datagram) override;
  void receive_uplink_packet(std::span<std::uint8_t> packet);
  void back_up_disk() override { disk_.backup = disk_.current; }

 private:
  struct DiskContents {
    std::string state_file;
    bool is_confirmed = false;
  };

  void start_process(DiskState disk_state) override;
  void end_process(bool is_power_loss) override;
  void handle_resume(Duration pause_duration) override;
  void handle_timeout() override { core_->handle_timeout(get_time()); }
  MonotonicTime get_next_deadline() const override { return core_->get_next_deadline(); }
  void handle_tick();

  void send_report(const proto::BorderReport& report) override;
  void send_gossip(const std::string& peer_name, const proto::GossipMessage& message) override;
  void write_state(border::StateWrite write) override;
  TaskRunner& get_task_runner() override { return *this; }
  void report_invalid_snapshot(const Error& error) override {
    check_status(tl::make_unexpected(error));
  }
  void send_packets(border::PacketBatch packets) override;
  void finish_write();
  void check_status(const Status& status) const;

  Disk<DiskContents> disk_;
  std::optional<border::StateWrite> pending_write_;
  Duration slow_write_end_time_{};
  bool is_pending_write_confirmed_ = false;
  std::optional<Revision> confirmed_head_;
  std::uint64_t boot_id_ = 0;
  std::uint64_t session_id_ = 0;
  Bundler bundler_{*this};
  std::optional<border::BorderCore> core_;
  std::optional<border::Forwarder> forwarder_;
  link::HelloState hello_state_ = link::HelloState::Down;
  Duration hello_time_{};
};

}  // namespace blocknat::deterministic
