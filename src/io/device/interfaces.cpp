#include "io/device/interfaces.h"

#include <fcntl.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "io/device/offload.h"
#include "io/device/routing_request.h"
#include "io/socket.h"

namespace blocknat {
namespace {

constexpr int kPacketSocketBufferSize = 4 << 20;

ifreq make_interface_request(const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

bool control_interface(unsigned long operation, ifreq& request) {
  const FileDescriptor control_socket(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ioctl(control_socket.get(), operation, &request) == 0;
}

Result<FileDescriptor> open_virtual_device(const std::string& name, int flags) {
  if (name.empty() || name.size() >= IFNAMSIZ || name.find('%') != std::string::npos) {
    return make_error("interface name '{}' must have 1 to {} characters, none of them '%'", name,
                      IFNAMSIZ - 1);
  }
  FileDescriptor descriptor(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot open /dev/net/tun for interface {}", name);
  }
  ifreq request = make_interface_request(name);
  request.ifr_flags = static_cast<short>(flags | IFF_NO_PI | IFF_VNET_HDR);
  const int header_size = sizeof(OffloadHeader);
  if (ioctl(descriptor.get(), TUNSETIFF, &request) != 0 ||
      ioctl(descriptor.get(), TUNSETVNETHDRSZ, &header_size) != 0 ||
      ioctl(descriptor.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO_ECN) != 0) {
    return make_system_error("cannot attach to {} device {}",
                             (flags & IFF_TAP) != 0 ? "TAP" : "TUN", name);
  }
  return descriptor;
}

}  // namespace

Status set_interface_up(const std::string& name) {
  ifreq request = make_interface_request(name);
  if (!control_interface(SIOCGIFFLAGS, request)) {
    return make_system_error("cannot read the flags of interface {}", name);
  }
  const bool is_up = (request.ifr_flags & IFF_UP) != 0;
  request.ifr_flags |= IFF_UP;
  if (!is_up && !control_interface(SIOCSIFFLAGS, request)) {
    return make_system_error("cannot set interface {} up", name);
  }
  return {};
}

Status raise_queue_length(const std::string& name, int frame_count) {
  ifreq request = make_interface_request(name);
  if (!control_interface(SIOCGIFTXQLEN, request)) {
    return make_system_error("cannot read the txqueuelen of interface {}", name);
  }
  if (std::exchange(request.ifr_qlen, frame_count) < frame_count &&
      !control_interface(SIOCSIFTXQLEN, request)) {
    return make_system_error("cannot set txqueuelen={} on interface {}", frame_count, name);
  }
  return {};
}

Result<FileDescriptor> open_tun_device(const std::string& name, bool is_multi_queue) {
  return open_virtual_device(name, IFF_TUN | (is_multi_queue ? IFF_MULTI_QUEUE : 0));
}

Status make_device_persistent(int descriptor, const std::string& name) {
  if (ioctl(descriptor, TUNSETPERSIST, 1) != 0) {
    return make_system_error("cannot make device {} persistent", name);
  }
  return {};
}

Result<FileDescriptor> open_transient_tap_device(const std::string& name) {
  BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_virtual_device(name, IFF_TAP));
  BLOCKNAT_RETURN_IF_ERROR(set_interface_up(name));
  return std::move(descriptor);
}

Result<FileDescriptor> open_tap_device(const std::string& name) {
  BLOCKNAT_ASSIGN_OR_RETURN(descriptor, open_transient_tap_device(name));
  BLOCKNAT_RETURN_IF_ERROR(make_device_persistent(descriptor.get(), name));
  return std::move(descriptor);
}

bool attach_gateway_filter(const FileDescriptor& descriptor, const MacAddress& mac_address) {
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS,
               static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 0, 7),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(EthernetHeader, type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kEtherTypeArp, 4, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),  // NOLINT(misc-redundant-expression): both are 0.
      BPF_JUMP(BPF_JMP | BPF_JEQ, boost::endian::load_big_u32(mac_address.data()), 0, 3),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ, boost::endian::load_big_u16(&mac_address[4]), 0, 1),
      BPF_STMT(BPF_RET, UINT32_MAX),
      BPF_STMT(BPF_RET, 0),
  });
  return set_socket_option(descriptor.get(), SOL_SOCKET, SO_ATTACH_FILTER,
                           sock_fprog{instructions.size(), instructions.data()});
}

Result<FileDescriptor> open_packet_socket(unsigned interface_index, std::uint16_t ether_type,
                                          const MacAddress& mac_address) {
  // With protocol 0 the socket receives nothing, from any interface, until it is bound.
  FileDescriptor descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_valid()) {
    return make_system_error("cannot create a packet socket");
  }
  set_socket_buffer_size(descriptor.get(), SocketBuffer::Receive, kPacketSocketBufferSize);
  set_socket_buffer_size(descriptor.get(), SocketBuffer::Send, kPacketSocketBufferSize);
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = htons(ether_type),
                            .sll_ifindex = static_cast<int>(interface_index)};
  if (!set_socket_option(descriptor.get(), SOL_PACKET, PACKET_VNET_HDR, 1) ||
      !set_socket_option(descriptor.get(), SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) ||
      !attach_gateway_filter(descriptor, mac_address) ||
      bind(descriptor.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return make_system_error("cannot bind a packet socket to interface_index={}", interface_index);
  }
  return descriptor;
}

Result<std::string> find_interface(Ipv4Address address, unsigned max_prefix_length) {
  // getifaddrs has only an address's label, which need not be its interface's name.
  unsigned interface_index = 0;
  const auto visit_address = [&](const nlmsghdr* message) {
    constexpr unsigned kLoopbackIndex = 1;
    const auto& entry = get_body<ifaddrmsg>(message);
    const std::uint64_t difference =
        address.get_value() ^
        ntohl(read_value<std::uint32_t>(find_attribute<ifaddrmsg>(message, IFA_LOCAL)));
    // Every address in the loopback interface's prefix is local.
    const unsigned host_bit_count =
        entry.ifa_index == kLoopbackIndex ? 32 - entry.ifa_prefixlen : 0;
    if (interface_index == 0 && difference >> host_bit_count == 0 &&
        entry.ifa_prefixlen <= max_prefix_length) {
      interface_index = entry.ifa_index;
    }
    return true;
  };
  if (!RoutingRequest(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{.ifa_family = AF_INET})
           .execute_dump(visit_address, [&] { interface_index = 0; })) {
    return make_system_error("cannot list the interface addresses");
  }
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(interface_index, name.data()) == nullptr) {
    return make_error("no network interface has the address {}", to_string(address));
  }
  return name.data();
}

Result<unsigned> query_interface_mtu(const std::string& name) {
  ifreq request = make_interface_request(name);
  if (!control_interface(SIOCGIFMTU, request)) {
    return make_system_error("cannot read the MTU of {}", name);
  }
  return request.ifr_mtu;
}

}  // namespace blocknat
