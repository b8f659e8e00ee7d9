#include "sim/standin/report/expectations.h"

namespace blocknat::sim {
namespace {

using Failures = std::vector<std::string>;

void check_connections(std::string_view label, const ClassExpectations& expected,
                       const ConnectionStatistics& statistics, Failures& failures) {
  const ConnectionCounts& counts = statistics.counts;
  const auto add_failure = [&](std::string_view key, const auto& limit, const auto& value) {
    failures.push_back(fmt::format("{}: measured {}, but {} is {}", label, value, key, limit));
  };
  const auto check_latency = [&](std::string_view key, std::optional<Duration> limit,
                                 double quantile) {
    const Duration latency = statistics.setup_us.get_quantile(quantile) * 1us;
    if (limit && latency > *limit) {
      add_failure(key, format_duration(*limit), format_duration(latency));
    }
  };
  const double refused = divide_or_zero(counts.refused, counts.offered);
  const double failed = divide_or_zero(counts.failed, counts.offered);
  if (refused > expected.max_refused_fraction.value_or(1)) {
    add_failure("max_refused_fraction", *expected.max_refused_fraction, refused);
  }
  if (refused < expected.min_refused_fraction.value_or(0)) {
    add_failure("min_refused_fraction", *expected.min_refused_fraction, refused);
  }
  if (failed > expected.max_failed_fraction.value_or(1)) {
    add_failure("max_failed_fraction", *expected.max_failed_fraction, failed);
  }
  const double broken = divide_or_zero(counts.broken, counts.established);
  if (broken > expected.max_broken_fraction.value_or(1)) {
    add_failure("max_broken_fraction", *expected.max_broken_fraction, broken);
  }
  check_latency("max_setup_p99", expected.max_setup_p99, 0.99);
  check_latency("max_setup_p999", expected.max_setup_p999, 0.999);
  const std::uint64_t outcome_count =
      counts.established + counts.refused + counts.failed + counts.unanswered;
  if (outcome_count != counts.offered) {
    add_failure("offered", counts.offered, fmt::format("{} outcomes", outcome_count));
  }
}

void check_evacuation(const TrafficClass& traffic_class, const EvacuationStatistics& statistics,
                      Failures& failures) {
  const Duration limit = *traffic_class.expectations.max_evacuation;
  const Histogram& first_replies = statistics.first_reply_ms;
  if (statistics.vm_count == 0 || first_replies.get_count() < statistics.vm_count ||
      first_replies.maximum * 1ms > limit) {
    failures.push_back(fmt::format(
        "class {}: {} of {} evacuated VMs connected, the last after {}ms, but max_evacuation is {}",
        traffic_class.name, first_replies.get_count(), statistics.vm_count, first_replies.maximum,
        format_duration(limit)));
  }
}

void check_cluster(const Plan& plan, const RunResults& results, Failures& failures) {
  const ClusterExpectations& expected = plan.scenario.expectations;
  const auto check_maximum = [&](std::string_view key, Duration limit, Duration value) {
    if (value > limit) {
      failures.push_back(fmt::format("measured {}ms, but {} is {}", to_milliseconds(value), key,
                                     format_duration(limit)));
    }
  };
  const auto check_minimum = [&](std::string_view key, double limit, double value) {
    if (value < limit) {
      failures.push_back(fmt::format("measured {:.1f}, but {} is {}", value, key, limit));
    }
  };
  check_maximum("max_reply_gap", expected.max_reply_gap,
                results.traffic.reply_gap_ms.maximum * 1ms);
  check_maximum("max_convergence", expected.max_convergence, results.tables.max_convergence);
  check_maximum("max_migration", expected.max_migration, results.max_migration);
  check_maximum("max_host_recovery", expected.max_host_recovery.value_or(Duration::max()),
                results.traffic.host_recovery_ms.maximum * 1ms);
  const ZoneBytes& bytes = results.traffic.survivor_bytes;
  const double cross_zone_fraction = divide_or_zero(bytes.cross_zone, bytes.total);
  if (cross_zone_fraction > expected.max_cross_zone_fraction.value_or(1)) {
    failures.push_back(fmt::format("measured {}, but max_cross_zone_fraction is {}",
                                   cross_zone_fraction, *expected.max_cross_zone_fraction));
  }
  check_minimum("min_connections_per_second", expected.min_connections_per_second,
                compute_connection_rate(plan, results));
  check_minimum("min_live_connections", expected.min_live_connections,
                results.peak_live_connections);
  check_minimum("min_lease_count", expected.min_lease_count, results.tables.lease_count);
}

}  // namespace

Failures list_failures(const Plan& plan, const RunResults& results) {
  Failures failures = results.failures;
  merge_statistics(failures, results.tables.failures);
  const ViolationCounts violations = collect_violations(results).counts;
  visit_members<ViolationCounts>([&](auto member) {
    if (violations.*member.pointer != 0) {
      failures.push_back(
          fmt::format("violations.{} is {}", member.name, violations.*member.pointer));
    }
  });
  const EventCounts& events = results.traffic.events;
  if (events.probe_replies == 0) {
    failures.emplace_back("no probe flow got a reply, so reply gaps were not measured");
  }
  if (events.table_overflows != 0) {
    failures.push_back(
        fmt::format("the simulator's tables overflowed {} times", events.table_overflows));
  }
  for (std::size_t index = 0; index < plan.scenario.classes.size(); ++index) {
    const TrafficClass& traffic_class = plan.scenario.classes[index];
    check_connections("class " + traffic_class.name, traffic_class.expectations,
                      results.traffic.classes.at(index), failures);
    if (traffic_class.expectations.max_evacuation) {
      check_evacuation(traffic_class, results.traffic.evacuations.at(index), failures);
    }
  }
  check_connections("survivors", plan.scenario.survivor_expectations,
                    sum_classes(results.traffic.survivor_windows), failures);
  check_cluster(plan, results, failures);
  return failures;
}

}  // namespace blocknat::sim
