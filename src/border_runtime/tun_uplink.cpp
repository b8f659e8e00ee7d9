#include "border_runtime/tun_uplink.h"

#include <net/if.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <vector>

#include "base/hash.h"
#include "border/forwarding/fair_drop.h"
#include "border/forwarding/looped_probe.h"
#include "border_runtime/border_clock.h"
#include "border_runtime/router_socket.h"
#include "io/device/interfaces.h"
#include "io/device/netlink.h"
#include "io/device/tun_port.h"

namespace blocknat::border {
namespace {

/// The default of 500 packets overflows while a worker waits a few milliseconds for a core.
constexpr int kQueueLength = DevicePort::kMaxQueueLength;
constexpr std::size_t kSendArenaSize = std::size_t{256} << 10U;

/// Returns true for this machine's own ICMP error about an outbound packet that found no route. It
/// would make the VM abort a connection that another border can carry.
bool is_own_routing_error(std::span<const std::uint8_t> packet) {
  if (packet.size() < sizeof(Ipv4Header) + sizeof(IcmpHeader)) {
    return false;
  }
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const auto& icmp = view_header<IcmpHeader>(&packet[sizeof(Ipv4Header)]);
  return ip.source.get() == BfdResponder::kDeviceAddress.get_value() &&
         ip.protocol == IpProtocol::Icmp && icmp.type == IcmpType::DestinationUnreachable &&
         icmp.code == kIcmpNetworkUnreachable;
}

/// Returns a test for ProbeSourceMonitor: a looped probe without a host ID. It also reaches this
/// machine's UDP layer, which would answer with an ICMP error unless the checksum is invalid.
auto build_source_test(Ipv4Address source, Ipv4Address local_address, std::uint64_t token) {
  auto packet = build_looped_probe({.public_address = local_address, .token = token}, source);
  UdpHeader& udp = view_header<LoopedProbe>(packet.data()).udp;
  udp.checksum = udp.checksum == 1 ? 2 : 1;
  return packet;
}

class TunUplink final : public Uplink {
 public:
  TunUplink(std::unique_ptr<TunPort> port, std::optional<RouterSocket> router_socket,
            TunServices& services, StallGuard& guard)
      : port_(std::move(port)),
        router_socket_(std::move(router_socket)),
        bfd_responder_(services.bfd_responder),
        routing_(services.routing),
        probe_sources_(services.probe_sources),
        source_test_token_(services.source_test_token),
        guard_(guard) {}

  /// The descriptor of a deleted device would poll as ready forever.
  int get_descriptor() const override { return is_deleted_ ? -1 : port_->get_descriptor(); }
  bool has_backlog() const override { return port_->has_queued_frames(); }
  std::size_t discard_queued() override { return port_->discard_queued(); }

  /// Queues copies, so that TCP segments from separate datagrams leave in one write.
  void send_packets(PacketBatch packets) override {
    for (const std::span<std::uint8_t> packet : packets) {
      if (send_arena_.get_free_space().size() < packet.size()) {
        flush();
      }
      queued_packets_.push_back(send_arena_.copy_packet(packet));
    }
  }

  void flush() override {
    guard_.count_discarded(
        port_->send_packets_before(queued_packets_, to_monotonic_time(guard_.get_deadline())));
    queued_packets_.clear();
    send_arena_.clear();
  }

  bool receive_packets(Forwarder& forwarder, MonotonicTime current_time) override {
    packets_.clear();
    for (const std::span<std::uint8_t> packet : port_->receive_packets()) {
      if (BfdResponder::is_for_neighbor(packet)) [[unlikely]] {
        bfd_responder_.handle_packet(packet, current_time, *this);
      } else if (is_own_routing_error(packet)) [[unlikely]] {
        forwarder.get_counters().count_drop(DropReason::SendError);
      } else if (!router_socket_ || !is_looped_probe(packet)) {  // receive_probes has a copy.
        packets_.push_back(packet);
      }
    }
    forwarder.get_counters().count_drop(DropReason::Stall, port_->take_expired_count());
    if (port_->is_congested()) [[unlikely]] {
      forwarder.get_counters().count_drop(DropReason::Overload,
                                          drop_busiest_destinations(packets_));
    }
    is_deleted_.store(port_->is_deleted(), std::memory_order_relaxed);
    forwarder.handle_uplink_packets(packets_, current_time);
    return !packets_.empty();
  }

  bool can_loop_packets() const override {
    return router_socket_ && !routing_.list_router_hops().empty();
  }

  bool lacks_router_hop() const override { return router_socket_ && !can_loop_packets(); }

  void loop_packet(std::span<std::uint8_t> packet) override {
    const auto& probe = view_header<LoopedProbe>(packet.data());
    const std::optional<RouterHop> hop =
        select_hop(combine_hashes(probe.ip.source.get(), probe.udp.source_port.get()));
    if (!hop || !router_socket_->send_packet(*hop, packet)) {
      ++loop_error_count_;
    }
  }

