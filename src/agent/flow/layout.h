#pragma once

// The memory that holds one VM's flows. It outlives the agent, and kernel programs on any number of
// CPUs share it with the agent without locks. Integers are in host byte order, and zeroed memory is
// an empty table. journal/decisions/vm-flow-table.md has the reasons for this design.
// Freestanding: this header also compiles for the BPF target.

#include "agent/flow/reasons.h"
#include "packet/headers.h"

namespace blocknat::flow {

/// Changes with any struct in this file, and with the hash function.
inline constexpr uint32_t kLayoutVersion = 1;

enum class Direction : uint8_t { Outbound, Inbound };

enum class FlowState : uint8_t {
  Free,
  /// No reply yet.
  Opening,
  /// TCP: the VM has not acknowledged the SYN-ACK yet.
  SynReceived,
  Established,
  /// TCP: one endpoint has sent a FIN.
  HalfClosed,
  /// TCP: both endpoints have sent a FIN, or a reset may have ended the connection.
  Closing,
  /// TCP: ended by FINs or by a reset. Retransmissions still pass.
  Closed,
  /// DNS: every query has an answer. Packets still pass.
  Answered,
  /// Ended. Nothing passes, and only the same guest may reuse the tuple (S10).
  Held,
  /// Like Held, but the peer knows another guest, so nobody may reuse the tuple (S10, S11).
  Foreign,
  /// Its writer has not finished.
  Claimed,
};

/// Returns true if the flow counts toward the VM's limits, and its tuple cannot be reused.
constexpr bool is_live(FlowState state) {
  return state >= FlowState::Opening && state <= FlowState::Closing;
}

/// Returns true between the flow's two events in the flow log.
constexpr bool is_open(FlowState state) {
  return is_live(state) || state == FlowState::Answered;
}

/// Returns true if packets pass, and the flow has an entry in the private index.
constexpr bool is_forwarding(FlowState state) {
  return state >= FlowState::Opening && state <= FlowState::Answered;
}

/// Returns false for the live TCP states that have the transitory timeout.
constexpr bool has_established_timeout(FlowState state) {
  return state == FlowState::Established || state == FlowState::HalfClosed;
}

/// The word that every change of a Flow ends with, by compare-and-swap.
struct alignas(8) Control {
  /// The monotonic time of the last packet, modulo 2^32. A hold may start in the future.
  uint32_t time_ms;
  uint16_t version;
  /// TCP: the flags in tcp_state_machine.h. Otherwise see stream_evidence.h and dns_queries.h.
  uint8_t flags;
  FlowState state : 4;
  /// VmState::guest_epoch when the flow was opened.
  uint8_t guest_epoch : 4;

  [[gnu::nodebug]] constexpr int32_t get_age_ms(uint32_t current_ms) const {
    return static_cast<int32_t>(current_ms - time_ms);
  }
};

/// Marks the record of a mapping: see mapping.h. No path looks up a packet of this protocol.
inline constexpr auto kMappingProtocol = static_cast<IpProtocol>(255);

/// A flow as one of its packets shows it. `local` is the private endpoint of an outbound packet and
/// the public endpoint of an inbound one. An ICMP echo has its identifier in `local_port`.
struct Key {
  uint32_t local_address;
  uint32_t remote_address;
  uint16_t local_port;
  uint16_t remote_port;
  IpProtocol protocol;

  [[gnu::nodebug]] constexpr bool operator==(const Key&) const = default;
  [[gnu::nodebug]] constexpr bool is_dns() const {
    return protocol == IpProtocol::Udp && remote_port == 53;
  }
};

/// Packets change the second half, as tracked_words.h describes. Sequence numbers and timestamps
/// are as the peer sees them.
struct alignas(8) Flow {
  Control control;
  uint64_t lease_id;
  uint32_t remote_address;
  uint32_t public_address;
  uint32_t private_address;
  uint16_t remote_port;
  uint16_t public_port;

  uint16_t private_port;
  IpProtocol protocol;
  uint8_t vm_window_scale : 4;
  uint8_t remote_window_scale : 4;
  uint32_t vm_end;
  uint32_t vm_acknowledgment;
  uint32_t remote_end;
  uint32_t remote_acknowledgment;
  uint16_t vm_max_window;
  /// The upper half of the timestamp in the VM's last SYN, FIN or reset.
  uint16_t vm_timestamp;
  uint16_t remote_max_window;
  uint16_t syn_digest;
  /// Added to the upper half of the VM's sequence numbers and timestamps (RFC 6191).
  uint16_t sequence_shift;
  uint16_t timestamp_shift;

