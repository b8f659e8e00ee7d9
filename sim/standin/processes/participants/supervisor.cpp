#include "api/client/client_context.h"
#include "io/file.h"
#include "launcher/local_cluster.h"
#include "launcher/node_arguments.h"
#include "sim/standin/processes/credentials.h"
#include "sim/standin/processes/network/receive_threads.h"
#include "sim/standin/processes/network/run_network.h"
#include "sim/standin/processes/participants/node_faults.h"
#include "sim/standin/processes/participants/participant.h"
#include "sim/standin/processes/participants/vhost_daemons.h"
#include "state/resources/block_layout.h"

namespace blocknat::sim {
namespace {

using launcher::NodeKind;
using launcher::NodeSpec;

constexpr Duration kReadyTimeout = 120s;
constexpr Duration kHealthCheckInterval = 1s;

const char* get_charged_kind(DeviceRole role) {
  if (role == DeviceRole::FabricPort) {
    return "simulator";
  }
  return role == DeviceRole::HostUnderlay ? "agent" : "border";
}

/// Runs this machine's daemons: it starts them, injects their faults and measures their cost.
class Supervisor final : public Participant {
 public:
  Supervisor(const RunContext& context, launcher::LocalCluster& cluster)
      : Participant(context, ParticipantKind::Supervisor),
        cluster_(cluster),
        faults_(context, cluster) {}

 private:
  void run_step() override {
    if (loop_.run_until([this] { return has_outcome(); }, kHealthCheckInterval)) {
      return;
    }
    report_failure(cluster_.check_nodes());
    report_failure(vhost_daemons_.check_daemons());
    // The fence command may kill a border at any time.
    for (const NodeSpec& border : context_.layout.borders) {
      sample_node(border, is_measuring_);
    }
  }

  void handle_command(const Command& command) override {
    // A fault may restart a node, which would hide its crash.
    report_failure(cluster_.check_nodes());
    if (command.type == CommandType::StartControllers) {
      start_nodes(NodeKind::Controller);
    } else if (command.type == CommandType::StartBorders) {
      start_nodes(NodeKind::Border);
    } else if (command.type == CommandType::StartAgents) {
      report_failure(vhost_daemons_.start_daemons(context_, cluster_));
      start_nodes(NodeKind::Agent);
    } else if (command.type == CommandType::StartFault) {
      start_fault(command);
    } else if (command.type == CommandType::EndFault) {
      report_failure(faults_.end_fault(command.fault_index));
    }
  }

  void start_nodes(NodeKind kind) {
    report_failure(cluster_.start_nodes(kind).and_then(
        [&] { return cluster_.wait_until_ready(kind, kReadyTimeout); }));
    send_notice({.type = NoticeType::Done});
  }

  void start_fault(const Command& command) {
    const NodeFaults::Nodes nodes = context_.layout.list_fault_nodes(
        context_.plan, context_.plan.faults.at(command.fault_index), command.leader);
    for (const NodeSpec* node : nodes) {
      sample_node(*node, is_measuring_);
    }
    report_failure(faults_.start_fault(command.fault_index, nodes));
  }

  void sample_usage(bool is_measured) override {
    Participant::sample_usage(is_measured);
    usage_meter_.sample_machine(is_measured);
    // The parent runs the rack switch. On machine 0 it is the coordinator, which samples itself.
    if (context_.settings.machine_index != 0) {
      usage_meter_.sample_process("simulator", getppid(), is_measured);
    }
    for (const NodeSpec& node : cluster_.get_nodes()) {
      sample_node(node, is_measured);
    }
    vhost_daemons_.sample_usage(usage_meter_, is_measured);
    for (const ReceiveThread& thread : receive_threads_) {
      usage_meter_.sample_receive_thread(get_charged_kind(thread.role), thread.thread_id,
                                         is_measured);
    }
    is_measuring_ = !is_measured;
    if (is_measuring_) {
      report_failure(faults_.save_old_disks());
    }
  }

  void sample_node(const NodeSpec& node, bool is_measured) {
    if (!node.is_local) {
      return;
    }
    constexpr std::array kKindNames{"controller", "border", "agent"};
    if (const auto process_id = cluster_.find_process_id(node.name)) {
      usage_meter_.sample_process(kKindNames[static_cast<int>(node.kind)], *process_id,
                                  is_measured);
    }
    if (node.kind == NodeKind::Controller) {
      if (const auto process_id = cluster_.find_store_process_id(node.name)) {
        usage_meter_.sample_process("store", *process_id, is_measured);
      }
    }
  }

