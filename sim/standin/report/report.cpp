#include "sim/standin/report/report.h"

#include <fmt/ranges.h>

#include <boost/json.hpp>
#include <cmath>

#include "sim/standin/report/expectations.h"

namespace blocknat::sim {
namespace {

namespace json = boost::json;

ConnectionCounts sum_counts(const Progress& progress) {
  ConnectionCounts total;
  for (const ConnectionCounts& counts : progress.classes) {
    merge_statistics(total, counts);
  }
  return total;
}

/// Returns established connections per CPU second of agents, borders, controllers and the store.
double compute_rate_per_core(const RunResults& results) {
  double cpu_seconds = 0;
  for (const auto& [kind, usage] : results.usage) {
    cpu_seconds += kind == "simulator" ? 0 : usage.cpu_seconds;
  }
  return divide_or_zero(sum_classes(results.traffic.classes).counts.established, cpu_seconds);
}

json::object encode_quantiles(const Histogram& histogram) {
  return {{"p50", histogram.get_quantile(0.5)},
          {"p99", histogram.get_quantile(0.99)},
          {"p999", histogram.get_quantile(0.999)},
          {"max", histogram.maximum}};
}

json::object encode_connections(const ConnectionStatistics& statistics) {
  json::object object = json::value_from(statistics.counts).as_object();
  object["setup_us"] = encode_quantiles(statistics.setup_us);
  object["response_us"] = encode_quantiles(statistics.response_us);
  return object;
}

template <typename Entry, typename Encode>
json::object encode_by_class(const Plan& plan, const std::vector<Entry>& entries, Encode encode) {
  json::object object;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    object[plan.scenario.classes[index].name] = encode(entries[index]);
  }
  return object;
}

json::array encode_faults(const Plan& plan, const RunResults& results) {
  json::array faults;
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    faults.push_back({{"description", fault.definition.description},
                      {"at_ms", to_milliseconds(fault.definition.start)},
                      {"indexes", json::value_from(fault.targets)},
                      {"connections", encode_connections(results.traffic.faults.at(index))}});
  }
  return faults;
}

json::array encode_windows(const Plan& plan, const RunResults& results) {
  json::array windows;
  for (const ConnectionStatistics& statistics : results.traffic.survivor_windows) {
    json::object window = encode_connections(statistics);
    window["at_ms"] = to_milliseconds(plan.scenario.report_window * windows.size());
    windows.push_back(std::move(window));
  }
  return windows;
}

json::object encode_evacuation(const EvacuationStatistics& statistics) {
  return {{"vm_count", statistics.vm_count},
          {"connected_vm_count", statistics.first_reply_ms.get_count()},
          {"first_reply_ms", encode_quantiles(statistics.first_reply_ms)}};
}

json::array encode_timeline(const Plan& plan, const RunResults& results) {
  const auto encode_counts = [](const ConnectionCounts& counts) {
    return json::value_from(counts);
  };
  json::array timeline;
  for (const TimelineSample& sample : results.timeline) {
    timeline.push_back(
        {{"at_ms", to_milliseconds(sample.time)},
         {"live_connections", sample.progress.live_connections},
         {"lease_count", sample.lease_count},
         {"classes", encode_by_class(plan, sample.progress.classes, encode_counts)}});
  }
  return timeline;
}

template <typename Value>
json::object encode_usage(UsageByKind usage, Value ResourceUsage::* member) {
  json::object object;
  for (const char* kind : {"agent", "border", "controller", "store", "simulator"}) {
    object[kind] = usage[kind].*member;
  }
  return object;
}

double sum_steal_seconds(const UsageByKind& usage_by_kind) {
  double seconds = 0;
  for (const auto& [kind, usage] : usage_by_kind) {
    seconds += usage.steal_seconds;
  }
  return seconds;
}

