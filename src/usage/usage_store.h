#pragma once

#include <set>
#include <unordered_set>

#include "usage/hourly_totals.h"

namespace blocknat::usage {

/// The hours from `start_hour` up to `end_hour`, which is excluded.
struct UsageQuery {
  std::int64_t start_hour = 0;
  std::int64_t end_hour = 0;
  /// Empty for all tenants.
  std::string tenant;
  /// All rows from this hour on are incomplete.
  std::int64_t current_hour = 0;
  /// The page ends with the hour in which it reaches this many rows.
  std::size_t row_limit = 0;
};

struct UsageRow {
  std::int64_t hour = 0;
  GatewayKey key;
  UsageCounts counts{};
  bool is_complete = false;
};

struct UsagePage {
  /// By hour, tenant and gateway. A complete row without traffic is omitted.
  std::vector<UsageRow> rows;
  /// The start of the next page, or the query's `end_hour`.
  std::int64_t end_hour = 0;
  /// Empty if the store has no record.
  std::optional<std::int64_t> oldest_hour;
};

/// Returns whether the names, hour and counts of a period from another node are within limits.
bool is_valid_period(const proto::UsagePeriod& period);
/// Identifies a host in the database.
std::uint64_t get_host_key(std::string_view host_name);

/// One controller's replica of the usage records. Merging is idempotent and commutative. Changes
/// are visible at once, and durable after commit_changes. Every function may throw DatabaseError.
class UsageStore {
 public:
  /// `path` may be ":memory:". `run_id` is random.
  UsageStore(const std::string& path, std::uint64_t run_id);

  /// Returns the number of a change that includes `period`, or 0 if it needs no replication.
  std::int64_t merge_period(const proto::UsagePeriod& period);
  /// Returns whether a version of `period` is stored or summarized.
  bool has_period(const proto::UsagePeriod& period);
  /// Includes summarized periods and a placeholder.
  std::int64_t count_periods(std::int64_t hour, std::string_view host_name);
  bool has_hour_expired(std::int64_t hour) const { return hour < first_hour_; }
  /// Adds `placeholder` to each hour from `start_hour` to its own for which its host has no period.
  void add_placeholders(proto::UsagePeriod placeholder, std::int64_t start_hour);

  /// Replication: a peer passes its make_pull to read_changes, and the result to apply_changes.
  proto::UsagePull make_pull(const std::string& peer_name);
  proto::UsageChanges read_changes(const proto::UsagePull& pull, std::size_t max_bytes);
  void apply_changes(const std::string& peer_name, const proto::UsageChanges& changes);
  /// Returns the last change of this store that a peer at `cursor` has. The store may have lost
  /// later ones in a crash, or with an old disk.
  std::int64_t resolve_cursor(const proto::UsageCursor& cursor);

  /// Replaces the complete periods up to `max_change_number` of the oldest hour before `end_hour`
  /// by that hour's summary.
  void summarize_periods(std::int64_t end_hour, std::int64_t max_change_number);
  /// Expires the oldest hour, if it is before `end_hour`.
  void expire_oldest_hour(std::int64_t end_hour);

  void commit_changes();
  std::int64_t get_durable_change_number() const { return durable_change_number_; }
  /// Returns the size of the periods and summaries that have changed since the last commit.
  std::size_t get_uncommitted_bytes() const { return uncommitted_bytes_; }

  UsagePage read_page(const UsageQuery& query);
  LifetimeTotals read_lifetime_totals() { return totals_.read_lifetime_totals(); }
  /// Returns the get_host_key of each host with a period in `hour`, other than a placeholder.
  std::unordered_set<std::uint64_t> list_reporting_hosts(std::int64_t hour);
  /// Returns the newest hour with a period when the store was opened.
  std::optional<std::int64_t> get_inherited_hour() const { return inherited_hour_; }

 private:
  /// The host's key and the period's ID.
  using PeriodKey = std::pair<std::uint64_t, std::uint64_t>;

  bool has_reported(std::int64_t hour, std::uint64_t host_key);
  std::set<PeriodKey> list_summarized_periods(std::int64_t hour);
  /// Returns the sum of the hour's periods that are not summarized.
  UsageByGateway sum_periods(std::int64_t hour);
  proto::UsageSummary read_summary(std::int64_t hour);
  /// Adopts `summary` if it has all periods of this store's summary, and others.
  void merge_summary(const proto::UsageSummary& summary);
  void record_summary_change(std::int64_t hour);
  /// Deletes the hours before `first_hour`, and returns their sum with that of the expired ones.
  UsageByGateway take_hours_before(std::int64_t first_hour);
  /// Adds the number of periods that it reads to `read_count`.
  std::set<GatewayKey> list_incomplete_gateways(std::int64_t hour, std::size_t& read_count);

  Database database_;
  HourlyTotals totals_{database_};
  std::uint64_t run_id_;
  /// The earlier hours have expired.
  std::int64_t first_hour_ = 0;
  std::optional<std::int64_t> inherited_hour_;
  std::int64_t change_number_ = 0;
  std::int64_t durable_change_number_ = 0;
  std::size_t uncommitted_bytes_ = 0;
  /// By peer name.
  std::map<std::string, proto::UsageCursor> cursors_;
  std::map<std::string, proto::UsageCursor> durable_cursors_;
};

}  // namespace blocknat::usage
