#include "install/doctor.h"

#include <sys/stat.h>

#include <set>
#include <thread>

#include "api/client/api_client.h"
#include "base/default_ports.h"
#include "base/version.h"
#include "config/json_reader.h"
#include "install/client_renewal.h"
#include "install/machine_checks.h"
#include "install/node_config.h"
#include "io/clock.h"
#include "io/daemon/daemon.h"
#include "io/device/interfaces.h"
#include "io/http/http.h"
#include "pki/enrollment_messages.h"
#include "pki/node_credentials.h"
#include "store/etcd/etcd_process.h"

namespace blocknat::install {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kHostProgressTimeout = 4s;
constexpr Duration kHostPollInterval = 250ms;
constexpr Duration kMaxClockOffset = 5s;
constexpr std::int64_t kMillisecondsPerDay = to_milliseconds(24h);

/// The controller ports that a role needs, besides the API.
std::vector<std::uint16_t> get_required_ports(Role role) {
  switch (role) {
    case Role::Controller:
      return {kReplicationPort, kStoreRecoveryPort, kStorePeerPort, kStoreClientPort};
    case Role::Border:
      return {kReplicationPort};
    case Role::Agent:
      return {kControlPort};
    default:
      return {};
  }
}

Result<std::string> check_key_permissions(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "node.key";
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0 && (status.st_mode & S_IRWXO) != 0) {
    return make_error("all users have access; run `chmod 600 {}`", path.native());
  }
  return "private";
}

Result<std::string> check_expiry(const NodeCredentials& credentials) {
  BLOCKNAT_ASSIGN_OR_RETURN(expiry_unix_ms, credentials.read_expiry_unix_ms());
  const std::int64_t remaining_ms = expiry_unix_ms - get_unix_milliseconds();
  if (remaining_ms < 0) {
    return make_error("expired; run `blocknat join` with a new token");
  }
  const std::int64_t day_count = remaining_ms / kMillisecondsPerDay;
  if (remaining_ms < to_milliseconds(kExpiryWarningPeriod)) {
    return make_error("in {} days; a user renews with `blocknat certificate renew`", day_count);
  }
  return fmt::format("in {} days", day_count);
}

Result<std::string> check_clock_offset(std::int64_t controller_unix_ms) {
  const std::int64_t offset_ms = get_unix_milliseconds() - controller_unix_ms;
  if (std::abs(offset_ms) > to_milliseconds(kMaxClockOffset)) {
    return make_error("{:+} ms; lease history and flow logs will disagree on times", offset_ms);
  }
  return fmt::format("{:+} ms", offset_ms);
}

Result<IdentityList> fetch_identities(const TlsContext& tls, Endpoint api_endpoint) {
  const Result<HttpResponse> response =
      send_http_request({.server = api_endpoint, .tls = tls, .server_role = Role::Controller},
                        {.target = "/v1/identities"}, kRequestTimeout);
  if (!response || response->status != 200) {
    return make_error(
        "{}; this certificate may be revoked, expired or from another cluster",
        response ? response->body.substr(0, response->body.find('\n')) : response.error().message);
  }
  return parse_identity_list(response->body);
}

/// Returns the controller's identity list if every port that `tls` needs is open.
Result<IdentityList> probe_controller(const TlsContext& tls, Endpoint api_endpoint) {
  BLOCKNAT_RETURN_IF_ERROR(check_tcp_port(api_endpoint));
  for (const std::uint16_t port : get_required_ports(tls.get_identity().role)) {
    BLOCKNAT_RETURN_IF_ERROR(check_tcp_port({api_endpoint.address, port}));
  }
  return fetch_identities(tls, api_endpoint);
}

