#include "sim/standin/processes/network/routing_daemon.h"

#include "io/socket.h"
#include "sim/standin/processes/network/run_network.h"

namespace blocknat::sim {
namespace {

using border::BfdResponder;

constexpr std::uint16_t kBfdPort = 3784;
constexpr int kSingleHopTtl = 255;

}  // namespace

Result<std::unique_ptr<RoutingDaemon>> RoutingDaemon::start(
    dev::NetworkNamespace border_namespace) {
  std::unique_ptr<RoutingDaemon> daemon(new RoutingDaemon(std::move(border_namespace)));
  BLOCKNAT_RETURN_IF_ERROR(daemon->namespace_.call_inside([&] { return daemon->open_socket(); }));
  return daemon;
}

RoutingDaemon::RoutingDaemon(dev::NetworkNamespace border_namespace)
    : namespace_(std::move(border_namespace)),
      neighbors_(BfdResponder::make_neighbors(/*discriminator_mask=*/UINT32_MAX)) {
  for (Neighbor& neighbor : neighbors_) {
    neighbor.session.set_enabled(true);
  }
}

Status RoutingDaemon::open_socket() {
  socket_.reset(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = socket_.get();
  const sockaddr_in address = to_socket_address({BfdResponder::kDeviceAddress, kBfdPort});
  // The address exists only once the daemon has started.
  if (!set_socket_option(descriptor, SOL_IP, IP_FREEBIND, 1) ||
      !set_socket_option(descriptor, SOL_IP, IP_TTL, kSingleHopTtl) ||
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error("cannot open the BFD socket of a border");
  }
  return {};
}

link::HelloState RoutingDaemon::poll_sessions(MonotonicTime current_time) {
  border::BfdPacket packet{};
  sockaddr_in source{};
  socklen_t source_size = sizeof(source);
  while (recvfrom(socket_.get(), &packet, sizeof(packet), 0, reinterpret_cast<sockaddr*>(&source),
                  &source_size) == sizeof(packet)) {
    for (Neighbor& neighbor : neighbors_) {
      if (neighbor.address == to_endpoint(source).address) {
        neighbor.session.handle_packet(packet, current_time);
      }
    }
  }
  link::HelloState state = link::HelloState::Down;
  for (Neighbor& neighbor : neighbors_) {
    if (const auto due_packet = neighbor.session.take_packet(current_time)) {
      const sockaddr_in destination = to_socket_address({neighbor.address, kBfdPort});
      sendto(socket_.get(), &*due_packet, sizeof(*due_packet), 0,
             reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
    }
    if (neighbor.session.get_state() == border::BfdState::Up) {
      state = neighbor.minimum_state;
    }
  }
  return state;
}

Status RoutingDaemon::set_router_reachable(bool is_reachable) {
  if (route_change_.valid()) {
    return route_change_.wait_for(0s) == std::future_status::ready ? route_change_.get() : Status{};
  }
  if (std::exchange(has_default_route_, is_reachable) != is_reachable) {
    route_change_ = std::async(std::launch::async, [this, is_reachable] {
      return namespace_.run_ip_commands(fmt::format(
          "route {} default via {}\n", is_reachable ? "add" : "delete", kUplinkNextHop));
    });
  }
  return {};
}

}  // namespace blocknat::sim
