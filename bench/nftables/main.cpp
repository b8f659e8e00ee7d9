// nat_load: the closed-loop load generator and checker of compare.py. Each line of its input has
// the options of one load, and is answered with one line of JSON.

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "base/random.h"
#include "bench/nftables/conversation.h"
#include "io/clock.h"

namespace blocknat::bench {
namespace {

constexpr Duration kLossTimeout = 700ms;

struct LoadOptions {
  Traffic traffic;
  unsigned thread_count = 1;
  std::uint32_t first_flow = 0;
  std::uint32_t flow_count = 1;
  double seconds = 0;
  std::int64_t window = 256;
};

/// What a thread keeps between loads.
struct ThreadResources {
  unsigned cpu = 0;
  Random random;
  /// The client's and the server's socket of each Path.
  std::deque<FrameSocket> sockets = {};
};

struct LoadResult {
  std::uint64_t started_count = 0;
  std::uint64_t completed_count = 0;
  std::uint64_t invalid_count = 0;
  Duration duration{};
  Duration cpu_time{};
  /// Of each exchange, if the window is 1.
  std::vector<std::int64_t> latencies_ns;
};

/// One thread's share of a load.
class Worker {
 public:
  Worker(const LoadOptions& options, unsigned index, ThreadResources& resources,
         Recording& recording)
      : options_(options),
        resources_(resources),
        next_offset_(index),
        client_(resources.sockets.at(2 * static_cast<std::size_t>(options.traffic.path))),
        server_(resources.sockets.at(2 * static_cast<std::size_t>(options.traffic.path) + 1)),
        conversation_(client_, server_, options.traffic, recording) {}

  void run_exchanges() {
    cpu_set_t cpus{};
    CPU_SET(resources_.cpu, &cpus);
    sched_setaffinity(0, sizeof cpus, &cpus);
    const Duration initial_cpu_time = read_cpu_time();
    start_time_ = last_progress_time_ = get_monotonic_time();
    while (has_work() || get_pending_count() > 0) {
      for (; get_pending_count() < options_.window && has_work(); ++started_count_) {
        conversation_.start_exchange(options_.first_flow + take_flow_offset());
      }
      exchange_packets();
    }
    cpu_time_ = read_cpu_time() - initial_cpu_time;
  }

  void add_result(LoadResult& total) const {
    total.started_count += started_count_;
    total.completed_count += conversation_.completed_count;
    total.invalid_count += conversation_.invalid_count;
    total.duration = std::max(total.duration, last_progress_time_ - start_time_);
    total.cpu_time += cpu_time_;
    std::ranges::copy(latencies_ns_, std::back_inserter(total.latencies_ns));
  }

 private:
  static Duration read_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return time.tv_sec * 1s + time.tv_nsec * 1ns;
  }

  bool has_work() const {
    return options_.seconds > 0 ? to_seconds(last_progress_time_ - start_time_) < options_.seconds
                                : next_offset_ < options_.flow_count;
  }

  std::uint32_t take_flow_offset() {
    return options_.seconds > 0 ? resources_.random.draw_below(options_.flow_count)
                                : std::exchange(next_offset_, next_offset_ + options_.thread_count);
  }

  std::int64_t get_pending_count() const {
    return static_cast<std::int64_t>(started_count_ - abandoned_count_ -
                                     conversation_.completed_count - conversation_.refused_count);
  }

  void exchange_packets() {
    const std::int64_t pending_count = get_pending_count();
    client_.flush_packets();
    bool has_received = server_.receive_packets(
        [this](auto packet) { conversation_.handle_server_packet(packet); });
    server_.flush_packets();
    has_received |= client_.receive_packets(
        [this](auto packet) { conversation_.handle_client_packet(packet); });
    if (!has_received) {
      std::array<pollfd, 2> sockets{
          {{client_.get_descriptor(), POLLIN}, {server_.get_descriptor(), POLLIN}}};
      poll(sockets.data(), sockets.size(), 100);
    }
    const MonotonicTime current_time = get_monotonic_time();
    if (get_pending_count() == pending_count) {
      if (current_time - last_progress_time_ < kLossTimeout) {
        return;
      }
      abandoned_count_ += pending_count;
    }
    if (options_.window == 1) {
      latencies_ns_.push_back((current_time - last_progress_time_).count());
    }
    last_progress_time_ = current_time;
  }

