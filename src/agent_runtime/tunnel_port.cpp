#include "agent_runtime/tunnel_port.h"

#include <linux/rtnetlink.h>
#include <unistd.h>

#include "fastpath/attachments.h"
#include "io/datagram/datagram_socket.h"
#include "io/device/routing_request.h"

namespace blocknat::agent {
namespace {

/// Returns the UDP port of a Geneve or VXLAN device, and otherwise 0. `link` is an RTM_NEWLINK.
std::uint16_t parse_tunnel_port(const nlmsghdr* link) {
  const nlattr* info = find_attribute<ifinfomsg>(link, IFLA_LINKINFO);
  const std::string kind = read_string(find_nested_attribute(info, IFLA_INFO_KIND));
  if (kind != "geneve" && kind != "vxlan") {
    return 0;
  }
  const std::uint16_t type = kind == "geneve" ? int{IFLA_GENEVE_PORT} : int{IFLA_VXLAN_PORT};
  return ntohs(read_value<std::uint16_t>(
      find_nested_attribute(find_nested_attribute(info, IFLA_INFO_DATA), type)));
}

bool has_tunnel_device(std::uint16_t port) {
  bool is_found = false;
  RoutingRequest request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  request.allow_inconsistent_dump();
  request.execute_dump(
      [&](const nlmsghdr* link) {
        is_found = parse_tunnel_port(link) == port;
        return !is_found;
      },
      [] {});
  return is_found;
}

/// Open vSwitch creates its database at its first start, and OVS_DBDIR is its own variable.
bool is_ovn_chassis() {
  const auto exists = [](const std::string& path) { return access(path.c_str(), F_OK) == 0; };
  const char* database_directory = std::getenv("OVS_DBDIR");
  return (exists("/usr/bin/ovn-controller") || exists("/usr/local/bin/ovn-controller")) &&
         exists(fmt::format("{}/conf.db", database_directory != nullptr ? database_directory
                                                                        : "/etc/openvswitch"));
}

/// OVN creates its device later, and could not if the agent had the port. An agent that has the
/// port already keeps it through a reload.
bool is_reserved_for_ovn(Endpoint underlay) {
  constexpr std::uint16_t kGenevePort = 6081;
  return underlay.port == kGenevePort && is_ovn_chassis() &&
         fastpath::Attachments::check_kernel_support() && DatagramSocket::open({.local = underlay});
}

}  // namespace

std::uint16_t choose_socket_port(Endpoint underlay) {
  return has_tunnel_device(underlay.port) || is_reserved_for_ovn(underlay) ? kSharedSocketPort
                                                                           : underlay.port;
}

}  // namespace blocknat::agent
