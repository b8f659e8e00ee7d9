// The time and the ports of new UDP flows, with and without endpoint-independent mapping.

#include <benchmark/benchmark.h>

#include <array>

#include "agent/nat/heap_table_store.h"
#include "agent/nat/translator.h"
#include "base/check.h"
#include "packet/build.h"

namespace blocknat::nat {
namespace {

constexpr std::size_t kBatchSize = 20;
constexpr Duration kBatchInterval = 100ms;
constexpr std::uint32_t kBlocksPerAddress = 1008;
constexpr Ipv4Address kVmAddress{10, 0, 0, 5};

/// One VM that opens 200 flows a second, each to a new peer, and is granted what it demands.
class UdpWorkload : private TranslatorSink {
 public:
  UdpWorkload(bool has_mappings, std::uint32_t flows_per_socket)
      : has_mappings_(has_mappings), flows_per_socket_(flows_per_socket) {
    translator_.set_gateway({.id = GatewayId(1), .has_endpoint_independent_mapping = has_mappings},
                            current_time_);
    vm_index_ = translator_.add_vm({VmId(1), GatewayId(1), kVmAddress}, current_time_).value();
    run_timers();
  }

  /// Returns the time of the batch and of the timers that follow it.
  Duration open_flows() {
    std::array<Packet, kBatchSize> packets;
    for (std::size_t index = 0; index < kBatchSize; ++index, ++flow_count_) {
      // The private ports repeat only after their flows have timed out.
      const Endpoint client{
          kVmAddress, static_cast<std::uint16_t>(1 + flow_count_ / flows_per_socket_ % 65535)};
      const Endpoint peer{Ipv4Address(Ipv4Address(11, 0, 0, 0).get_value() + flow_count_), 443};
      const std::span bytes = build_udp_packet(buffers_[index], client, peer, {});
      packets[index] = {.translator = &translator_,
                        .data = bytes.data(),
                        .length = static_cast<std::uint32_t>(bytes.size()),
                        .vm_index = vm_index_};
    }
    const auto start_time = std::chrono::steady_clock::now();
    translate_outbound(packets, current_time_);
    run_timers();
    const Duration duration = std::chrono::steady_clock::now() - start_time;
    for (std::uint32_t index = flow_count_ - kBatchSize; const Packet& packet : packets) {
      check_packet(packet, index++ % flows_per_socket_ == 0);
    }
    return duration;
  }

  void report_counters(benchmark::State& state) const {
    const TranslatorCounters counters = translator_.get_counters();
    BLOCKNAT_CHECK(counters.created_flows == flow_count_, "created_flows={} of {}",
                   counters.created_flows, flow_count_);
    state.counters["live_flows"] = counters.live_flow_count;
    state.counters["leased_blocks"] = translator_.list_leases().size();
  }

 private:
  void send_to_vm(std::uint64_t /*port_handle*/,
                  std::span<const std::uint8_t> /*packet*/) override {}
  void send_to_border(LeaseId /*lease_id*/, std::span<const std::uint8_t> /*packet*/) override {}

  void check_packet(const Packet& packet, bool is_new_socket) {
    socket_endpoint_ = is_new_socket ? std::nullopt : socket_endpoint_;
    if (ParsedPacket parsed; has_mappings_ && packet.should_forward) {
      BLOCKNAT_CHECK(parse_packet(packet.get_bytes(), parsed) == ParseStatus::Ok &&
                     socket_endpoint_.value_or(parsed.source) == parsed.source);
      socket_endpoint_ = parsed.source;
    }
  }

  void run_timers() {
    const MonotonicTime end_time = current_time_ + kBatchInterval;
    while (translator_.get_next_deadline() <= end_time) {
      current_time_ = std::max(current_time_, translator_.get_next_deadline());
      translator_.handle_timeout(current_time_);
      if (translator_.has_control_update()) {
        translator_.take_released_leases();
        grant_blocks(translator_.take_demands().at(0));
      }
    }
    current_time_ = end_time;
  }

  void grant_blocks(const VmDemand& demand) {
    for (std::uint32_t count = demand.leased_block_count; count < demand.desired_block_count;
         ++count, ++lease_count_) {
      translator_.add_lease(
          {LeaseId(lease_count_ + 1),
           demand.gateway_id,
           Ipv4Address(Ipv4Address(198, 18, 0, 1).get_value() + lease_count_ / kBlocksPerAddress),
           static_cast<std::uint16_t>(1024 + lease_count_ % kBlocksPerAddress * 64),
           64,
           {demand.vm_id}},
          current_time_);
    }
  }

  bool has_mappings_;
  std::uint32_t flows_per_socket_;
  MonotonicTime current_time_{1s};
  HeapTableStore store_{/*is_shared=*/false};
  Translator translator_{{}, store_, *this, current_time_};
  VmIndex vm_index_ = 0;
  std::uint32_t flow_count_ = 0;
  std::uint32_t lease_count_ = 0;
  std::optional<Endpoint> socket_endpoint_;
  std::array<std::array<std::uint8_t, 64>, kBatchSize> buffers_{};
};

/// The arguments are whether the gateway has the mapping, and the flows of each socket.
void measure_udp_flow(benchmark::State& state) {
  UdpWorkload workload(state.range(0) != 0, static_cast<std::uint32_t>(state.range(1)));
  for (Duration elapsed{}; elapsed < 300s; elapsed += kBatchInterval) {
    workload.open_flows();
  }
  Duration total_time{};
  while (state.KeepRunning()) {
    const Duration duration = workload.open_flows();
    state.SetIterationTime(to_seconds(duration));
    total_time += duration;
  }
  state.counters["ns_per_flow"] =
      static_cast<double>(total_time.count()) / state.iterations() / kBatchSize;
  workload.report_counters(state);
}
BENCHMARK(measure_udp_flow)
    ->Name("udp_flow")
    ->ArgNames({"mapped", "flows_per_socket"})
    ->ArgsProduct({{0, 1}, {1, 1000}})
    ->UseManualTime()
    ->Iterations(6000);

}  // namespace
}  // namespace blocknat::nat
