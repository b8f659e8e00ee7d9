// The border's cores at region size: 3,000 hosts and 500,000 leases on 2,000 addresses.
//
// The packet benchmarks take the skew of the traffic over leases (0: uniform, 1: Zipf with exponent
// 1). As in the daemon, each bundle is in the cache when the forwarder gets it, because the kernel
// has just copied it. That copy is not timed.
#include <benchmark/benchmark.h>

#include "bench/border/region.h"

namespace blocknat::border {
namespace {

constexpr std::size_t kBundleCount = 8192;
constexpr std::size_t kPacketsPerBundle = 256;
constexpr std::size_t kPacketSize = 64;

const Region& get_region() {
  static const Region region;
  return region;
}

struct CountingSink final : DatagramSink, UplinkSink {
  void send_datagrams(std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      packet_count += datagram.bytes.size() / (tunnel::kDataHeaderSize + kPacketSize);
    }
  }
  void send_packets(PacketBatch packets) override { packet_count += packets.size(); }

  std::size_t packet_count = 0;
};

/// Returns bundles of data frames, each with one TCP segment.
std::vector<Bytes> make_bundles(bool is_outbound, bool is_skewed) {
  Random random(2);
  std::vector<Bytes> bundles(kBundleCount);
  const Bytes payload(kPacketSize - sizeof(Ipv4Header) - sizeof(TcpHeader));
  Bytes frame(tunnel::kDataHeaderSize + kPacketSize);
  for (std::size_t index = 0; index < kBundleCount * kPacketsPerBundle; ++index) {
    const InstalledLease& lease = get_region().draw_lease(is_skewed, random);
    const Endpoint local{lease.key.address, lease.key.first_port};
    view_header<tunnel::DataHeader>(frame.data()) =
        tunnel::make_data_header(lease.host_id.get_value(), lease.lease_id.get_value());
    build_tcp_packet(std::span(frame).subspan(tunnel::kDataHeaderSize),
                     {.source = is_outbound ? local : kServer,
                      .destination = is_outbound ? kServer : local,
                      .payload = payload});
    Bytes& bundle = bundles[index / kPacketsPerBundle];
    bundle.insert(bundle.end(), frame.begin(), frame.end());
  }
  return bundles;
}

void forward_packets(benchmark::State& state, bool is_outbound) {
  const std::vector<Bytes> bundles = make_bundles(is_outbound, state.range(0) != 0);
  SharedState shared_state;
  shared_state.publish_view(get_region().make_view(state.range(1)));
  CountingSink sink;
  Bundler bundler(sink);
  Forwarder forwarder(shared_state, bundler, sink);
  Bytes buffer = bundles.front();
  std::vector<std::span<std::uint8_t>> packets;
  tunnel::FrameReader reader(buffer);
  for (tunnel::Frame frame; reader.read_frame(frame);) {
    packets.push_back(frame.get_packet());
  }
  std::size_t bundle_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    std::ranges::copy(bundles[bundle_count++ % kBundleCount], buffer.begin());
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    if (is_outbound) {
      forwarder.handle_tunnel_datagram({get_host_underlay(HostId()), buffer}, start_time);
    } else {
      forwarder.handle_uplink_packets(packets, start_time);
    }
    bundler.flush();
    state.SetIterationTime(to_seconds(std::chrono::steady_clock::now() - start_time));
  }
  BLOCKNAT_CHECK(sink.packet_count == bundle_count * kPacketsPerBundle);
  state.counters["time_per_packet"] =
      benchmark::Counter(static_cast<double>(sink.packet_count),
                         benchmark::Counter::kIsRate | benchmark::Counter::kInvert);
}

BENCHMARK_CAPTURE(forward_packets, outbound, true)
    ->ArgNames({"skew", "endpoints"})
    ->ArgsProduct({{0, 1}, {1}})
    ->UseManualTime();
BENCHMARK_CAPTURE(forward_packets, inbound, false)
    ->ArgNames({"skew", "endpoints"})
    ->ArgsProduct({{0, 1}, {8, kHostCount}})
    ->UseManualTime();

/// What an empty border does between receiving a snapshot and forwarding.
void install_snapshot(benchmark::State& state) {
  const std::string snapshot = get_region().log.get_state().encode_border_snapshot();
  for ([[maybe_unused]] auto iteration : state) {
    Replica replica("");
    TableInstaller installer;
    StateChanges changes;
    replica.apply_state(ClusterState::decode_snapshot(snapshot, StateScope::Border).value(),
                        changes);
    installer.install_changes(replica.get_state(), changes);
    BLOCKNAT_CHECK(installer.get_digest() == get_region().installer.get_digest());
  }
  state.counters["snapshot_bytes"] = static_cast<double>(snapshot.size());
}
BENCHMARK(install_snapshot)->Unit(benchmark::kMillisecond);

/// What a border's task does to compact its state file or to serve an empty peer.
void encode_snapshot(benchmark::State& state) {
  const ClusterState& cluster_state = get_region().log.get_state();
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(cluster_state.encode_border_snapshot());
  }
}
BENCHMARK(encode_snapshot)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace blocknat::border