/// Learns of the controllers that were replaced since the registry of `tls` was saved.
void refresh_identities(const TlsContext& tls, std::span<const Endpoint> api_endpoints) {
  for (const Endpoint endpoint : api_endpoints) {
    if (const Result<IdentityList> list = fetch_identities(tls, endpoint)) {
      IdentityRegistry registry = *tls.get_registry();
      for (const IdentityRecord& record : list->identities) {
        registry.merge_record(record);
      }
      tls.set_registry(std::move(registry));
    }
  }
}

Result<HttpResponse> query_daemon(const NodeConfig& config, Ipv4Address address,
                                  const std::string& target) {
  const std::map<Role, std::uint16_t> metrics_ports{{Role::Controller, kControllerMetricsPort},
                                                    {Role::Border, kBorderMetricsPort},
                                                    {Role::Agent, kAgentMetricsPort}};
  BLOCKNAT_ASSIGN_OR_RETURN(
      endpoint,
      parse_metrics_endpoint(config.metrics_endpoint, {address, metrics_ports.at(config.role)}));
  return send_http_request({.server = endpoint}, {.target = target}, kRequestTimeout);
}

/// A ready border may still be withdrawn from the router.
Result<std::string> check_border_condition(const NodeConfig& config, Ipv4Address address) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, query_daemon(config, address, "/status"));
  BLOCKNAT_ASSIGN_OR_RETURN(status, config::parse_json(response.body));
  boost::json::error_code error;
  const boost::json::value* value = status.find_pointer("/condition", error);
  if (value == nullptr || !value->is_string()) {
    return make_error("the response of /status has no condition");
  }
  std::string condition(value->get_string());
  if (condition != "healthy" && condition != "drained") {
    return make_error("{}; see BlocknatBorderUnhealthy in the runbook", condition);
  }
  return condition;
}

/// Until its member votes again, the restart of another controller would cost the store's quorum.
Result<std::string> check_store_member(const NodeConfig& config, Ipv4Address address) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, query_daemon(config, address, "/metrics"));
  if (response.body.find("\nblocknat_store_member_voting 1") == std::string::npos) {
    return make_error("not voting; see BlocknatStoreMemberNotVoting in the runbook");
  }
  return "voting";
}

bool has_nonzero_gauge(const std::string& metrics, std::string_view name) {
  const std::string series = fmt::format("\n{} ", name);
  return metrics.find(series) != metrics.find(series + "0");
}

Result<std::string> check_fast_path_blocks(const NodeConfig& config, Ipv4Address address) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, query_daemon(config, address, "/metrics"));
  if (has_nonzero_gauge(response.body, "blocknat_fast_path_excluded_addresses")) {
    return make_error("too low; see BlocknatFastPathBlocksExceeded in the runbook");
  }
  return "no address is excluded";
}

/// The agent's probes test whether the fabric accepts the public addresses as sources.
Result<std::string> check_egress(const NodeConfig& config, Ipv4Address address) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, query_daemon(config, address, "/metrics"));
  if (has_nonzero_gauge(response.body, "blocknat_agent_rejected_egress_addresses")) {
    return make_error("uses the tunnel; see BlocknatDirectEgressRejected in the runbook");
  }
  return "no public address has failed its probes";
}

/// After an upgrade, the previous program stays ready until a reload succeeds.
Result<std::string> check_version(const NodeConfig& config, Ipv4Address address) {
  BLOCKNAT_ASSIGN_OR_RETURN(response, query_daemon(config, address, "/metrics"));
  if (response.body.find(fmt::format("\nblocknat_build_info{{version=\"{}\"}}", get_version())) ==
      std::string::npos) {
    return make_error(
        "the daemon does not run {}; run `systemctl reload-or-restart blocknat-{}`, and see its "
        "log",
        get_version(), to_string(config.role));
  }
  return get_version();
}

Result<std::string> check_daemon(const NodeConfig& config, Ipv4Address address) {
  const Result<HttpResponse> response = query_daemon(config, address, "/readyz");
  if (!response) {
    return make_error("{}; see `systemctl status blocknat-{}`", response.error().message,
                      to_string(config.role));
  }
  if (response->status != 200) {
    return make_error("not ready: {}", response->body.substr(0, response->body.find('\n')));
  }
  return "ready";
}

