#include "launcher/local_cluster.h"

#include <deque>
#include <future>
#include <map>
#include <span>
#include <thread>

#include "io/clock.h"
#include "io/daemon/daemon.h"
#include "io/event_loop.h"
#include "io/file.h"
#include "io/http/http.h"
#include "launcher/command_socket.h"
#include "launcher/node_arguments.h"

namespace blocknat::launcher {
namespace {

Status prepare_directory(ClusterOptions& options) {
  options.directory = std::filesystem::absolute(options.directory);
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(options.get_log_path("").parent_path()));
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(options.get_link_faults_path("").parent_path()));
  for (const NodeSpec& node : options.nodes) {
    if (node.is_local) {
      BLOCKNAT_RETURN_IF_ERROR(ensure_directory(options.get_disk_directory(node.name)));
    }
  }
  if (options.authority_directory.empty()) {
    options.authority_directory = options.directory / "authorities";
    BLOCKNAT_RETURN_IF_ERROR(create_authorities(options.authority_directory));
  }
  BLOCKNAT_RETURN_IF_ERROR(issue_cluster_credentials(options));
  return write_fence_command(options);
}

Status check_readiness(const NodeSpec& node) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, send_http_request({.server = node.get_metrics_endpoint()},
                                                        {.target = "/readyz"}, 1s));
  // A border's routing daemon can start only once the cluster is up.
  if (response.status != 200 && !response.body.starts_with("not announced")) {
    return make_error("{}", response.body);
  }
  return {};
}

Status execute_node_command(NodeProcess& node, const Command& command) {
  static const std::map<std::string, Status (NodeProcess::*)()> kOperations{
      {"kill", &NodeProcess::kill},     {"power-off", &NodeProcess::power_off},
      {"fence", &NodeProcess::fence},   {"pause", &NodeProcess::pause},
      {"resume", &NodeProcess::resume}, {"save-disk", &NodeProcess::save_disk}};
  static const std::map<std::string, DiskState> kStartVerbs{{"start-keep", DiskState::Keep},
                                                            {"start-empty", DiskState::Empty},
                                                            {"start-old", DiskState::Old}};
  if (const auto entry = kOperations.find(command[0]); entry != kOperations.end()) {
    return (node.*entry->second)();
  }
  if (const auto entry = kStartVerbs.find(command[0]); entry != kStartVerbs.end()) {
    return node.start(entry->second);
  }
  return make_error("unknown command '{}'", command[0]);
}

}  // namespace

/// Only `thread` touches the nodes. That serializes the operations, and gives every daemon a
/// parent thread that lives as long as the cluster.
struct LocalCluster::State {
  explicit State(ClusterOptions cluster_options) : options(std::move(cluster_options)) {
    for (const NodeSpec& spec : options.nodes) {
      if (spec.is_local) {
        nodes_by_name[spec.name] = &nodes.emplace_back(options, spec);
        for (const std::string& host_name : spec.host_names) {
          nodes_by_name[host_name] = &nodes.back();
        }
      }
    }
  }

  template <typename Function>
  auto run_on_thread(Function function) {
    const auto task = std::make_shared<std::packaged_task<decltype(function())()>>(function);
    auto result = task->get_future();
    loop.post([task] { (*task)(); });
    return result.get();
  }

  template <typename Value = void, typename Function>
  Result<Value> visit_node(const std::string& name, Function function) {
    const auto entry = nodes_by_name.find(name);
    if (entry == nodes_by_name.end()) {
      return make_error("this machine runs no node named '{}'", name);
    }
    return run_on_thread([&] { return std::invoke(function, *entry->second); });
  }

  /// Stops at the first error.
  Status visit_nodes(const std::function<Status(NodeProcess&)>& function) {
    return run_on_thread([&]() -> Status {
      for (NodeProcess& node : nodes) {
        BLOCKNAT_RETURN_IF_ERROR(function(node));
      }
      return {};
    });
  }

  Result<std::string> execute_command(const Command& command) {
    for (const std::string& name : std::span(command).subspan(1)) {
      BLOCKNAT_RETURN_IF_ERROR(
          visit_node(name, [&](NodeProcess& node) { return execute_node_command(node, command); }));
    }
    return "";
  }

  ClusterOptions options;
  std::deque<NodeProcess> nodes;
  std::map<std::string, NodeProcess*> nodes_by_name;
  std::unique_ptr<CommandServer> command_server;
  EventLoop loop;
  std::thread thread{[this] { loop.run(); }};
};

