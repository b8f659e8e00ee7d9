#include "fastpath/agent/border_routes.h"

#include <algorithm>

#include "fastpath/routes.h"
#include "protocol/tunnel_header.h"

namespace blocknat::fastpath {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

BorderRoutes::BorderRoutes(const AgentMapSet& maps, Ipv4Address underlay_address,
                           std::uint32_t tunnel_mtu,
                           std::function<void(unsigned)> attach_to_underlay)
    : border_map_(maps.borders),
      settings_(maps.settings.get_elements<AgentSettings>().front()),
      underlay_address_(underlay_address),
      tunnel_mtu_(tunnel_mtu),
      attach_to_underlay_(std::move(attach_to_underlay)) {}

bool BorderRoutes::set_members(const std::set<Ipv4Address>& members) {
  const std::set<std::uint32_t> stored_keys = border_map_.list_keys<std::uint32_t>();
  for (const std::uint32_t key : stored_keys) {
    if (!members.contains(Ipv4Address(convert_byte_order(key)))) {
      settings_.border_cache[get_border_cache_index({key})] = {};
      border_map_.erase_key(&key);
    }
  }
  return std::ranges::all_of(members, [&](Ipv4Address address) {
    const BigEndian<std::uint32_t> key = to_wire(address);
    const bool is_member = true;
    if (!stored_keys.contains(key.raw) && !border_map_.store_value(&key, &is_member)) {
      return false;
    }
    settings_.border_cache[get_border_cache_index(key)] = key;
    return true;
  });
}

void BorderRoutes::set_selected_borders(std::span<const Endpoint> selected) {
  const std::scoped_lock lock(mutex_);
  has_inherited_routes_ = false;
  for (std::size_t index = 0; index < kBorderRouteCount; ++index) {
    if (selected.empty() ||
        settings_.routes[index].address.raw != to_wire(selected[index].address).raw) {
      settings_.routes[index] = {};
    }
  }
  if (!std::ranges::equal(selected, selected_borders_)) {
    selected_borders_.assign(selected.begin(), selected.end());
    thread_.request_poll();
  }
}

Duration BorderRoutes::refresh_routes() {
  std::unique_lock lock(mutex_);
  const std::vector<Endpoint> borders = selected_borders_;
  lock.unlock();
  std::vector<unsigned> interface_indexes;
  if (underlay_interfaces_.empty()) {
    interface_indexes = list_addressed_interfaces(underlay_address_);
  }
  Duration delay = kRefreshInterval;
  std::vector<TunnelRoute> routes;
  for (const Endpoint border : borders) {
    NextHop& next_hop =
        routes.emplace_back(resolve_tunnel_route(underlay_address_, border)).next_hop;
    next_hop.mtu = std::min(next_hop.mtu, tunnel_mtu_ + tunnel::kEncapsulationOverhead);
    interface_indexes.push_back(next_hop.interface_index);
    delay = next_hop.interface_index == 0 ? kRetryInterval : delay;
  }
  for (const unsigned index : interface_indexes) {
    if (index != 0 && underlay_interfaces_.insert(index).second) {
      attach_to_underlay_(index);
    }
  }
  lock.lock();
  if (borders == selected_borders_) {
    std::ranges::copy(routes, settings_.routes);
  }
  return delay;
}

}  // namespace blocknat::fastpath
