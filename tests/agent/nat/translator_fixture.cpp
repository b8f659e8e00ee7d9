#include "tests/agent/nat/translator_fixture.h"

#include <algorithm>

namespace blocknat::nat {
namespace {

std::uint32_t get_sequence_length(std::uint8_t flags, std::size_t payload_length) {
  return payload_length + ((flags & (kTcpSyn | kTcpFin)) != 0);
}

}  // namespace

void TranslatorTest::reset_translator() {
  translator.reset();
  store = std::make_shared<HeapTableStore>(is_store_shared);
  translator = std::make_unique<Translator>(options, *store, sink, current_time);
  translator->set_gateway(gateway, current_time);
  leases_by_first_endpoint.clear();
  vm_ids.clear();
  vm = add_vm();
}

void TranslatorTest::restart_translator() {
  const std::vector<VmStatus> vms = translator->list_vms();
  const std::vector<LeaseConfig> leases = translator->list_leases();
  ++options.seed;
  translator = std::make_unique<Translator>(options, *store, sink, current_time);
  translator->set_gateway(gateway, current_time);
  for (const VmStatus& status : vms) {
    EXPECT_EQ(translator->add_vm(status.config, current_time), status.index);
  }
  for (const LeaseConfig& lease : leases) {
    translator->add_lease(lease, current_time);
  }
  translator->finish_recovery(current_time);
  advance_time(0s);
}

VmIndex TranslatorTest::add_vm() {
  const VmId vm_id(++last_id);
  const VmIndex index = translator->add_vm({vm_id, kGatewayId, kVmAddress}, current_time).value();
  vm_ids[index] = vm_id;
  update_vm(make_vm_config(index));
  return index;
}

void TranslatorTest::update_vm(const VmConfig& config) {
  EXPECT_EQ(translator->add_vm(config, current_time), config.port_handle);
  advance_time(0s);
}

void TranslatorTest::remove_vm(VmIndex vm_index) {
  translator->remove_vm(vm_ids.at(vm_index), current_time);
  advance_time(0s);
}

void TranslatorTest::add_lease(const LeaseConfig& lease) {
  leases_by_first_endpoint[{lease.address, lease.first_port}] = lease.id;
  translator->add_lease(lease, current_time);
  advance_time(0s);
}

LeaseConfig TranslatorTest::grant_blocks(std::uint32_t block_count, Ipv4Address address,
                                         VmIndex owner) {
  LeaseConfig lease{.gateway_id = kGatewayId,
                    .address = address,
                    .first_port = 1024,
                    .port_count = static_cast<std::uint16_t>(gateway.block_size),
                    .vm_ids = {vm_ids.at(owner != 0 ? owner : vm)}};
  for (std::uint32_t index = 0; index < block_count; ++index) {
    while (leases_by_first_endpoint.contains({address, lease.first_port})) {
      lease.first_port += gateway.block_size;
    }
    lease.id = LeaseId(++last_id);
    add_lease(lease);
  }
  return lease;
}

VmIndex TranslatorTest::add_neighbor() {
  const VmIndex index = add_vm();
  grant_blocks(1, kPublicAddress, index);
  return index;
}

void TranslatorTest::set_pool_status(const PoolStatus& status) {
  translator->set_pool_status(vm_ids.at(vm), status, current_time);
  advance_time(0s);
}

void TranslatorTest::advance_time(Duration duration) {
  const MonotonicTime end_time = current_time + duration;
  while (translator->get_next_deadline() <= end_time) {
    current_time = std::max(current_time, translator->get_next_deadline());
    translator->handle_timeout(current_time);
    ASSERT_GT(translator->get_next_deadline(), current_time);
  }
  current_time = end_time;
}

LeaseId TranslatorTest::find_lease(Endpoint public_endpoint) const {
  public_endpoint.port -= public_endpoint.port % gateway.block_size;
  const auto entry = leases_by_first_endpoint.find(public_endpoint);
  return entry == leases_by_first_endpoint.end() ? LeaseId() : entry->second;
}

std::optional<Bytes> TranslatorTest::send_outbound(VmIndex vm_index, Bytes bytes) {
  Packet packet{.translator = translator.get(),
                .data = bytes.data(),
                .length = static_cast<std::uint32_t>(bytes.size()),
                .vm_index = vm_index};
  const std::uint64_t queued_count = get_counters().queued_packets;
  translate_outbound({&packet, 1}, current_time);
  const bool is_queued = get_counters().queued_packets != queued_count;
  const std::size_t sent_count = sink.border_packets.size();
  advance_time(0s);
  if (is_queued && sink.border_packets.size() > sent_count) {
    bytes = std::move(sink.border_packets.back());
    sink.border_packets.pop_back();
    return bytes;
  }
  if (!packet.should_forward) {
    return std::nullopt;
  }
  EXPECT_TRUE(has_valid_checksums(bytes));
  if (const ParsedPacket parsed = parse_valid_packet(bytes); parsed.kind != PacketKind::IcmpError) {
    EXPECT_EQ(packet.lease_id, find_lease(parsed.source));
  }
  return bytes;
}

std::optional<Delivery> TranslatorTest::send_inbound(Bytes bytes, LeaseId lease_id) {
  Packet packet{.translator = translator.get(),
                .data = bytes.data(),
                .lease_id = lease_id,
                .length = static_cast<std::uint32_t>(bytes.size())};
  translate_inbound({&packet, 1}, current_time);
  advance_time(0s);
  if (!packet.should_forward) {
    return std::nullopt;
  }
  EXPECT_TRUE(has_valid_checksums(bytes));
  return Delivery{packet.port_handle, std::move(bytes)};
}

std::optional<Delivery> TranslatorTest::send_inbound(const Bytes& bytes) {
  return send_inbound(bytes, find_lease(parse_valid_packet(bytes).destination));
}

std::optional<Endpoint> TranslatorTest::send_datagram(VmIndex vm_index, std::uint16_t port,
                                                      Endpoint server) {
  const auto packet = send_outbound(vm_index, make_udp_packet({kVmAddress, port}, server));
  return packet ? std::optional(parse_valid_packet(*packet).source) : std::nullopt;
}

std::vector<Endpoint> TranslatorTest::open_udp_flows(VmIndex vm_index, std::size_t count,
                                                     Endpoint server) {
  std::vector<Endpoint> endpoints;
  for (std::size_t index = 0; index < count; ++index) {
    if (const auto endpoint = send_datagram(vm_index, ++last_client_port, server)) {
      endpoints.push_back(*endpoint);
    }
    while (store->find_state(vm_index)->tables.previous_bucket_count != 0) {
      advance_time(kSliceInterval);
    }
  }
  return endpoints;
}

bool TranslatorTest::send_from_client(Connection& connection, std::uint8_t flags,
                                      std::size_t payload_length) {
  const std::uint32_t sequence = connection.client_sequence;
  const auto packet = send_outbound(
      connection.vm_index,
      make_tcp_packet({connection.client, connection.server, connection.client_sequence,
                       connection.server_sequence, flags, connection.window,
                       flags & kTcpSyn ? connection.client_syn_options : Bytes(),
                       make_payload(payload_length)}));
  connection.client_sequence += get_sequence_length(flags, payload_length);
  if (packet) {
    const Endpoint source = parse_valid_packet(*packet).source;
    EXPECT_TRUE(flags == kTcpSyn || source == connection.public_endpoint);
    connection.public_endpoint = source;
    connection.sequence_shift = get_transport_header<TcpHeader>(*packet).sequence.get() - sequence;
  }
  return packet.has_value();
}

bool TranslatorTest::send_from_server(Connection& connection, std::uint8_t flags,
                                      std::size_t payload_length) {
  const auto delivery = send_inbound(make_tcp_packet(
      {connection.server, connection.public_endpoint, connection.server_sequence,
       connection.client_sequence + connection.sequence_shift, flags, connection.window,
       flags & kTcpSyn ? connection.server_syn_options : Bytes(), make_payload(payload_length)}));
  connection.server_sequence += get_sequence_length(flags, payload_length);
  if (delivery) {
    EXPECT_EQ(delivery->port_handle, connection.vm_index);
    EXPECT_EQ(parse_valid_packet(delivery->packet).destination, connection.client);
    EXPECT_TRUE(!(flags & kTcpAck) ||
                get_transport_header<TcpHeader>(delivery->packet).acknowledgment.get() ==
                    connection.client_sequence);
  }
  return delivery.has_value();
}

Connection TranslatorTest::open_connection(Connection connection) {
  EXPECT_TRUE(send_from_client(connection, kTcpSyn));
  EXPECT_TRUE(send_from_server(connection, kTcpSyn | kTcpAck));
  EXPECT_TRUE(send_from_client(connection, kTcpAck));
  return connection;
}

void TranslatorTest::close_connection(Connection& connection) {
  EXPECT_TRUE(send_from_client(connection, kTcpFin | kTcpAck));
  EXPECT_TRUE(send_from_server(connection, kTcpFin | kTcpAck));
  EXPECT_TRUE(send_from_client(connection, kTcpAck));
}

}  // namespace blocknat::nat
