#pragma once

#include <string>

#include "base/task_runner.h"
#include "protocol/bundler.h"
#include "sim/deterministic/scheduler.h"

namespace blocknat::deterministic {

struct World;
using Bytes = std::vector<std::uint8_t>;

enum class DiskState { Own, Empty, Old };

/// Splits the snapshot of a simulated region into a few chunks.
inline constexpr std::size_t kSnapshotChunkBytes = 1024;

/// A node's durable data, and the copy that an "old disk" fault restores.
template <typename Contents>
struct Disk {
  Contents current;
  Contents backup;

  void replace(DiskState state) {
    if (state != DiskState::Own) {
      current = state == DiskState::Old ? backup : Contents{};
    }
  }
};

/// A machine with one process that can be killed, paused and restarted.
class Node : public DatagramSink, public TaskRunner {
 public:
  Node(World& world, std::string name);

  /// Each of these does nothing unless the node is in the state that it leaves.
  void start(DiskState disk_state = DiskState::Own);
  /// After a power loss, the peers' sessions are not closed.
  void kill(bool is_power_loss);
  void pause();
  void resume();
  virtual void back_up_disk() {}

  /// Runs `action` in this boot after `delay`: once resumed if paused, and never if killed.
  void post(Duration delay, Action action);
  /// Like post, for a data packet, which discard_packets() can drop.
  void post_packet(Duration delay, Action action);
  /// Runs `task` after a random delay, which is sometimes that of a very large state.
  void start_task(std::function<void()> task) override;
  void send_datagrams(std::span<const Datagram> datagrams) override;
  virtual void receive_datagram(const Datagram& /*datagram*/) {}

  bool is_alive() const { return state_ != State::Down; }
  bool is_running() const { return state_ == State::Running; }
  /// Returns how the disk was replaced, until the node has caught up.
  DiskState get_disk_state() const { return disk_state_; }
  const std::string& get_name() const { return name_; }
  std::size_t get_index() const { return index_; }
  std::uint64_t get_boot_count() const { return boot_count_; }
  Endpoint get_underlay() const;
  /// Returns the node's monotonic clock, whose origin differs with each boot.
  MonotonicTime get_time() const;

 protected:
  virtual void start_process(DiskState /*disk_state*/) {}
  virtual void end_process(bool /*is_power_loss*/) {}
  /// Returns true if the next process finds the memory and the clock of this boot.
  virtual bool has_boot_memory() const { return false; }
  virtual void handle_resume(Duration /*pause_duration*/) {}
  virtual void handle_timeout() {}
  virtual MonotonicTime get_next_deadline() const { return kNoDeadline; }

  World& get_world() const { return world_; }
  void mark_disk_current() { disk_state_ = DiskState::Own; }
  void discard_packets() { ++packet_generation_; }

 private:
  enum class State { Down, Running, Paused };

  void arm_timer();

  World& world_;
  std::string name_;
  std::size_t index_;
  State state_ = State::Down;
  DiskState disk_state_ = DiskState::Own;
  std::uint64_t boot_count_ = 0;
  std::uint64_t packet_generation_ = 0;
  Duration clock_offset_{};
  Duration pause_time_{};
  MonotonicTime armed_deadline_ = kNoDeadline;
  std::vector<Action> deferred_actions_;
};

}  // namespace blocknat::deterministic
