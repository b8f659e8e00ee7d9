#pragma once

#include <array>
#include <map>
#include <vector>

#include "agent/nat/translator.h"
#include "protocol/control.pb.h"

namespace blocknat::agent {

/// A histogram of the time from a demand for blocks until the first of them is usable.
struct GrantLatencies {
  static constexpr std::array kUpperBoundsSeconds{0.001,  0.002, 0.003, 0.004, 0.005,
                                                  0.0075, 0.01,  0.015, 0.02,  0.03,
                                                  0.05,   0.1,   0.25,  0.5,   2.0};

  std::array<std::uint64_t, kUpperBoundsSeconds.size() + 1> bucket_counts{};
  double sum_seconds = 0;

  void record_latency(Duration latency);
};

/// Carries a Translator's demand for blocks to the controllers, and their verdict back.
class DemandReporter {
 public:
  explicit DemandReporter(nat::Translator& translator) : translator_(translator) {}

  /// Reads the translator's demands. Returns true if the unsatisfied ones must be reported again.
  bool collect_demands(MonotonicTime current_time);
  /// Sets `demands` of `report`.
  void fill_report(proto::AgentReport& report) const;
  /// Tells the translator for which VMs in `config` `update` denies or recalls blocks.
  void apply_pool_status(const proto::AgentUpdate& update, const proto::HostConfig& config,
                         MonotonicTime current_time);

  bool has_demand() const { return !unsatisfied_demands_.empty(); }
  /// Returns true if a VM that has not been denied has an unsatisfied demand.
  bool has_grantable_demand() const;
  bool has_urgent_demand() const;
  /// Returns whether other hosts may be waiting for the blocks that this one releases.
  bool has_constrained_pool() const { return !pool_statuses_.empty(); }

  const GrantLatencies& get_grant_latencies() const { return grant_latencies_; }

 private:
  struct Request {
    MonotonicTime start_time;
    std::uint32_t leased_block_count = 0;
  };

  /// A VM, and the VmDemand::rule_address of one of its pools.
  using PoolKey = std::pair<VmId, Ipv4Address>;

  bool is_denied(const nat::VmDemand& demand) const;
  void time_request(const nat::VmDemand& demand, MonotonicTime current_time);

  nat::Translator& translator_;
  std::vector<nat::VmDemand> unsatisfied_demands_;
  /// Those that are not the default.
  std::map<PoolKey, nat::PoolStatus> pool_statuses_;
  std::map<VmId, Request> requests_;
  GrantLatencies grant_latencies_;
};

}  // namespace blocknat::agent
