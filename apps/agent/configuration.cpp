#include "apps/agent/configuration.h"

#include <set>

#include "agent_runtime/tunnel_port.h"
#include "base/default_ports.h"
#include "io/device/underlay_links.h"
#include "packet/headers.h"
#include "protocol/tunnel_header.h"

namespace blocknat::agent {
namespace {

constexpr Duration kMaxBatchInterval = 10ms;
constexpr unsigned kMinUnderlayMtu = 576 + tunnel::kEncapsulationOverhead;

Result<Endpoint> parse_option(std::string_view option, std::string_view text,
                              std::uint16_t default_port) {
  return parse_endpoint(text, default_port).map_error([&](const Error& error) {
    return Error{fmt::format("{}: {}", option, error.message)};
  });
}

Status load_credentials(const AgentOptions& options, std::vector<TlsContext>& credentials) {
  BLOCKNAT_ASSIGN_OR_RETURN(first_context, initialize_daemon(options.daemon));
  credentials.push_back(first_context);
  for (const std::filesystem::path& directory : options.additional_credentials) {
    BLOCKNAT_ASSIGN_OR_RETURN(context, TlsContext::load(directory));
    credentials.push_back(context);
  }
  std::set<std::string> names;
  for (const TlsContext& context : credentials) {
    const PeerIdentity& identity = context.get_identity();
    if (identity.role != Role::Agent) {
      return make_error("--credentials: the certificate of {} has the role {}; expected agent",
                        identity.name, to_string(identity.role));
    }
    if (!names.insert(identity.name).second) {
      return make_error("--credentials: host {} is given twice", identity.name);
    }
  }
  return {};
}

Status parse_endpoints(const AgentOptions& options, Configuration& configuration) {
  for (const std::string& text : options.controllers) {
    BLOCKNAT_ASSIGN_OR_RETURN(controller, parse_option("--controller", text, kControlPort));
    configuration.controllers.push_back(controller);
  }
  BLOCKNAT_ASSIGN_OR_RETURN(underlay, parse_option("--underlay", options.underlay, kTunnelPort));
  configuration.underlay = underlay;
  BLOCKNAT_ASSIGN_OR_RETURN(metrics, parse_metrics_endpoint(options.daemon.metrics_endpoint,
                                                            {underlay.address, kAgentMetricsPort}));
  configuration.metrics = metrics;
  if (!options.link.empty()) {
    BLOCKNAT_ASSIGN_OR_RETURN(link, parse_option("--link", options.link, kLinkPort));
    configuration.link = link;
  }
  return {};
}

Result<std::uint32_t> compute_tunnel_mtu(Ipv4Address underlay_address) {
  const Result<unsigned> mtu = query_underlay_mtu(underlay_address);
  if (!mtu) {
    return make_error("--underlay: {}", mtu.error().message);
  }
  if (*mtu < kMinUnderlayMtu) {
    return make_error("--underlay: the interface's mtu={} is below {}", *mtu, kMinUnderlayMtu);
  }
  return std::min(*mtu, kMaxIpv4PacketLength) - tunnel::kEncapsulationOverhead;
}

/// Only the fast path can assign the tunnel's packets to a socket with another port.
Status set_socket_port(std::uint16_t port, Configuration& configuration) {
  const bool has_fast_path = configuration.fast_path_mode != fastpath::Mode::Off;
  if (port == 0 && has_fast_path) {
    port = choose_socket_port(configuration.underlay);
  }
  if (port == 0 || port == configuration.underlay.port) {
    return {};
  }
  if (!has_fast_path) {
    return make_error("--socket-port {} needs the fast path", port);
  }
  spdlog::info("sharing the tunnel's port={} through socket_port={}", configuration.underlay.port,
               port);
  configuration.underlay.port = configuration.fast_path.socket_port = port;
  configuration.fast_path_mode = fastpath::Mode::On;
  return {};
}

}  // namespace

Result<Configuration> load_configuration(const AgentOptions& options) {
  Configuration configuration{.data_directory = options.daemon.data_directory,
                              .flow_log_path = options.flow_log_path,
                              .translator = options.translator,
                              .memory = options.memory,
                              .worker_count = options.worker_count,
                              .fair_sharing = options.fair_sharing};
  if (configuration.flow_log_path.empty()) {
    configuration.flow_log_path = configuration.data_directory / "flows.jsonl";
  }
  BLOCKNAT_ASSIGN_OR_RETURN(
      batch_interval,
      parse_bounded_duration("--batch-interval", options.batch_interval, kMaxBatchInterval));
  configuration.batch_interval = batch_interval;
  BLOCKNAT_RETURN_IF_ERROR(parse_endpoints(options, configuration));
  BLOCKNAT_ASSIGN_OR_RETURN(tunnel_mtu, compute_tunnel_mtu(configuration.underlay.address));
  configuration.translator.tunnel_mtu = tunnel_mtu;
  BLOCKNAT_RETURN_IF_ERROR(load_credentials(options, configuration.credentials));
  configuration.fast_path = {configuration.underlay, tunnel_mtu, options.translator.vm_mtu};
  // Stand-in VMs have no network device, and a fast path serves one host.
  if (!configuration.link && configuration.credentials.size() == 1) {
    configuration.fast_path_mode = options.fast_path_mode;
  } else if (options.fast_path_mode == fastpath::Mode::On) {
    return make_error("--fast-path on excludes --link and repeated --credentials");
  }
  BLOCKNAT_RETURN_IF_ERROR(set_socket_port(options.socket_port, configuration));
  return configuration;
}

}  // namespace blocknat::agent
