#include "bench/control_plane/load_generator.h"

#include <cmath>
#include <latch>
#include <thread>

#include "io/clock.h"
#include "io/entropy.h"

namespace blocknat::bench {

/// The hosts of one thread.
class LoadGenerator::Shard {
 public:
  explicit Shard(const Workload& workload)
      : workload_(workload), thread_([this] { loop_.run(); }) {}
  ~Shard() { loop_.stop(); }

  void run_synchronously(const std::function<void()>& task) {
    std::latch done(1);
    loop_.post([&] {
      task();
      done.count_down();
    });
    done.wait();
  }

  void add_host(const std::filesystem::path& credentials_directory,
                const SessionClient::Options& options, HeldBlockFlags& held_blocks) {
    loop_.post([=, this, &held_blocks] {
      hosts.push_back(
          std::make_unique<SyntheticHost>(loop_, TlsContext::load(credentials_directory).value(),
                                          options, workload_, held_blocks, counters));
    });
  }

  void set_change_rate(double changes_per_second) {
    requests_per_second_ = changes_per_second / 2 / workload_.blocks_per_request + get_quiet_rate();
    request_time_ = changes_per_second > 0 ? get_monotonic_time() : kNoDeadline;
    request_timer_.set_deadline(request_time_);
  }

 private:
  double get_quiet_rate() const {
    return workload_.quiet_requests_per_second / workload_.thread_count;
  }

  void send_due_requests() {
    for (const MonotonicTime current_time = get_monotonic_time(); request_time_ <= current_time;) {
      const auto rank =
          static_cast<std::size_t>(std::pow(random_.draw_fraction(), 2) * hosts.size());
      hosts[rank]->replace_leases(random_.draw_bool(get_quiet_rate() / requests_per_second_),
                                  random_, request_time_);
      request_time_ += std::chrono::duration_cast<Duration>(-std::log1p(-random_.draw_fraction()) /
                                                            requests_per_second_ * 1s);
    }
    request_timer_.set_deadline(request_time_);
  }

  const Workload& workload_;
  EventLoop loop_;
  Random random_{generate_nonce()};
  double requests_per_second_ = 0;
  MonotonicTime request_time_ = kNoDeadline;
  Timer request_timer_{loop_, [this] { send_due_requests(); }};

 public:
  LoadCounters counters;
  std::vector<std::unique_ptr<SyntheticHost>> hosts;

 private:
  std::jthread thread_;
};

LoadGenerator::LoadGenerator(const Workload& workload, const launcher::ClusterOptions& cluster)
    : held_blocks_((workload.get_max_address_count() << 16) / kBlockSize) {
  for (std::size_t index = 0; index < workload.thread_count; ++index) {
    shards_.push_back(std::make_unique<Shard>(workload));
  }
  SessionClient::Options options;
  std::size_t host_index = 0;
  for (const launcher::NodeSpec& node : cluster.nodes) {
    if (node.kind == launcher::NodeKind::Controller) {
      options.servers.push_back({node.address, kControlPort});
    } else if (node.kind == launcher::NodeKind::Agent) {
      options.source_address = node.address;
      shards_[host_index++ % shards_.size()]->add_host(cluster.get_credentials_directory(node.name),
                                                       options, held_blocks_);
    }
  }
}

LoadGenerator::~LoadGenerator() = default;

void LoadGenerator::set_change_rate(double changes_per_second) {
  for (const auto& shard : shards_) {
    shard->run_synchronously([&] { shard->set_change_rate(changes_per_second / shards_.size()); });
  }
}

LoadCounters LoadGenerator::take_counters() {
  LoadCounters total;
  for (const auto& shard : shards_) {
    shard->run_synchronously([&] {
      const LoadCounters counters = std::exchange(shard->counters, {});
      total.grant_count += counters.grant_count;
      total.release_count += counters.release_count;
      sim::merge_statistics(total.grant_latency, counters.grant_latency);
      sim::merge_statistics(total.quiet_grant_latency, counters.quiet_grant_latency);
      sim::merge_statistics(total.floor_grant_latency, counters.floor_grant_latency);
      sim::merge_statistics(total.heartbeat_latency, counters.heartbeat_latency);
      sim::merge_statistics(total.resync_latency, counters.resync_latency);
      total.resync_count += counters.resync_count;
      total.first_grant_time = std::min(total.first_grant_time, counters.first_grant_time);
    });
  }
  return total;
}

void LoadGenerator::visit_hosts(const std::function<void(SyntheticHost&)>& visit) {
  for (const auto& shard : shards_) {
    shard->run_synchronously([&] {
      for (const auto& host : shard->hosts) {
        visit(*host);
      }
    });
  }
}

}  // namespace blocknat::bench
