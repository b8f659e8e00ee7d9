#pragma once

// How packets enter and leave a Translator.

#include <cstdint>
#include <span>

#include "agent/flow/flow_counts.h"
#include "agent/nat/config.h"
#include "agent/nat/status.h"

namespace blocknat::nat {

class Translator;

/// Receives the packets that a Translator generates or has buffered: refusals, resets, ICMP
/// errors, fragments and first packets that waited for a grant. Any non-const Translator method
/// may call it. `packet` has complete checksums and is valid during the call only. A sink must
/// not call back into the Translator.
class TranslatorSink {
 public:
  virtual ~TranslatorSink() = default;
  virtual void send_to_vm(std::uint64_t port_handle, std::span<const std::uint8_t> packet) = 0;
  virtual void send_to_border(LeaseId lease_id, std::span<const std::uint8_t> packet) = 0;
  /// Like send_to_border, for a fragment that must follow the packets of `flow_lease_id`. A sink
  /// with several borders overrides it.
  virtual void send_fragment_to_border(LeaseId /*flow_lease_id*/, LeaseId lease_id,
                                       std::span<const std::uint8_t> fragment) {
    send_to_border(lease_id, fragment);
  }
  /// Called if the TableStore cannot create a table. The Translator tries again.
  virtual void report_error(const Error& /*error*/) {}
  /// Must save Translator::get_long_holds where a successor with the same TableStore finds them.
  virtual void save_long_holds() {}
  /// Called for gateways with `flow_log`.
  virtual void record_flow_event(FlowEvent /*event*/, const FlowInfo& /*flow*/) {}
  /// Called for each packet that such a gateway's VM sends or receives.
  virtual void record_flow_counts(const flow::CountRecord& /*record*/) {}
};

/// One IPv4 packet of a batch, with complete checksums and without segmentation offload. It is
/// rewritten in place and never grows.
struct Packet {
  std::span<std::uint8_t> get_bytes() const { return {data, length}; }

  /// The translator of the packet's host. A batch may mix hosts.
  Translator* translator = nullptr;
  std::uint8_t* data = nullptr;
  /// Input for an inbound packet, output for an outbound packet.
  LeaseId lease_id;
  /// Output for an inbound packet: VmConfig::port_handle of the receiver.
  std::uint64_t port_handle = 0;
  /// On output, link-layer padding is removed.
  std::uint32_t length = 0;
  /// Input for an outbound packet, output for an inbound packet.
  VmIndex vm_index = 0;
  /// Output: true if the caller must send the packet. Otherwise it was dropped and counted,
  /// refused, buffered, or passed to the sink.
  bool should_forward = false;
  /// Output for an inbound packet: true if its fragments were passed to the sink.
  bool was_fragmented = false;
  /// Output for an inbound packet: true if it has a flow, and a bandwidth limit has dropped it.
  bool has_exceeded_bandwidth = false;
};

inline Packet make_packet(std::span<std::uint8_t> bytes, LeaseId lease_id = {}) {
  return {.data = bytes.data(),
          .lease_id = lease_id,
          .length = static_cast<std::uint32_t>(bytes.size())};
}

}  // namespace blocknat::nat
