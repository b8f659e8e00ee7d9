#include "border_runtime/kernel_routing.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <sstream>

#include "base/address.h"
#include "io/device/routing_request.h"
#include "io/file.h"

namespace blocknat::border {
namespace {

/// Reserved for benchmarks (RFC 2544), so only a default route matches it. Nothing is sent to it.
constexpr Ipv4Address kLookupAddress(198, 19, 255, 254);
/// Lookups of this many consecutive addresses find the members of a multipath route.
constexpr std::uint32_t kSampleCount = 64;

bool has_default_route() {
  RoutingRequest request(
      RTM_GETROUTE, 0,
      rtmsg{.rtm_family = AF_INET, .rtm_dst_len = 32, .rtm_flags = RTM_F_FIB_MATCH});
  mnl_attr_put_u32(request.get_message(), RTA_DST, htonl(kLookupAddress.get_value()));
  if (!request.execute()) {
    return false;
  }
  const auto& route = get_body<rtmsg>(request.get_message());
  return route.rtm_type == RTN_UNICAST && (route.rtm_flags & RTNH_F_LINKDOWN) == 0;
}

bool is_interface_up(const std::string& name) {
  RoutingRequest request(RTM_GETLINK, 0, ifinfomsg{});
  mnl_attr_put_strz(request.get_message(), IFLA_IFNAME, name.c_str());
  return request.execute() && (get_body<ifinfomsg>(request.get_message()).ifi_flags & IFF_UP) != 0;
}

}  // namespace

std::vector<RouterHop> KernelRouting::list_router_hops() const {
  const std::scoped_lock lock(mutex_);
  return hops_;
}

void KernelRouting::apply_changes(const fastpath::RouteChanges& changes) {
  const auto is_affected = [&](const fastpath::Neighbor& neighbor) {
    return changes.affects_route(kLookupAddress, neighbor);
  };
  if (!is_affected({}) && std::ranges::none_of(neighbors_, is_affected)) {
    return;
  }
  const bool reaches_router =
      has_default_route() && !is_ip_forwarding_disabled() && is_interface_up(tun_name_);
  if (reaches_router_.exchange(reaches_router) != reaches_router) {
    on_change_();
  }
  fastpath::RouteResolver resolver;
  std::set<RouterHop> hops;
  neighbors_.clear();
  for (std::uint32_t index = 0; index < kSampleCount; ++index) {
    const fastpath::ResolvedRoute route = resolver.resolve_route(
        {.destination = Ipv4Address(kLookupAddress.get_value() - index), .requires_gateway = true});
    neighbors_.insert(route.neighbor);
    if (route.next_hop.mtu != 0) {
      RouterHop hop{route.next_hop.interface_index, {}, route.preferred_source};
      std::memcpy(hop.mac_address.data(), route.next_hop.ethernet.destination,
                  sizeof hop.mac_address);
      hops.insert(hop);
    }
  }
  const std::scoped_lock lock(mutex_);
  if (!hops.empty() && !std::ranges::equal(hops, hops_)) {
    hops_.assign(hops.begin(), hops.end());
    on_change_();
  }
}

std::uint64_t read_tun_overflow_count(const std::string& name) {
  // Unlike netlink, this file does not wait for the kernel's routing lock.
  constexpr int kTransmitDropColumn = 12;
  std::istringstream lines(read_file("/proc/thread-self/net/dev").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    if (std::string label; std::getline(fields >> std::ws, label, ':') && label == name) {
      std::uint64_t count = 0;
      for (int column = 0; column < kTransmitDropColumn; ++column) {
        fields >> count;
      }
      return count;
    }
  }
  return 0;
}

bool is_ip_forwarding_disabled() {
  return read_file("/proc/sys/net/ipv4/ip_forward").value_or("").starts_with('0');
}

}  // namespace blocknat::border
