#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/random.h"
#include "bench/control_plane/workload.h"
#include "io/session/session.h"
#include "sim/standin/traffic/statistics.h"
#include "state/host_view.h"

namespace blocknat::bench {

/// Whether some host holds each block. Shared by all threads, to detect a block issued twice.
using HeldBlockFlags = std::vector<std::atomic<bool>>;

struct LoadCounters {
  std::uint64_t grant_count = 0;
  std::uint64_t release_count = 0;
  /// From the request to the arrival of the usable lease, in microseconds.
  sim::Histogram grant_latency;
  sim::Histogram quiet_grant_latency;
  /// From the arrival of a new VM's declaration to that of its first lease.
  sim::Histogram floor_grant_latency;
  /// From a report without a request to the next update.
  sim::Histogram heartbeat_latency;
  /// From force_resync to the arrival of the full state.
  sim::Histogram resync_latency;
  std::uint64_t resync_count = 0;
  MonotonicTime first_grant_time = kNoDeadline;
};

/// Formats p50, p99, p99.9 and the maximum of `microseconds` in milliseconds.
std::string format_quantiles(const sim::Histogram& microseconds);

/// One host's control session, without a data path: it holds its share of the leases and replaces
/// some of them on demand.
class SyntheticHost {
 public:
  SyntheticHost(EventLoop& loop, const TlsContext& tls, SessionClient::Options session_options,
                const Workload& workload, HeldBlockFlags& held_blocks, LoadCounters& counters);

  /// Releases `blocks_per_request` leases of one VM and requests as many.
  void replace_leases(bool is_quiet, Random& random, MonotonicTime scheduled_time);
  /// From now on, reports traffic for each VM every 5 s.
  void start_statistics() { statistics_time_ = {}; }
  /// Makes the next session transfer the full state.
  void discard_view();
  /// Replaces a synchronized session with one that transfers the full state.
  void force_resync();

  /// Returns when the current session delivered the host's state, or kNoDeadline.
  MonotonicTime get_synchronization_time() const { return synchronization_time_; }
  bool has_all_leases() const;

 private:
  struct VmLeases {
    std::uint32_t gateway_id = 0;
    std::size_t target_count = 0;
    /// It was declared after the start, and keeps its one block.
    bool is_late = false;
    std::deque<proto::Lease> leases;
    std::deque<MonotonicTime> request_times;
  };

  void send_report();
  void handle_update(std::string_view bytes);
  void record_answer(MonotonicTime current_time);
  void assign_targets();
  /// Requests a block for each new VM, and releases those of the deleted ones.
  void follow_config(MonotonicTime current_time);
  std::string encode_statistics() const;
  void release_lease(const proto::Lease& lease);
  void accept_lease(const proto::Lease& lease, MonotonicTime current_time);
  std::atomic<bool>& get_held_flag(const proto::Lease& lease);

  const Workload& workload_;
  HeldBlockFlags& held_blocks_;
  LoadCounters& counters_;
  HostView view_;
  std::uint64_t process_nonce_;
  std::uint64_t report_sequence_ = 0;
  std::uint64_t incarnation_ = 0;
  std::uint64_t last_lease_id_ = 0;
  std::map<std::uint64_t, VmLeases> vms_;
  std::map<std::uint64_t, proto::ReleasedLease> released_leases_;
  MonotonicTime synchronization_time_ = kNoDeadline;
  MonotonicTime earliest_report_time_;
  MonotonicTime statistics_time_ = kNoDeadline;
  std::optional<MonotonicTime> heartbeat_time_;
  std::optional<MonotonicTime> resync_start_time_;
  Timer report_timer_;
  std::unique_ptr<SessionClient> client_;
};

}  // namespace blocknat::bench
