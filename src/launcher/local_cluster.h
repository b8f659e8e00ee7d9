#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "base/time.h"
#include "launcher/cluster_options.h"
#include "launcher/credentials.h"
#include "launcher/node_process.h"

namespace blocknat::launcher {

/// Returns the socket on which the LocalCluster of `cluster_directory` executes "VERB NODE...".
/// The verbs are kill, power-off, fence, pause, resume, save-disk, start-keep, start-empty and
/// start-old.
std::filesystem::path get_node_socket_path(const std::filesystem::path& cluster_directory);

/// Runs this machine's daemons of one cluster as child processes. Nodes are addressed by
/// NodeSpec::name or by the name of any of their hosts.
///
/// The daemons are killed when the object is destroyed or the process dies. All methods are
/// thread-safe, and only the wait_* methods wait for a node's progress.
class LocalCluster {
 public:
  /// Issues certificates and creates the directories. Starts no node.
  static Result<std::unique_ptr<LocalCluster>> create(ClusterOptions options);
  ~LocalCluster();

  /// Starts every local node of `kind` that is stopped. The first start of the controllers creates
  /// the store. Declare borders and hosts through the API before starting them.
  Status start_nodes(NodeKind kind);

  /// Waits until every running local node of `kind` reports readiness. Fails at once, with the end
  /// of its log, if one exits.
  Status wait_until_ready(NodeKind kind, Duration timeout);

  Status start_node(const std::string& name, DiskState disk = DiskState::Keep);
  /// Sends SIGKILL. Like pause_node and resume_node, it includes a controller's etcd member.
  Status kill_node(const std::string& name);
  /// Also discards the programs and flow tables that outlive the daemon.
  Status power_off_node(const std::string& name);
  Status pause_node(const std::string& name);
  /// Also restarts a border that the fence command killed. Does nothing to a running node.
  Status resume_node(const std::string& name);

  /// Takes a crash-consistent copy of the node's disk. The node is paused during the copy.
  Status save_disk(const std::string& name);

  /// Fails, with the end of its log, if a node has exited without being killed by this object.
  Status check_nodes();

  Result<NodeState> get_node_state(const std::string& name);
  std::optional<pid_t> find_process_id(const std::string& name);
  /// Returns the process ID of a controller's etcd member.
  std::optional<pid_t> find_store_process_id(const std::string& name);

  /// See NodeProcess.
  Result<std::filesystem::path> prepare_pin_directory(const std::string& name);

  /// Returns the file that a test program reads as --link-faults.
  std::filesystem::path get_link_faults_path(const NodeSpec& node) const;
  std::filesystem::path get_admin_credentials_directory() const;
  std::vector<Endpoint> get_api_endpoints() const;
  const std::vector<NodeSpec>& get_nodes() const;

 private:
  struct State;

  explicit LocalCluster(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace blocknat::launcher
