#include "usage/usage_store.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "state/resources/validation.h"

namespace blocknat::usage {
namespace {

constexpr std::int64_t kSchemaVersion = 1;
/// A period's count in one gateway. Sums of 128 such counts fit SQLite's integers.
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 56;
/// The year 9983.
constexpr std::int64_t kMaxHour = 70'240'000;

/// The cache holds the open periods of 10,000 hosts, so that a transaction writes each page once.
constexpr char kConnectionSettings[] = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA secure_delete = OFF;
  PRAGMA temp_store = MEMORY;
  PRAGMA cache_size = -131072;
  PRAGMA journal_size_limit = 134217728;
  BEGIN IMMEDIATE;)";

constexpr char kSchema[] = R"(
  CREATE TABLE progress (first_hour INTEGER, change_number INTEGER);
  INSERT INTO progress VALUES (1, 0);
  CREATE TABLE runs (position INTEGER PRIMARY KEY, id INTEGER, previous_change_number INTEGER);
  CREATE TABLE cursors (peer TEXT PRIMARY KEY, run_id INTEGER, change_number INTEGER);
  CREATE TABLE periods (change_number INTEGER PRIMARY KEY, hour INTEGER, host_key INTEGER,
      id INTEGER, is_complete INTEGER, body BLOB, UNIQUE (hour, host_key, id));
  CREATE INDEX periods_by_completeness ON periods (is_complete, hour);
  CREATE TABLE summaries (change_number INTEGER PRIMARY KEY, hour INTEGER UNIQUE);
  CREATE TABLE summarized_periods (hour INTEGER, host_key INTEGER, id INTEGER,
      PRIMARY KEY (hour, host_key, id)) WITHOUT ROWID;
  CREATE TABLE gateways (id INTEGER PRIMARY KEY, tenant TEXT, name TEXT, flows INTEGER,
      bytes_out INTEGER, bytes_in INTEGER, packets_out INTEGER, packets_in INTEGER,
      last_hour INTEGER, UNIQUE (tenant, name));
  CREATE TABLE totals (hour INTEGER, gateway_id INTEGER, flows INTEGER, bytes_out INTEGER,
      bytes_in INTEGER, packets_out INTEGER, packets_in INTEGER,
      PRIMARY KEY (hour, gateway_id)) WITHOUT ROWID;
  PRAGMA user_version = 1;)";

proto::UsagePeriod decode_period(std::string_view bytes) {
  proto::UsagePeriod period;
  if (!period.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw DatabaseError("a stored period is malformed", /*is_corruption=*/true);
  }
  return period;
}

bool has_valid_names(const GatewayUsageList& list) {
  return std::all_of(list.begin(), list.end(), [](const proto::GatewayUsage& entry) {
    return is_valid_name(entry.tenant()) && is_valid_name(entry.gateway());
  });
}

}  // namespace

bool is_valid_period(const proto::UsagePeriod& period) {
  const auto has_valid_counts = [](const proto::GatewayUsage& entry) {
    return std::ranges::max(decode_counts(entry.counts())) <= kMaxCount;
  };
  return period.hour() >= 0 && period.hour() <= kMaxHour && has_valid_names(period.gateways()) &&
         std::all_of(period.gateways().begin(), period.gateways().end(), has_valid_counts);
}

std::uint64_t get_host_key(std::string_view host_name) {
  return hash_bytes(host_name);
}

UsageStore::UsageStore(const std::string& path, std::uint64_t run_id)
    : database_(path), run_id_(run_id) {
  database_.execute_script(kConnectionSettings);
  if (const std::int64_t version = database_.select_integer("PRAGMA user_version").value_or(0);
      version == 0) {
    database_.execute_script(kSchema);
  } else if (version != kSchemaVersion) {
    throw DatabaseError(fmt::format("the database has version {}, and this release supports {}",
                                    version, kSchemaVersion),
                        /*is_corruption=*/false);
  }
  first_hour_ = database_.select_integer("SELECT first_hour FROM progress").value_or(1);
  change_number_ = database_.select_integer("SELECT change_number FROM progress").value_or(0);
  inherited_hour_ = database_.select_integer("SELECT max(hour) FROM periods");
  for (Rows rows = database_.select_rows("SELECT * FROM cursors"); rows.advance_row();) {
    proto::UsageCursor& cursor = cursors_[std::string(rows.get_bytes(0))];
    cursor.set_run_id(rows.get_integer(1));
    cursor.set_change_number(rows.get_integer(2));
  }
  database_.execute_statement("INSERT INTO runs VALUES (NULL, ?, ?)", run_id_, change_number_);
  commit_changes();
}

