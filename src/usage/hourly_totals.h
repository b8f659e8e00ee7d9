#pragma once

#include <vector>

#include "protocol/usage_counts.h"
#include "usage/database.h"

namespace blocknat::usage {

struct LifetimeUsage {
  UsageCounts counts{};
  /// The last hour in which the gateway had a VM.
  std::int64_t last_hour = 0;
};
using LifetimeTotals = std::map<GatewayKey, LifetimeUsage>;

/// The sums of each gateway by hour, and over all hours. They are the tables `totals` and
/// `gateways` of a UsageStore.
class HourlyTotals {
 public:
  /// Stands for all hours that have expired.
  static constexpr std::int64_t kExpiredHour = 0;

  explicit HourlyTotals(Database& database) : database_(database) {}

  void add_usage(std::int64_t hour, const UsageByGateway& usage);
  void subtract_usage(std::int64_t hour, const UsageByGateway& usage);
  /// Deletes `hour`, and returns what it had.
  UsageByGateway take_hour(std::int64_t hour);
  /// Forgets the gateways that have had no VM since `hour`.
  void delete_gateways_before(std::int64_t hour);
  /// Writes the additions, which are otherwise combined in memory. Every read calls it.
  void flush_additions();

  /// An empty `tenant` selects all.
  UsageByGateway read_hour(std::int64_t hour, const std::string& tenant = {});
  LifetimeTotals read_lifetime_totals();
  /// Ignores kExpiredHour.
  std::optional<std::int64_t> find_oldest_hour();

 private:
  Database& database_;
  std::map<std::int64_t, UsageByGateway> additions_;
};

}  // namespace blocknat::usage
