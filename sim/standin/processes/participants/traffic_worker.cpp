#include "sim/standin/processes/participants/traffic_worker.h"

#include <poll.h>
#include <sys/prctl.h>

#include <boost/container/small_vector.hpp>
#include <thread>

#include "io/clock.h"

namespace blocknat::sim {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kProgressInterval = 250ms;
constexpr Duration kTimerResolution = 1ms;
/// Above this many packets per poll interval, a wake-up per datagram costs more than the packets
/// do, so the worker sends once per batch interval. The added delay counts as set-up latency.
constexpr std::uint64_t kPacingThreshold = 100;
/// A paced worker receives more often than it sends, which saves delay without adding datagrams.
constexpr int kStepsPerBatch = 2;

}  // namespace

TrafficWorker::TrafficWorker(const RunContext& context, ParticipantKind kind,
                             std::vector<int> descriptors)
    : Participant(context, kind), descriptors_(std::move(descriptors)) {
  prctl(PR_SET_TIMERSLACK, 1000);
}

void TrafficWorker::run_step() {
  const MonotonicTime step_start_time = get_monotonic_time();
  const bool is_drained = receive_packets();
  if (is_drained) {
    last_drain_time_ = step_start_time;
  }
  Duration timeout = kTimerResolution;
  if (const std::optional<Duration> run_time = get_run_time()) {
    timeout = std::min(timeout, advance_time(*run_time) - *run_time);
    if (*run_time >= next_progress_time_) {
      next_progress_time_ = (*run_time / kProgressInterval + 1) * kProgressInterval;
      send_progress();
    }
  }
  if (!is_paced_ || ++step_count_ % kStepsPerBatch == 0) {
    flush_packets();
  }
  if (step_start_time >= next_poll_time_) {
    next_poll_time_ = step_start_time + kPollInterval;
    is_paced_ = std::exchange(recent_packet_count_, 0) > kPacingThreshold &&
                context_.settings.batch_interval_us != 0;
    loop_.poll();
  }
  if (timeout > 0s && is_drained) {
    wait_for_work(step_start_time, timeout);
  }
}

void TrafficWorker::send_progress() {
  Progress progress{.violations = statistics_.violations.counts,
                    .live_connections = get_live_count()};
  for (std::size_t index = 0; index < statistics_.classes.size(); ++index) {
    merge_statistics(progress.classes.emplace_back(statistics_.classes[index].counts),
                     statistics_.warmup_classes[index].counts);
  }
  send_notice({.type = NoticeType::Progress, .progress = progress});
  const std::vector<std::string>& examples = statistics_.violations.examples;
  for (; sent_example_count_ < examples.size(); ++sent_example_count_) {
    send_notice({.type = NoticeType::Violation, .error = examples[sent_example_count_]});
  }
}

void TrafficWorker::wait_for_work(MonotonicTime step_start_time, Duration timeout) {
  if (is_paced_) {
    std::this_thread::sleep_until(step_start_time +
                                  context_.settings.batch_interval_us * 1us / kStepsPerBatch);
    return;
  }
  boost::container::small_vector<pollfd, 4> requests;
  for (const int descriptor : descriptors_) {
    requests.push_back({.fd = descriptor, .events = POLLIN});
  }
  const timespec interval{0, timeout.count()};
  ppoll(requests.data(), requests.size(), &interval, nullptr);
}

}  // namespace blocknat::sim
