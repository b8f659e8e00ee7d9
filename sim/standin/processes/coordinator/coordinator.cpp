#include "sim/standin/processes/coordinator/coordinator.h"

#include <unistd.h>

#include "io/clock.h"
#include "sim/standin/processes/coordinator/fault_scheduler.h"
#include "sim/standin/processes/manifests.h"
#include "sim/standin/processes/usage_meter.h"
#include "sim/standin/traffic/vm_endpoints.h"

namespace blocknat::sim {
namespace {

constexpr Duration kStepTimeout = 300s;
constexpr Duration kFaultResolution = 2ms;
constexpr Duration kSampleInterval = 1s;
/// Leaves time for the workers' progress of that instant to arrive.
constexpr Duration kSampleDelay = 100ms;

class Coordinator {
 public:
  Coordinator(EventLoop& loop, const RunContext& context, ParticipantGroup& participants)
      : loop_(loop), context_(context), plan_(context.plan), participants_(participants) {
    results_.packet_path = kPacketPathNames[static_cast<int>(context.settings.packet_path)];
    results_.nat = kNatNames[static_cast<int>(context.settings.nat)];
    results_.hosts_per_process = context.settings.hosts_per_process;
    results_.machine_count = context.layout.machine_count;
  }

  Result<RunResults> run_scenario() {
    BLOCKNAT_RETURN_IF_ERROR(participants_.accept_participants());
    BLOCKNAT_RETURN_IF_ERROR(context_.settings.nat == NatKind::Blocknat ? run_cluster()
                                                                        : run_peer());
    BLOCKNAT_RETURN_IF_ERROR(participants_.collect_results(results_));
    return results_;
  }

 private:
  Status run_cluster() {
    BLOCKNAT_ASSIGN_OR_RETURN(api_client, start_cluster());
    start_traffic();
    TableMonitor monitor(context_, start_time_);
    FaultScheduler faults(context_, participants_, monitor, api_client);
    BLOCKNAT_RETURN_IF_ERROR(run_traffic([&](Duration run_time) {
      if (run_time >= plan_.scenario.warmup) {
        faults.advance_time(run_time);
      }
      record_progress(run_time, monitor.get_lease_count());
      return faults.is_busy();
    }));
    results_.failures = faults.list_missed_faults();
    results_.max_migration = faults.get_max_migration();
    monitor.request_final_audit();
    BLOCKNAT_RETURN_IF_ERROR(poll_until([&] { return monitor.is_finished(); }));
    results_.tables = monitor.get_observations();
    return {};
  }

  Status run_peer() {
    start_traffic();
    return run_traffic([this](Duration run_time) {
      record_progress(run_time, /*lease_count=*/0);
      return false;
    });
  }

  void start_traffic() {
    start_time_ = get_monotonic_time() + kStartDelay;
    participants_.send_command({.type = CommandType::StartTraffic,
                                .start_time_ns = start_time_.time_since_epoch().count()});
  }

  Result<api::ApiClient> start_cluster() {
    const Layout& layout = context_.layout;
    BLOCKNAT_RETURN_IF_ERROR(start_nodes(CommandType::StartControllers,
                                         fmt::format("{} controllers", layout.controllers.size())));
    BLOCKNAT_ASSIGN_OR_RETURN(client_context,
                              api::read_context_file(context_.get_client_context_path()));
    BLOCKNAT_ASSIGN_OR_RETURN(api_client,
                              api::ApiClient::create(client_context, {.retry_timeout = 30s}));
    fmt::print(stderr, "declaring {} hosts, {} gateways and {} VMs, probes included\n",
               plan_.scenario.host_count, plan_.gateways.size(), plan_.initial_vm_count);
    for (const proto::ApplyRequest& request : make_region_manifests(context_)) {
      BLOCKNAT_RETURN_IF_ERROR(api_client.apply(request));
    }
    BLOCKNAT_RETURN_IF_ERROR(
        start_nodes(CommandType::StartBorders, fmt::format("{} borders", layout.borders.size())));
    BLOCKNAT_RETURN_IF_ERROR(start_nodes(CommandType::StartAgents,
                                         fmt::format("{} agent processes", layout.agents.size())));
    // A BFD session can take a second to come up.
    participants_.send_command({.type = CommandType::AwaitRoutes}, ParticipantKind::RouterPort);
    BLOCKNAT_RETURN_IF_ERROR(participants_.wait_until_done(
        ParticipantKind::RouterPort, kStepTimeout, "the borders' BFD sessions"));
    // During faults a request must soon move on from a paused controller.
    return api::ApiClient::create(client_context, {.retry_timeout = 1s, .request_timeout = 3s});
  }

  Status start_nodes(CommandType type, const std::string& description) {
    fmt::print(stderr, "starting {}\n", description);
    participants_.send_command({.type = type}, ParticipantKind::Supervisor);
    BLOCKNAT_RETURN_IF_ERROR(
        participants_.wait_until_done(ParticipantKind::Supervisor, kStepTimeout, description));
    if (!participants_.get_failures().empty()) {
      return make_error("cannot start {}: {}", description, participants_.get_failures().front());
    }
    return {};
  }

  /// Calls `step` at short intervals. The run continues past its end while that returns true.
  Status run_traffic(const std::function<bool(Duration run_time)>& step) {
    UsageMeter own_usage;
    const auto run_until_time = [&](Duration end_time) {
      return poll_until([&] {
        const Duration run_time = get_monotonic_time() - start_time_;
        const bool is_busy = step(run_time);
        return run_time >= end_time && (end_time < plan_.get_end_time() || !is_busy);
      });
    };
    BLOCKNAT_RETURN_IF_ERROR(run_until_time(plan_.scenario.warmup));
    own_usage.sample_process("simulator", getpid(), false);
    BLOCKNAT_RETURN_IF_ERROR(run_until_time(plan_.get_end_time() + kSampleDelay));
    own_usage.sample_process("simulator", getpid(), true);
    results_.usage = own_usage.get_usage();
    fmt::print(stderr, "waiting for the last replies\n");
    return participants_.wait_until_done(
        ParticipantKind::VmWorker, get_drain_timeout(plan_.scenario) + kStepTimeout, "the VMs");
  }

  void record_progress(Duration run_time, std::uint64_t lease_count) {
    const Duration warmup = plan_.scenario.warmup;
    Progress progress = participants_.sum_progress();
    if (run_time >= warmup) {
      results_.peak_live_connections =
          std::max(results_.peak_live_connections, progress.live_connections);
    }
    const Duration sample_time = previous_sample_.time + kSampleInterval;
    if (run_time - warmup >= sample_time + kSampleDelay) {
      results_.timeline.push_back({sample_time, std::move(progress), lease_count});
      fmt::print(stderr, "{}\n", format_progress(previous_sample_, results_.timeline.back()));
      previous_sample_ = results_.timeline.back();
    }
  }

  /// Runs the event loop, and calls `step` at short intervals until it returns true.
  Status poll_until(const std::function<bool()>& step) {
    while (participants_.get_status() && !step()) {
      loop_.run_until([] { return false; }, kFaultResolution);
    }
    return participants_.get_status();
  }

  EventLoop& loop_;
  const RunContext& context_;
  const Plan& plan_;
  ParticipantGroup& participants_;
  MonotonicTime start_time_;
  TimelineSample previous_sample_{.time = -plan_.scenario.warmup};
  RunResults results_;
};

}  // namespace

Result<RunResults> coordinate_run(EventLoop& loop, const RunContext& context,
                                  ParticipantGroup& participants) {
  return Coordinator(loop, context, participants).run_scenario();
}

}  // namespace blocknat::sim
