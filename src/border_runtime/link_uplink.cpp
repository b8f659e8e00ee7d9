#include "border_runtime/link_uplink.h"

#include <algorithm>

namespace blocknat::border {
namespace {

/// Hashes the 5-tuple of a well-formed packet, identically on every border.
std::uint32_t hash_flow(std::span<const std::uint8_t> packet) {
  const auto& ip = view_header<Ipv4Header>(packet.data());
  const std::uint8_t* transport = packet.data() + ip.get_header_length();
  std::uint32_t ports = 0;
  if (!ip.is_fragment()) {
    ports = ip.protocol == IpProtocol::Icmp ? view_header<IcmpHeader>(transport).identifier.raw
                                            : view_header<BigEndian<std::uint32_t>>(transport).raw;
  }
  const std::uint64_t addresses = std::uint64_t{ip.source.raw} << 32U | ip.destination.raw;
  return static_cast<std::uint32_t>(mix_bits(addresses + ports * 0x9e3779b97f4a7c15ULL));
}

class LinkUplink final : public Uplink {
 public:
  LinkUplink(std::unique_ptr<DatagramSocket> socket, std::vector<Endpoint> routers,
             StallGuard& guard)
      : socket_(std::move(socket)), routers_(std::move(routers)), sink_(*socket_, guard) {}

  int get_descriptor() const override { return socket_->get_descriptor(); }
  bool has_backlog() const override { return socket_->has_backlog(); }
  std::size_t query_backlog_size() const override { return socket_->query_backlog_size(); }
  std::size_t discard_queued() override { return socket_->discard_queued(); }
  void flush() override { bundler_.flush(); }
  bool can_loop_packets() const override { return true; }
  Duration get_announcement_interval() const override { return link::kHelloInterval; }
  KernelDrops query_kernel_drops() const override {
    return {socket_->query_loss_count(), socket_->get_counters().send_error_count};
  }

  void send_packets(PacketBatch packets) override {
    for (const std::span<std::uint8_t> packet : packets) {
      const Endpoint router = routers_[hash_flow(packet) * routers_.size() >> 32U];
      std::memcpy(link::append_packet(bundler_, router, /*port_number=*/0, packet.size()),
                  packet.data(), packet.size());
    }
  }

  bool receive_packets(Forwarder& forwarder, MonotonicTime current_time) override {
    for (const Datagram& datagram : socket_->receive_datagrams()) {
      if (std::ranges::find(routers_, datagram.peer.address, &Endpoint::address) ==
          routers_.end()) {
        forwarder.get_counters().count_drop(DropReason::UnknownSender);
      } else {
        read_datagram(datagram, forwarder, current_time);
      }
    }
    forwarder.handle_uplink_packets(packets_, current_time);
    packets_.clear();
    return socket_->has_backlog();
  }

  void announce_state(link::HelloState state) override {
    for (const Endpoint router : routers_) {
      link::append_hello(bundler_, router, state);
    }
  }

  bool reaches_router(MonotonicTime current_time) const override {
    return current_time < router_deadline_.load(std::memory_order_relaxed);
  }

  bool is_router_late(MonotonicTime current_time) const override {
    return !reaches_router(current_time + link::kHelloTimeout - link::kHelloSuspicionTimeout);
  }

 private:
  void read_datagram(const Datagram& datagram, Forwarder& forwarder, MonotonicTime current_time) {
    link::RecordReader reader(datagram.bytes);
    for (link::Record record; reader.read_record(record);) {
      if (record.kind == link::RecordKind::Packet) [[likely]] {
        packets_.push_back(record.packet);
      }
    }
    // A router sends packets only while it hears this border, and its hellos wait behind them.
    router_deadline_.store(current_time + link::kHelloTimeout, std::memory_order_relaxed);
    if (reader.is_malformed()) {
      forwarder.get_counters().count_drop(DropReason::MalformedFrame);
    }
  }

  std::unique_ptr<DatagramSocket> socket_;
  std::vector<Endpoint> routers_;
  GuardedSink sink_;
  Bundler bundler_{sink_};
  std::vector<std::span<std::uint8_t>> packets_;
  std::atomic<MonotonicTime> router_deadline_;
};

}  // namespace

std::unique_ptr<Uplink> make_link_uplink(std::unique_ptr<DatagramSocket> socket,
                                         std::vector<Endpoint> routers, StallGuard& guard) {
  return std::make_unique<LinkUplink>(std::move(socket), std::move(routers), guard);
}

}  // namespace blocknat::border