std::int64_t UsageStore::merge_period(const proto::UsagePeriod& period) {
  const std::int64_t hour = period.hour();
  const std::uint64_t host_key = get_host_key(period.host());
  if (hour < first_hour_ ||
      database_.select_integer(
          "SELECT 1 FROM summarized_periods WHERE hour = ? AND host_key = ? AND id = ?", hour,
          host_key, period.id())) {
    return 0;
  }
  std::int64_t stored_change_number = 0;
  std::string stored_body;
  if (Rows rows = database_.select_rows(
          "SELECT change_number, body FROM periods WHERE hour = ? AND host_key = ? AND id = ?",
          hour, host_key, period.id());
      rows.advance_row()) {
    stored_change_number = rows.get_integer(0);
    stored_body = rows.get_bytes(1);
  }
  if (stored_body == period.SerializeAsString()) {
    return stored_change_number;
  }
  proto::UsagePeriod merged = decode_period(stored_body);
  UsageByGateway usage = decode_usage(merged.gateways());
  UsageByGateway increase = decode_usage(period.gateways());
  for (auto& [key, counts] : increase) {
    UsageCounts& merged_counts = usage[key];
    std::ranges::transform(counts, merged_counts, counts.begin(), std::ranges::max);
    counts = subtract_counts(counts, merged_counts);
    add_counts(counts, merged_counts);
  }
  merged.set_host(period.host());
  merged.set_hour(hour);
  merged.set_id(period.id());
  merged.set_is_final(merged.is_final() || period.is_final());
  merged.set_has_gap(merged.has_gap() || period.has_gap());
  *merged.mutable_gateways() = encode_usage(usage);
  const std::string body = merged.SerializeAsString();
  if (body == stored_body) {
    return stored_change_number;
  }
  totals_.add_usage(hour, increase);
  database_.execute_statement("REPLACE INTO periods VALUES (?, ?, ?, ?, ?, ?)", ++change_number_,
                              hour, host_key, period.id(), merged.is_final() && !merged.has_gap(),
                              Blob{body});
  uncommitted_bytes_ += body.size();
  return change_number_;
}

bool UsageStore::has_period(const proto::UsagePeriod& period) {
  return database_
      .select_integer(
          "SELECT 1 FROM periods WHERE hour = ?1 AND host_key = ?2 AND id = ?3 UNION ALL "
          "SELECT 1 FROM summarized_periods WHERE hour = ?1 AND host_key = ?2 AND id = ?3",
          period.hour(), get_host_key(period.host()), period.id())
      .has_value();
}

std::int64_t UsageStore::count_periods(std::int64_t hour, std::string_view host_name) {
  return database_
      .select_integer(
          "SELECT (SELECT count(*) FROM periods WHERE hour = ?1 AND host_key = ?2) + "
          "(SELECT count(*) FROM summarized_periods WHERE hour = ?1 AND host_key = ?2)",
          hour, get_host_key(host_name))
      .value_or(0);
}

void UsageStore::add_placeholders(proto::UsagePeriod placeholder, std::int64_t start_hour) {
  for (; placeholder.hour() >= start_hour; placeholder.set_hour(placeholder.hour() - 1)) {
    if (!has_reported(placeholder.hour(), get_host_key(placeholder.host()))) {
      merge_period(placeholder);
    }
  }
}

proto::UsagePull UsageStore::make_pull(const std::string& peer_name) {
  proto::UsagePull pull;
  *pull.mutable_cursor() = cursors_[peer_name];
  *pull.mutable_durable_cursor() = durable_cursors_[peer_name];
  pull.set_first_hour(first_hour_);
  return pull;
}

proto::UsageChanges UsageStore::read_changes(const proto::UsagePull& pull, std::size_t max_bytes) {
  proto::UsageChanges changes;
  if (pull.first_hour() < first_hour_) {
    changes.set_first_hour(first_hour_);
    *changes.mutable_expired_usage() = encode_usage(totals_.read_hour(HourlyTotals::kExpiredHour));
  }
  std::int64_t change_number = resolve_cursor(pull.cursor());
  Rows rows = database_.select_rows(
      "SELECT change_number, hour, body FROM periods WHERE change_number > ?1 UNION ALL "
      "SELECT change_number, hour, NULL FROM summaries WHERE change_number > ?1 ORDER BY 1",
      change_number);
  std::size_t byte_count = 0;
  while (byte_count < max_bytes && rows.advance_row()) {
    change_number = rows.get_integer(0);
    if (rows.is_null(2)) {
      byte_count += (*changes.add_summaries() = read_summary(rows.get_integer(1))).ByteSizeLong();
    } else {
      byte_count += changes.add_periods()->assign(rows.get_bytes(2)).size();
    }
  }
  changes.set_is_current(byte_count < max_bytes);
  changes.mutable_cursor()->set_run_id(run_id_);
  changes.mutable_cursor()->set_change_number(changes.is_current() ? change_number_
                                                                   : change_number);
  return changes;
}

