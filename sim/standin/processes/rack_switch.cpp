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
constexpr std::uint16_t kFirstSwitchPort = 7431;
/// Each has its own port. A border receives 410,000 packets/s at peak, at about 4 us each.
constexpr std::uint16_t kReceiverCount = 4;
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

Result<std::unique_ptr<RackSwitch>> RackSwitch::start(const RunContext& context,
                                                      const dev::NetworkNamespace* fabric) {
  std::unique_ptr<RackSwitch> rack_switch(new RackSwitch(context.settings));
  BLOCKNAT_ASSIGN_OR_RETURN(
      mtu, find_interface(rack_switch->get_machine_address(context.settings.machine_index))
               .and_then(query_interface_mtu));
  const auto open_device = [&] { return rack_switch->open_device(context.layout, mtu); };
  BLOCKNAT_RETURN_IF_ERROR(fabric != nullptr ? fabric->call_inside(open_device) : open_device());
  BLOCKNAT_RETURN_IF_ERROR(rack_switch->start_threads());
  return rack_switch;
}

Status RackSwitch::open_device(const Layout& layout, unsigned mtu) {
  if (if_nametoindex(kDeviceName) != 0) {
    return make_error("interface {} exists: another run uses --rack-network on this machine",
                      kDeviceName);
  }
  const bool has_border = std::ranges::any_of(layout.borders, &launcher::NodeSpec::is_local);
  while (queues_.size() < (has_border ? settings_.get_border_queue_count() : 1)) {
    BLOCKNAT_ASSIGN_OR_RETURN(queue, TunPort::open(kDeviceName, /*is_multi_queue=*/true));
    BLOCKNAT_RETURN_IF_ERROR(set_interface_up(kDeviceName));
    queues_.push_back(std::move(queue));
  }
  return configure_device(
      std::min<std::uint32_t>(mtu, RackTrunk::kMaxBundleSize) - kEncapsulationOverhead,
      layout.local_rack_addresses);
}

Status RackSwitch::start_threads() {
  const Ipv4Address address = get_machine_address(settings_.machine_index);
  for (const auto& queue : queues_) {
    BLOCKNAT_ASSIGN_OR_RETURN(trunk, RackTrunk::open({address, 0}, settings_.compresses_bundles));
    threads_.emplace_back(std::bind_front(&RackSwitch::run_sender, this), std::ref(*queue),
                          std::move(trunk));
  }
  for (std::uint16_t index = 0; index < kReceiverCount; ++index) {
    const Endpoint local{address, static_cast<std::uint16_t>(kFirstSwitchPort + index)};
    BLOCKNAT_ASSIGN_OR_RETURN(trunk, RackTrunk::open(local, settings_.compresses_bundles));
    threads_.emplace_back(std::bind_front(&RackSwitch::run_receiver, this),
                          std::cref(*queues_[index % queues_.size()]), std::move(trunk));
  }
  return {};
}

void RackSwitch::run_sender(const std::stop_token& stop_token, TunPort& queue,
                            RackTrunk trunk) const {
  pthread_setname_np(pthread_self(), "switch-send");
  Bundler bundler(trunk);
  while (!stop_token.stop_requested()) {
    wait_until_readable(queue.get_descriptor());
    const MonotonicTime start_time = get_monotonic_time();
    const bool is_drained = bundle_queued_packets(queue, bundler);
    bundler.flush();
    if (is_drained) {
      std::this_thread::sleep_until(start_time + settings_.switch_interval_us * 1us);
    }
  }
}

bool RackSwitch::bundle_queued_packets(TunPort& queue, Bundler& bundler) const {
  const std::uint16_t port = kFirstSwitchPort + settings_.machine_index % kReceiverCount;
  for (int batch = 0; batch < kMaxReceiveBatchesPerFlush; ++batch) {
    const auto packets = queue.receive_packets();
    if (packets.empty()) {
      return true;
    }
    for (const std::span<std::uint8_t> packet : packets) {
      if (const std::optional<std::uint32_t> machine = find_machine(packet)) {
        const Endpoint peer{get_machine_address(*machine), port};
        std::ranges::copy(packet, link::append_packet(bundler, peer, 0, packet.size()));
      }
    }
  }
  return false;
}

void RackSwitch::run_receiver(const std::stop_token& stop_token, const TunPort& queue,
                              RackTrunk trunk) const {
  pthread_setname_np(pthread_self(), "switch-receive");
  while (!stop_token.stop_requested()) {
    wait_until_readable(trunk.get_socket().get_descriptor());
    trunk.receive_bundles([&](const Datagram& bundle) { deliver_bundle(bundle, queue); });
  }
}

void RackSwitch::deliver_bundle(const Datagram& bundle, const TunPort& queue) const {
  if (std::ranges::count(settings_.machine_addresses, bundle.peer.address.get_value()) == 0) {
    return;
  }
  link::RecordReader reader(bundle.bytes);
  for (link::Record record; reader.read_record(record);) {
    if (find_machine(record.packet) == settings_.machine_index) {
      write_packets(queue.get_descriptor(), {}, {&record.packet, 1});
    }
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
