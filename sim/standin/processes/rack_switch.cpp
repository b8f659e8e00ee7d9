#include "sim/standin/processes/rack_switch.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <poll.h>

#include "io/clock.h"
#include "io/device/interfaces.h"
#include "io/device/netlink.h"
#include "io/device/routing_request.h"
#include "packet/headers.h"
#include "protocol/link.h"

namespace blocknat::sim {
namespace {

constexpr const char* kDeviceName = "blocknat-rack";
constexpr std::uint16_t kSwitchPort = 7431;
/// Holds 100 ms of a border's packets at the region's peak.
constexpr std::uint32_t kDeviceQueueLength = 32000;
/// The outer IPv4 and UDP headers, and one record header.
constexpr std::uint32_t kEncapsulationOverhead = 28 + link::kRecordHeaderSize;
constexpr int kMaxReceiveBatchesPerFlush = 64;

Status configure_device(std::uint32_t mtu, const std::vector<Ipv4Address>& addresses) {
  const unsigned interface_index = if_nametoindex(kDeviceName);
  RoutingRequest request(RTM_NEWLINK, NLM_F_ACK,
                         ifinfomsg{.ifi_index = static_cast<int>(interface_index)});
  mnl_attr_put_u32(request.get_message(), IFLA_MTU, mtu);
  mnl_attr_put_u32(request.get_message(), IFLA_TXQLEN, kDeviceQueueLength);
  if (!request.execute()) {
    return make_system_error("cannot set mtu={} on {}", mtu, kDeviceName);
  }
  for (const Ipv4Address address : addresses) {
    BLOCKNAT_RETURN_IF_ERROR(add_interface_address(interface_index, address, 16));
  }
  return {};
}

/// Returns after a short timeout at the latest, so that the caller sees a stop request.
void wait_until_readable(int descriptor) {
  pollfd entry{.fd = descriptor, .events = POLLIN};
  poll(&entry, 1, /*timeout=*/100);
}

}  // namespace

Result<std::unique_ptr<RackSwitch>> RackSwitch::start(const RunContext& context) {
  const RunSettings& settings = context.settings;
  const Ipv4Address address(settings.machine_addresses.at(settings.machine_index));
  BLOCKNAT_ASSIGN_OR_RETURN(mtu, find_interface(address).and_then(query_interface_mtu));
  BLOCKNAT_ASSIGN_OR_RETURN(device, TunPort::open(kDeviceName, /*is_multi_queue=*/false));
  BLOCKNAT_RETURN_IF_ERROR(
      configure_device(std::min<std::uint32_t>(mtu, UINT16_MAX) - kEncapsulationOverhead,
                       context.layout.local_rack_addresses));
  BLOCKNAT_ASSIGN_OR_RETURN(send_socket, DatagramSocket::open({.local = {address, 0}}));
  BLOCKNAT_ASSIGN_OR_RETURN(receive_socket,
                            DatagramSocket::open({.local = {address, kSwitchPort}}));
  return std::unique_ptr<RackSwitch>(new RackSwitch(
      settings, std::move(device), std::move(send_socket), std::move(receive_socket)));
}

RackSwitch::RackSwitch(const RunSettings& settings, std::unique_ptr<TunPort> device,
                       std::unique_ptr<DatagramSocket> send_socket,
                       std::unique_ptr<DatagramSocket> receive_socket)
    : settings_(settings),
      device_(std::move(device)),
      send_socket_(std::move(send_socket)),
      receive_socket_(std::move(receive_socket)),
      sender_(std::bind_front(&RackSwitch::run_sender, this)),
      receiver_(std::bind_front(&RackSwitch::run_receiver, this)) {}

void RackSwitch::run_sender(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "switch-send");
  Bundler bundler(*send_socket_);
  while (!stop_token.stop_requested()) {
    wait_until_readable(device_->get_descriptor());
    const MonotonicTime start_time = get_monotonic_time();
    const bool is_drained = bundle_queued_packets(bundler);
    bundler.flush();
    if (is_drained) {
      std::this_thread::sleep_until(start_time + settings_.switch_interval_us * 1us);
    }
  }
}

bool RackSwitch::bundle_queued_packets(Bundler& bundler) {
  for (int batch = 0; batch < kMaxReceiveBatchesPerFlush; ++batch) {
    const auto packets = device_->receive_packets();
    if (packets.empty()) {
      return true;
    }
    for (const std::span<std::uint8_t> packet : packets) {
      if (const std::optional<std::uint32_t> machine = find_machine(packet)) {
        const Endpoint peer{Ipv4Address(settings_.machine_addresses[*machine]), kSwitchPort};
        std::ranges::copy(packet, link::append_packet(bundler, peer, 0, packet.size()));
      }
    }
  }
  return false;
}

void RackSwitch::run_receiver(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "switch-receive");
  std::vector<std::span<std::uint8_t>> packets;
  while (!stop_token.stop_requested()) {
    wait_until_readable(receive_socket_->get_descriptor());
    packets.clear();
    for (const Datagram& datagram : receive_socket_->receive_datagrams()) {
      if (std::ranges::count(settings_.machine_addresses, datagram.peer.address.get_value()) == 0) {
        continue;
      }
      link::RecordReader reader(datagram.bytes);
      for (link::Record record; reader.read_record(record);) {
        if (find_machine(record.packet) == settings_.machine_index) {
          packets.push_back(record.packet);
        }
      }
    }
    write_packets(device_->get_descriptor(), {}, packets);
  }
}

std::optional<std::uint32_t> RackSwitch::find_machine(std::span<const std::uint8_t> packet) const {
  if (packet.size() < sizeof(Ipv4Header)) {
    return std::nullopt;
  }
  const std::uint32_t machine =
      (view_header<Ipv4Header>(packet.data()).destination.get() - settings_.rack_network) /
      kRackAddressCount;
  return machine < settings_.machine_addresses.size() ? std::optional(machine) : std::nullopt;
}

}  // namespace blocknat::sim