void UsageStore::apply_changes(const std::string& peer_name, const proto::UsageChanges& changes) {
  if (changes.first_hour() > first_hour_ && changes.first_hour() <= kMaxHour &&
      has_valid_names(changes.expired_usage())) {
    take_hours_before(changes.first_hour());
    totals_.add_usage(HourlyTotals::kExpiredHour, decode_usage(changes.expired_usage()));
  }
  for (const proto::UsageSummary& summary : changes.summaries()) {
    if (summary.hour() >= first_hour_ && summary.hour() <= kMaxHour &&
        summary.host_keys_size() == summary.period_ids_size() &&
        has_valid_names(summary.gateways())) {
      merge_summary(summary);
    }
  }
  proto::UsagePeriod period;
  for (const std::string& body : changes.periods()) {
    if (period.ParseFromString(body) && is_valid_period(period)) {
      merge_period(period);
    }
  }
  const std::string encoded_cursor = changes.cursor().SerializeAsString();
  if (std::exchange(cursors_[peer_name], changes.cursor()).SerializeAsString() != encoded_cursor) {
    uncommitted_bytes_ += 1 + encoded_cursor.size();
  }
}

std::int64_t UsageStore::resolve_cursor(const proto::UsageCursor& cursor) {
  const auto position =
      database_.select_integer("SELECT position FROM runs WHERE id = ?", cursor.run_id());
  if (!position) {
    return 0;
  }
  const auto last_change_number = database_.select_integer(
      "SELECT previous_change_number FROM runs WHERE position = ?", *position + 1);
  return std::min(cursor.change_number(), last_change_number.value_or(change_number_));
}

void UsageStore::summarize_periods(std::int64_t end_hour, std::int64_t max_change_number) {
  const auto hour = database_.select_integer(
      "SELECT min(hour) FROM periods WHERE is_complete = 1 AND hour < ? AND +change_number <= ?",
      end_hour, max_change_number);
  if (!hour) {
    return;
  }
  database_.execute_statement(
      "INSERT INTO summarized_periods SELECT hour, host_key, id FROM periods "
      "WHERE is_complete = 1 AND hour = ? AND change_number <= ?",
      *hour, max_change_number);
  database_.execute_statement(
      "DELETE FROM periods WHERE is_complete = 1 AND hour = ? AND change_number <= ?", *hour,
      max_change_number);
  record_summary_change(*hour);
}

void UsageStore::expire_oldest_hour(std::int64_t end_hour) {
  if (const auto hour = totals_.find_oldest_hour(); hour && *hour < end_hour) {
    totals_.add_usage(HourlyTotals::kExpiredHour, take_hours_before(*hour + 1));
    totals_.delete_gateways_before(first_hour_);
  }
}

void UsageStore::commit_changes() {
  totals_.flush_additions();
  database_.execute_statement("UPDATE progress SET first_hour = ?, change_number = ?", first_hour_,
                              change_number_);
  for (const auto& [peer_name, cursor] : cursors_) {
    database_.execute_statement("REPLACE INTO cursors VALUES (?, ?, ?)", peer_name, cursor.run_id(),
                                cursor.change_number());
  }
  database_.execute_script("COMMIT; BEGIN IMMEDIATE");
  durable_change_number_ = change_number_;
  durable_cursors_ = cursors_;
  uncommitted_bytes_ = 0;
}

UsagePage UsageStore::read_page(const UsageQuery& query) {
  UsagePage page{.oldest_hour = totals_.find_oldest_hour()};
  std::int64_t hour =
      std::max(query.start_hour, std::min(page.oldest_hour.value_or(INT64_MAX), query.end_hour));
  // Each hour and each incomplete period counts as a row, which bounds the time of a page.
  for (std::size_t read_count = 0; hour < query.end_hour && read_count < query.row_limit; ++hour) {
    const UsageByGateway usage = totals_.read_hour(hour, query.tenant);
    read_count += 1 + usage.size();
    const bool has_ended = hour < query.current_hour;
    const std::set<GatewayKey> incomplete_gateways =
        has_ended && !usage.empty() ? list_incomplete_gateways(hour, read_count)
                                    : std::set<GatewayKey>();
    for (const auto& [key, counts] : usage) {
      const bool is_complete = has_ended && !incomplete_gateways.contains(key);
      if (!is_complete || counts != UsageCounts{}) {
        page.rows.push_back({hour, key, counts, is_complete});
      }
    }
  }
  page.end_hour = hour;
  return page;
}

std::unordered_set<std::uint64_t> UsageStore::list_reporting_hosts(std::int64_t hour) {
  std::unordered_set<std::uint64_t> host_keys;
  for (Rows rows =
           database_.select_rows("SELECT host_key FROM periods WHERE hour = ? AND id != 0", hour);
       rows.advance_row();) {
    host_keys.insert(rows.get_integer(0));
  }
  return host_keys;
}

