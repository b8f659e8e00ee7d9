#include "cni/container_link.h"

#include <linux/net_namespace.h>
#include <linux/rtnetlink.h>
#include <poll.h>
#include <sched.h>

#include "base/check.h"
#include "io/clock.h"
#include "io/device/interfaces.h"
#include "io/device/offload.h"
#include "io/device/routing_request.h"

namespace blocknat::cni {
namespace {

constexpr Duration kInitialProbeInterval = 5ms;
constexpr Duration kMaxProbeInterval = 100ms;

struct __attribute__((packed)) ProbeFrame {
  OffloadHeader offload;
  ArpFrame arp;
};

Result<std::optional<Link>> execute_link_query(RoutingRequest& request) {
  if (request.execute()) {
    return parse_link(request.get_message());
  }
  if (errno == ENODEV) {
    return std::nullopt;
  }
  return make_system_error("cannot query a network interface");
}

/// Returns the ID that the namespace `descriptor` has in the calling thread's, if it has one.
std::optional<std::uint32_t> query_namespace_id(const FileDescriptor& descriptor) {
  RoutingRequest request(RTM_GETNSID, /*flags=*/0, rtgenmsg{});
  mnl_attr_put_u32(request.get_message(), NETNSA_FD, descriptor.get());
  const nlattr* id =
      request.execute() ? find_attribute<rtgenmsg>(request.get_message(), NETNSA_NSID) : nullptr;
  return id != nullptr && read_value<std::int32_t>(id) != NETNSA_NSID_NOT_ASSIGNED
             ? std::optional(read_value<std::uint32_t>(id))
             : std::nullopt;
}

ProbeFrame make_probe(const MacAddress& mac_address, Ipv4Address address) {
  ProbeFrame probe{};
  probe.arp.ethernet.destination.fill(0xff);
  probe.arp.ethernet.source = probe.arp.sender_mac_address = mac_address;
  probe.arp.ethernet.type.set(kEtherTypeArp);
  probe.arp.kind.set(ArpFrame::kRequest);
  probe.arp.sender_address.set(address.get_value());
  probe.arp.target_address.set(kNextHopAddress.get_value());
  return probe;
}

/// A host with proxy ARP answers too, with another MAC address.
bool receive_gateway_reply(const FileDescriptor& socket, Ipv4Address address) {
  ProbeFrame frame{};
  while (recv(socket.get(), &frame, sizeof frame, 0) == sizeof frame) {
    if (frame.arp.ethernet.type.get() == kEtherTypeArp &&
        frame.arp.kind.get() == ArpFrame::kReply &&
        frame.arp.sender_mac_address == get_gateway_mac_address(address)) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<std::optional<Link>> find_link(const std::string& name) {
  RoutingRequest request(RTM_GETLINK, /*flags=*/0, ifinfomsg{});
  mnl_attr_put_strz(request.get_message(), IFLA_ALT_IFNAME, name.c_str());
  return execute_link_query(request);
}

Result<std::optional<Link>> find_link(unsigned index) {
  RoutingRequest request(RTM_GETLINK, /*flags=*/0, ifinfomsg{.ifi_index = static_cast<int>(index)});
  return execute_link_query(request);
}

Result<ContainerLink> ContainerLink::open(const std::string& namespace_path,
                                          const std::string& interface_name) {
  ContainerLink link;
  link.host_namespace_.reset(::open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  link.container_namespace_.reset(
      ::open(namespace_path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!link.host_namespace_.is_valid() || !link.container_namespace_.is_valid()) {
    return make_system_error("cannot open CNI_NETNS={:?}", namespace_path);
  }
  BLOCKNAT_RETURN_IF_ERROR(link.run_inside([&]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(container_end, find_link(interface_name));
    if (!container_end) {
      return make_error("CNI_NETNS={:?} has no CNI_IFNAME={:?}", namespace_path, interface_name);
    }
    link.container_end_ = *container_end;
    return {};
  }));
  if (link.container_end_.has_remote_peer) {
    // Each namespace has its own indexes, so another container's device can have the peer's.
    BLOCKNAT_ASSIGN_OR_RETURN(host_end, find_link(link.container_end_.peer_index));
    if (host_end && host_end->has_remote_peer &&
        host_end->peer_index == link.container_end_.index &&
        host_end->peer_namespace_id == query_namespace_id(link.container_namespace_)) {
      link.host_end_ = *host_end;
      return link;
    }
  }
  return make_error(
      "CNI_IFNAME={:?} is not a veth to the runtime's network namespace, as the plugins bridge and "
      "ptp create",
      interface_name);
}

Status ContainerLink::run_inside(const std::function<Status()>& function) const {
  if (setns(container_namespace_.get(), CLONE_NEWNET) != 0) {
    return make_system_error("cannot enter CNI_NETNS");
  }
  Status status = function();
  BLOCKNAT_CHECK(setns(host_namespace_.get(), CLONE_NEWNET) == 0);
  return status;
}

Result<bool> ContainerLink::wait_for_gateway(Ipv4Address address, MonotonicTime deadline) {
  BLOCKNAT_RETURN_IF_ERROR(run_inside([&]() -> Status {
    BLOCKNAT_ASSIGN_OR_RETURN(socket, open_packet_socket(container_end_.index, kEtherTypeAll,
                                                         get_gateway_mac_address(address)));
    probe_socket_ = std::move(socket);
    return {};
  }));
  const ProbeFrame probe = make_probe(container_end_.mac_address, address);
  Duration interval = kInitialProbeInterval;
  MonotonicTime probe_time = get_monotonic_time();
  while (!receive_gateway_reply(probe_socket_, address)) {
    const MonotonicTime current_time = get_monotonic_time();
    if (current_time >= probe_time) {
      if (current_time >= deadline && interval > kInitialProbeInterval) {
        return false;
      }
      if (send(probe_socket_.get(), &probe, sizeof probe, 0) < 0 && errno != ENOBUFS) {
        return make_system_error("cannot send from the container's {}", container_end_.name);
      }
      probe_time = current_time + interval;
      interval = std::min(2 * interval, kMaxProbeInterval);
    }
    pollfd descriptor{.fd = probe_socket_.get(), .events = POLLIN};
    poll(&descriptor, 1, static_cast<int>(to_milliseconds(probe_time - current_time)) + 1);
  }
  return true;
}

}  // namespace blocknat::cni
