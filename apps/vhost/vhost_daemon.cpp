#include "apps/vhost/vhost_daemon.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include "io/time_namespace.h"

namespace blocknat::vhost_path {
namespace {

/// Between the searches for new sockets and for new maps.
constexpr Duration kPollInterval = 250ms;

/// Indexed by FrameCounter.
constexpr std::array kCounterNames{"tunnel",       "direct",    "inbound",    "to_host",
                                   "from_host",    "malformed", "guest_full", "uplink_full",
                                   "host_refused", "revoked",   "stalled"};
static_assert(kCounterNames.size() == static_cast<std::size_t>(FrameCounter::Count));

Status pin_thread(unsigned cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  if (sched_setaffinity(0, sizeof cpus, &cpus) != 0) {
    return make_system_error("--cpus: cannot run on cpu={}", cpu);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<VhostDaemon>> VhostDaemon::start(EventLoop& loop, VhostOptions options) {
  if (std::error_code error; !std::filesystem::is_directory(options.socket_directory, error)) {
    return make_error("--socket-directory {} is not a directory",
                      options.socket_directory.string());
  }
  if (query_clock_offset("monotonic") != 0s) {
    return make_error("the time namespace has an offset, which the flows' times have not");
  }
  std::unique_ptr<VhostDaemon> daemon(new VhostDaemon(loop, std::move(options)));
  BLOCKNAT_ASSIGN_OR_RETURN(
      server, start_monitoring_server(
                  loop, daemon->options_.metrics,
                  {.collect_metrics = std::bind_front(&VhostDaemon::write_metrics, daemon.get()),
                   .check_ready = std::bind_front(&VhostDaemon::check_ready, daemon.get())}));
  daemon->monitoring_server_ = std::move(server);
  BLOCKNAT_RETURN_IF_ERROR(daemon->start_threads());
  daemon->poll_changes();
  return daemon;
}

VhostDaemon::VhostDaemon(EventLoop& loop, VhostOptions options)
    : options_(std::move(options)),
      state_{.thread_count = options_.thread_count},
      guests_({loop, state_, threads_}, options_.socket_directory),
      poll_timer_(loop, [this] { poll_changes(); }) {}

Status VhostDaemon::start_threads() {
  BLOCKNAT_RETURN_IF_ERROR(uplinks_.open_uplinks(options_.uplinks, state_));
  for (std::size_t index = 0; index < options_.thread_count; ++index) {
    const auto prepare_thread = [&]() -> Status {
      if (!options_.cpus.empty()) {
        BLOCKNAT_RETURN_IF_ERROR(pin_thread(options_.cpus[index % options_.cpus.size()]));
      }
      return uplinks_.register_thread();
    };
    BLOCKNAT_ASSIGN_OR_RETURN(thread, PacketThread::start(state_, index, prepare_thread));
    threads_.add_thread(std::move(thread));
  }
  const PacketThreads::Pause pause(threads_);
  uplinks_.add_sources(state_, threads_);
  return {};
}

void VhostDaemon::poll_changes() {
  if (!state_.uplinks.empty()) {
    refresh_maps();
  }
  guests_.connect_guests();
  poll_timer_.set_timeout(kPollInterval);
}

void VhostDaemon::refresh_maps() {
  if (!state_.maps || !state_.maps->is_open() || !state_.maps->is_pinned()) {
    if (state_.maps) {
      threads_.set_maps(state_, nullptr);
    }
    const auto maps = AgentMaps::open(options_.pin_directory);
    if (!maps) {
      if (std::exchange(map_error_, maps.error().message) != maps.error().message) {
        spdlog::warn("every frame takes the TAP devices: {}", map_error_);
      }
      return;
    }
    map_error_.clear();
    threads_.set_maps(state_, *maps);
    spdlog::info("translating with the maps in {}", options_.pin_directory.string());
  }
  if (state_.steering != nullptr) {
    state_.steering->underlay_address = state_.maps->settings.underlay_address;
    state_.steering->underlay_port = state_.maps->settings.underlay_port;
  }
}

Status VhostDaemon::check_ready() const {
  return map_error_.empty() ? Status() : make_error("{}", map_error_);
}

void VhostDaemon::write_metrics(MetricsWriter& metrics) {
  FrameCounters totals;
  std::vector<std::uint64_t> wakeup_counts;
  for (const PacketThreads::Pause pause(threads_); const auto& thread : threads_.get_threads()) {
    std::ranges::transform(totals.values, thread->get_counters().values, totals.values.begin(),
                           std::plus());
    wakeup_counts.push_back(thread->get_wakeup_count());
  }
  for (std::size_t index = 0; index < kCounterNames.size(); ++index) {
    if (index < static_cast<std::size_t>(FrameCounter::Malformed)) {
      metrics.add_counter("blocknat_vhost_packets_total", "Packets that were forwarded.",
                          totals.values[index], {{"path", kCounterNames[index]}});
    } else {
      metrics.add_counter("blocknat_vhost_drops_total", "Frames that were dropped.",
                          totals.values[index], {{"reason", kCounterNames[index]}});
    }
  }
  for (std::size_t index = 0; index < wakeup_counts.size(); ++index) {
    metrics.add_counter("blocknat_vhost_wakeups_total", "Wake-ups of a packet thread.",
                        wakeup_counts[index], {{"thread", std::to_string(index)}});
  }
  metrics.add_gauge("blocknat_vhost_guests", "Connected guests.", guests_.count_guests());
}

}  // namespace blocknat::vhost_path
