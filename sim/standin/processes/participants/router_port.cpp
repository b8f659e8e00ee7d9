#include <linux/if_packet.h>
#include <net/if.h>

#include <atomic>
#include <thread>

#include "io/clock.h"
#include "io/device/device_port.h"
#include "io/device/interfaces.h"
#include "io/socket.h"
#include "packet/headers.h"
#include "sim/standin/processes/device_names.h"
#include "sim/standin/processes/network/routing_daemon.h"
#include "sim/standin/processes/network/run_network.h"
#include "sim/standin/processes/participants/traffic_worker.h"

namespace blocknat::sim {
namespace {

constexpr Duration kSessionPollInterval = 2ms;

/// The router's end of a border's uplink. It sends one frame per packet.
class UplinkPort final : public DevicePort {
 public:
  explicit UplinkPort(FileDescriptor descriptor) : DevicePort(std::move(descriptor)) {}

  using DevicePort::has_backlog;

 private:
  std::span<const std::uint8_t> get_link_header() const override {
    return {reinterpret_cast<const std::uint8_t*>(&header_), sizeof(header_)};
  }
  bool accept_frame(std::span<const std::uint8_t> frame) override {
    return frame.size() > sizeof(header_);
  }

  EthernetHeader header_{kLinkMacAddress, kLinkMacAddress, {convert_byte_order(kEtherTypeIpv4)}};
};

/// Relays between one queue of an uplink device and the internet workers.
class UplinkRelay {
 public:
  UplinkRelay(const RunContext& context, FileDescriptor device,
              std::unique_ptr<DatagramSocket> socket)
      : context_(context), port_(std::move(device)), socket_(std::move(socket)) {}

  std::vector<int> list_descriptors() const {
    return {port_.get_descriptor(), socket_->get_descriptor()};
  }
  /// Returns the time until which the routers' hellos keep them reachable. Thread-safe.
  MonotonicTime get_hold_deadline() const { return hold_deadline_; }
  /// Returns the number of packets relayed since the last call.
  std::size_t take_packet_count() { return std::exchange(packet_count_, 0); }
  void flush_packets() { bundler_.flush(); }

  void append_hellos(link::HelloState state) {
    for (const WorkerSpec& worker : context_.layout.internet_workers) {
      link::append_hello(bundler_, worker.endpoint, state);
    }
  }

  /// Returns true if the socket has no more datagrams.
  bool relay_inbound() {
    return drain_socket(*socket_, [this](const Datagram& datagram) { relay_datagram(datagram); });
  }

  /// Returns true if the device has no more packets.
  bool relay_outbound() {
    constexpr int kMaxBatchCount = 16;
    const std::vector<WorkerSpec>& workers = context_.layout.internet_workers;
    for (int batch = 0; batch < kMaxBatchCount; ++batch) {
      for (const std::span<std::uint8_t> packet : port_.receive_packets()) {
        // The border measures loss with packets to its own address.
        if (packet.size() >= sizeof(Ipv4Header) &&
            view_header<Ipv4Header>(packet.data()).destination.get() ==
                kUplinkAddress.get_value()) {
          port_.send_packets({&packet, 1});
          continue;
        }
        const Endpoint worker = workers[hash_public_tuple(packet) % workers.size()].endpoint;
        ++packet_count_;
        std::ranges::copy(packet, link::append_packet(bundler_, worker, 0, packet.size()));
      }
      if (!port_.has_backlog()) {
        return true;
      }
    }
    return false;
  }

  void run_until_stopped(const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const MonotonicTime start_time = get_monotonic_time();
      const bool is_socket_drained = relay_inbound();
      const bool is_device_drained = relay_outbound();
      flush_packets();
      if (is_socket_drained && is_device_drained) {
        std::this_thread::sleep_until(
            start_time + std::max<Duration>(context_.settings.batch_interval_us * 1us, 100us));
      }
    }
  }

 private:
  void relay_datagram(const Datagram& datagram) {
    link::RecordReader reader(datagram.bytes);
    for (link::Record record; reader.read_record(record);) {
      if (record.kind == link::RecordKind::Packet) {
        ++packet_count_;
        port_.send_packets({&record.packet, 1});
      } else if (record.kind == link::RecordKind::Hello) {
        hold_deadline_ = get_monotonic_time() + link::kHelloTimeout;
      }
    }
  }

  /// Hashes the addresses and, for TCP and UDP, the ports.
  static std::uint64_t hash_public_tuple(std::span<const std::uint8_t> packet) {
    constexpr std::uint8_t kIcmpNumber = 1;
    if (packet.size() < 24) {
      return 0;
    }
    return combine_hashes(boost::endian::load_big_u64(&packet[12]),
                          packet[9] == kIcmpNumber ? 0 : boost::endian::load_big_u32(&packet[20]));
  }