  [[gnu::nodebug]] constexpr bool is_mapping() const { return protocol == kMappingProtocol; }
  /// Returns the key of the packets that travel in `direction`.
  [[gnu::nodebug]] constexpr Key get_key(Direction direction) const {
    return direction == Direction::Outbound
               ? Key{private_address, remote_address, private_port, remote_port, protocol}
               : Key{public_address, remote_address, public_port, remote_port, protocol};
  }
};
static_assert(sizeof(Flow) == 64);

/// `count` is a power of two, and `first` a multiple of it.
struct alignas(4) PortSpan {
  uint16_t first;
  uint16_t count;
};

/// A Bloom filter of the tuples in a range that have another guest's long hold: see hold_filter.h.
struct HoldFilter {
  /// By public port, modulo 64.
  uint64_t port_bits;
  uint32_t address_bits;
  /// By protocol and remote port.
  uint32_t service_bits;
};

/// A block, or a slice of one, on which flows may open.
struct PortRange {
  /// 0 while the other fields change.
  uint64_t lease_id;
  uint32_t address;
  PortSpan ports;
  HoldFilter hold_filter;
};

/// The state of all destinations that hash to one bucket.
struct DestinationGroup {
  /// The port position at which the next TCP search starts.
  uint32_t cursor;
  /// The records of this table, apart from those of DNS.
  int32_t tuple_count;
  uint32_t identification_count;
  /// Only in the current table of a VM with `max_destination_count`. Each sweep corrects it.
  int32_t live_count;
};

inline constexpr uint32_t kFlowsPerBucket = 16;
inline constexpr uint32_t kPrivateEntriesPerBucket = 32;
inline constexpr uint32_t kFlowIndexBits = 24;
inline constexpr uint32_t kMaxBucketCount = (1U << kFlowIndexBits) / kFlowsPerBucket;

/// One element of a table. It interleaves four arrays, which therefore all grow with the table.
struct alignas(64) Bucket {
  /// A hash byte of each flow's public key, or 0. A flow is in one of the two buckets of that key.
  uint8_t tags[kFlowsPerBucket];
  DestinationGroup destinations;
  PortRange range;
  /// The private index: a hash byte of the private key above the flow's index, or 0.
  alignas(64) uint32_t private_entries[kPrivateEntriesPerBucket];
  Flow flows[kFlowsPerBucket];
};
static_assert(sizeof(Bucket) == 1216);

/// A VM has two tables, numbered 0 and 1, while the agent moves its flows to one of another size.
struct alignas(8) TableSet {
  /// 0 until the VM has a table.
  uint32_t bucket_count : 31;
  /// The table in which flows open.
  uint32_t current_table : 1;
  /// 0 unless flows are moving.
  uint32_t previous_bucket_count;

  [[gnu::nodebug]] constexpr uint32_t get_bucket_count(uint32_t table) const {
    return table == current_table ? bucket_count : previous_bucket_count;
  }
};

struct AddressPrefix {
  uint32_t address;
  uint32_t mask;

  constexpr bool operator==(const AddressPrefix&) const = default;
  constexpr bool contains_address(uint32_t other) const { return ((address ^ other) & mask) == 0; }
};

/// What a matching rule means. See is_destination_denied.
enum class RuleKind : uint8_t {
  /// Refuses only new flows. Release 0.2.0 has no other kind.
  GatewayDenial,
  RegionDenial,
  /// Cancels every RegionDenial.
  Exemption,
  TenantDenial,
  /// If a VM has such rules, a destination must match one.
  TenantAllowance,
  /// The agent opens the flow, on a range that is not in the table: see nat/rule_pool.h.
  SourceRule,
};

struct DeniedDestination {
  AddressPrefix prefix;
  uint16_t first_port;
  uint16_t last_port;
  /// 0 for every protocol. `kind` shares the byte, because release 0.2.0 leaves any value in the
  /// padding.
  uint8_t protocol : 5;
  RuleKind kind : 3 = RuleKind::GatewayDenial;

  constexpr bool operator==(const DeniedDestination&) const = default;
};

struct Timeouts {
  int32_t tcp_established_ms;
  int32_t tcp_transitory_ms;
  int32_t udp_ms;
  int32_t icmp_ms;

