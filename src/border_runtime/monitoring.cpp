#include "border_runtime/monitoring.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "border_runtime/border_clock.h"
#include "fastpath/monitoring.h"
#include "io/daemon/lease_listing.h"

namespace blocknat::border {
namespace {

using Workers = std::span<const std::unique_ptr<Worker>>;

std::string_view get_routing_name(const BorderCore& core) {
  return link::kHelloStateNames[static_cast<std::size_t>(core.get_routing_state())];
}

/// Sums the counter that `selector` selects in each worker's ForwarderCounters.
template <typename Selector>
double sum_counters(Workers workers, Selector selector) {
  std::uint64_t total = 0;
  for (const auto& worker : workers) {
    total += std::invoke(selector, worker->get_counters()).get_value();
  }
  return static_cast<double>(total);
}

/// Returns the drops that no worker counts, indexed by DropReason.
auto read_kernel_drops(const MonitoringSources& sources) {
  std::array<std::uint64_t, kDropReasonNames.size()> drops{};
  drops[static_cast<std::size_t>(DropReason::QueueOverflow)] =
      read_tun_overflow_count(sources.tun_name);
  if (const fastpath::BorderFastPath* fast_path = sources.fast_path) {
    drops[static_cast<std::size_t>(DropReason::FastPathError)] = fast_path->get_drop_count();
    drops[static_cast<std::size_t>(DropReason::NoLease)] = fast_path->get_no_lease_count();
  }
  return drops;
}

void collect_packet_metrics(const MonitoringSources& sources, MetricsWriter& metrics) {
  const Workers workers = sources.workers;
  const auto add_direction = [&](const std::string& direction, auto packets, auto bytes) {
    metrics.add_counter("blocknat_border_packets_total", "Packets forwarded.",
                        sum_counters(workers, packets), {{"direction", direction}});
    metrics.add_counter("blocknat_border_bytes_total", "Bytes of IPv4 packets forwarded.",
                        sum_counters(workers, bytes), {{"direction", direction}});
  };
  add_direction("outbound", &ForwarderCounters::outbound_packets,
                &ForwarderCounters::outbound_bytes);
  add_direction("inbound", &ForwarderCounters::inbound_packets, &ForwarderCounters::inbound_bytes);
  metrics.add_counter("blocknat_border_hairpin_packets_total",
                      "Outbound packets addressed to a gateway's public address.",
                      sum_counters(workers, &ForwarderCounters::hairpin_packets));
  metrics.add_counter("blocknat_border_relayed_fragments_total",
                      "Inbound fragments sent to another border for reassembly.",
                      sum_counters(workers, &ForwarderCounters::relayed_fragments));
  metrics.add_counter("blocknat_border_relayed_packets_total",
                      "Inbound packets passed to a host for a border that cannot reach it.",
                      sum_counters(workers, &ForwarderCounters::relayed_packets));
  for (const auto& [direction, counter] :
       {std::pair{"sent", &ForwarderCounters::sent_address_probes},
        {"returned", &ForwarderCounters::returned_address_probes}}) {
    metrics.add_counter("blocknat_border_address_probes_total",
                        "Probes of public addresses, sent to the router and returned by it.",
                        sum_counters(workers, counter), {{"direction", direction}});
  }
  const auto kernel_drops = read_kernel_drops(sources);
  for (std::size_t index = 0; index < kDropReasonNames.size(); ++index) {
    const auto select_drops = [index](const ForwarderCounters& counters) -> const auto& {
      return counters.drops[index];
    };
    metrics.add_counter(
        "blocknat_border_drops_total", "Packets dropped.",
        sum_counters(workers, select_drops) + static_cast<double>(kernel_drops[index]),
        {{"reason", std::string(kDropReasonNames[index])}});
  }
}

void collect_path_metrics(const PathReport& report, MetricsWriter& metrics) {
  for (const auto& [side, is_lossy] :
       {std::pair{"underlay", report.is_underlay_lossy}, {"uplink", report.is_uplink_lossy}}) {
    metrics.add_gauge("blocknat_border_packet_loss",
                      "1 while this side of the border loses packets.", is_lossy ? 1 : 0,
                      {{"side", side}});
  }
  metrics.add_counter("blocknat_border_peer_timeouts_total",
                      "Times that another border stopped answering this one's probes.",
                      static_cast<double>(report.peer_timeout_count));
}

void collect_core_metrics(const BorderCore& core, MetricsWriter& metrics) {
  const MonotonicTime current_time = get_border_time();
  for (int index = 0; index <= static_cast<int>(BorderCondition::Healthy); ++index) {
    const auto condition = static_cast<BorderCondition>(index);
    metrics.add_gauge("blocknat_border_condition", "1 for the border's current condition.",
                      condition == core.get_condition() ? 1 : 0,
                      {{"condition", std::string(to_string(condition))}});
  }
  metrics.add_gauge("blocknat_border_applied_sequence", "Log sequence of the installed table.",
                    static_cast<double>(core.get_state().get_revision().sequence));
  metrics.add_gauge("blocknat_border_durable_sequence", "Log sequence of the fsynced state.",
                    static_cast<double>(core.get_durable_revision().sequence));
  metrics.add_gauge("blocknat_border_leases", "Leases in the installed table.",
                    static_cast<double>(core.get_installed_table().get_lease_count()));
  metrics.add_gauge("blocknat_border_controller_reachable",
                    "1 if an up-to-date controller is heard.",
                    core.has_controller(current_time) ? 1 : 0);
  metrics.add_gauge("blocknat_border_flow_rate_limit",
                    "The new flows per second of each VM during an overload, and otherwise 0.",
                    core.get_flow_rate_limit());
  metrics.add_gauge("blocknat_border_live_peers", "Other borders that are heard.",
                    static_cast<double>(core.count_live_peers(current_time)));
  const proto::WitnessMarker& marker = core.get_state().get_witness_marker();
  metrics.add_gauge("blocknat_border_witnesses",
                    "Hosts that attest the fences, or 0 while that set is changing.",
                    marker.settled() ? marker.witnesses_size() : 0);
  metrics.add_gauge("blocknat_border_permit_seconds",
                    "Time for which the border may forward without hearing a quorum again.",
                    to_seconds(std::clamp(core.get_permit_deadline(), current_time,
                                          current_time + kPermitDuration) -
                               current_time));
  metrics.add_gauge("blocknat_border_relayed_hosts",
                    "Hosts that this border reaches only through another border.",
                    static_cast<double>(core.count_relayed_hosts()));
  metrics.add_counter("blocknat_border_repaired_blocks_total",
                      "Installed blocks that an audit found to differ from the lease map.",
                      static_cast<double>(core.get_repaired_slot_count()));
}

Status check_announcement(const MonitoringSources& sources) {
  if (sources.bird_monitor == nullptr || sources.bfd_responder == nullptr) {
    return {};
  }
  // BIRD's last answer may describe the previous process, but the session cannot.
  if (!sources.bfd_responder->is_forwarding_session_up()) {
    return make_error("not announced: the BFD session with BIRD on {} is down", sources.tun_name);
  }
  const std::optional<proto::RoutingStatus>& routing = sources.bird_monitor->get_status();
  if (!routing || (routing->error().empty() && routing->announced_prefixes().empty())) {
    return make_error("not announced: BIRD exports no prefix to an established BGP session");
  }
  return {};
}

Status check_ready(const MonitoringSources& sources) {
  const BorderCore& core = sources.core;
  if (!core.is_forwarding()) {
    return make_error("not forwarding: condition={} revision={}", to_string(core.get_condition()),
                      to_string(core.get_state().get_revision()));
  }
  return check_announcement(sources);
}

std::string format_status(const MonitoringSources& sources) {
  const BorderCore& core = sources.core;
  const Revision& revision = core.get_state().get_revision();
  return boost::json::serialize(boost::json::object{
      {"ready", check_ready(sources).has_value()},
      {"condition", to_string(core.get_condition())},
      {"routing", get_routing_name(core)},
      {"catch_up_source", to_string(core.get_catch_up_source())},
      {"epoch", revision.epoch},
      {"sequence", revision.sequence},
      {"durable_sequence", core.get_durable_revision().sequence},
      {"digest", fmt::format("{:016x}", core.get_installed_table().get_digest())},
      {"lease_count", core.get_installed_table().get_lease_count()},
  });
}

std::string format_leases(const BorderCore& core) {
  std::string text;
  for (const InstalledLease& lease : core.get_installed_table().list_leases()) {
    append_lease_line(text, lease.lease_id, to_string(lease.key.address), lease.key.first_port,
                      lease.port_count, lease.host_id);
  }
  return text;
}

void collect_fast_path_metrics(const fastpath::BorderFastPath* fast_path, MetricsWriter& metrics) {
  fastpath::write_metrics(fast_path != nullptr ? &fast_path->get_object() : nullptr, metrics,
                          fast_path != nullptr ? fast_path->count_failures() : 0);
  if (fast_path != nullptr) {
    metrics.add_counter(
        "blocknat_fast_path_repairs_total",
        "Entries of the kernel's table that an audit found to differ from the lease map.",
        static_cast<double>(fast_path->get_leases().get_repair_count()));
    metrics.add_gauge("blocknat_fast_path_excluded_addresses",
                      "Public addresses left to user space because --fast-path-blocks is too low.",
                      fast_path->get_leases().count_excluded_addresses());
    metrics.add_gauge("blocknat_fast_path_xdp_interfaces",
                      "Interfaces on which the border's XDP program runs.",
                      fast_path->count_xdp_interfaces());
  }
}

}  // namespace

MonitoringHandlers make_monitoring_handlers(const MonitoringSources& sources) {
  const BorderCore& core = sources.core;
  MonitoringHandlers handlers;
  handlers.collect_metrics = [sources](MetricsWriter& metrics) {
    collect_core_metrics(sources.core, metrics);
    collect_packet_metrics(sources, metrics);
    collect_path_metrics(sources.path_report, metrics);
    collect_fast_path_metrics(sources.fast_path, metrics);
  };
  handlers.check_ready = [sources] { return check_ready(sources); };
  handlers.get_status = [sources] { return format_status(sources); };
  handlers.list_leases = [&core] { return format_leases(core); };
  return handlers;
}

}  // namespace blocknat::border
