#include "border/forwarding/looped_probe.h"
#include "io/clock.h"
#include "sim/standin/processes/participants/traffic_worker.h"
#include "sim/standin/traffic/internet_servers.h"
#include "sim/standin/traffic/router.h"

namespace blocknat::sim {
namespace {

/// Covers the rounding of the daemons' timers.
constexpr Tick kLocalClockTolerance = 10;
/// Also covers the delivery time of the StartTraffic command.
constexpr Tick kRemoteClockTolerance = 250;

InternetServers::Options make_server_options(const RunContext& context,
                                             std::uint32_t worker_index) {
  return {.worker_count = static_cast<std::uint32_t>(context.layout.internet_workers.size()),
          .seed = combine_hashes(~context.plan.scenario.seed, worker_index),
          .clock_tolerance =
              context.layout.machine_count == 1 ? kLocalClockTolerance : kRemoteClockTolerance};
}

/// Connects a router, and the servers behind it, to the borders' stand-in links.
class InternetWorker final : public TrafficWorker, private PacketSink {
 public:
  InternetWorker(const RunContext& context, std::uint32_t worker_index,
                 std::unique_ptr<DatagramSocket> socket)
      : TrafficWorker(context, ParticipantKind::InternetWorker, {socket->get_descriptor()}),
        socket_(std::move(socket)),
        router_(context.layout.borders.size()),
        servers_(context.plan, make_server_options(context, worker_index), *this, statistics_) {
    for (const WorkerSpec& uplink : context.layout.uplinks) {
      borders_.push_back(uplink.endpoint);
    }
    statistics_.borders.resize(borders_.size());
  }

 private:
  void send_packet(const Packet& packet) override {
    const std::optional<std::size_t> border_index = router_.select_border(packet);
    if (!border_index) {
      ++statistics_.events.unroutable_packets;
      return;
    }
    BorderCounts& counts = statistics_.borders[*border_index];
    ++counts.inbound;
    counts.inbound_probes += packet.tag.class_index == kProbeClassIndex ? 1 : 0;
    count_sent_packet();
    encode_packet(packet, link::append_packet(bundler_, borders_[*border_index], 0,
                                              get_encoded_size(packet)));
  }

  void flush_packets() override { bundler_.flush(); }

  bool receive_packets() override {
    return drain_socket(*socket_, [this](const Datagram& datagram) { handle_datagram(datagram); });
  }

  void handle_datagram(const Datagram& datagram) {
    const auto border = std::ranges::find(borders_, datagram.peer.address, &Endpoint::address);
    const bool is_direct = border == borders_.end();
    if (is_direct && std::ranges::count(context_.layout.egress_ports, datagram.peer,
                                        &WorkerSpec::endpoint) == 0) {
      return;
    }
    const std::size_t border_index = border - borders_.begin();
    link::RecordReader reader(datagram.bytes);
    for (link::Record record; reader.read_record(record);) {
      if (border::is_looped_probe(record.packet)) [[unlikely]] {
        loop_probe(record.packet);
      } else if (record.kind == link::RecordKind::Packet) {
        receive_packet(record.packet, border_index);
      } else if (record.kind == link::RecordKind::Hello && !is_direct) {
        router_.handle_hello(border_index, record.get_hello_state(),
                             get_monotonic_time().time_since_epoch());
        link::append_hello(bundler_, datagram.peer, link::HelloState::Up);
      }
    }
  }

  /// Routes a packet for a public address back to the borders.
  void loop_probe(std::span<const std::uint8_t> bytes) {
    const auto& probe = view_header<border::LoopedProbe>(bytes.data());
    const Endpoint source{Ipv4Address(probe.ip.source.get()), probe.udp.source_port.get()};
    if (const std::optional<std::size_t> index = router_.select_border({.source = source})) {
      std::ranges::copy(bytes, link::append_packet(bundler_, borders_[*index], 0, bytes.size()));
    }
  }

  /// A `border_index` past the last border stands for direct egress.
  void receive_packet(std::span<const std::uint8_t> bytes, std::size_t border_index) {
    const bool is_direct = border_index == borders_.size();
    BorderCounts& counts = is_direct ? statistics_.direct : statistics_.borders[border_index];
    Packet& packet = batch_[batch_size_++];
    decode_packet(bytes, packet);
    ++counts.outbound;
    if (context_.plan.scenario.zone_count > 1 && !is_direct) {
      servers_.count_zone_bytes(packet, border_index);
    }
    counts.outbound_probes += packet.tag.class_index == kProbeClassIndex ? 1 : 0;
    if (batch_size_ == kBatchSize) {
      deliver_batch(get_run_time().value_or(0s));
    }
  }

  void deliver_batch(Duration run_time) {
    servers_.handle_packets(std::span(batch_).first(std::exchange(batch_size_, 0)), run_time);
  }

  Duration advance_time(Duration run_time) override {
    // Hellos that wait in this worker's own queue must not count as silence.
    router_.update_routes(get_last_drain_time().time_since_epoch());
    deliver_batch(run_time);
    servers_.advance_time(run_time);
    return Duration::max();
  }

  std::unique_ptr<DatagramSocket> socket_;
  Bundler bundler_{*socket_};
  Router router_;
  InternetServers servers_;
  std::vector<Endpoint> borders_;
  std::array<Packet, kBatchSize> batch_;
  std::size_t batch_size_ = 0;
};

}  // namespace

Result<int> run_internet_worker(const RunContext& context, std::uint32_t worker_index) {
  BLOCKNAT_ASSIGN_OR_RETURN(
      socket,
      DatagramSocket::open({.local = context.layout.internet_workers.at(worker_index).endpoint}));
  return InternetWorker(context, worker_index, std::move(socket)).serve_coordinator();
}

}  // namespace blocknat::sim
