#include "usage/usage_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/entropy.h"
#include "io/file.h"

namespace blocknat::usage {
namespace {

constexpr char kDatabaseName[] = "usage.sqlite";
constexpr std::size_t kMaxChangesBytes = 1 << 20;
/// The disk is shared with the store, so changes above this rate are committed at the longest
/// interval, in which a period is written once however often it has changed.
constexpr std::size_t kMaxCommitBytesPerSecond = 128 << 10;
constexpr Duration kMinCommitInterval = 500ms;
constexpr Duration kMaxCommitInterval = 30s;
constexpr Duration kCompactionInterval = 1min;
constexpr Duration kMaxPullAge = 10s;
constexpr Duration kMinReopenDelay = 10s;
constexpr Duration kMaxReopenDelay = 10min;
/// A period that a peer lacks is summarized after this many hours, if a majority has it.
constexpr std::int64_t kMaxUnsummarizedHours = 24;
/// The start of 2026, before which no release recorded usage.
constexpr std::int64_t kMinPlausibleHour = 490'896;
constexpr Duration kDropLogInterval = 1min;

}  // namespace

UsageReplica::UsageReplica(std::filesystem::path directory,
                           const std::vector<std::string>& peer_names, MonotonicTime current_time)
    : directory_(std::move(directory)) {
  for (const std::string& name : peer_names) {
    peers_[name];
  }
  open_database(current_time);
}

std::optional<std::string> UsageReplica::handle_request(const PeerIdentity& sender,
                                                        const std::string& request,
                                                        MonotonicTime current_time) {
  std::optional<std::string> response;
  const auto answer_request = [&] {
    const auto peer = peers_.find(sender.name);
    if (proto::UsageReport report; sender.role == Role::Agent && report.ParseFromString(request)) {
      response = merge_report(sender.name, report, current_time).SerializeAsString();
    } else if (proto::UsagePull pull; sender.role == Role::Controller && peer != peers_.end() &&
                                      pull.ParseFromString(request)) {
      peer->second.durable_change_number = store_->resolve_cursor(pull.durable_cursor());
      proto::UsageChanges changes = store_->read_changes(pull, kMaxChangesBytes);
      // The store in memory lacks what this controller has confirmed before.
      changes.set_is_partial(!is_durable_);
      response = changes.SerializeAsString();
    }
  };
  run_guarded(answer_request, current_time);
  return response;
}

std::string UsageReplica::make_pull(const std::string& peer_name) {
  return is_durable_ ? store_->make_pull(peer_name).SerializeAsString() : std::string();
}

bool UsageReplica::handle_changes(const std::string& peer_name, const std::string& encoded_changes,
                                  MonotonicTime current_time) {
  proto::UsageChanges changes;
  if (!changes.ParseFromString(encoded_changes) ||
      !access_store([&](UsageStore& store) { store.apply_changes(peer_name, changes); },
                    current_time)) {
    return false;
  }
  if (changes.is_current() && !changes.is_partial()) {
    peers_.at(peer_name).current_time = current_time;
  }
  return !changes.is_current();
}

void UsageReplica::set_wall_time(WallTime wall_time, MonotonicTime current_time) {
  max_clock_offset_ = wall_time.get_latest_unix_ms() * 1ms - current_time.time_since_epoch();
  clock_offset_.reset();
  if (wall_time.is_compared && wall_time.uncertainty_ms == 0) {
    clock_offset_ = max_clock_offset_;
  }
}

void UsageReplica::handle_timeout(MonotonicTime current_time) {
  if (!is_durable_ && current_time >= reopen_time_) {
    open_database(current_time);
  }
  if (clock_offset_ && current_time >= compaction_time_ && is_current(current_time)) {
    compaction_time_ = current_time + kCompactionInterval;
    const std::int64_t hour = (current_time.time_since_epoch() + *clock_offset_) / 1h;
    run_guarded([&] { compact_store(hour); }, current_time);
  }
  const std::size_t byte_count = store_->get_uncommitted_bytes();
  const Duration interval = std::clamp<Duration>(1s * (byte_count / kMaxCommitBytesPerSecond),
                                                 kMinCommitInterval, kMaxCommitInterval);
  if ((byte_count != 0 && current_time >= commit_time_ + interval) ||
      (!lifetime_totals_ && is_current(current_time))) {
    commit_changes(current_time);
  }
}

void UsageReplica::commit_changes(MonotonicTime current_time) {
  commit_time_ = current_time;
  const auto commit_store = [&](UsageStore& store) {
    store.commit_changes();
    if (lifetime_totals_ || is_current(current_time)) {
      lifetime_totals_ = std::make_shared<const LifetimeTotals>(store.read_lifetime_totals());
    }
  };
  access_store(commit_store, current_time);
}

bool UsageReplica::access_store(const std::function<void(UsageStore&)>& use_store,
                                MonotonicTime current_time) {
  return is_durable_ && run_guarded([&] { use_store(*store_); }, current_time);
}

bool UsageReplica::is_current(MonotonicTime current_time) const {
  const std::size_t peer_count = std::ranges::count_if(peers_, [&](const auto& entry) {
    return entry.second.current_time >= current_time - kMaxPullAge;
  });
  return is_durable_ && 1 + peer_count >= get_majority_count();
}

void UsageReplica::open_database(MonotonicTime current_time) {
  try {
    if (const Status status = ensure_directory(directory_); !status) {
      throw DatabaseError(status.error().message, /*is_corruption=*/false);
    }
    store_ = std::make_unique<UsageStore>(directory_ / kDatabaseName, generate_nonce());
    is_durable_ = true;
    for (auto& [name, peer] : peers_) {
      peer = {};
    }
  } catch (const DatabaseError& error) {
    handle_failure(error, current_time);
  }
}

void UsageReplica::handle_failure(const DatabaseError& error, MonotonicTime current_time) {
  spdlog::error("cannot use the usage records in {}: {}", directory_.native(), error.what());
  ++failure_count_;
  store_ = std::make_unique<UsageStore>(":memory:", generate_nonce());
  is_durable_ = false;
  lifetime_totals_.reset();
  for (auto& [name, peer] : peers_) {
    peer = {};
  }
  reopen_delay_ = std::clamp(2 * reopen_delay_, kMinReopenDelay, kMaxReopenDelay);
  reopen_time_ = current_time + reopen_delay_;
  if (error.is_corruption()) {
    const std::string path = fmt::format("{}.damaged-{:x}", directory_.native(), generate_nonce());
    if (::rename(directory_.c_str(), path.c_str()) == 0) {
      spdlog::error("moved the usage records to {}; the peers supply a new copy", path);
    }
  }
}

bool UsageReplica::run_guarded(const std::function<void()>& action, MonotonicTime current_time) {
  try {
    action();
    return true;
  } catch (const DatabaseError& error) {
    handle_failure(error, current_time);
    return false;
  }
}

proto::UsageReceipt UsageReplica::merge_report(const std::string& host_name,
                                               const proto::UsageReport& report,
                                               MonotonicTime current_time) {
  proto::UsageReceipt receipt;
  receipt.set_report_time_unix_ms(report.time_unix_ms());
  if (clock_offset_) {
    receipt.set_time_unix_ms(to_milliseconds(current_time.time_since_epoch() + *clock_offset_));
  }
  const std::int64_t replicated_change_number = get_replicated_change_number(get_majority_count());
  for (const proto::UsagePeriod& period : report.periods()) {
    if (period.host() != host_name || period.id() == 0 || !is_valid_period(period)) {
      drop_period(host_name, period, "its host, ID, names or counts are invalid", receipt,
                  current_time);
      continue;
    }
    const bool is_new = !store_->has_period(period);
    if (is_new && is_misdated(period, current_time)) {
      // While the clocks disagree, this controller's may be the wrong one. The agent repeats it.
      if (clock_offset_) {
        receipt.add_misdated_period_ids(period.id());
      }
    } else if (store_->has_hour_expired(period.hour())) {
      drop_period(host_name, period, "its hour has expired", receipt, current_time);
    } else if (is_new &&
               store_->count_periods(period.hour(), host_name) >= kMaxPeriodsPerHostAndHour) {
      drop_period(host_name, period, "the host has too many periods in that hour", receipt,
                  current_time);
    } else if (store_->merge_period(period) <= replicated_change_number && period.is_final()) {
      receipt.add_replicated_period_ids(period.id());
    }
  }
  return receipt;
}

bool UsageReplica::is_misdated(const proto::UsagePeriod& period, MonotonicTime current_time) const {
  const std::int64_t hour = (current_time.time_since_epoch() + max_clock_offset_) / 1h;
  // A final period may be that old because its host was off, and may have been counted already.
  return period.hour() > hour + 1 || period.hour() < kMinPlausibleHour ||
         (clock_offset_ && !period.is_final() && period.hour() < hour - kUsageRetentionHours);
}

void UsageReplica::drop_period(const std::string& host_name, const proto::UsagePeriod& period,
                               std::string_view reason, proto::UsageReceipt& receipt,
                               MonotonicTime current_time) {
  if (!period.is_final()) {
    return;
  }
  receipt.add_replicated_period_ids(period.id());
  ++dropped_period_count_;
  if (current_time >= next_drop_log_time_) {
    next_drop_log_time_ = current_time + kDropLogInterval;
    spdlog::warn("dropped a usage period of host={} hour={}: {}; dropped_period_count={}",
                 host_name, period.hour(), reason, dropped_period_count_);
  }
}

std::int64_t UsageReplica::get_replicated_change_number(std::size_t replica_count) const {
  std::vector<std::int64_t> numbers{is_durable_ ? store_->get_durable_change_number() : 0};
  for (const auto& [name, peer] : peers_) {
    numbers.push_back(peer.durable_change_number);
  }
  std::ranges::sort(numbers, std::greater());
  return numbers[replica_count - 1];
}

void UsageReplica::compact_store(std::int64_t current_hour) {
  store_->summarize_periods(current_hour - 1, get_replicated_change_number(peers_.size() + 1));
  store_->summarize_periods(current_hour - kMaxUnsummarizedHours,
                            get_replicated_change_number(get_majority_count()));
  store_->expire_oldest_hour(current_hour - kUsageRetentionHours);
}

}  // namespace blocknat::usage
