#pragma once

#include "agent/agent_core.h"
#include "agent_runtime/egress_driver.h"
#include "fastpath/agent/agent_fast_path.h"
#include "fastpath/agent/event_ring.h"
#include "fastpath/agent/flow_count_reader.h"
#include "fastpath/agent/kernel_table_store.h"
#include "fastpath/mode.h"
#include "io/daemon/metrics.h"
#include "io/worker_thread.h"

namespace blocknat::agent {

/// Connects a fast path to the only host of an AgentCore: it loads the programs, keeps their
/// settings current, and passes on their signals and flow events.
class FastPathDriver {
 public:
  struct Components {
    AgentCore& core;
    fastpath::AgentFastPath& fast_path;
    fastpath::KernelTableStore& store;
    std::unique_ptr<fastpath::EventRing> events;
  };
  struct Handlers {
    /// Called after the driver has called the core. It must call apply_core_changes.
    std::function<void()> on_core_input;
    /// Receives the number of flow events that the programs could not queue.
    std::function<void(std::uint64_t)> on_lost_events;
    fastpath::FlowCountReader::RecordHandler on_flow_counts;
    /// Called if get_load_status becomes an error.
    std::function<void()> on_load_failure;
    /// Returns whether every VM whose interface exists has been attached to the fast path.
    std::function<bool()> has_checked_interfaces;
  };

  /// Loads the programs on another thread, while those of a predecessor continue.
  FastPathDriver(EventLoop& loop, fastpath::Mode mode, Components components, Handlers handlers);
  /// Makes the programs answer in the daemon's place at once.
  ~FastPathDriver() { fast_path_.set_daemon_deadline({}); }

  /// Called after each input to the core.
  void apply_core_changes(MonotonicTime current_time);
  /// Passes the queued events to the core.
  void read_events();

  /// Returns nothing while the programs are loading, and an error if the mode requires them and
  /// they have failed to load.
  const std::optional<Status>& get_load_status() const { return load_status_; }
  /// The tunnel socket may have another port.
  Endpoint get_underlay() const { return fast_path_.get_underlay(); }
  /// Returns how long ago the flow event that the core is passing on has happened.
  Duration get_event_age() const { return event_age_; }
  void visit_first_packets(const FirstPacketVisitor& visit) const;
  /// See DirectEgress::ProbeSender. Only the programs send directly.
  std::size_t send_direct_probe(const tunnel::AddressProbe& probe, Ipv4Address source) {
    return fast_path_.get_programs() != nullptr ? egress_.send_probe(probe, source) : 0;
  }
  /// Increases when the process of fastpath::ExternalPathState may have lost replies.
  std::uint64_t query_external_loss_count() const;
  void write_metrics(MetricsWriter& metrics) const;

 private:
  void handle_programs(fastpath::Mode mode, Result<fastpath::BpfObject> programs);
  void disable_programs();
  void detach_inherited_programs();
  void apply_borders();
  void poll_counters();

  AgentCore& core_;
  HostAgent& host_;
  fastpath::AgentFastPath& fast_path_;
  fastpath::KernelTableStore& store_;
  std::unique_ptr<fastpath::EventRing> events_;
  Handlers handlers_;
  EgressDriver egress_{store_.get_maps()};
  std::optional<Status> load_status_;
  MonotonicTime start_time_;
  fastpath::FlowCountReader count_reader_{store_.get_maps(), start_time_};
  MonotonicTime last_poll_time_;
  MonotonicTime last_traffic_time_;
  Duration event_age_{};
  std::uint64_t packet_count_ = 0;
  std::size_t failed_update_count_ = 0;
  mutable std::uint64_t external_loss_count_ = 0;
  /// Empty if the borders must be applied again.
  std::optional<std::uint64_t> border_generation_;
  ReadWatcher event_watcher_;
  Timer poll_timer_;
  Timer inheritance_timer_;
  WorkerThread loader_;
};

}  // namespace blocknat::agent