  bool check_probe_source(Ipv4Address source, MonotonicTime current_time) override {
    const ProbeSourceMonitor::Verdict verdict = probe_sources_.check_source(source, current_time);
    if (const std::optional<RouterHop> hop =
            verdict.is_test_due ? select_hop(mix_bits(source.get_value())) : std::nullopt) {
      const auto packet = build_source_test(source, hop->local_address, source_test_token_);
      for (int index = 0; index < ProbeSourceMonitor::kTestPacketCount; ++index) {
        router_socket_->send_packet(*hop, packet);
      }
    }
    return verdict.is_accepted;
  }

  int get_probe_descriptor() const override {
    return router_socket_ ? router_socket_->get_descriptor() : -1;
  }

  void receive_probes(Forwarder& forwarder, MonotonicTime current_time) override {
    packets_.clear();
    for (const std::span<std::uint8_t> packet : router_socket_->receive_packets()) {
      if (!is_looped_probe(packet)) {
        continue;
      }
      if (const tunnel::AddressProbe probe = parse_looped_probe(packet); probe.host_id.is_valid()) {
        packets_.push_back(packet);
      } else if (probe.token == source_test_token_) {
        probe_sources_.handle_answer(
            Ipv4Address(view_header<Ipv4Header>(packet.data()).source.get()));
      }
    }
    forwarder.handle_uplink_packets(packets_, current_time);
  }

  KernelDrops query_kernel_drops() const override {
    return {.send_error_count = port_->get_counters().send_error_count + loop_error_count_,
            .malformed_count = port_->get_counters().malformed_count};
  }

  Duration get_announcement_interval() const override { return BfdResponder::kTickInterval; }

  void announce_state(link::HelloState state) override {
    bfd_responder_.announce_state(state, get_border_time(), *this);
  }

  bool reaches_router(MonotonicTime /*current_time*/) const override {
    return !is_deleted_ && routing_.reaches_router();
  }

 private:
  std::optional<RouterHop> select_hop(std::uint64_t hash) const {
    const std::vector<RouterHop> hops = routing_.list_router_hops();
    return hops.empty() ? std::nullopt : std::optional(hops[hash % hops.size()]);
  }

  std::unique_ptr<TunPort> port_;
  /// Empty if address probes are off.
  std::optional<RouterSocket> router_socket_;
  std::uint64_t loop_error_count_ = 0;
  BfdResponder& bfd_responder_;
  const KernelRouting& routing_;
  ProbeSourceMonitor& probe_sources_;
  std::uint64_t source_test_token_;
  StallGuard& guard_;
  std::atomic<bool> is_deleted_ = false;
  std::vector<std::span<std::uint8_t>> packets_;
  PacketArena send_arena_{kSendArenaSize};
  std::vector<std::span<std::uint8_t>> queued_packets_;
};

Status configure_device(const std::string& name) {
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_qlen = kQueueLength;
  if (ioctl(control.get(), SIOCSIFTXQLEN, &request) != 0) {
    return make_system_error("cannot configure TUN device {}", name);
  }
  // Linux announces an address before a socket can bind it. On a device that is up, BIRD can then
  // fail to open its BFD socket, and does not try again.
  BLOCKNAT_RETURN_IF_ERROR(
      add_interface_address(if_nametoindex(name.c_str()), BfdResponder::kDeviceAddress,
                            std::popcount(BfdResponder::kDeviceNetmask.get_value())));
  return set_interface_up(name);
}

}  // namespace

Result<std::unique_ptr<Uplink>> open_tun_uplink(const BorderOptions& options, bool is_primary,
                                                TunServices& services, StallGuard& guard) {
  BLOCKNAT_ASSIGN_OR_RETURN(port, TunPort::open(options.tun_name, /*is_multi_queue=*/true));
  BLOCKNAT_RETURN_IF_ERROR(configure_device(options.tun_name));
  // The kernel program outlives the daemon, and passes packets to routing through this device.
  BLOCKNAT_RETURN_IF_ERROR(make_device_persistent(port->get_descriptor(), options.tun_name));
  std::optional<RouterSocket> router_socket;
  if (options.sends_router_probes) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        opened, RouterSocket::open(is_primary ? std::optional(kLoopedProbePort) : std::nullopt));
    router_socket = std::move(opened);
  }
  if (is_ip_forwarding_disabled()) {
    spdlog::warn("net.ipv4.ip_forward is 0: the border reports uplink_down until it is 1");
  }
  return std::make_unique<TunUplink>(std::move(port), std::move(router_socket), services, guard);
}

}  // namespace blocknat::border
