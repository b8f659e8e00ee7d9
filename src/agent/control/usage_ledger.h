#pragma once

#include <span>

#include "base/random.h"
#include "base/time.h"
#include "protocol/control.pb.h"
#include "protocol/usage_counts.h"

namespace blocknat::agent {

/// The cumulative counters of one flow::VmState.
struct VmTraffic {
  /// Differs for each use of a VmState.
  std::uint64_t state_id = 0;
  std::uint32_t gateway_uid = 0;
  UsageCounts counts{};
};

/// Turns one host's counters into usage periods, and keeps each period until the controllers have
/// replicated it. The caller samples before a VmState is freed, and saves get_state with the
/// counters after each sample, so that a successor counts everything else exactly once.
class UsageLedger {
 public:
  struct Time {
    std::int64_t unix_ms = 0;
    Duration boot_time{};
  };

  /// Traffic that is sampled later than this after the end of an hour gives that hour a gap.
  static constexpr Duration kMaxSampleInterval = 15s;
  /// Beyond this the oldest periods are dropped. It exceeds kUsageRetentionHours.
  static constexpr int kMaxPeriodCount = 4096;

  /// `state` is get_state of a predecessor with the same counters, or empty.
  UsageLedger(std::string host_name, std::uint64_t seed, proto::UsageLedgerState state = {});

  /// Starts from get_durable_state of a predecessor whose last counters are lost, or from nothing.
  /// The traffic that `vms` already have is of an unknown time, and is not counted.
  void restart_counting(proto::UsageLedgerState durable_state, std::span<const VmTraffic> vms);

  /// `vms` has every VmState in use. Call it too before a new `config` takes effect.
  void record_sample(std::span<const VmTraffic> vms, const proto::HostConfig& config, Time time);
  /// Makes the open period final. Call it after the last sample, if no traffic can follow.
  void close_period();

  /// Returns the oldest periods and the newest one.
  proto::UsageReport make_report(std::int64_t unix_ms) const;
  void handle_receipt(const proto::UsageReceipt& receipt, std::int64_t unix_ms);

  Duration get_time_to_next_hour(std::int64_t unix_ms) const;
  const proto::UsageLedgerState& get_state() const { return state_; }
  /// Returns the part of the state that is useful after a reboot.
  proto::UsageLedgerState get_durable_state() const;

 private:
  std::int64_t get_hour(std::int64_t unix_ms) const;
  /// Moves the periods that `receipt` lists as misdated to its hour.
  void correct_period_hours(const proto::UsageReceipt& receipt);
  proto::UsagePeriod* find_open_period();
  /// Adds `usage` to the open period, which it opens for `hour` if there is none.
  proto::UsagePeriod& add_usage(UsageByGateway usage, std::int64_t hour);
  /// Returns the traffic since the last sample, for the gateways that have any.
  UsageByGateway take_increase(std::span<const VmTraffic> vms);
  void add_counted_traffic(const VmTraffic& vm);
  void update_gateway_names(std::span<const VmTraffic> vms, const proto::HostConfig& config);

  std::string host_name_;
  Random random_;
  proto::UsageLedgerState state_;
  /// The next period lacks traffic from before restart_counting.
  bool has_uncounted_traffic_ = false;
};

}  // namespace blocknat::agent
