#include "agent/nat/error_replies.h"

#include <array>

#include "packet/checksum.h"

namespace blocknat::nat {
namespace {

using ErrorBuffer = std::array<std::uint8_t, kMaxIcmpErrorLength>;

Endpoint get_remote_endpoint(const flow::Flow& flow) {
  return {Ipv4Address(flow.remote_address), flow.remote_port};
}

/// Returns a segment from the peer to the VM. `acknowledgment` is as the peer would send it.
TcpPacketFields make_segment_for_vm(const flow::Flow& flow, std::uint32_t sequence,
                                    std::uint32_t acknowledgment, std::uint8_t flags) {
  return {get_remote_endpoint(flow),
          {Ipv4Address(flow.private_address), flow.private_port},
          sequence,
          acknowledgment - (std::uint32_t{flow.sequence_shift} << 16),
          flags};
}

/// An endpoint accepts only a reset at exactly its next expected sequence number (RFC 5961). With
/// unacknowledged data that is either the end or its last acknowledgment, so both are sent.
template <typename Sender>
void send_resets(TcpPacketFields fields, std::uint32_t acknowledged_sequence, Sender send_packet) {
  ErrorBuffer buffer;
  send_packet(build_tcp_packet(buffer, fields));
  if (acknowledged_sequence != fields.sequence) {
    fields.sequence = acknowledged_sequence;
    send_packet(build_tcp_packet(buffer, fields));
  }
}

}  // namespace

void reject_vm_packet(TranslatorSink& sink, std::uint64_t port_handle,
                      std::span<const std::uint8_t> packet, const ParsedPacket& parsed) {
  ErrorBuffer buffer;
  if (const auto reply = build_rejection(buffer, packet, parsed); !reply.empty()) {
    sink.send_to_vm(port_handle, reply);
  }
}

void send_error_to_vm(TranslatorSink& sink, std::uint64_t port_handle,
                      std::span<const std::uint8_t> packet, const IcmpErrorFields& fields) {
  ErrorBuffer buffer;
  sink.send_to_vm(port_handle, build_icmp_error(buffer, fields, packet));
}

void reject_remote_packet(TranslatorSink& sink, const Packet& packet, const ParsedPacket& parsed) {
  ErrorBuffer buffer;
  if (const auto reply = build_rejection(buffer, packet.get_bytes(), parsed); !reply.empty()) {
    sink.send_to_border(packet.lease_id, reply);
  }
}

void send_error_to_remote(TranslatorSink& sink, const Packet& packet,
                          const IcmpErrorFields& fields) {
  ErrorBuffer buffer;
  sink.send_to_border(packet.lease_id, build_icmp_error(buffer, fields, packet.get_bytes()));
}

void answer_echo_request(HostServices& host, std::uint64_t port_handle, const Packet& request,
                         const ParsedPacket& parsed) {
  if (!has_valid_checksums(request.get_bytes())) {
    ++host.counters.parse_failures[ParseStatus::BadChecksum];
    return;
  }
  const std::span message = request.get_bytes().subspan(parsed.ip_header_length);
  const auto& icmp = view_header<IcmpHeader>(message.data());
  std::vector<std::uint8_t> buffer(request.length);
  const std::span reply = build_echo_packet(buffer, {.source = parsed.destination.address,
                                                     .destination = parsed.source.address,
                                                     .type = IcmpType::EchoReply,
                                                     .identifier = icmp.identifier.get(),
                                                     .sequence = icmp.sequence.get(),
                                                     .payload = message.subspan(sizeof icmp)});
  if (reply.size() <= host.options.vm_mtu) {
    host.sink.send_to_vm(port_handle, reply);
    return;
  }
  auto& ip = view_header<Ipv4Header>(reply.data());
  ip.fragmentation.set(0);
  ip.identification = view_header<Ipv4Header>(request.data).identification;
  fragment_packet(reply, host.options.vm_mtu,
                  [&](auto fragment) { host.sink.send_to_vm(port_handle, fragment); });
}

void reset_vm_endpoint(TranslatorSink& sink, std::uint64_t port_handle, const flow::Flow& flow) {
  send_resets(make_segment_for_vm(flow, flow.remote_end, flow.vm_end, kTcpRst | kTcpAck),
              flow.vm_acknowledgment, [&](auto packet) { sink.send_to_vm(port_handle, packet); });
}

void reset_remote_endpoint(TranslatorSink& sink, const flow::Flow& flow) {
  send_resets({{Ipv4Address(flow.public_address), flow.public_port},
               get_remote_endpoint(flow),
               flow.vm_end,
               flow.remote_end,
               kTcpRst | kTcpAck},
              flow.remote_acknowledgment,
              [&](auto packet) { sink.send_to_border(LeaseId(flow.lease_id), packet); });
}

void request_syn_retransmission(TranslatorSink& sink, std::uint64_t port_handle,
                                const flow::Flow& flow) {
  ErrorBuffer buffer;
  sink.send_to_vm(port_handle,
                  build_tcp_packet(buffer, make_segment_for_vm(
                                               flow, 0, flow.remote_acknowledgment - 1, kTcpAck)));
}

void request_acknowledgment(TranslatorSink& sink, std::uint64_t port_handle,
                            const flow::Flow& flow) {
  ErrorBuffer buffer;
  sink.send_to_vm(port_handle, build_tcp_packet(buffer, make_segment_for_vm(
                                                            flow, flow.vm_acknowledgment - 1,
                                                            flow.remote_acknowledgment, kTcpAck)));
}

}  // namespace blocknat::nat