  const RunContext& context_;
  UplinkPort port_;
  std::unique_ptr<DatagramSocket> socket_;
  Bundler bundler_{*socket_};
  std::atomic<MonotonicTime> hold_deadline_;
  std::size_t packet_count_ = 0;
};

/// Connects a border's uplink device to the internet workers, to which it looks like the
/// border's stand-in link. The routers ignore the hellos of a port that only carries direct egress.
class RouterPort final : public TrafficWorker {
 public:
  /// `routing_daemon` is null if there is no border daemon. The port is then always up. Each of
  /// `relays` but the first gets its own thread.
  RouterPort(const RunContext& context, std::vector<std::unique_ptr<UplinkRelay>> relays,
             std::unique_ptr<RoutingDaemon> routing_daemon)
      : TrafficWorker(context, ParticipantKind::RouterPort, relays.front()->list_descriptors()),
        relays_(std::move(relays)),
        routing_daemon_(std::move(routing_daemon)) {
    for (const auto& relay : std::span(relays_).subspan(1)) {
      threads_.emplace_back(std::bind_front(&UplinkRelay::run_until_stopped, relay.get()));
    }
  }

 private:
  void flush_packets() override { relays_.front()->flush_packets(); }
  Duration advance_time(Duration /*run_time*/) override { return Duration::max(); }

  void handle_command(const Command& command) override {
    is_route_awaited_ |= command.type == CommandType::AwaitRoutes;
  }

  bool receive_packets() override {
    const MonotonicTime current_time = get_monotonic_time();
    UplinkRelay& relay = *relays_.front();
    const bool is_socket_drained = relay.relay_inbound();
    if (is_socket_drained && current_time >= next_poll_time_) {
      next_poll_time_ = current_time + kSessionPollInterval;
      update_routing(current_time);
    }
    const bool is_device_drained = relay.relay_outbound();
    count_sent_packets(relay.take_packet_count());
    return is_socket_drained && is_device_drained;
  }

  MonotonicTime get_hold_deadline() const {
    MonotonicTime deadline;
    for (const auto& relay : relays_) {
      deadline = std::max(deadline, relay->get_hold_deadline());
    }
    return deadline;
  }

  void update_routing(MonotonicTime current_time) {
    link::HelloState state = link::HelloState::Up;
    if (routing_daemon_) {
      state = routing_daemon_->poll_sessions(current_time);
      if (const Status status =
              routing_daemon_->set_router_reachable(current_time < get_hold_deadline());
          !status) {
        send_notice({.type = NoticeType::Failure, .error = status.error().message});
      }
    }
    if (state != link::HelloState::Down && std::exchange(is_route_awaited_, false)) {
      send_notice({.type = NoticeType::Done});
    }
    if (std::exchange(announced_state_, state) != state || current_time >= next_hello_time_) {
      next_hello_time_ = current_time + link::kHelloInterval;
      relays_.front()->append_hellos(state);
    }
  }

  std::vector<std::unique_ptr<UplinkRelay>> relays_;
  std::unique_ptr<RoutingDaemon> routing_daemon_;
  link::HelloState announced_state_ = link::HelloState::Down;
  bool is_route_awaited_ = false;
  MonotonicTime next_poll_time_;
  MonotonicTime next_hello_time_;
  std::vector<std::jthread> threads_;
};

Result<int> run_port(const RunContext& context, const std::string& device_name, Endpoint endpoint,
                     std::size_t relay_count, std::unique_ptr<RoutingDaemon> routing_daemon) {
  const unsigned interface_index = if_nametoindex(device_name.c_str());
  const unsigned fanout = PACKET_FANOUT_HASH << 16U | (interface_index & 0xffffU);
  const bool is_shared = relay_count > 1;
  std::vector<std::unique_ptr<UplinkRelay>> relays;
  while (relays.size() < relay_count) {
    BLOCKNAT_ASSIGN_OR_RETURN(device,
                              open_packet_socket(interface_index, kEtherTypeIpv4, kLinkMacAddress));
    if (is_shared && !set_socket_option(device.get(), SOL_PACKET, PACKET_FANOUT, fanout)) {
      return make_system_error("cannot set PACKET_FANOUT={:#x} on {}", fanout, device_name);
    }
    BLOCKNAT_ASSIGN_OR_RETURN(socket,
                              DatagramSocket::open({.local = endpoint, .shares_port = is_shared}));
    relays.push_back(std::make_unique<UplinkRelay>(context, std::move(device), std::move(socket)));
  }
  return RouterPort(context, std::move(relays), std::move(routing_daemon)).serve_coordinator();
}

}  // namespace

Result<int> run_router_port(const RunContext& context, std::uint32_t border_index) {
  std::unique_ptr<RoutingDaemon> routing_daemon;
  if (context.settings.nat == NatKind::Blocknat) {
    BLOCKNAT_ASSIGN_OR_RETURN(
        daemon, open_node_namespace(context, context.layout.borders.at(border_index).name)
                    .and_then(RoutingDaemon::start));
    routing_daemon = std::move(daemon);
  }
  return run_port(context,
                  get_fabric_port_name(
                      get_device_name(context.settings, DeviceRole::BorderUplink, border_index)),
                  context.layout.uplinks.at(border_index).endpoint,
                  context.settings.get_border_queue_count(), std::move(routing_daemon));
}

Result<int> run_egress_port(const RunContext& context, std::uint32_t machine_index) {
  return run_port(context, kEgressPortName, context.layout.egress_ports.at(machine_index).endpoint,
                  /*relay_count=*/1, /*routing_daemon=*/nullptr);
}

}  // namespace blocknat::sim