std::filesystem::path get_node_socket_path(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "nodes.sock";
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::create(ClusterOptions options) {
  raise_descriptor_limit();
  BLOCKNAT_RETURN_IF_ERROR(prepare_directory(options));
  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(std::make_unique<State>(std::move(options))));
  State& state = *cluster->state_;
  BLOCKNAT_ASSIGN_OR_RETURN(server,
                            CommandServer::start(get_node_socket_path(state.options.directory),
                                                 std::bind_front(&State::execute_command, &state)));
  state.command_server = std::move(server);
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<State> state) : state_(std::move(state)) {}

LocalCluster::~LocalCluster() {
  state_->command_server.reset();
  state_->loop.post([this] {
    for (NodeProcess& node : state_->nodes) {
      // A controller must be alive for kill() to find and wait for its etcd member.
      if (node.get_spec().kind != NodeKind::Controller) {
        node.send_kill_signal();
      }
    }
    for (NodeProcess& node : state_->nodes) {
      std::ignore = node.kill();
    }
    state_->loop.stop();
  });
  state_->thread.join();
}

Status LocalCluster::start_nodes(NodeKind kind) {
  return state_->visit_nodes([kind](NodeProcess& node) {
    const bool is_selected = node.get_spec().kind == kind && node.get_state() == NodeState::Stopped;
    return is_selected ? node.start(DiskState::Keep) : Status();
  });
}

Status LocalCluster::wait_until_ready(NodeKind kind, Duration timeout) {
  const MonotonicTime deadline = get_monotonic_time() + timeout;
  for (const NodeSpec& node : get_nodes()) {
    if (node.kind != kind || get_node_state(node.name) != NodeState::Running) {
      continue;
    }
    for (Status ready = check_readiness(node); !ready; ready = check_readiness(node)) {
      BLOCKNAT_RETURN_IF_ERROR(check_nodes());
      if (get_monotonic_time() > deadline) {
        return make_error("{} is not ready after {}: {}\nIts log ends with:\n{}", node.name,
                          format_duration(timeout), ready.error().message,
                          read_log_tail(state_->options.get_log_path(node.name)));
      }
      std::this_thread::sleep_for(20ms);
    }
  }
  return check_nodes();
}

Status LocalCluster::start_node(const std::string& name, DiskState disk) {
  return state_->visit_node(name, [disk](NodeProcess& node) { return node.start(disk); });
}

Status LocalCluster::kill_node(const std::string& name) {
  return state_->visit_node(name, &NodeProcess::kill);
}

Status LocalCluster::power_off_node(const std::string& name) {
  return state_->visit_node(name, &NodeProcess::power_off);
}

Status LocalCluster::pause_node(const std::string& name) {
  return state_->visit_node(name, &NodeProcess::pause);
}

Status LocalCluster::resume_node(const std::string& name) {
  return state_->visit_node(name, &NodeProcess::resume);
}

Status LocalCluster::save_disk(const std::string& name) {
  return state_->visit_node(name, &NodeProcess::save_disk);
}

Status LocalCluster::check_nodes() {
  return state_->visit_nodes(&NodeProcess::check_exit);
}

Result<NodeState> LocalCluster::get_node_state(const std::string& name) {
  return state_->visit_node<NodeState>(name, &NodeProcess::get_state);
}

std::optional<pid_t> LocalCluster::find_process_id(const std::string& name) {
  return state_->visit_node<std::optional<pid_t>>(name, &NodeProcess::find_process_id)
      .value_or(std::nullopt);
}

std::optional<pid_t> LocalCluster::find_store_process_id(const std::string& name) {
  return state_->visit_node<std::optional<pid_t>>(name, &NodeProcess::find_store_process_id)
      .value_or(std::nullopt);
}

Result<std::filesystem::path> LocalCluster::prepare_pin_directory(const std::string& name) {
  return state_->visit_node<std::filesystem::path>(name, &NodeProcess::prepare_pin_directory);
}

std::filesystem::path LocalCluster::get_link_faults_path(const NodeSpec& node) const {
  return state_->options.get_link_faults_path(node.name);
}

std::filesystem::path LocalCluster::get_admin_credentials_directory() const {
  return state_->options.get_admin_credentials_directory();
}

std::vector<Endpoint> LocalCluster::get_api_endpoints() const {
  std::vector<Endpoint> endpoints;
  for (const NodeSpec& node : get_nodes()) {
    if (node.kind == NodeKind::Controller) {
      endpoints.push_back({node.address, kApiPort});
    }
  }
  return endpoints;
}

const std::vector<NodeSpec>& LocalCluster::get_nodes() const {
  return state_->options.nodes;
}

}  // namespace blocknat::launcher