  constexpr int32_t get_idle_timeout_ms(IpProtocol protocol, FlowState state) const {
    if (protocol != IpProtocol::Tcp) {
      return protocol == IpProtocol::Udp ? udp_ms : icmp_ms;
    }
    return has_established_timeout(state) ? tcp_established_ms : tcp_transitory_ms;
  }
};

inline constexpr uint32_t kUsedPortWordsPerLane = 4;

struct alignas(64) TrafficCounters {
  /// Indexed by Direction.
  uint64_t packets[2];
  uint64_t bytes[2];
  /// A part of the VM's bits in used_ports.h. It is here because VmState has no other room.
  uint64_t used_port_bits[kUsedPortWordsPerLane];
};

/// How many of the first and of the last open ranges are on a VM's primary address. The last ones
/// are in probation. Both are 0 if the VM has one address.
struct alignas(4) PrimaryRanges {
  uint16_t leading_count;
  uint16_t trailing_count;
};

/// The values of Control::guest_epoch.
inline constexpr uint8_t kGuestEpochCount = 16;
inline constexpr uint32_t kTrafficLaneCount = 4;
inline constexpr uint32_t kMaxAdditionalPrefixes = 16;
inline constexpr uint32_t kMaxDeniedDestinations = 64;
inline constexpr uint32_t kReplacedIdentificationCount = 15;
inline constexpr uint32_t kMaxRefusalReasons = 24;
static_assert(static_cast<uint32_t>(RefusalReason::Count) <= kMaxRefusalReasons);

/// What a VM's tables have in common.
struct alignas(64) VmState {
  // Written by the agent, and read for every packet.
  TableSet tables;
  uint64_t hash_seed;
  uint32_t address;
  /// Changes when the guest is removed or replaced, which ends all of its flows at once.
  uint8_t guest_epoch;
  /// While false, kernel programs leave the VM's packets to the agent.
  bool is_attached;
  bool is_suspended;
  bool has_flow_log : 1;
  /// The gateway has `mapping: endpoint_independent`.
  bool has_mappings : 1;
  Timeouts timeouts;
  /// How many port positions TCP and the other protocols may use. The range of each bucket, in
  /// order, has a block's worth of positions.
  uint32_t tcp_port_count;
  uint32_t datagram_port_count;
  /// The size of the VM's smallest range.
  uint16_t min_range_size;
  uint8_t block_size_log2;
  uint8_t prefix_count;
  uint8_t denied_destination_count;
  /// The reason to give at `max_live_count`.
  RefusalReason flow_limit_reason;
  /// How many of the epochs before `guest_epoch` may have flows that no sweep has ended yet.
  uint8_t unswept_epoch_count;
  /// False only if each live flow has its own bit in used_ports.h. Release 0.2.0 may have left
  /// either value, which the first sweep replaces.
  bool may_share_ports;
  int32_t max_live_count;
  /// The limit on live flows to one destination, or 0.
  int32_t max_destination_count;
  /// Between connections at the rate limit, or 0 without one.
  uint32_t connection_interval_ns;

  /// The VM's own IP identifications of its last packets that got another one, each below a tag of
  /// that packet, or 0.
  uint32_t replaced_identifications[kReplacedIdentificationCount];

  // Written by whoever opens or ends a flow.
  alignas(64) int32_t live_count;
  /// Flows in every state.
  int32_t record_count;
  uint64_t created_count;
  uint64_t rate_limiter_full_ns;
  /// The largest DestinationGroup::tuple_count since the agent lowered it.
  int32_t peak_tuple_count;
  /// Counts the new flows that call for more ports.
  uint32_t demand_count;
  /// Hashes of up to four DNS servers since the agent cleared it: 16 bits each, the highest set.
  uint64_t dns_server_bits;
  /// The packets that got an IP identification from the VM's ports.
  uint32_t identification_count;
  /// `has_signal` is set when `record_count`, `demand_count` or `live_count` passes its threshold.
  int32_t record_threshold;
  uint32_t demand_threshold;
  uint32_t has_signal;
  int32_t live_threshold;
  PrimaryRanges primary_ranges;

  /// CPUs spread their updates over the lanes.
  TrafficCounters traffic[kTrafficLaneCount];

  /// 0 if this VmState is unused.
  uint64_t vm_id;
  uint32_t gateway_id;
  uint32_t reuse_delay_ms;
  /// Until when the agent has accounted for the time in which no reply could arrive.
  uint64_t swept_ns;
  uint64_t spoofed_packets;
  uint64_t idle_expired_flows;
  uint64_t refusals[kMaxRefusalReasons];
  uint64_t last_refusal_ns;
  uint32_t last_refused_address;
  uint16_t last_refused_port;
  RefusalReason last_refusal_reason;
  /// The VM is out of ports, or its pool is: see rate_tuple.
  bool may_evict_idle_flows;
  AddressPrefix prefixes[kMaxAdditionalPrefixes];
  DeniedDestination denied_destinations[kMaxDeniedDestinations];
  /// Starts at random, and changes with each guest. With `vm_id`, it names the owner of a long
  /// hold.
  uint32_t guest_generation;
  /// 0 in a table that release 0.2.0 has left, until its VM is declared.
  uint32_t stream_reuse_delay_ms;
};
static_assert(sizeof(VmState) == 1856);
static_assert(__builtin_offsetof(VmState, max_live_count) == 56 &&
              __builtin_offsetof(VmState, live_count) == 128 &&
              __builtin_offsetof(VmState, traffic) == 192);

}  // namespace blocknat::flow
