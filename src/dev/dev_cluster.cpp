#include "dev/dev_cluster.h"

#include <boost/json.hpp>
#include <csignal>
#include <mutex>
#include <thread>

#include "api/client/api_client.h"
#include "dev/dev_network.h"
#include "dev/dev_region.h"
#include "dev/ecmp_router.h"
#include "io/daemon/daemon.h"
#include "io/file.h"
#include "launcher/command_socket.h"
#include "launcher/local_cluster.h"
#include "launcher/node_arguments.h"

namespace blocknat::dev {
namespace {

using launcher::NodeKind;
using launcher::NodeState;

constexpr Duration kStartTimeout = 60s;
constexpr Duration kVmPollInterval = 200ms;
constexpr std::size_t kFastPathBlockCount = 262144;

std::string get_string(const boost::json::value& object, const char* key) {
  const boost::json::value* value = object.as_object().if_contains(key);
  return value != nullptr && value->is_string() ? std::string(value->get_string()) : "";
}

Result<std::map<std::string, VmAttachment>> fetch_vms(api::ApiClient& client) {
  std::map<std::string, VmAttachment> vms;
  std::string page_token;
  do {
    BLOCKNAT_ASSIGN_OR_RETURN(
        page, client.get(api::make_target("/v1/vms", {{"page_token", page_token}})));
    for (const boost::json::value& vm : page.at("vms").as_array()) {
      vms[get_string(vm, "name")] = {get_string(vm, "host"), get_string(vm, "address"),
                                     get_string(vm, "interface"), get_string(vm, "guest_id")};
    }
    page_token = get_string(page, "next_page_token");
  } while (!page_token.empty());
  return vms;
}

/// A running cluster: its daemons, its router, and the namespaces of the VMs that it declares.
class DevCluster {
 public:
  DevCluster(const DevOptions& options, DevNetwork& network, launcher::LocalCluster& cluster)
      : options_(options),
        network_(network),
        cluster_(cluster),
        context_{cluster.get_api_endpoints(), cluster.get_admin_credentials_directory()} {}

  Status start_nodes(const proto::ApplyRequest& manifest) {
    BLOCKNAT_RETURN_IF_ERROR(start_tier(NodeKind::Controller));
    BLOCKNAT_ASSIGN_OR_RETURN(client,
                              api::ApiClient::create(context_, {.retry_timeout = kStartTimeout}));
    BLOCKNAT_RETURN_IF_ERROR(client.apply(manifest));
    BLOCKNAT_RETURN_IF_ERROR(start_tier(NodeKind::Border));
    std::ignore = reconcile_vms(client);  // A VM on a TAP device is completed below.
    BLOCKNAT_RETURN_IF_ERROR(start_tier(NodeKind::Agent));
    BLOCKNAT_RETURN_IF_ERROR(client.apply(manifest, kStartTimeout));
    // An agent creates its TAP devices in the background.
    Status status = reconcile_vms(client);
    for (Duration waited{}; !status && waited < 10s; waited += kVmPollInterval) {
      std::this_thread::sleep_for(kVmPollInterval);
      status = reconcile_vms(client);
    }
    return status;
  }

  Status run(const std::function<void()>& on_ready) {
    std::optional<EcmpRouter> router;
    if (!options_.has_external_routing) {
      router.emplace(loop_, **network_.find_namespace("router"), cluster_.get_nodes());
      if (!loop_.run_until([&] { return router->has_all_next_hops(); }, kStartTimeout)) {
        return make_error("the router does not reach every border after {}",
                          format_duration(kStartTimeout));
      }
    }
    BLOCKNAT_ASSIGN_OR_RETURN(server, launcher::CommandServer::start(
                                          options_.directory.get_socket_path(),
                                          std::bind_front(&DevCluster::execute_command, this)));
    BLOCKNAT_RETURN_IF_ERROR(
        write_file_durably(options_.directory.get_context_path(), api::format_context(context_)));
    const std::jthread vm_poller(std::bind_front(&DevCluster::poll_vms, this));
    const SignalWatcher signals(loop_, {SIGHUP, SIGINT, SIGTERM}, [this](int) { loop_.stop(); });
    on_ready();
    loop_.run();
    server.reset();
    return {};
  }

 private:
  Status start_tier(NodeKind kind) {
    BLOCKNAT_RETURN_IF_ERROR(cluster_.start_nodes(kind));
    return cluster_.wait_until_ready(kind, kStartTimeout);
  }

  /// The timeouts are short, because `dev exec` must work while the control plane is down.
  Result<api::ApiClient> create_polling_client() const {
    return api::ApiClient::create(context_, {.retry_timeout = 0s, .request_timeout = 300ms});
  }

  void poll_vms(const std::stop_token& stop_token) {
    for (auto client = create_polling_client(); client && !stop_token.stop_requested();) {
      std::ignore = reconcile_vms(*client);  // get_namespace_path reports a persistent error.
      std::this_thread::sleep_for(kVmPollInterval);
    }
  }