std::string format_cpu_usage(const UsageByKind& usage_by_kind, double duration_seconds) {
  std::string cores;
  std::string waits;
  for (const auto& [kind, usage] : usage_by_kind) {
    cores += fmt::format(" {}={:.2f}", kind, usage.cpu_seconds / duration_seconds);
    waits += fmt::format(" {}={:.0f}%", kind, 100 * usage.max_run_queue_seconds / duration_seconds);
  }
  return fmt::format("cores:{} stolen={:.2f}\nlongest wait of a process for a CPU:{}\n", cores,
                     sum_steal_seconds(usage_by_kind) / duration_seconds, waits);
}

std::string format_connections(std::string_view label, const ConnectionStatistics& statistics) {
  const ConnectionCounts& counts = statistics.counts;
  const Histogram& setup = statistics.setup_us;
  return fmt::format(
      "{}: offered={} established={} refused={} failed={} unanswered={}; setup_us p50={} p99={} "
      "p999={} max={}\n",
      label, counts.offered, counts.established, counts.refused, counts.failed, counts.unanswered,
      setup.get_quantile(0.5), setup.get_quantile(0.99), setup.get_quantile(0.999), setup.maximum);
}

std::string format_survivors(const Plan& plan, const TrafficStatistics& traffic) {
  std::vector<std::string> latencies;
  latencies.reserve(traffic.survivor_windows.size());
  for (const ConnectionStatistics& window : traffic.survivor_windows) {
    latencies.push_back(fmt::format("{:.1f}", window.setup_us.get_quantile(0.99) / 1000.0));
  }
  std::string text = format_connections("survivors", sum_classes(traffic.survivor_windows));
  text += fmt::format("survivors' set-up p99 in ms, every {}: {}\n",
                      format_duration(plan.scenario.report_window), fmt::join(latencies, " "));
  for (std::size_t index = 0; index < traffic.evacuations.size(); ++index) {
    if (const auto& [vm_count, first_replies] = traffic.evacuations[index]; vm_count != 0) {
      text += fmt::format("class {}: {} of {} evacuated VMs connected; ms p50={} max={}\n",
                          plan.scenario.classes[index].name, first_replies.get_count(), vm_count,
                          first_replies.get_quantile(0.5), first_replies.maximum);
    }
  }
  return text + fmt::format("host recovery {} ms; {} of the survivors' {} bytes crossed zones\n",
                            traffic.host_recovery_ms.maximum, traffic.survivor_bytes.cross_zone,
                            traffic.survivor_bytes.total);
}

}  // namespace

json::object make_report(const Plan& plan, const RunResults& results) {
  const std::vector<std::string> failures = list_failures(plan, results);
  const ViolationLog violations = collect_violations(results);
  const TrafficStatistics& traffic = results.traffic;
  const ConnectionStatistics total = sum_classes(traffic.classes);
  return {
      {"name", plan.scenario.name},
      {"passed", failures.empty()},
      {"failures", json::value_from(failures)},
      {"connections_per_second", compute_connection_rate(plan, results)},
      {"connections_per_cpu_second", compute_rate_per_core(results)},
      {"peak_live_connections", results.peak_live_connections},
      {"packets_per_connection",
       divide_or_zero(traffic.events.vm_packets, total.counts.established)},
      {"lease_count", results.tables.lease_count},
      {"peak_lease_count", results.tables.peak_lease_count},
      {"leased_port_utilization", results.tables.leased_port_utilization},
      {"packet_path", results.packet_path},
      {"nat", results.nat},
      {"hosts_per_process", results.hosts_per_process},
      {"machine_count", results.machine_count},
      {"violations", json::value_from(violations.counts)},
      {"violation_examples", json::value_from(violations.examples)},
      {"max_reply_gap_ms", traffic.reply_gap_ms.maximum},
      {"convergence_ms", to_milliseconds(results.tables.max_convergence)},
      {"host_recovery_ms", traffic.host_recovery_ms.maximum},
      {"migration_ms", to_milliseconds(results.max_migration)},
      {"classes", encode_by_class(plan, traffic.classes, encode_connections)},
      {"total", encode_connections(total)},
      {"warmup", encode_connections(sum_classes(traffic.warmup_classes))},
      {"faults", encode_faults(plan, results)},
      {"survivors", encode_connections(sum_classes(traffic.survivor_windows))},
      {"survivor_windows", encode_windows(plan, results)},
      {"evacuations", encode_by_class(plan, traffic.evacuations, encode_evacuation)},
      {"outbound_bytes",
       {{"survivors", json::value_from(traffic.survivor_bytes)},
        {"others", json::value_from(traffic.other_bytes)}}},
      {"refusal_reasons", json::value_from(results.tables.refusal_counts)},
      {"cpu_seconds", encode_usage(results.usage, &ResourceUsage::cpu_seconds)},
      {"receive_cpu_seconds", encode_usage(results.usage, &ResourceUsage::receive_seconds)},
      {"guest_port_cpu_seconds", encode_usage(results.usage, &ResourceUsage::guest_port_seconds)},
      {"run_queue_seconds", encode_usage(results.usage, &ResourceUsage::run_queue_seconds)},
      {"max_run_queue_seconds", encode_usage(results.usage, &ResourceUsage::max_run_queue_seconds)},
      {"steal_seconds", sum_steal_seconds(results.usage)},
      {"max_rss_bytes", encode_usage(results.usage, &ResourceUsage::max_rss_bytes)},
      {"start_delay_us", encode_quantiles(traffic.start_delay_us)},
      {"outbound_delay_ms", encode_quantiles(traffic.outbound_delay_ms)},
      {"events", json::value_from(traffic.events)},
      {"border_packets", json::value_from(traffic.borders)},
      {"direct_packets", traffic.direct.outbound},
      {"timeline", encode_timeline(plan, results)}};
}

