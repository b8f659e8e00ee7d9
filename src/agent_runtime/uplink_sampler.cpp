#include "agent_runtime/uplink_sampler.h"

#include "io/clock.h"

namespace blocknat::agent {
namespace {

constexpr Duration kQuietInterval = 500ms;
constexpr Duration kBusyInterval = 200ms;
/// The statistics of a host with thousands of interfaces take milliseconds to read.
constexpr int kMinIntervalPerQueryTime = 20;

/// A table store keeps this memory valid even after the VM's removal.
using VmMemory = std::pair<const flow::VmState*, const flow::VmLimits*>;

void read_counters(TrafficMeter& meter, std::span<const VmMemory> vms) {
  const MonotonicTime current_time = get_monotonic_time();
  for (const auto& [state, limits] : vms) {
    meter.read_counters(*state, *limits, current_time);
  }
  meter.finish_interval(current_time);
}

}  // namespace

UplinkSampler::UplinkSampler(EventLoop& loop, AgentCore& core, Ipv4Address underlay_address,
                             const FairSharingOptions& options, std::function<void()> on_core_input)
    : loop_(loop),
      visit_vms_(std::bind_front(&AgentCore::update_limits, &core)),
      on_core_input_(std::move(on_core_input)),
      sharing_(visit_vms_, core.get_admission(), options.is_enabled),
      timer_(loop, [this] { start_sample(get_monotonic_time()); }),
      underlay_address_(underlay_address),
      monitor_(options.uplink_kbit_per_second) {}

void UplinkSampler::start_sample(MonotonicTime current_time) {
  std::vector<VmMemory> vms;
  visit_vms_([&](const flow::VmState& state, const flow::VmLimits& limits) {
    vms.emplace_back(&state, &limits);
  });
  const bool was_quiet = next_check_time_ != kNoDeadline;
  if (was_quiet) {
    read_counters(meter_, vms);
  }
  if (!sharing_.check_traffic(meter_, current_time)) {
    next_check_time_ = current_time + kQuietInterval;
    return;
  }
  next_check_time_ = kNoDeadline;
  if (!worker_) {
    worker_.emplace(loop_);
  }
  // One thread reads both kinds of counters, so that they cover the same interval on a busy host.
  worker_->submit_job(
      [this, vms = std::move(vms)] {
        const Duration start_time = get_thread_cpu_time();
        const congestion::UplinkLoads loads = monitor_.query_loads({underlay_address_});
        read_counters(meter_, vms);
        return std::pair(loads, get_thread_cpu_time() - start_time);
      },
      [this, was_quiet](const auto& result) {
        if (was_quiet) {
          // This sample only starts the first interval.
          timer_.set_timeout(congestion::kSampleInterval);
        } else {
          finish_sample(result.first, result.second);
        }
      });
}

void UplinkSampler::finish_sample(const congestion::UplinkLoads& loads, Duration query_time) {
  sharing_.record_sample(loads, meter_, get_monotonic_time());
  const bool is_urgent = sharing_.has_limit() || loads[0].is_congested() || loads[1].is_congested();
  timer_.set_timeout(std::clamp<Duration>(kMinIntervalPerQueryTime * query_time,
                                          is_urgent ? congestion::kSampleInterval : kBusyInterval,
                                          kQuietInterval));
  on_core_input_();
}

}  // namespace blocknat::agent