  Status reconcile_vms(api::ApiClient& client) {
    const std::scoped_lock fetch_lock(fetch_mutex_);
    BLOCKNAT_ASSIGN_OR_RETURN(vms, fetch_vms(client));
    const std::scoped_lock lock(network_mutex_);
    return network_.reconcile_vms(vms);
  }

  Result<std::string> find_namespace_path(const std::string& name) {
    const std::scoped_lock lock(network_mutex_);
    return network_.find_namespace(name).map(&NetworkNamespace::get_path);
  }

  Result<std::string> get_namespace_path(const std::string& name) {
    if (auto path = find_namespace_path(name)) {
      return path;
    }
    BLOCKNAT_ASSIGN_OR_RETURN(client, create_polling_client());
    const Status status = reconcile_vms(client);
    auto path = find_namespace_path(name);
    if (!path && !status) {
      return make_error("{}\n{}", path.error().message, status.error().message);
    }
    return path;
  }

  std::string describe_nodes() {
    static const std::map<NodeState, const char*> kStateNames{{NodeState::Stopped, "stopped"},
                                                              {NodeState::Running, "running"},
                                                              {NodeState::Paused, "paused"}};
    boost::json::array nodes;
    for (const launcher::NodeSpec& node : cluster_.get_nodes()) {
      nodes.push_back({{"name", node.name},
                       {"state", kStateNames.at(*cluster_.get_node_state(node.name))},
                       {"pid", cluster_.find_process_id(node.name).value_or(0)},
                       {"address", to_string(node.address)},
                       {"metrics", to_string(node.get_metrics_endpoint())}});
    }
    return boost::json::serialize(nodes);
  }

  Result<std::string> execute_command(const launcher::Command& command) {
    if (command[0] == "namespace" && command.size() == 2) {
      return get_namespace_path(command[1]);
    }
    if (command[0] == "nodes") {
      return describe_nodes();
    }
    if (command[0] == "down") {
      loop_.post([this] { loop_.stop(); });
      return "";
    }
    return make_error("unknown command '{}'", command[0]);
  }

  const DevOptions& options_;
  DevNetwork& network_;
  launcher::LocalCluster& cluster_;
  api::ClientContext context_;
  EventLoop loop_;
  /// Keeps an older VM list from being applied after a newer one.
  std::mutex fetch_mutex_;
  std::mutex network_mutex_;
};

/// Removes what the kernel would remove late (the device) or never (the context file).
void remove_cluster_traces(const DevDirectory& directory, const launcher::AddressClaim& claim) {
  unlink(directory.get_context_path().c_str());
  unlink(directory.get_socket_path().c_str());
  std::ignore = NetworkNamespace::open_current().run_ip_commands(
      fmt::format("link delete {}\n", get_management_device_name(claim)));
}

}  // namespace

Status run_dev_cluster(const DevOptions& options, const std::function<void()>& on_ready) {
  const DevDirectory& directory = options.directory;
  raise_descriptor_limit();
  BLOCKNAT_RETURN_IF_ERROR(ensure_directory(directory.path));
  const Result<FileDescriptor> lock = lock_file(directory.get_lock_path());
  if (!lock) {
    return make_error(
        "a cluster is already running in {}: stop it with `blocknat dev down`, or set "
        "BLOCKNAT_DEV_DIR to run another beside it ({})",
        directory.path.string(), lock.error().message);
  }
  // The agents are in other namespaces than any Open vSwitch of this machine.
  setenv("OVS_DBDIR", std::filesystem::absolute(directory.path).c_str(), 1);
  BLOCKNAT_ASSIGN_OR_RETURN(claim, launcher::AddressClaim::claim_private_range());
  BLOCKNAT_ASSIGN_OR_RETURN(region, make_dev_region(claim, options.size, options.manifest));
  for (launcher::NodeSpec& node : region.nodes) {
    if (const auto entry = options.extra_arguments.find(node.kind);
        entry != options.extra_arguments.end()) {
      std::ranges::copy(entry->second, std::back_inserter(node.extra_arguments));
    }
    if (node.kind == NodeKind::Border) {
      launcher::limit_fast_path_blocks(node, kFastPathBlockCount);
    }
  }
  std::error_code error;
  if (std::filesystem::remove_all(directory.get_cluster_directory(), error); error) {
    return make_error("cannot remove {}: {}", directory.get_cluster_directory().string(),
                      error.message());
  }

  NamespaceReaper reaper([&] { remove_cluster_traces(directory, claim); });
  DevNetwork network(claim, reaper, options.underlay_mtu);
  BLOCKNAT_RETURN_IF_ERROR(network.create_nodes(region.nodes));
  if (region.manifest.settings().direct_egress()) {
    BLOCKNAT_RETURN_IF_ERROR(network.connect_fabric(region.nodes));
  }
  BLOCKNAT_ASSIGN_OR_RETURN(local_cluster, launcher::LocalCluster::create(
                                               {directory.get_cluster_directory(), region.nodes}));
  DevCluster cluster(options, network, *local_cluster);
  BLOCKNAT_RETURN_IF_ERROR(cluster.start_nodes(region.manifest));
  return cluster.run(on_ready);
}

}  // namespace blocknat::dev
