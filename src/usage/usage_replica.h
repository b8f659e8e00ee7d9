#pragma once

#include <filesystem>
#include <functional>

#include "base/identity.h"
#include "base/time.h"
#include "base/wall_time.h"
#include "usage/usage_store.h"

namespace blocknat::usage {

/// One controller's side of the usage protocol, without the sessions. While its database is
/// unusable, a store in memory relays the agents' reports to the peers. Single-threaded; it blocks.
class UsageReplica {
 public:
  /// An agent opens a further period in an hour only after a restart, or when its host gets a VM
  /// after it had none.
  static constexpr std::int64_t kMaxPeriodsPerHostAndHour = 4096;

  UsageReplica(std::filesystem::path directory, const std::vector<std::string>& peer_names,
               MonotonicTime current_time);

  /// Answers an agent's UsageReport or a controller's UsagePull. Returns nothing if it cannot.
  std::optional<std::string> handle_request(const PeerIdentity& sender, const std::string& request,
                                            MonotonicTime current_time);
  /// Returns an empty string while the database is unusable.
  std::string make_pull(const std::string& peer_name);
  /// Returns whether the peer has further changes.
  bool handle_changes(const std::string& peer_name, const std::string& encoded_changes,
                      MonotonicTime current_time);

  void set_wall_time(WallTime wall_time, MonotonicTime current_time);
  /// Commits, summarizes, expires, and reopens the database. Call it several times a second.
  void handle_timeout(MonotonicTime current_time);
  /// Makes every change durable.
  void commit_changes(MonotonicTime current_time);

  /// Calls `use_store` and returns true, unless the database is unusable.
  bool access_store(const std::function<void(UsageStore&)>& use_store, MonotonicTime current_time);
  /// Returns whether it has recently had all changes of a majority, itself included.
  bool is_current(MonotonicTime current_time) const;
  /// Returns the totals of the last commit, which no crash lowers. Null until is_current has held.
  std::shared_ptr<const LifetimeTotals> get_lifetime_totals() const { return lifetime_totals_; }
  std::uint64_t get_failure_count() const { return failure_count_; }
  /// Counts the final periods that it has confirmed without storing them.
  std::uint64_t get_dropped_period_count() const { return dropped_period_count_; }

 private:
  struct Peer {
    /// The last change of this replica that the peer has synced.
    std::int64_t durable_change_number = 0;
    /// When this replica last had all of the peer's changes.
    MonotonicTime current_time = MonotonicTime::min();
  };

  void open_database(MonotonicTime current_time);
  void handle_failure(const DatabaseError& error, MonotonicTime current_time);
  /// Like access_store, but also for the store in memory.
  bool run_guarded(const std::function<void()>& action, MonotonicTime current_time);
  proto::UsageReceipt merge_report(const std::string& host_name, const proto::UsageReport& report,
                                   MonotonicTime current_time);
  /// Returns whether the hour of `period`, which is not stored, shows that a clock is wrong.
  bool is_misdated(const proto::UsagePeriod& period, MonotonicTime current_time) const;
  /// Confirms `period` if it is final, so that it does not hold up the later ones.
  void drop_period(const std::string& host_name, const proto::UsagePeriod& period,
                   std::string_view reason, proto::UsageReceipt& receipt,
                   MonotonicTime current_time);
  /// Returns the last change that `replica_count` controllers have synced.
  std::int64_t get_replicated_change_number(std::size_t replica_count) const;
  std::size_t get_majority_count() const { return (peers_.size() + 1) / 2 + 1; }
  void compact_store(std::int64_t current_hour);

  std::filesystem::path directory_;
  std::map<std::string, Peer> peers_;
  std::unique_ptr<UsageStore> store_;
  bool is_durable_ = false;
  /// Unix time minus monotonic time. Empty while the controllers' clocks disagree.
  std::optional<Duration> clock_offset_;
  /// The same for the latest time that this controller considers possible.
  Duration max_clock_offset_{};
  MonotonicTime next_drop_log_time_;
  MonotonicTime commit_time_;
  MonotonicTime compaction_time_;
  MonotonicTime reopen_time_;
  Duration reopen_delay_{};
  std::shared_ptr<const LifetimeTotals> lifetime_totals_;
  std::uint64_t failure_count_ = 0;
  std::uint64_t dropped_period_count_ = 0;
};

}  // namespace blocknat::usage