bool UsageStore::has_reported(std::int64_t hour, std::uint64_t host_key) {
  return database_
      .select_integer(
          "SELECT 1 FROM periods WHERE hour = ?1 AND host_key = ?2 AND id != 0 UNION ALL "
          "SELECT 1 FROM summarized_periods WHERE hour = ?1 AND host_key = ?2",
          hour, host_key)
      .has_value();
}

std::set<UsageStore::PeriodKey> UsageStore::list_summarized_periods(std::int64_t hour) {
  std::set<PeriodKey> keys;
  for (Rows rows = database_.select_rows(
           "SELECT host_key, id FROM summarized_periods WHERE hour = ?", hour);
       rows.advance_row();) {
    keys.emplace(rows.get_integer(0), rows.get_integer(1));
  }
  return keys;
}

UsageByGateway UsageStore::sum_periods(std::int64_t hour) {
  UsageByGateway sum;
  for (Rows rows = database_.select_rows("SELECT body FROM periods WHERE hour = ?", hour);
       rows.advance_row();) {
    for (const auto& [key, counts] : decode_usage(decode_period(rows.get_bytes(0)).gateways())) {
      add_counts(counts, sum[key]);
    }
  }
  return sum;
}

proto::UsageSummary UsageStore::read_summary(std::int64_t hour) {
  proto::UsageSummary summary;
  summary.set_hour(hour);
  for (const auto& [host_key, period_id] : list_summarized_periods(hour)) {
    summary.add_host_keys(host_key);
    summary.add_period_ids(period_id);
  }
  UsageByGateway usage = totals_.read_hour(hour);
  for (const auto& [key, counts] : sum_periods(hour)) {
    usage[key] = subtract_counts(usage[key], counts);
  }
  *summary.mutable_gateways() = encode_usage(usage);
  return summary;
}

void UsageStore::merge_summary(const proto::UsageSummary& summary) {
  const std::int64_t hour = summary.hour();
  std::set<PeriodKey> keys;
  for (int index = 0; index < summary.host_keys_size(); ++index) {
    keys.emplace(summary.host_keys(index), summary.period_ids(index));
  }
  if (const std::set<PeriodKey> own_keys = list_summarized_periods(hour);
      keys.size() <= own_keys.size() || !std::ranges::includes(keys, own_keys)) {
    return;
  }
  for (const auto& [host_key, period_id] : keys) {
    database_.execute_statement("REPLACE INTO summarized_periods VALUES (?, ?, ?)", hour, host_key,
                                period_id);
    database_.execute_statement("DELETE FROM periods WHERE hour = ? AND host_key = ? AND id = ?",
                                hour, host_key, period_id);
  }
  totals_.take_hour(hour);
  totals_.add_usage(hour, decode_usage(summary.gateways()));
  totals_.add_usage(hour, sum_periods(hour));
  record_summary_change(hour);
  uncommitted_bytes_ += summary.ByteSizeLong();
}

void UsageStore::record_summary_change(std::int64_t hour) {
  database_.execute_statement("REPLACE INTO summaries VALUES (?, ?)", ++change_number_, hour);
  ++uncommitted_bytes_;
}

UsageByGateway UsageStore::take_hours_before(std::int64_t first_hour) {
  UsageByGateway sum = totals_.take_hour(HourlyTotals::kExpiredHour);
  for (auto hour = totals_.find_oldest_hour(); hour && *hour < first_hour;
       hour = totals_.find_oldest_hour()) {
    for (const auto& [key, counts] : totals_.take_hour(*hour)) {
      add_counts(counts, sum[key]);
    }
  }
  database_.execute_statement("DELETE FROM periods WHERE hour < ?", first_hour);
  database_.execute_statement("DELETE FROM summaries WHERE hour < ?", first_hour);
  database_.execute_statement("DELETE FROM summarized_periods WHERE hour < ?", first_hour);
  first_hour_ = first_hour;
  ++uncommitted_bytes_;
  return sum;
}

std::set<GatewayKey> UsageStore::list_incomplete_gateways(std::int64_t hour,
                                                          std::size_t& read_count) {
  std::set<GatewayKey> keys;
  for (Rows rows = database_.select_rows(
           "SELECT host_key, id, body FROM periods WHERE is_complete = 0 AND hour = ?", hour);
       rows.advance_row(); ++read_count) {
    if (rows.get_integer(1) != 0 || !has_reported(hour, rows.get_integer(0))) {
      const proto::UsagePeriod period = decode_period(rows.get_bytes(2));
      for (const proto::GatewayUsage& entry : period.gateways()) {
        keys.insert({entry.tenant(), entry.gateway()});
      }
    }
  }
  return keys;
}

}  // namespace blocknat::usage
