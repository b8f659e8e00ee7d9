#include "agent_runtime/fast_path_driver.h"

#include "fastpath/agent/external_path.h"
#include "fastpath/agent/first_packet_ring.h"
#include "fastpath/monitoring.h"
#include "io/clock.h"

namespace blocknat::agent {
namespace {

static_assert(kRankedBorderCount == fastpath::kBorderRouteCount);

/// Borders in use are probed at the first poll after each BorderMonitor::kTrafficProbeInterval.
constexpr Duration kPollInterval = BorderMonitor::kTrafficProbeInterval;
/// After this long without a packet, polls only accompany other events, such as the heartbeat.
constexpr Duration kIdleDelay = 3s;
/// A daemon that is this late counts as dead.
constexpr Duration kMaxLateness = 700ms;
/// A predecessor's programs run for at least this long, and until the interfaces are attached.
constexpr Duration kInheritanceTimeout = 2s;
/// Until it has probed them, a restarted agent knows less about the borders than its predecessor.
constexpr Duration kRouteInheritanceTimeout = 300ms;

constexpr std::array kSlowPathReasonNames{"packet_type",      "packet_size",    "no_route",
                                          "checksum_offload", "unknown_sender", "no_flow",
                                          "flow_mismatch",    "needs_port",     "needs_space"};
static_assert(kSlowPathReasonNames.size() ==
              static_cast<std::size_t>(fastpath::SlowPathReason::Count));

}  // namespace

FastPathDriver::FastPathDriver(EventLoop& loop, fastpath::Mode mode, Components components,
                               Handlers handlers)
    : core_(components.core),
      host_(*core_.get_hosts().front()),
      fast_path_(components.fast_path),
      store_(components.store),
      events_(std::move(components.events)),
      handlers_(std::move(handlers)),
      start_time_(get_monotonic_time()),
      last_traffic_time_(start_time_),
      event_watcher_(loop, events_->get_descriptor(), [this] { read_events(); }),
      poll_timer_(loop, [this] { poll_counters(); }),
      inheritance_timer_(loop, [this] { detach_inherited_programs(); }),
      loader_(loop) {
  if (mode == fastpath::Mode::Off) {
    load_status_ = Status();
    disable_programs();
    return;
  }
  fastpath::open_external_path(store_.get_maps());
  loader_.submit_job(
      [&maps = store_.get_maps()] { return fastpath::AgentFastPath::load_programs(maps); },
      std::bind_front(&FastPathDriver::handle_programs, this, mode));
}

void FastPathDriver::handle_programs(fastpath::Mode mode, Result<fastpath::BpfObject> programs) {
  load_status_ = Status();
  if (programs) {
    fast_path_.set_programs(std::move(*programs));
    inheritance_timer_.set_timeout(kInheritanceTimeout);
    return;
  }
  if (mode == fastpath::Mode::On) {
    load_status_ = make_error("--fast-path on: {}", programs.error().message);
    handlers_.on_load_failure();
  }
  spdlog::warn("forwarding in user space only: {}", programs.error().message);
  disable_programs();
}

void FastPathDriver::disable_programs() {
  fast_path_.disable_programs();
  inheritance_timer_.set_timeout(kInheritanceTimeout);
}

void FastPathDriver::detach_inherited_programs() {
  if (handlers_.has_checked_interfaces()) {
    fast_path_.detach_inherited_programs();
  } else {
    inheritance_timer_.set_timeout(kInheritanceTimeout);
  }
}

void FastPathDriver::apply_core_changes(MonotonicTime current_time) {
  fast_path_.set_daemon_deadline(core_.get_next_deadline() + kMaxLateness);
  fast_path_.set_host_id(host_.get_host_id());
  fast_path_.refresh_new_vms();
  egress_.apply_state(host_.get_egress());
  if (border_generation_ != core_.get_borders().get_generation()) {
    apply_borders();
  }
  const MonotonicTime poll_time = last_poll_time_ + kPollInterval;
  if (last_poll_time_ < last_traffic_time_ + kIdleDelay || current_time >= poll_time) {
    poll_timer_.set_deadline(poll_time);
  }
}

void FastPathDriver::apply_borders() {
  fastpath::BorderRoutes& routes = fast_path_.get_border_routes();
  const BorderSelection& selection = core_.get_border_selection();
  border_generation_.reset();
  if (routes.set_members(core_.get_borders().list_addresses()) &&
      (!routes.has_inherited_routes() ||
       last_poll_time_ >= start_time_ + kRouteInheritanceTimeout)) {
    routes.set_selected_borders(
        std::span(selection.kernel_endpoints).first(selection.is_empty ? 0 : kRankedBorderCount));
    border_generation_ = core_.get_borders().get_generation();
  }
}

void FastPathDriver::read_events() {
  const MonotonicTime current_time = get_monotonic_time();
  const bool has_signal = events_->read_records([&](const fastpath::FlowEventRecord& record) {
    const auto vm_index = static_cast<nat::VmIndex>(record.vm_index);
    if (store_.find_state(vm_index)->vm_id == record.vm_id) {
      event_age_ = current_time - MonotonicTime(Duration(record.time_ns));
      host_.get_translator().report_flow_event(vm_index, record.event, record.flow);
    }
  });
  event_age_ = {};
  if (has_signal) {
    core_.handle_kernel_signal(0, current_time);
  }
  handlers_.on_core_input();
}

void FastPathDriver::visit_first_packets(const FirstPacketVisitor& visit) const {
  fastpath::visit_first_packets(
      store_.get_maps().first_packets.get_elements<fastpath::FirstPacketRecord>(),
      host_.get_host_id(), visit);
}

std::uint64_t FastPathDriver::query_external_loss_count() const {
  const std::uint64_t count =
      fastpath::query_external_loss_count(store_.get_maps(), get_monotonic_time());
  // Unlike the drops of a flood limit, these may concern any address.
  if (std::exchange(external_loss_count_, count) != count) {
    core_.get_flood_limiter().record_overflow();
  }
  return count;
}

void FastPathDriver::poll_counters() {
  for (const Ipv4Address address : fast_path_.take_heard_borders()) {
    host_.record_border_reception(address, last_poll_time_);
  }
  last_poll_time_ = get_monotonic_time();
  failed_update_count_ = store_.retry_updates();
  const fastpath::AgentMapSet& maps = store_.get_maps();
  const auto counters = maps.counters.sum_counters<fastpath::Counters>();
  const std::uint64_t packet_count = counters.outbound.packets + counters.inbound.packets;
  if (std::exchange(packet_count_, packet_count) != packet_count) {
    last_traffic_time_ = last_poll_time_;
    core_.handle_kernel_traffic(0, last_poll_time_);
    if (fastpath::ReplyMerger* merger = fast_path_.get_reply_merger()) {
      merger->check_demand(loader_, last_poll_time_);
    }
    const std::uint64_t lost_count =
        maps.program_counters.sum_counters<fastpath::ProgramCounters>().lost_flow_events;
    std::uint64_t& reported_count =
        maps.settings.get_elements<fastpath::AgentSettings>().front().reported_lost_flow_events;
    handlers_.on_lost_events(lost_count - std::exchange(reported_count, lost_count));
  }
  read_events();
  count_reader_.read_records(get_monotonic_time(), handlers_.on_flow_counts);
}

void FastPathDriver::write_metrics(MetricsWriter& metrics) const {
  fastpath::write_metrics(fast_path_.get_programs(), metrics,
                          fast_path_.get_failure_count() + failed_update_count_);
  if (fast_path_.get_programs() == nullptr) {
    // A predecessor's programs forward and count while this process loads its own.
    fastpath::write_traffic_metrics(store_.get_maps().counters.sum_counters<fastpath::Counters>(),
                                    metrics);
  }
  const auto counters =
      store_.get_maps().program_counters.sum_counters<fastpath::ProgramCounters>();
  metrics.add_counter("blocknat_fast_path_opened_flows_total", "Flows that the kernel has opened.",
                      counters.opened_flows);
  metrics.add_counter("blocknat_fast_path_direct_packets_total",
                      "Outbound packets that the kernel has sent past the borders.",
                      counters.direct_packets);
  metrics.add_counter("blocknat_fast_path_dropped_packets_total",
                      "Packets that the kernel could neither forward nor leave to the daemon.",
                      counters.dropped_packets);
  for (std::size_t index = 0; index < kSlowPathReasonNames.size(); ++index) {
    metrics.add_counter(
        "blocknat_fast_path_slow_packets_total", "Packets that the kernel has left to the daemon.",
        counters.slow_path_packets[index], {{"reason", kSlowPathReasonNames[index]}});
  }
}

}  // namespace blocknat::agent
