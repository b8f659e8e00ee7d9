#include "cni/commands.h"

#include <thread>

#include "cni/attachment_labels.h"
#include "cni/bypass_filter.h"
#include "cni/container_link.h"
#include "cni/container_routes.h"
#include "cni/host_client.h"
#include "cni/maintenance.h"
#include "io/clock.h"
#include "io/device/virtual_links.h"
#include "state/resources/vm_prefixes.h"

namespace blocknat::cni {
namespace {

namespace json = boost::json;

/// A border that lags delays ADD by at most this.
constexpr Duration kMaxRolloutWait = 2s;
constexpr Duration kDeletionTimeout = 2s;
constexpr Duration kGarbageCollectionTimeout = 10s;
constexpr Duration kQueryTimeout = 1s;
/// The agent detaches a VM briefly when a new rule of the host changes its path.
constexpr Duration kMaxConvergenceDelay = 2s;
constexpr Duration kConvergencePollInterval = 100ms;
constexpr int kLinkScope = 253;

void print_warning(std::string_view message) {
  fmt::print(stderr, "blocknat: {}\n", message);
}

proto::Vm make_vm(const Request& request, const std::string& guest_id) {
  proto::Vm vm;
  vm.set_name(fmt::format("{}.{}", request.vm_name_prefix, guest_id.substr(guest_id.size() - 16)));
  vm.set_gateway(request.gateway);
  vm.set_address(request.addresses.front().get_value());
  vm.set_guest_id(guest_id);
  vm.set_interface(guest_id);
  vm.set_next_hop(kNextHopAddress.get_value());
  std::vector<Ipv4Prefix> prefixes;
  for (const Ipv4Address address : std::span(request.addresses).subspan(1)) {
    prefixes.push_back({address});
  }
  set_additional_prefixes(vm, prefixes);
  return vm;
}

[[noreturn]] void throw_attachment_timeout(const Request& request, const std::string& guest_id) {
  HostClient client(request.context_path, kQueryTimeout);
  const json::object host = client.get_host();
  HostClient::require_agent_namespace(host);
  std::string cause =
      fmt::format("its state is {}", host.at("status").at("state").as_string().c_str());
  for (const json::value& vm : client.list_vms(guest_id)) {
    if (host.at("status").at("state") == "up") {
      const std::string error = client.query_attachment_error(vm.at("name").as_string());
      cause = error.empty() ? cause : error;
    }
  }
  throw PluginError(ErrorCode::TryAgainLater,
                    "the agent of host {} has not attached the container within timeout={}: {}",
                    client.get_host_name(), format_duration(request.timeout), cause);
}

json::object encode_result(const Request& request, const std::vector<Route>& routes,
                           unsigned interface_index) {
  json::object result = request.previous_result;
  result["cniVersion"] = request.version;
  json::value& list = result["routes"];
  json::array& items = list.is_array() ? list.get_array() : list.emplace_array();
  for (const Route& route : routes) {
    if (route.interface_index == interface_index) {
      json::object item{{"dst", fmt::format("{}/{}", to_string(route.destination.address),
                                            route.destination.length)}};
      if (route.gateway != Ipv4Address()) {
        item["gw"] = to_string(route.gateway);
      } else {
        item["scope"] = kLinkScope;
      }
      items.emplace_back(std::move(item));
    }
  }
  return result;
}

/// A container with CAP_NET_RAW or CAP_NET_ADMIN can ignore its routes.
Status enforce_routes(const Request& request, const ContainerLink& link) {
  if (!supports_bypass_filter(link.get_host_end())) {
    print_warning("Linux has no tcx, so a container with CAP_NET_RAW can send past the NAT");
  }
  std::vector<Ipv4Prefix> direct_prefixes = request.internal_prefixes;
  BLOCKNAT_RETURN_IF_ERROR(link.run_inside([&] {
    return list_specific_prefixes().map([&](const auto& prefixes) {
      direct_prefixes.insert(direct_prefixes.end(), prefixes.begin(), prefixes.end());
    });
  }));
  return attach_bypass_filter(link.get_host_end(), request.addresses.front(), direct_prefixes);
}

/// The routes come last: until the agent has attached it, a bridge floods the frames to the NAT.
json::object connect_container(const Request& request, ContainerLink& link,
                               const std::string& guest_id) {
  const MonotonicTime deadline = get_monotonic_time() + request.timeout;
  const Ipv4Address address = request.addresses.front();
  require_success(ErrorCode::IoFailure, enforce_routes(request, link));
  HostClient(request.context_path, request.timeout)
      .declare_vm(make_vm(request, guest_id), std::min(request.timeout, kMaxRolloutWait));
  if (!require_success(ErrorCode::IoFailure, link.wait_for_gateway(address, deadline))) {
    throw_attachment_timeout(request, guest_id);
  }
  const unsigned interface_index = link.get_container_end().index;
  std::vector<Route> routes;
  require_success(ErrorCode::InvalidConfig, link.run_inside([&]() -> Status {
    BLOCKNAT_RETURN_IF_ERROR(check_routing_rules(address));
    // Without a bridge, the host's proxy ARP could take the packets.
    if (link.get_host_end().master_index == 0) {
      BLOCKNAT_RETURN_IF_ERROR(add_permanent_neighbor(interface_index, kNextHopAddress,
                                                      get_gateway_mac_address(address)));
    }
    return add_nat_routes(interface_index, request.internal_prefixes).map([&](auto added_routes) {
      routes = std::move(added_routes);
    });
  }));
  return encode_result(request, routes, interface_index);
}

/// The container's namespace may be gone, or its path may be another container's by now.
Status disconnect_container(const Request& request) {
  const auto link = ContainerLink::open(request.namespace_path, request.key.interface_name);
  if (link && !find_guest_id(request.network_name, request.key, link->get_host_end()).empty()) {
    const unsigned interface_index = link->get_container_end().index;
    const Status status = link->run_inside([&] {
      delete_neighbor(interface_index, kNextHopAddress);
      return delete_nat_routes(interface_index);
    });
    for (const Status& step_status : {status, detach_bypass_filter(link->get_host_end())}) {
      if (!step_status) {
        print_warning(step_status.error().message);
      }
    }
  }
  return unlabel_attachment(request.network_name, request.key);
}

json::object add_attachment(const Request& request) {
  ContainerLink link =
      require_success(ErrorCode::InvalidEnvironment,
                      ContainerLink::open(request.namespace_path, request.key.interface_name));
  const std::string guest_id = generate_guest_id();
  require_success(ErrorCode::InvalidConfig, label_attachment(request.network_name, request.key,
                                                             guest_id, link.get_host_end()));
  try {
    json::object result = connect_container(request, link, guest_id);
    start_maintenance(request.context_path);
    return result;
  } catch (const std::exception&) {
    std::ignore = disconnect_container(request);
    start_maintenance(request.context_path);
    throw;
  }
}

void delete_attachment(const Request& request) {
  require_success(ErrorCode::IoFailure, disconnect_container(request));
  if (const Status status = run_maintenance(request.context_path, kDeletionTimeout); !status) {
    print_warning("the VM's deletion continues in the background: " + status.error().message);
  }
}

void collect_garbage(const Request& request) {
  const Status label_status =
      request.valid_attachments
          ? unlabel_other_attachments(request.network_name, *request.valid_attachments)
          : Status();
  require_success(ErrorCode::TryAgainLater,
                  run_maintenance(request.context_path, kGarbageCollectionTimeout));
  require_success(ErrorCode::TryAgainLater, label_status);
}

/// A later plugin that has replaced a route has also removed it from the result.
Status check_routes(const Request& request, unsigned interface_index) {
  BLOCKNAT_RETURN_IF_ERROR(check_routing_rules(request.addresses.front()));
  BLOCKNAT_ASSIGN_OR_RETURN(routes, list_nat_routes(interface_index));
  const json::value* list = request.previous_result.if_contains("routes");
  for (const json::value& item :
       list != nullptr && list->is_array() ? list->get_array() : json::array()) {
    const json::value* gateway = item.as_object().if_contains("gw");
    if (gateway == nullptr || *gateway != json::value(to_string(kNextHopAddress))) {
      continue;
    }
    BLOCKNAT_ASSIGN_OR_RETURN(destination, parse_ipv4_prefix(item.at("dst").as_string()));
    if (std::ranges::count(routes, destination, &Route::destination) == 0) {
      return make_error("the container's route to {} is missing", to_string(destination));
    }
  }
  return {};
}

void check_declaration(const Request& request, const std::string& guest_id) {
  HostClient client(request.context_path, kQueryTimeout);
  const json::array vms = client.list_vms(guest_id);
  if (vms.empty()) {
    throw PluginError(ErrorCode::BrokenAttachment, "this host has no VM with guest_id={}",
                      guest_id);
  }
  const json::object& vm = vms.front().as_object();
  const std::string_view name = vm.at("name").as_string();
  for (const auto& [key, address] :
       {std::pair("address", request.addresses.front()), {"next_hop", kNextHopAddress}}) {
    if (!vm.contains(key) || vm.at(key) != json::value(to_string(address))) {
      throw PluginError(ErrorCode::BrokenAttachment, "vm {} no longer has {}={}", name, key,
                        to_string(address));
    }
  }
  const MonotonicTime deadline = get_monotonic_time() + kMaxConvergenceDelay;
  for (std::string error; !(error = client.query_attachment_error(name)).empty();
       std::this_thread::sleep_for(kConvergencePollInterval)) {
    if (get_monotonic_time() >= deadline) {
      throw PluginError(ErrorCode::BrokenAttachment, "vm {} is detached: {}", name, error);
    }
  }
}

void check_attachment(const Request& request) {
  const ContainerLink link =
      require_success(ErrorCode::BrokenAttachment,
                      ContainerLink::open(request.namespace_path, request.key.interface_name));
  const std::string guest_id =
      find_guest_id(request.network_name, request.key, link.get_host_end());
  if (guest_id.empty()) {
    throw PluginError(ErrorCode::BrokenAttachment, "the host's {} lacks this attachment's label",
                      link.get_host_end().name);
  }
  require_success(ErrorCode::BrokenAttachment, link.run_inside([&] {
    return check_routes(request, link.get_container_end().index);
  }));
  require_success(ErrorCode::BrokenAttachment, check_bypass_filter(link.get_host_end()));
  try {
    check_declaration(request, guest_id);
  } catch (const PluginError& error) {
    // A runtime may restart a container that fails CHECK, and this one works without a controller.
    if (error.get_code() != ErrorCode::TryAgainLater) {
      throw;
    }
    print_warning(fmt::format("the VM is not checked: {}", error.what()));
  }
}

void check_status(const Request& request) {
  if (is_renewal_check_due(request.context_path)) {
    start_maintenance(request.context_path);
  }
  json::object host;
  try {
    host = HostClient(request.context_path, kQueryTimeout).get_host();
    HostClient::require_agent_namespace(host);
  } catch (const PluginError& error) {
    throw PluginError(ErrorCode::Unavailable, "{}", error.what());
  }
  if (const std::string_view state = host.at("status").at("state").as_string(); state != "up") {
    throw PluginError(ErrorCode::LimitedConnectivity, "the agent of host {} is {}",
                      host.at("name").as_string().c_str(), state);
  }
}

}  // namespace

std::optional<json::object> run_command(const Request& request) {
  switch (request.command) {
    case Command::Version:
      return json::object{
          {"cniVersion", request.version},
          {"supportedVersions", json::array(kSupportedVersions.begin(), kSupportedVersions.end())}};
    case Command::Add:
      return add_attachment(request);
    case Command::Delete:
      delete_attachment(request);
      break;
    case Command::Check:
      check_attachment(request);
      break;
    case Command::CollectGarbage:
      collect_garbage(request);
      break;
    case Command::Status:
      check_status(request);
      break;
  }
  return std::nullopt;
}

}  // namespace blocknat::cni
