#include "bench/nat/workload.h"

#include <cmath>
#include <utility>

#include "base/check.h"
#include "packet/build.h"
#include "packet/checksum.h"

namespace blocknat::nat {
namespace {

constexpr Ipv4Address kVmAddress{10, 0, 0, 5};
constexpr Ipv4Address kFirstPublicAddress{198, 18, 0, 0};
constexpr Ipv4Address kFirstServerAddress{198, 19, 0, 0};
constexpr std::uint32_t kBlocksPerAddress = 1008;
/// A segment's window is this plus its index in the batch.
constexpr std::uint16_t kWindow = 64000;
constexpr std::size_t kSocketFlagCount = std::size_t{1} << 28;

std::discrete_distribution<std::uint32_t> make_zipf_distribution(std::uint32_t count,
                                                                 double exponent) {
  return {count, 0.5, count + 0.5, [&](double rank) { return std::pow(rank, -exponent); }};
}

std::span<std::uint8_t> build_segment(std::span<std::uint8_t> buffer, Connection& connection,
                                      Segment segment, std::size_t index) {
  static constexpr std::array<std::uint8_t, 8> kSynOptions{2, 4, 0x05, 0xb4, 1, 3, 3, 7};
  static constexpr std::array<std::uint8_t, 1200> kPayload{};
  const Endpoint server{
      Ipv4Address(kFirstServerAddress.get_value() + connection.destination_rank % 65536),
      static_cast<std::uint16_t>(443 + connection.destination_rank / 65536)};
  TcpPacketFields fields{{kVmAddress, connection.private_port},
                         server,
                         connection.client_sequence,
                         connection.server_sequence};
  if (!segment.is_outbound) {
    fields = {server, connection.public_endpoint, connection.server_sequence,
              connection.client_sequence + connection.sequence_shift};
  }
  fields.flags = segment.flags;
  fields.window = static_cast<std::uint16_t>(kWindow + index);
  fields.options = std::span(kSynOptions).first(segment.flags & kTcpSyn ? kSynOptions.size() : 0);
  fields.payload = std::span(kPayload).first(segment.payload_length);
  (segment.is_outbound ? connection.client_sequence : connection.server_sequence) +=
      segment.payload_length + ((segment.flags & (kTcpSyn | kTcpFin)) != 0);
  return build_tcp_packet(buffer, fields);
}

const TcpHeader& view_tcp_header(std::span<const std::uint8_t> packet) {
  return view_header<TcpHeader>(packet.data() + sizeof(Ipv4Header));
}

void check_translation(std::span<const std::uint8_t> packet, Connection& connection,
                       Segment segment) {
  ParsedPacket parsed;
  BLOCKNAT_CHECK(has_valid_checksums(packet) && parse_packet(packet, parsed) == ParseStatus::Ok);
  if (segment.flags == kTcpSyn) {
    connection.public_endpoint = parsed.source;
    connection.sequence_shift =
        view_tcp_header(packet).sequence.get() + 1 - connection.client_sequence;
  }
  const Endpoint client{kVmAddress, connection.private_port};
  BLOCKNAT_CHECK(segment.is_outbound ? parsed.source == connection.public_endpoint
                                     : parsed.destination == client);
}

}  // namespace

Workload::Workload(const WorkloadOptions& options)
    : options_(options),
      vm_distribution_(make_zipf_distribution(options.vms_per_host, 1.0)),
      destination_distribution_(make_zipf_distribution(options.destination_count, 1.1)),
      open_sockets_(kSocketFlagCount) {
  TranslatorSink& sink = *this;
  for (std::uint32_t host = 0; host < options.host_count; ++host) {
    Translator& translator = *translators_.emplace_back(std::make_unique<Translator>(
        TranslatorOptions{.seed = random_()}, stores_.emplace_back(options.are_tables_shared), sink,
        current_time_));
    for (std::uint32_t vm = 0; vm < options.vms_per_host; ++vm) {
      const GatewayId gateway_id(1 + vm * options.gateways_per_host / options.vms_per_host);
      translator.set_gateway({.id = gateway_id}, current_time_);
      BLOCKNAT_CHECK(
          translator.add_vm({VmId(vm + 1), gateway_id, kVmAddress}, current_time_).value() ==
          vm + 1);
    }
  }
  advance_time(1ms);
}

template <Phase CallPhase, typename Function>
void Workload::time_call(Function function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  const Duration call_time = std::chrono::steady_clock::now() - start_time;
  translator_time_ += call_time;
  phase_times_[static_cast<std::size_t>(CallPhase)] += call_time;
  if (options_.records_call_times) {
    call_times_.push_back(call_time);
  }
}

std::vector<bool>::reference Workload::get_socket_flag(const Connection& connection) {
  const std::uint64_t hash =
      combine_hashes(std::uint64_t{connection.host_index} << 32 | connection.destination_rank,
                     std::uint64_t{connection.vm_index} << 16 | connection.private_port);
  return open_sockets_[hash % kSocketFlagCount];
}

std::vector<Connection> Workload::draw_connections(std::size_t count) {
  std::vector<Connection> connections;
  while (connections.size() < count) {
    const Connection connection{
        .host_index = static_cast<std::uint32_t>(random_.draw_below(options_.host_count)),
        .destination_rank = destination_distribution_(random_),
        .vm_index = static_cast<VmIndex>(1 + vm_distribution_(random_)),
        .private_port = static_cast<std::uint16_t>(random_()),
        .client_sequence = static_cast<std::uint32_t>(random_()),
        .server_sequence = static_cast<std::uint32_t>(random_())};
    if (!get_socket_flag(connection)) {
      get_socket_flag(connection) = true;
      connections.push_back(connection);
    }
  }
  return connections;
}

void Workload::send_batch(std::span<Connection> connections, Segment segment) {
  std::array<Packet, kBatchSize> packets;
  for (std::size_t index = 0; index < connections.size(); ++index) {
    Connection& connection = connections[index];
    const std::span<std::uint8_t> bytes =
        build_segment(buffers_[index], connection, segment, index);
    const Endpoint endpoint = connection.public_endpoint;
    const std::uint64_t address_index =
        endpoint.address.get_value() - kFirstPublicAddress.get_value();
    packets[index] = {
        .translator = translators_[connection.host_index].get(),
        .data = bytes.data(),
        .lease_id = LeaseId(address_index * kBlocksPerAddress + (endpoint.port - 1024) / 64),
        .length = static_cast<std::uint32_t>(bytes.size()),
        .vm_index = segment.is_outbound ? connection.vm_index : VmIndex{0}};
  }
  const auto translate_batch = [&] {
    const std::span batch = std::span(packets).first(connections.size());
    if (segment.is_outbound) {
      translate_outbound(batch, current_time_);
    } else {
      translate_inbound(batch, current_time_);
    }
  };
  if (segment.flags == kTcpSyn) {
    time_call<Phase::Syn>(translate_batch);
  } else {
    time_call<Phase::OtherSegment>(translate_batch);
  }
  batch_ = connections;
  for (std::size_t index = 0; index < connections.size(); ++index) {
    const Packet& packet = packets[index];
    BLOCKNAT_CHECK((packet.should_forward || segment.flags == kTcpSyn) &&
                   packet.vm_index == connections[index].vm_index);
    if (packet.should_forward) {
      check_translation(packet.get_bytes(), connections[index], segment);
    } else {
      ++waiting_count_;
    }
  }
  // A batch takes some time, in which timers run and grants arrive.
  while (segment.flags == kTcpSyn) {
    const MonotonicTime start_time = std::exchange(current_time_, current_time_ + kSliceInterval);
    for (std::size_t index = 0; index < connections.size(); ++index) {
      run_timers(*packets[index].translator, start_time);
    }
    if (waiting_count_ == 0) {
      break;
    }
  }
}

void Workload::evict_caches() {
  for (std::size_t offset = 0; offset < eviction_buffer_.size(); offset += 64) {
    ++eviction_buffer_[offset];
  }
}

void Workload::send_segments(std::span<Connection> connections, Segment segment) {
  evict_caches();
  for (std::size_t offset = 0; offset < connections.size(); offset += kBatchSize) {
    send_batch(connections.subspan(offset, std::min(kBatchSize, connections.size() - offset)),
               segment);
  }
}

void Workload::complete_handshakes(std::span<Connection> connections) {
  send_segments(connections, {false, kTcpSyn | kTcpAck});
  send_segments(connections, {true, kTcpAck});
}

std::vector<Connection> Workload::open_connections(std::size_t count) {
  std::vector<Connection> connections = draw_connections(count);
  send_segments(connections, {true, kTcpSyn});
  complete_handshakes(connections);
  return connections;
}

void Workload::close_connections(std::span<Connection> connections) {
  send_segments(connections, {true, kTcpFin | kTcpAck});
  send_segments(connections, {false, kTcpFin | kTcpAck});
  send_segments(connections, {true, kTcpAck});
  for (const Connection& connection : connections) {
    get_socket_flag(connection) = false;
  }
}

void Workload::advance_time(Duration duration) {
  evict_caches();
  const MonotonicTime start_time = std::exchange(current_time_, current_time_ + duration);
  for (const auto& translator : translators_) {
    run_timers(*translator, start_time);
  }
}

void Workload::run_timers(Translator& translator, MonotonicTime start_time) {
  while (translator.get_next_deadline() <= current_time_) {
    start_time = std::max(start_time, translator.get_next_deadline());
    time_call<Phase::Timer>([&] { translator.handle_timeout(start_time); });
    if (translator.has_control_update()) {
      grant_blocks(translator, start_time);
    }
  }
}

void Workload::grant_blocks(Translator& translator, MonotonicTime current_time) {
  time_call<Phase::Timer>([&] {
    translator.take_released_leases();
    for (const VmDemand& demand : translator.take_demands()) {
      for (std::uint32_t count = demand.leased_block_count; count < demand.desired_block_count;
           ++count) {
        ++lease_count_;
        translator.add_lease(
            {LeaseId(lease_count_),
             demand.gateway_id,
             Ipv4Address(kFirstPublicAddress.get_value() + lease_count_ / kBlocksPerAddress),
             static_cast<std::uint16_t>(1024 + lease_count_ % kBlocksPerAddress * 64),
             64,
             {demand.vm_id}},
            current_time);
      }
    }
  });
}

Duration Workload::take_translator_time() {
  return std::exchange(translator_time_, {});
}

std::vector<Duration> Workload::take_call_times() {
  return std::exchange(call_times_, {});
}

std::size_t Workload::get_memory_usage() const {
  std::size_t byte_count = 0;
  for (const auto& translator : translators_) {
    byte_count += translator->get_memory_usage();
  }
  return byte_count;
}

std::uint64_t Workload::sum_counter(std::uint64_t TranslatorCounters::* counter) const {
  std::uint64_t sum = 0;
  for (const auto& translator : translators_) {
    sum += translator->get_counters().*counter;
  }
  return sum;
}

void Workload::send_to_vm(std::uint64_t /*port_handle*/, std::span<const std::uint8_t> /*packet*/) {
  BLOCKNAT_CHECK(false, "a connection was refused or reset");
}

void Workload::send_to_border(LeaseId /*lease_id*/, std::span<const std::uint8_t> packet) {
  const TcpHeader& tcp = view_tcp_header(packet);
  BLOCKNAT_CHECK(tcp.flags == kTcpSyn && waiting_count_-- != 0, "a connection was reset");
  check_translation(packet, batch_[tcp.window.get() - kWindow], {true, kTcpSyn});
}

}  // namespace blocknat::nat