class SubjectChecker {
 public:
  SubjectChecker(std::string_view subject, std::vector<Finding>& findings)
      : subject_(subject), findings_(findings) {}

  void add_finding(std::string check, Result<std::string> outcome, bool is_advisory = false) {
    findings_.push_back({subject_, std::move(check), std::move(outcome), is_advisory});
  }

  std::optional<TlsContext> check_credentials(const std::filesystem::path& directory) {
    const Result<TlsContext> tls = TlsContext::load(directory);
    add_finding("credentials", tls.and_then([](const TlsContext& loaded) -> Result<std::string> {
      BLOCKNAT_RETURN_IF_ERROR(NodeCredentials{loaded}.load_identities());
      const PeerIdentity& identity = loaded.get_identity();
      return fmt::format("{} {}", to_string(identity.role), identity.name);
    }));
    if (!tls) {
      return std::nullopt;
    }
    add_finding("key file", check_key_permissions(directory));
    add_finding("certificate expiry", check_expiry({*tls}), /*is_advisory=*/true);
    return *tls;
  }

  void check_controllers(const TlsContext& tls, std::span<const Endpoint> api_endpoints) {
    refresh_identities(tls, api_endpoints);
    for (const Endpoint configured : api_endpoints) {
      const Ipv4Address address = tls.get_registry()->resolve_address(configured.address);
      if (address != configured.address) {
        add_finding("controller " + to_string(configured.address),
                    make_error("replaced by {}; update the configuration", to_string(address)),
                    /*is_advisory=*/true);
      }
      check_controller(tls, {address, configured.port});
    }
  }

  void check_controller(const TlsContext& tls, Endpoint api_endpoint) {
    const std::string address = to_string(api_endpoint.address);
    const Result<IdentityList> list = probe_controller(tls, api_endpoint);
    add_finding("controller " + address,
                list.map([](const IdentityList&) { return std::string("reachable"); }));
    if (list) {
      add_finding("clock offset from " + address, check_clock_offset(list->time_unix_ms),
                  /*is_advisory=*/true);
    }
  }

  void check_machine(const NodeConfig& config, Ipv4Address address) {
    const Result<std::string> interface_name = find_interface(address);
    add_finding("address " + to_string(address), interface_name);
    if (config.role == Role::Controller) {
      add_finding("etcd", store::check_etcd_version(config.etcd_program));
      add_finding("store member", check_store_member(config, address));
    } else if (interface_name) {
      add_finding("underlay MTU", check_underlay_mtu(address, config.vm_mtu),
                  /*is_advisory=*/true);
      add_finding("TUN driver", check_tun_device());
    }
    if (config.role == Role::Border) {
      add_finding("IP forwarding", check_ip_forwarding());
      add_finding("condition", check_border_condition(config, address));
      add_finding("fast-path-blocks", check_fast_path_blocks(config, address),
                  /*is_advisory=*/true);
    }
    if (config.role == Role::Agent) {
      add_finding("egress", check_egress(config, address), /*is_advisory=*/true);
    }
    add_finding("disk space", check_disk_space(config.data_directory), /*is_advisory=*/true);
    add_finding("version", check_version(config, address));
    add_finding("daemon", check_daemon(config, address));
  }

 private:
  std::string subject_;
  std::vector<Finding>& findings_;
};

Ipv4Address get_own_address(const NodeConfig& config, const std::string& name) {
  const auto member = std::ranges::find(config.controllers, name, &ControllerAddress::name);
  return member != config.controllers.end() ? member->address
                                            : config.underlay.value_or(Endpoint{}).address;
}

