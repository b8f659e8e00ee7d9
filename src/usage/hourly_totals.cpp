#include "usage/hourly_totals.h"

#include <utility>

namespace blocknat::usage {
namespace {

/// Both read a row that starts with the tenant, the gateway and the counts.
GatewayKey read_key(const Rows& rows) {
  return {std::string(rows.get_bytes(0)), std::string(rows.get_bytes(1))};
}

UsageCounts read_counts(const Rows& rows) {
  UsageCounts counts;
  for (int index = 0; index < std::ssize(counts); ++index) {
    counts[index] = rows.get_integer(2 + index);
  }
  return counts;
}

}  // namespace

void HourlyTotals::add_usage(std::int64_t hour, const UsageByGateway& usage) {
  UsageByGateway& additions = additions_[hour];
  for (const auto& [key, counts] : usage) {
    add_counts(counts, additions[key]);
  }
}

void HourlyTotals::subtract_usage(std::int64_t hour, const UsageByGateway& usage) {
  UsageByGateway& additions = additions_[hour];
  for (const auto& [key, counts] : usage) {
    UsageCounts& addition = additions[key];
    addition = subtract_counts(addition, counts);
  }
}

UsageByGateway HourlyTotals::take_hour(std::int64_t hour) {
  UsageByGateway usage = read_hour(hour);
  subtract_usage(hour, usage);
  flush_additions();
  database_.execute_statement("DELETE FROM totals WHERE hour = ?", hour);
  return usage;
}

void HourlyTotals::delete_gateways_before(std::int64_t hour) {
  flush_additions();
  database_.execute_statement(
      "DELETE FROM totals WHERE hour = ? AND gateway_id IN "
      "(SELECT id FROM gateways WHERE last_hour < ?)",
      kExpiredHour, hour);
  database_.execute_statement("DELETE FROM gateways WHERE last_hour < ?", hour);
}

void HourlyTotals::flush_additions() {
  for (const auto& [hour, usage] : std::exchange(additions_, {})) {
    for (const auto& [key, counts] : usage) {
      const std::optional<std::int64_t> gateway_id = database_.select_integer(
          "INSERT INTO gateways VALUES (NULL, ?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8) "
          "ON CONFLICT DO UPDATE SET flows = flows + ?3, bytes_out = bytes_out + ?4, "
          "bytes_in = bytes_in + ?5, packets_out = packets_out + ?6, packets_in = packets_in + ?7, "
          "last_hour = max(last_hour, ?8) RETURNING id",
          key.tenant, key.gateway, counts[0], counts[1], counts[2], counts[3], counts[4], hour);
      database_.execute_statement(
          "INSERT INTO totals VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7) "
          "ON CONFLICT DO UPDATE SET flows = flows + ?3, bytes_out = bytes_out + ?4, "
          "bytes_in = bytes_in + ?5, packets_out = packets_out + ?6, packets_in = packets_in + ?7",
          hour, gateway_id.value_or(0), counts[0], counts[1], counts[2], counts[3], counts[4]);
    }
  }
}

UsageByGateway HourlyTotals::read_hour(std::int64_t hour, const std::string& tenant) {
  flush_additions();
  // CROSS JOIN fixes the outer table.
  Rows rows =
      tenant.empty()
          ? database_.select_rows(
                "SELECT tenant, name, t.flows, t.bytes_out, t.bytes_in, t.packets_out, "
                "t.packets_in FROM totals t CROSS JOIN gateways ON id = gateway_id WHERE hour = ?",
                hour)
          : database_.select_rows(
                "SELECT tenant, name, t.flows, t.bytes_out, t.bytes_in, t.packets_out, "
                "t.packets_in FROM gateways CROSS JOIN totals t ON id = gateway_id "
                "WHERE hour = ? AND tenant = ?",
                hour, tenant);
  UsageByGateway usage;
  while (rows.advance_row()) {
    usage[read_key(rows)] = read_counts(rows);
  }
  return usage;
}

LifetimeTotals HourlyTotals::read_lifetime_totals() {
  flush_additions();
  LifetimeTotals totals;
  for (Rows rows = database_.select_rows("SELECT tenant, name, flows, bytes_out, bytes_in, "
                                         "packets_out, packets_in, last_hour FROM gateways");
       rows.advance_row();) {
    totals[read_key(rows)] = {.counts = read_counts(rows), .last_hour = rows.get_integer(7)};
  }
  return totals;
}

std::optional<std::int64_t> HourlyTotals::find_oldest_hour() {
  flush_additions();
  return database_.select_integer("SELECT min(hour) FROM totals WHERE hour > ?", kExpiredHour);
}

}  // namespace blocknat::usage
