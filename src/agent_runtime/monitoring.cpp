#include "agent_runtime/monitoring.h"

#include <boost/json.hpp>

#include "io/daemon/lease_listing.h"
#include "state/resources/underlay.h"

namespace blocknat::agent {
namespace {

Status check_host_ready(const HostAgent& host, Endpoint underlay) {
  const proto::HostConfig& config = host.get_view().get_config();
  if (host.get_view().get_revision() == Revision{}) {
    return make_error("host={} has received no state from a controller", host.get_name());
  }
  if (!config.has_host()) {
    return make_error("host={} is not declared", host.get_name());
  }
  const Endpoint declared = get_underlay(config.host());
  if (declared != underlay) {
    return make_error("host={} is declared with underlay={}, but runs with --underlay {}",
                      host.get_name(), to_string(declared), to_string(underlay));
  }
  if (!host.is_registered()) {
    return make_error("host={} has no incarnation yet", host.get_name());
  }
  return {};
}

Status check_ready(const MonitoredComponents& components) {
  const Endpoint underlay = components.fast_path != nullptr
                                ? components.fast_path->get_underlay()
                                : components.tunnel.get_local_endpoint();
  for (const auto& host : components.core.get_hosts()) {
    BLOCKNAT_RETURN_IF_ERROR(check_host_ready(*host, underlay));
  }
  if (components.fast_path != nullptr) {
    BLOCKNAT_RETURN_IF_ERROR(
        components.fast_path->get_load_status().value_or(make_error("the fast path is loading")));
  }
  if (!components.devices.has_checked_initial_interfaces()) {
    return make_error("the VMs' interfaces are being opened");
  }
  if (components.core.get_borders().count_forwarding_borders() == 0) {
    return make_error("no border that forwards answers probes");
  }
  return {};
}

/// Without a controller the agent keeps its flows, but gets no block and no change of its VMs.
Status check_control_sessions(const AgentCore& core) {
  for (const auto& host : core.get_hosts()) {
    if (!host->get_session().is_control_plane_reachable()) {
      return make_error(
          "host={} reaches no controller that can grant blocks; check the network, the leader, and "
          "whether its certificate is revoked or expired",
          host->get_name());
    }
  }
  return {};
}

std::string format_status(const MonitoredComponents& components) {
  const nat::PortUsage ports = sum_port_usage(components.core);
  return boost::json::serialize(boost::json::object{{"ready", check_ready(components).has_value()},
                                                    {"lease_count", count_leases(components.core)},
                                                    {"leased_ports", ports.leased_port_count},
                                                    {"used_ports", ports.used_port_count}});
}

/// Lists the leases on which flows can be live.
std::string format_leases(const AgentCore& core) {
  std::string text;
  for (const auto& host : core.get_hosts()) {
    for (const auto& [lease_id, held] : host->get_leases().get_leases()) {
      if (host->get_leases().find_usable_lease(lease_id) != nullptr) {
        append_lease_line(text, lease_id, to_string(Ipv4Address(held.lease.address())),
                          held.lease.first_port(), held.lease.port_count(), host->get_host_id());
      }
    }
  }
  return text;
}

}  // namespace

MonitoringHandlers make_monitoring_handlers(MonitoredComponents components) {
  return {.collect_metrics =
              [components](MetricsWriter& metrics) { collect_metrics(components, metrics); },
          .check_ready =
              [components] {
                return check_ready(components).and_then([&] {
                  return check_control_sessions(components.core);
                });
              },
          .get_status = [components] { return format_status(components); },
          .list_leases = [components] { return format_leases(components.core); }};
}

}  // namespace blocknat::agent
