#pragma once

// The resets and ICMP messages that a translator generates.

#include <optional>

#include "agent/nat/host_services.h"
#include "packet/build.h"

namespace blocknat::nat {

/// Each answers the sender of `packet`, as a closed port would or with the given error.
void reject_vm_packet(TranslatorSink& sink, std::uint64_t port_handle,
                      std::span<const std::uint8_t> packet, const ParsedPacket& parsed);
void send_error_to_vm(TranslatorSink& sink, std::uint64_t port_handle,
                      std::span<const std::uint8_t> packet, const IcmpErrorFields& fields);
void reject_remote_packet(TranslatorSink& sink, const Packet& packet, const ParsedPacket& parsed);
void send_error_to_remote(TranslatorSink& sink, const Packet& packet,
                          const IcmpErrorFields& fields);

/// Answers a VM's echo request to its gateway.
void answer_echo_request(HostServices& host, std::uint64_t port_handle, const Packet& request,
                         const ParsedPacket& parsed);

/// Each resets one endpoint of a TCP flow.
void reset_vm_endpoint(TranslatorSink& sink, std::uint64_t port_handle, const flow::Flow& flow);
void reset_remote_endpoint(TranslatorSink& sink, const flow::Flow& flow);

/// Sends the VM what the peer of the opening `flow` sends if it has an earlier connection: an
/// unacceptable acknowledgment. Linux then repeats its SYN after 10 ms instead of 1 s.
void request_syn_retransmission(TranslatorSink& sink, std::uint64_t port_handle,
                                const flow::Flow& flow);

/// Sends the VM a keepalive of the peer of the established `flow`.
void request_acknowledgment(TranslatorSink& sink, std::uint64_t port_handle,
                            const flow::Flow& flow);

}  // namespace blocknat::nat
