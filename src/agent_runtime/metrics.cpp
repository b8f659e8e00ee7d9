#include "agent_runtime/metrics.h"

#include "fastpath/monitoring.h"

namespace blocknat::agent {
namespace {

using nat::TranslatorCounters;

template <typename GetValue>
std::uint64_t sum_hosts(const AgentCore& core, GetValue get_value) {
  std::uint64_t total = 0;
  for (const auto& host : core.get_hosts()) {
    total += std::invoke(get_value, std::as_const(*host));
  }
  return total;
}

template <typename GetValue>
std::uint64_t sum_translators(const AgentCore& core, GetValue get_value) {
  return sum_hosts(core, [&](const HostAgent& host) {
    return std::invoke(get_value, host.get_translator().get_counters());
  });
}

std::uint64_t sum_host_counters(const AgentCore& core, std::uint64_t HostCounters::* counter) {
  return sum_hosts(core, [&](const HostAgent& host) { return host.get_counters().*counter; });
}

std::size_t count_unattached_vms(const HostAgent& host) {
  return std::ranges::count_if(host.get_vms().get_attachments(), [&](const auto& entry) {
    return !entry.second.error.empty() ||
           !host.get_services().environment.get_device_error(entry.first).empty();
  });
}

template <typename Reason, typename Visit>
void visit_reasons(Visit visit) {
  for (std::size_t index = 0; index < static_cast<std::size_t>(Reason::Count); ++index) {
    visit(static_cast<Reason>(index));
  }
}

void collect_migration_metrics(const AgentCore& core, MetricsWriter& metrics) {
  using Counters = migration::MigrationCounters;
  const auto sum = [&](std::uint64_t Counters::* counter) {
    return sum_hosts(
        core, [&](const HostAgent& host) { return host.get_migrator().get_counters().*counter; });
  };
  for (const auto& [result, counter] : {std::pair("completed", &Counters::completed_moves),
                                        std::pair("failed", &Counters::failed_moves)}) {
    metrics.add_counter("blocknat_agent_migrations_total", "Moves of a VM's flows to this host.",
                        sum(counter), {{"result", result}});
  }
  for (const auto& [event, counter] : {std::pair("sent", &Counters::sent_records),
                                       std::pair("received", &Counters::received_records),
                                       std::pair("lost", &Counters::lost_records)}) {
    metrics.add_counter("blocknat_agent_migration_records_total", "Flow records of moves.",
                        sum(counter), {{"event", event}});
  }
  for (const auto& [event, counter] : {std::pair("relayed", &Counters::relayed_packets),
                                       std::pair("dropped", &Counters::dropped_packets)}) {
    metrics.add_counter("blocknat_agent_migration_packets_total",
                        "Packets that were relayed for a move, or waited too long for one.",
                        sum(counter), {{"event", event}});
  }
  metrics.add_counter("blocknat_agent_migration_rejected_messages_total",
                      "Messages of other agents about no move that this host has with them.",
                      sum(&Counters::rejected_messages));
}

void collect_traffic_metrics(const MonitoredComponents& components, MetricsWriter& metrics) {
  const AgentCore& core = components.core;
  const auto add_direction = [&](const char* direction, auto packets, auto bytes) {
    metrics.add_counter("blocknat_agent_packets_total", "Packets translated.",
                        sum_translators(core, packets), {{"direction", direction}});
    metrics.add_counter("blocknat_agent_bytes_total", "Bytes of IPv4 packets translated.",
                        sum_translators(core, bytes), {{"direction", direction}});
  };
  add_direction("outbound", &TranslatorCounters::outbound_packets,
                &TranslatorCounters::outbound_bytes);
  add_direction("inbound", &TranslatorCounters::inbound_packets,
                &TranslatorCounters::inbound_bytes);
  metrics.add_counter("blocknat_agent_created_flows_total", "Flows created.",
                      sum_translators(core, &TranslatorCounters::created_flows));
  metrics.add_counter("blocknat_agent_grant_waits_total", "First packets that waited for a grant.",
                      sum_translators(core, &TranslatorCounters::queued_packets));
  metrics.add_counter("blocknat_agent_unmapped_flows_total",
                      "UDP flows that could not use their socket's endpoint-independent mapping.",
                      sum_translators(core, &TranslatorCounters::unmapped_flows));
  metrics.add_counter("blocknat_agent_idle_expired_flows_total",
                      "Established TCP connections reset by the idle timeout.",
                      sum_translators(core, &TranslatorCounters::idle_expired_flows));
  metrics.add_gauge("blocknat_agent_live_flows", "Live flows.",
                    sum_translators(core, &TranslatorCounters::live_flow_count));
  metrics.add_gauge("blocknat_agent_table_bytes", "Memory of the VMs' flow tables.",
                    sum_hosts(core, [](const HostAgent& host) {
                      return host.get_translator().get_memory_usage();
                    }));
  metrics.add_gauge("blocknat_agent_held_tuples", "Tuples held for the reuse delay.",
                    sum_translators(core, &TranslatorCounters::held_tuple_count));
  metrics.add_counter("blocknat_agent_long_holds_total",
                      "Tuples of streams whose long holds have started or been restarted.",
                      sum_hosts(core, [](const HostAgent& host) {
                        return host.get_translator().get_long_holds().get_started_count();
                      }));
  const auto add_refusals = [&](std::string_view reason, std::uint64_t count) {
    metrics.add_counter("blocknat_agent_refusals_total", "Connections refused explicitly.", count,
                        {{"reason", std::string(reason)}});
  };
  visit_reasons<nat::RefusalReason>([&](nat::RefusalReason reason) {
    add_refusals(to_string(reason), sum_translators(core, [&](const auto& counters) {
                   return counters.refusals[reason];
                 }));
  });
  add_refusals("unsaved_guest", components.devices.get_counters().unsaved_guest_count);
}

void collect_drop_metrics(const MonitoredComponents& components, MetricsWriter& metrics) {
  const AgentCore& core = components.core;
  const auto add_drops = [&](std::string_view reason, std::uint64_t count) {
    metrics.add_counter("blocknat_agent_drops_total", "Packets or bundles dropped.", count,
                        {{"reason", std::string(reason)}});
  };
  visit_reasons<ParseStatus>([&](ParseStatus status) {
    if (status != ParseStatus::Ok) {
      add_drops(to_string(status), sum_translators(core, [&](const auto& counters) {
                  return counters.parse_failures[status];
                }));
    }
  });
  visit_reasons<nat::DropReason>([&](nat::DropReason reason) {
    add_drops(to_string(reason),
              sum_translators(core, [&](const auto& counters) { return counters.drops[reason]; }));
  });
  visit_reasons<IngressDrop>(
      [&](IngressDrop reason) { add_drops(to_string(reason), core.get_counters().drops[reason]); });
  add_drops("no_border", sum_host_counters(core, &HostCounters::unroutable_packets));
  const attachment::AttachmentCounters devices = components.devices.get_counters();
  add_drops("send_error", components.tunnel.get_counters().send_error_count +
                              components.send_workers.get_error_count() + devices.send_error_count);
  add_drops("overload", components.tunnel.query_loss_count());
  add_drops("interface_overload",
            devices.overflow_count + components.socket_reader->query_link_drop_count());
  add_drops("malformed_offload", devices.malformed_count);
  add_drops("interface_closed", devices.closed_count);
  add_drops("other_guest", devices.other_guest_count);
  for (const auto& [interface, count] : {std::pair{"vm", devices.vm_interface_drop_count},
                                         std::pair{"underlay", devices.underlay_drop_count}}) {
    metrics.add_counter("blocknat_agent_interface_drops_total",
                        "Frames that network devices and their qdiscs have dropped.", count,
                        {{"interface", interface}});
  }
  using enum attachment::PacketPath;
  for (const attachment::PacketPath path : {Direct, Transmit, GatewayPort, UserSpace}) {
    metrics.add_gauge(
        "blocknat_agent_vm_paths", "Attached VMs by the path that applies the host's rules.",
        components.devices.count_devices(path), {{"path", std::string(to_string(path))}});
  }
  metrics.add_gauge("blocknat_agent_flood_limits",
                    "Pairs of public address and protocol whose inbound packets are sampled.",
                    core.get_flood_limits().size());
  for (const auto& [cause, limit] : {std::pair{"host", core.get_admission().get_host_limit()},
                                     {"border", core.get_admission().get_border_limit()}}) {
    metrics.add_gauge("blocknat_agent_flow_rate_limit",
                      "The new flows per second of each VM during an overload, and otherwise 0.",
                      limit.value_or(0), {{"cause", cause}});
  }
  for (const auto& [name, direction] :
       {std::pair{"outbound", flow::Direction::Outbound}, {"inbound", flow::Direction::Inbound}}) {
    const FairSharing* const sharing = components.fair_sharing;
    metrics.add_gauge("blocknat_agent_fair_share_bytes_per_second",
                      "The limit on each VM while the uplink is congested, and otherwise 0.",
                      sharing != nullptr ? sharing->get_share(direction).value_or(0) : 0,
                      {{"direction", name}});
  }
  metrics.add_counter("blocknat_agent_flow_log_dropped_events_total",
                      "Flow events that were not written to the flow log.",
                      components.flow_log.get_dropped_count());
}

void collect_host_metrics(const AgentCore& core, MetricsWriter& metrics) {
  metrics.add_gauge("blocknat_agent_hosts", "Hosts served by this process.",
                    core.get_hosts().size());
  metrics.add_gauge("blocknat_agent_registered_hosts", "Hosts that have an incarnation.",
                    sum_hosts(core, &HostAgent::is_registered));
  metrics.add_gauge("blocknat_agent_control_plane_reachable",
                    "1 if every host reaches a controller that can grant blocks.",
                    std::ranges::all_of(core.get_hosts(), [](const auto& host) {
                      return host->get_session().is_control_plane_reachable();
                    }));
  metrics.add_gauge("blocknat_agent_vms", "Declared VMs.",
                    sum_hosts(core, [](const HostAgent& host) {
                      return host.get_vms().get_attachments().size();
                    }));
  metrics.add_gauge("blocknat_agent_unattached_vms", "Declared VMs whose interface is not open.",
                    sum_hosts(core, count_unattached_vms));
  metrics.add_gauge("blocknat_agent_rejected_egress_addresses",
                    "Public addresses that use the tunnel although egress is direct.",
                    sum_hosts(core, [](const HostAgent& host) {
                      return host.get_egress().count_rejected_addresses();
                    }));
  metrics.add_gauge("blocknat_agent_leases", "Leases held.", count_leases(core));
  const nat::PortUsage ports = sum_port_usage(core);
  metrics.add_gauge("blocknat_agent_leased_ports", "Ports leased.", ports.leased_port_count);
  metrics.add_gauge("blocknat_agent_used_ports", "Leased ports with a live flow or a held tuple.",
                    ports.used_port_count);
}

void collect_grant_metrics(const AgentCore& core, MetricsWriter& metrics) {
  GrantLatencies total;
  for (const auto& host : core.get_hosts()) {
    const GrantLatencies& latencies = host->get_demands().get_grant_latencies();
    std::ranges::transform(total.bucket_counts, latencies.bucket_counts,
                           total.bucket_counts.begin(), std::plus());
    total.sum_seconds += latencies.sum_seconds;
  }
  metrics.add_histogram("blocknat_agent_grant_latency_seconds",
                        "Time from a demand for blocks until the first of them is usable.",
                        GrantLatencies::kUpperBoundsSeconds, total.bucket_counts,
                        total.sum_seconds);
}

void collect_failure_metrics(const AgentCore& core, MetricsWriter& metrics) {
  using enum BorderHealth;
  for (const BorderHealth health :
       {Healthy, PrefersOthers, Lagging, ReportedDown, Silent, NotForwarding}) {
    metrics.add_gauge("blocknat_agent_borders", "Borders by their last known health.",
                      core.get_borders().count_borders(health),
                      {{"health", std::string(to_string(health))}});
  }
  metrics.add_counter("blocknat_agent_probes_total", "Probes sent to borders.",
                      core.get_borders().get_probe_count());
  metrics.add_counter("blocknat_agent_repeated_packets_total",
                      "SYNs and DNS queries sent again after a border failed.",
                      core.get_counters().repeated_packets);
  std::size_t unreachable_count = 0;
  bool is_unverified = false;
  for (const auto& host : core.get_hosts()) {
    unreachable_count += host->get_addresses().count_unreachable_addresses();
    is_unverified |= host->get_addresses().is_unverified();
  }
  metrics.add_gauge("blocknat_agent_unreachable_addresses",
                    "Public addresses whose probes the router does not return.", unreachable_count);
  metrics.add_gauge("blocknat_agent_addresses_unverified",
                    "1 if the borders or the router loop no address probes at all.",
                    is_unverified ? 1 : 0);
  metrics.add_gauge("blocknat_agent_uplink_outage_suspected",
                    "1 while holds wait because no border receives packets from the internet.",
                    core.get_borders().suspects_uplink_outage() ? 1 : 0);
  metrics.add_counter("blocknat_agent_reports_total", "Reports sent to controllers.",
                      sum_host_counters(core, &HostCounters::sent_reports));
  metrics.add_counter("blocknat_agent_controller_switches_total",
                      "Sessions closed because the controller was silent or could not grant.",
                      sum_host_counters(core, &HostCounters::controller_switches));
  metrics.add_counter("blocknat_agent_fenced_leases_total", "Leases that a border declared dead.",
                      sum_host_counters(core, &HostCounters::fenced_leases));
  metrics.add_counter("blocknat_agent_supersessions_total",
                      "Incarnations lost while the agent was running.",
                      sum_host_counters(core, &HostCounters::supersessions));
  metrics.add_counter("blocknat_agent_conflicting_updates_total",
                      "Updates ignored because the controller has another history.",
                      sum_host_counters(core, &HostCounters::conflicting_updates));
  metrics.add_counter("blocknat_agent_stalls_total",
                      "Times that the process ran at least 50 ms late.",
                      core.get_counters().stalls);
}

}  // namespace

nat::PortUsage sum_port_usage(const AgentCore& core) {
  nat::PortUsage total;
  for (const auto& host : core.get_hosts()) {
    for (const nat::PortUsage& usage : host->get_translator().list_port_usage()) {
      total.leased_port_count += usage.leased_port_count;
      total.used_port_count += usage.used_port_count;
    }
  }
  return total;
}

std::uint64_t count_leases(const AgentCore& core) {
  return sum_hosts(core,
                   [](const HostAgent& host) { return host.get_leases().get_leases().size(); });
}

void collect_metrics(const MonitoredComponents& components, MetricsWriter& metrics) {
  collect_traffic_metrics(components, metrics);
  collect_migration_metrics(components.core, metrics);
  collect_drop_metrics(components, metrics);
  collect_host_metrics(components.core, metrics);
  collect_grant_metrics(components.core, metrics);
  collect_failure_metrics(components.core, metrics);
  if (components.fast_path != nullptr) {
    components.fast_path->write_metrics(metrics);
  } else {
    fastpath::write_metrics(nullptr, metrics);
  }
}

}  // namespace blocknat::agent