/// Checks what a border reports to the controllers about its BGP and BFD sessions.
void check_router_sessions(const TlsContext& tls, std::vector<Endpoint> api_endpoints,
                           SubjectChecker& checker) {
  for (Endpoint& endpoint : api_endpoints) {
    endpoint.address = tls.get_registry()->resolve_address(endpoint.address);
  }
  const Result<boost::json::value> border =
      api::ApiClient::create({api_endpoints, tls.get_directory()}, {.retry_timeout = 0s})
          .and_then([&](api::ApiClient client) {
            return client.get("/v1/borders/" + tls.get_identity().name);
          });
  const boost::json::value* routing =
      border ? border->at("status").as_object().if_contains("routing") : nullptr;
  if (routing == nullptr || routing->is_null()) {
    if (const auto* flag =
            border ? border->at("status").as_object().if_contains("bird_config_outdated") : nullptr;
        flag != nullptr && flag->as_bool()) {
      checker.add_finding("BIRD configuration",
                          make_error("outdated; see BlocknatBirdConfigOutdated in the runbook"));
    }
    checker.add_finding("router sessions",
                        make_error("not checked: {}", border ? "set `bird-socket` in border.conf"
                                                             : border.error().message),
                        /*is_advisory=*/true);
    return;
  }
  const boost::json::array& problems = routing->at("problems").as_array();
  for (const boost::json::value& problem : problems) {
    checker.add_finding("router sessions", make_error("{}", problem.as_string().c_str()));
  }
  if (problems.empty()) {
    checker.add_finding(
        "router sessions",
        fmt::format("established; detection time {}",
                    border->at_pointer("/status/detection_time").as_string().c_str()));
  }
}

/// Returns the applied sequence of each host that is not in sync, by name.
Result<std::set<std::pair<std::string, std::uint64_t>>> list_syncing_hosts(api::ApiClient& client) {
  std::set<std::pair<std::string, std::uint64_t>> hosts;
  std::string page_token;
  do {
    BLOCKNAT_ASSIGN_OR_RETURN(
        page, client.get_page(api::make_target("/v1/hosts", {{"page_token", page_token}})));
    BLOCKNAT_ASSIGN_OR_RETURN(document, config::parse_json(page.body));
    for (const boost::json::value& host : document.at("hosts").as_array()) {
      if (!host.at_pointer("/status/in_sync").as_bool()) {
        hosts.emplace(host.at("name").as_string(),
                      host.at_pointer("/status/applied_sequence").to_number<std::uint64_t>());
      }
    }
    page_token = page.next_page_token;
  } while (!page_token.empty());
  return hosts;
}

/// Every grant leaves its host out of sync for a moment, so only a lack of progress is an error.
Status check_host_progress(api::ApiClient& client) {
  BLOCKNAT_ASSIGN_OR_RETURN(stalled_hosts, list_syncing_hosts(client));
  const MonotonicTime deadline = get_monotonic_time() + kHostProgressTimeout;
  while (!stalled_hosts.empty()) {
    if (get_monotonic_time() >= deadline) {
      return make_error("{} host(s) stay out of sync; see `blocknat describe host {}`",
                        stalled_hosts.size(), stalled_hosts.begin()->first);
    }
    std::this_thread::sleep_for(kHostPollInterval);
    BLOCKNAT_ASSIGN_OR_RETURN(syncing_hosts, list_syncing_hosts(client));
    std::erase_if(stalled_hosts, [&](const auto& host) { return !syncing_hosts.contains(host); });
  }
  return {};
}

Result<std::string> check_readiness(api::ApiClient& client, const boost::json::value& status) {
  const auto get_count = [&](std::string_view pointer) {
    return status.at_pointer(pointer).to_number<std::uint64_t>();
  };
  std::string summary = fmt::format("{} of {} borders and {} of {} hosts are in sync",
                                    get_count("/borders/in_sync"), get_count("/borders/total"),
                                    get_count("/hosts/in_sync"), get_count("/hosts/total"));
  if (status.at("ready").as_bool()) {
    return summary;
  }
  // An exhausted pool must not stop an upgrade, during which a controller may lack this field.
  if (!status.at(status.as_object().contains("nodes_healthy") ? "nodes_healthy" : "healthy")
           .as_bool()) {
    return make_error("not ready; {}; see `blocknat status`", summary);
  }
  BLOCKNAT_RETURN_IF_ERROR(check_host_progress(client));
  return summary;
}

