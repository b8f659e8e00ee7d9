#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "io/session/session.h"
#include "usage/usage_replica.h"

namespace blocknat::usage {

/// Runs a UsageReplica on its own thread, with a session to each peer's control port. The submit
/// functions and get_metrics are thread-safe, and do not wait for the disk.
class UsageService {
 public:
  struct Options {
    std::filesystem::path directory;
    /// Includes this controller.
    std::map<std::string, Ipv4Address> controllers;
  };

  struct Metrics {
    /// See UsageReplica::get_lifetime_totals.
    std::shared_ptr<const LifetimeTotals> lifetime_totals;
    std::uint64_t failure_count = 0;
    std::uint64_t dropped_period_count = 0;
  };

  ~UsageService() { stop_thread(); }

  /// Earlier requests and jobs wait for it.
  void start_thread(const TlsContext& tls, Options options);
  /// Commits the store. No callback runs after it has returned.
  void stop_thread();
  /// Calls `respond` on the service's thread, unless the request is invalid or the queue is full.
  /// See UsageReplica::handle_request.
  void submit_request(PeerIdentity sender, std::string request,
                      std::function<void(std::string)> respond);
  /// Runs `job` on the service's thread.
  void submit_job(std::function<void(UsageReplica&)> job);
  Metrics get_metrics() const;

 private:
  class PeerPuller;

  void run_thread(const TlsContext& tls, const Options& options);

  EventLoop loop_;
  /// Valid in the callbacks of `loop_`.
  UsageReplica* replica_ = nullptr;
  std::atomic<std::size_t> queued_bytes_ = 0;
  mutable std::mutex metrics_mutex_;
  Metrics metrics_;
  std::jthread thread_;
};

}  // namespace blocknat::usage