std::string format_summary(const Plan& plan, const RunResults& results) {
  std::string text;
  for (std::size_t index = 0; index < plan.scenario.classes.size(); ++index) {
    text += format_connections("class " + plan.scenario.classes[index].name,
                               results.traffic.classes[index]);
  }
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    text += format_connections("during " + plan.faults[index].definition.description,
                               results.traffic.faults[index]);
  }
  if (plan.scenario.zone_count > 1) {
    text += format_survivors(plan, results.traffic);
  }
  for (const auto& [reason, count] : results.tables.refusal_counts) {
    text += fmt::format("the running agents have refused {} first packets as {}\n", count, reason);
  }
  text += fmt::format(
      "{:.0f} connections/s ({:.0f} per NAT core), {} live, {} leases, reply gap {} ms, "
      "convergence {} ms\n",
      compute_connection_rate(plan, results), compute_rate_per_core(results),
      results.peak_live_connections, results.tables.lease_count,
      results.traffic.reply_gap_ms.maximum, to_milliseconds(results.tables.max_convergence));
  text += format_cpu_usage(results.usage, to_seconds(plan.scenario.duration));
  if (const std::uint64_t count = results.traffic.events.expired_packets; count != 0) {
    text += fmt::format("{} packets reached a server too late to be checked for reuse\n", count);
  }
  for (const std::string& example : collect_violations(results).examples) {
    text += fmt::format("example: {}\n", example);
  }
  const std::vector<std::string> failures = list_failures(plan, results);
  for (const std::string& failure : failures) {
    text += fmt::format("FAILED: {}\n", failure);
  }
  return failures.empty() ? text + "PASSED: every promise and expectation holds\n" : text;
}

std::string format_progress(const TimelineSample& previous, const TimelineSample& current) {
  const ConnectionCounts counts = sum_counts(current.progress);
  std::vector<std::string> violations;
  visit_members<ViolationCounts>([&](auto member) {
    if (const std::uint64_t count = current.progress.violations.*member.pointer; count != 0) {
      violations.push_back(fmt::format("{}:{}", member.name, count));
    }
  });
  return fmt::format(
      "{:6.1f}s {:8.0f} connections/s  live={} leases={} refused={} failed={} violations={}",
      to_seconds(current.time),
      divide_or_zero(counts.established - sum_counts(previous.progress).established,
                     to_seconds(current.time - previous.time)),
      current.progress.live_connections, current.lease_count, counts.refused, counts.failed,
      violations.empty() ? "0" : fmt::to_string(fmt::join(violations, ",")));
}

}  // namespace blocknat::sim