/// Tells whether the region would survive the loss of each zone, if it has any.
void check_zones(const boost::json::value& status, SubjectChecker& checker) {
  const boost::json::value* zones = status.as_object().if_contains("zones");
  if (zones == nullptr || zones->as_array().empty()) {
    return;
  }
  std::vector<std::string> problems;
  for (const boost::json::value& risk : status.at("risks").as_array()) {
    if (risk.at("name") == "ZoneNotRedundant") {
      problems.emplace_back(risk.at("message").as_string());
    }
  }
  for (const boost::json::value& member : status.at_pointer("/controllers/members").as_array()) {
    if (member.at("connected").as_bool() && member.at("zone").is_null()) {
      problems.push_back(fmt::format("{} has no zone; set `zone` in its controller.conf",
                                     member.at("name").as_string().c_str()));
    }
  }
  for (const std::string kind : {"borders", "hosts"}) {
    const std::string pointer = "/" + kind + "/total";
    auto remaining_count = status.at_pointer(pointer).to_number<std::size_t>();
    for (const boost::json::value& zone : zones->as_array()) {
      remaining_count -= zone.at_pointer(pointer).to_number<std::size_t>();
    }
    if (remaining_count != 0) {
      problems.push_back(fmt::format("{} {} have no zone", remaining_count, kind));
    }
  }
  for (const std::string& problem : problems) {
    checker.add_finding("zones", make_error("{}", problem), /*is_advisory=*/true);
  }
  if (problems.empty()) {
    checker.add_finding("zones", std::string("the region survives the loss of any one"));
  }
}

}  // namespace

void check_node(const InstallLayout& layout, Role role, std::vector<Finding>& findings) {
  SubjectChecker checker(to_string(role), findings);
  const Result<NodeConfig> config = read_node_config(layout, role);
  checker.add_finding("configuration", config.map([&](const NodeConfig&) {
    return layout.get_config_file(role).string();
  }));
  if (!config) {
    return;
  }
  if (const auto tls = checker.check_credentials(config->credentials_directory)) {
    std::vector<Endpoint> api_endpoints;
    api_endpoints.reserve(config->controllers.size());
    for (const ControllerAddress& controller : config->controllers) {
      api_endpoints.push_back({controller.address, kApiPort});
    }
    checker.check_controllers(*tls, api_endpoints);
    checker.check_machine(*config, get_own_address(*config, tls->get_identity().name));
    if (role == Role::Border) {
      check_router_sessions(*tls, api_endpoints, checker);
    }
  }
}

void check_cluster(const api::ClientContext& context, std::vector<Finding>& findings) {
  SubjectChecker checker("cluster", findings);
  const auto tls = checker.check_credentials(context.credentials_directory);
  if (!tls) {
    return;
  }
  checker.check_controllers(*tls, context.servers);
  Result<api::ApiClient> client = api::ApiClient::create(context, {.retry_timeout = 0s});
  const Result<boost::json::value> status =
      client.and_then([](api::ApiClient& created) { return created.get("/v1/status"); });
  checker.add_finding("status", status.and_then([&](const boost::json::value& document) {
    return check_readiness(*client, document);
  }));
  if (status) {
    for (const boost::json::value& alert : status->at("alerts").as_array()) {
      checker.add_finding(fmt::format("alert {}", alert.at("name").as_string().c_str()),
                          make_error("{}", alert.at("message").as_string().c_str()));
    }
    check_zones(*status, checker);
  }
}

}  // namespace blocknat::install
