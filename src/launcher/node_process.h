#pragma once

#include <optional>

#include "io/child_process.h"
#include "launcher/cluster_options.h"

namespace blocknat::launcher {

/// The disk with which a node starts. `Old` is the copy taken by save_disk.
enum class DiskState { Keep, Empty, Old };

enum class NodeState { Stopped, Running, Paused };

/// One node's daemon and disk, across restarts. Not thread-safe; the daemon dies with the thread
/// that started it.
class NodeProcess {
 public:
  /// Both arguments must outlive the object.
  NodeProcess(const ClusterOptions& options, const NodeSpec& spec)
      : options_(options), spec_(spec) {}

  Status start(DiskState disk);
  /// Returns once no process of the node is running.
  Status kill();
  /// Like kill, and discards what outlives the daemon in the machine's memory: its BPF programs and
  /// flow tables. A start with another disk does that too.
  Status power_off();
  /// Like power_off, and resume() restarts the node.
  Status fence();
  Status pause();
  Status resume();
  Status save_disk();

  /// Sends SIGKILL without waiting, so that many nodes exit concurrently.
  void send_kill_signal();

  /// Fails if the daemon has exited without being killed by this object.
  Status check_exit();

  /// Returns the daemon's --pin-directory, which keeps its path. The node is not a controller.
  Result<std::filesystem::path> prepare_pin_directory();

  NodeState get_state();
  std::optional<pid_t> find_process_id();
  std::optional<pid_t> find_store_process_id();
  const NodeSpec& get_spec() const { return spec_; }

 private:
  Status set_paused(bool is_paused);
  Status prepare_disk(DiskState disk);
  void create_memory();
  /// Returns the environment variables that name the node's memory, after creating that.
  std::vector<std::string> prepare_memory();
  std::filesystem::path get_saved_disk_directory() const;

  const ClusterOptions& options_;
  const NodeSpec& spec_;
  std::optional<ChildProcess> process_;
  /// Both are freed with this process, however it ends.
  FileDescriptor pin_mount_;
  FileDescriptor memory_file_;
  bool is_first_start_ = true;
  bool is_paused_ = false;
  bool is_fenced_ = false;
};

/// Returns the last lines of the log at `path`.
std::string read_log_tail(const std::filesystem::path& path);

}  // namespace blocknat::launcher
