#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace blocknat::border {

enum class DropReason : std::uint8_t {
  /// The border has not caught up (S9) or is not a member.
  NotForwarding,
  MalformedFrame,
  MalformedPacket,
  UnsupportedProtocol,
  /// The datagram's source is not the declared underlay address of the host that it names.
  UnknownSender,
  /// Outbound: the block does not belong to the packet's lease and host (S5).
  LeaseMismatch,
  /// Outbound: the destination is private, reserved or on the underlay.
  ForbiddenDestination,
  /// Inbound: the destination is not in a leased block.
  NoLease,
  /// Inbound: the destination is in a fencing or quarantined block.
  RevokedBlock,
  InvalidFragment,
  ReassemblyTimeout,
  /// Inbound: the uplink was congested, and the destination was among the busiest.
  Overload,
  /// Outbound: the worker had a backlog, and this was a SYN or DNS query of a busy sender.
  FirstPacketOverload,
  /// The datagram was queued while the process was stalled.
  Stall,
  /// The kernel had no room in the queue of the tunnel socket or the uplink, or it had expired.
  QueueOverflow,
  /// The kernel refused to send the packet.
  SendError,
  /// The fast path could not add or remove the tunnel headers.
  FastPathError,
};

/// Metric labels, indexed by DropReason.
inline constexpr auto kDropReasonNames = std::to_array<std::string_view>(
    {"not_forwarding", "malformed_frame", "malformed_packet", "unsupported_protocol",
     "unknown_sender", "lease_mismatch", "forbidden_destination", "no_lease", "revoked_block",
     "invalid_fragment", "reassembly_timeout", "overload", "first_packet_overload", "stall",
     "queue_overflow", "send_error", "fast_path_error"});
static_assert(kDropReasonNames.size() == static_cast<std::size_t>(DropReason::FastPathError) + 1);

/// A counter that one thread increments, without a locked instruction, and any thread reads.
class SingleWriterCounter {
 public:
  void increment(std::uint64_t amount = 1) {
    value_.store(get_value() + amount, std::memory_order_relaxed);
  }
  std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

struct ForwarderCounters {
  SingleWriterCounter outbound_packets;
  SingleWriterCounter outbound_bytes;
  SingleWriterCounter inbound_packets;
  SingleWriterCounter inbound_bytes;
  /// The batches from the uplink with a packet whose source is not one of the public addresses.
  SingleWriterCounter internet_batches;
  /// The outbound packets other than ICMP errors.
  SingleWriterCounter answerable_packets;
  /// The sum of the hosts' tunnel::EgressRequest::unanswered_count.
  SingleWriterCounter unanswered_direct_packets;
  SingleWriterCounter hairpin_packets;
  SingleWriterCounter relayed_fragments;
  SingleWriterCounter relayed_packets;
  SingleWriterCounter sent_address_probes;
  SingleWriterCounter returned_address_probes;
  std::array<SingleWriterCounter, kDropReasonNames.size()> drops;

  void count_drop(DropReason reason, std::uint64_t amount = 1) {
    drops[static_cast<std::size_t>(reason)].increment(amount);
  }
  std::uint64_t get_drop_count(DropReason reason) const {
    return drops[static_cast<std::size_t>(reason)].get_value();
  }
};

}  // namespace blocknat::border