  void report_failure(const Status& status) {
    if (!status && std::exchange(last_error_, status.error().message) != status.error().message) {
      send_notice({.type = NoticeType::Failure, .error = last_error_});
    }
  }

  launcher::LocalCluster& cluster_;
  NodeFaults faults_;
  VhostDaemons vhost_daemons_;
  std::vector<ReceiveThread> receive_threads_ = list_receive_threads(context_.settings);
  bool is_measuring_ = false;
  std::string last_error_;
};

/// The borders of a larger region keep their default capacity.
constexpr std::size_t kMaxLimitedBlockCount = 1U << 22U;

/// Makes a border or an agent use the devices of its namespace, which is appended to `namespaces`.
Status attach_to_namespace(const RunContext& context, NodeSpec& node,
                           std::vector<dev::NetworkNamespace>& namespaces) {
  BLOCKNAT_ASSIGN_OR_RETURN(network_namespace, open_node_namespace(context, node.name));
  node.network_namespace = namespaces.emplace_back(std::move(network_namespace)).get_descriptor();
  std::vector<std::string>& arguments = node.extra_arguments;
  if (std::ranges::none_of(arguments, [](const std::string& argument) {
        return argument == "--fast-path" || argument.starts_with("--fast-path=");
      })) {
    arguments.emplace_back("--fast-path=on");
  }
  if (node.kind == NodeKind::Border) {
    arguments.insert(arguments.end(), {"--tun", kBorderTunName});
    // This suffices for every block size.
    constexpr std::size_t kMaxBlocksPerAddress = 65536 / kMinBlockSize;
    const std::size_t block_count =
        context.plan.initial_gateway_by_address.size() * kMaxBlocksPerAddress;
    if (block_count <= kMaxLimitedBlockCount) {
      launcher::limit_fast_path_blocks(node, block_count);
    }
  }
  return {};
}

bool needs_test_programs(const RunContext& context) {
  return context.settings.hosts_per_process > 1 ||
         std::ranges::any_of(context.plan.scenario.faults, [](const Fault& fault) {
           return fault.action == FaultAction::Partition ||
                  fault.action == FaultAction::DropUpdates ||
                  fault.action == FaultAction::DropPackets || fault.action == FaultAction::Throttle;
         });
}

Result<launcher::ClusterOptions> make_cluster_options(
    const RunContext& context, std::vector<dev::NetworkNamespace>& namespaces) {
  const Layout& layout = context.layout;
  launcher::ClusterOptions options;
  options.directory = context.settings.work_directory;
  options.authority_directory = get_authority_directory(context.settings.credentials_directory);
  options.uses_test_programs = needs_test_programs(context);
  // The power controls of a zone fail with it.
  options.has_fence_command =
      std::ranges::count(context.plan.scenario.faults, FaultTarget::Zone, &Fault::target) == 0;
  options.program_directory = context.settings.daemon_directory;
  for (const auto* nodes : {&layout.controllers, &layout.borders, &layout.agents}) {
    options.nodes.insert(options.nodes.end(), nodes->begin(), nodes->end());
  }
  if (!context.settings.uses_namespaces()) {
    for (const WorkerSpec& worker : layout.internet_workers) {
      options.router_endpoints.push_back(worker.endpoint);
    }
    return options;
  }
  for (NodeSpec& node : options.nodes) {
    if (node.is_local && node.kind != NodeKind::Controller) {
      BLOCKNAT_RETURN_IF_ERROR(attach_to_namespace(context, node, namespaces));
    }
  }
  return options;
}

}  // namespace

Result<int> run_supervisor(const RunContext& context) {
  std::vector<dev::NetworkNamespace> namespaces;
  BLOCKNAT_ASSIGN_OR_RETURN(
      cluster, make_cluster_options(context, namespaces).and_then(launcher::LocalCluster::create));
  BLOCKNAT_RETURN_IF_ERROR(
      write_file_durably(context.get_client_context_path(),
                         api::format_context({cluster->get_api_endpoints(),
                                              cluster->get_admin_credentials_directory()})));
  return Supervisor(context, *cluster).serve_coordinator();
}

}  // namespace blocknat::sim