  const LoadOptions& options_;
  ThreadResources& resources_;
  std::uint64_t next_offset_;
  FrameSocket& client_;
  FrameSocket& server_;
  alignas(64) Conversation conversation_;
  std::uint64_t started_count_ = 0;
  std::uint64_t abandoned_count_ = 0;
  MonotonicTime start_time_;
  MonotonicTime last_progress_time_;
  Duration cpu_time_{};
  std::vector<std::int64_t> latencies_ns_;
};

LoadResult run_load(const LoadOptions& options, std::deque<ThreadResources>& resources,
                    Recording& recording) {
  if (options.traffic.is_recorded) {
    recording.resize(options.first_flow + options.flow_count);
  }
  std::deque<Worker> workers;
  std::deque<std::jthread> threads;
  for (unsigned index = 0; index < options.thread_count; ++index) {
    threads.emplace_back(&Worker::run_exchanges,
                         &workers.emplace_back(options, index, resources.at(index), recording));
  }
  threads.clear();
  LoadResult result;
  for (const Worker& worker : workers) {
    worker.add_result(result);
  }
  return result;
}

LoadOptions parse_load_options(const std::string& line) {
  const std::map<std::string, Path> paths{
      {"direct", Path::Direct}, {"hypervisor", Path::Hypervisor}, {"border", Path::Border}};
  LoadOptions options;
  CLI::App app;
  app.add_option("--path", options.traffic.path)->transform(CLI::CheckedTransformer(paths));
  app.add_flag("--tcp", options.traffic.is_tcp);
  app.add_flag("--stay-open", options.traffic.stays_open);
  app.add_flag("--record", options.traffic.is_recorded);
  app.add_option("--destination-count", options.traffic.destination_count)
      ->check(CLI::PositiveNumber);
  app.add_option("--thread-count", options.thread_count);
  app.add_option("--first-flow", options.first_flow);
  app.add_option("--flow-count", options.flow_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds,
                 "Use random flows for this long, instead of each flow once");
  app.add_option("--window", options.window, "Exchanges in flight per thread");
  app.parse(line);
  return options;
}

void serve_loads(const std::vector<PathEnd>& ends, const std::vector<unsigned>& cpus) {
  std::deque<ThreadResources> resources;
  for (unsigned index = 0; index < cpus.size(); ++index) {
    resources.push_back({cpus[index], Random(index)});
    for (const PathEnd& end : ends) {
      resources.back().sockets.emplace_back(end, index);
    }
  }
  Recording recording;
  for (std::string line; std::getline(std::cin, line); std::fflush(stdout)) {
    const LoadResult result = run_load(parse_load_options(line), resources, recording);
    fmt::print(R"({{"started": {}, "completed": {}, "invalid": {}, "seconds": {}, )"
               R"("cpu_seconds": {}, "latencies_ns": [{}]}})"
               "\n",
               result.started_count, result.completed_count, result.invalid_count,
               to_seconds(result.duration), to_seconds(result.cpu_time),
               fmt::join(result.latencies_ns, ","));
  }
}

}  // namespace
}  // namespace blocknat::bench

int main(int argc, char** argv) try {
  std::vector<std::tuple<std::string, std::string, unsigned, bool>> end_fields;
  std::vector<unsigned> cpus;
  CLI::App app("Sends checked exchanges through a NAT between network namespaces.");
  app.add_option("--end", end_fields,
                 "Namespace path, device, encapsulation size and TAP flag, for the client and the "
                 "server of "
                 "the direct, hypervisor and border paths")
      ->required();
  app.add_option("--cpus", cpus, "One thread runs on each")->required()->expected(1, 64);
  CLI11_PARSE(app, argc, argv);
  std::vector<blocknat::bench::PathEnd> ends;
  ends.reserve(end_fields.size());
  for (const auto& [namespace_path, device, encapsulation_size, is_tap_device] : end_fields) {
    ends.push_back({namespace_path, device, encapsulation_size, is_tap_device});
  }
  blocknat::bench::serve_loads(ends, cpus);
} catch (const std::exception& error) {
  std::fprintf(stderr, "error: %s\n", error.what());
  return 1;
}
