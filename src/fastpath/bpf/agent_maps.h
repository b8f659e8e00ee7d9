#pragma once

// Layout of the agent program's maps, apart from the flow tables. They outlive the daemon, and the
// programs of the next release use them too. Freestanding: shared by the program and the daemon.

#include "agent/flow/layout.h"
#include "agent/paths/first_packet.h"
#include "fastpath/bpf/common_maps.h"

namespace blocknat::fastpath {

/// Changes with any struct or capacity in this file.
inline constexpr uint32_t kMapLayoutVersion = 1;

inline constexpr uint32_t kMaxVmCount = 4096;
inline constexpr uint32_t kMaxLeaseCount = 1U << 16U;
inline constexpr uint32_t kMaxBorderCount = 1024;
/// Two selected borders, and two that replace them without the daemon.
inline constexpr uint32_t kBorderRouteCount = 4;
inline constexpr uint64_t kMaxNoticeLifetimeMs = 5000;
/// At 20,000 connections a second, the last 200 ms.
inline constexpr uint32_t kFirstPacketCapacity = 4096;

inline constexpr uint32_t kFabricRouteCount = 4;
inline constexpr uint32_t kMaxDirectAddressCount = 4096;

constexpr uint8_t get_border_cache_index(BigEndian<uint32_t> address) {
  return address.raw * 0x9e3779b1U >> 24U;
}

struct AgentSettings {
  uint32_t host_id;
  BigEndian<uint32_t> underlay_address;
  BigEndian<uint16_t> underlay_port;
  /// The MSS that fits the tunnel.
  uint16_t max_segment_size;
  TunnelRoute routes[kBorderRouteCount];
  /// On CLOCK_BOOTTIME. Until then, the keys of `direct_addresses` send on `fabric_routes` (S12).
  uint64_t egress_deadline_ns;
  NextHop fabric_routes[kFabricRouteCount];
  /// Most keys of the `borders` map, or 0. It saves the helper call of a hash lookup.
  BigEndian<uint32_t> border_cache[256];
  /// On CLOCK_MONOTONIC. After it the daemon counts as dead, and the programs answer in its place.
  uint64_t daemon_deadline_ns;
  /// The part of ProgramCounters::lost_flow_events that a daemon has passed to the flow log.
  uint64_t reported_lost_flow_events;
  /// Until when a tunnel::BorderNotice applies, indexed like `border_cache`. Two borders with one
  /// index are avoided together.
  uint64_t notice_end_ns[256];
  /// Selects the next FirstPacketRecord.
  alignas(64) uint64_t first_packet_count;
};

/// A translated packet that the daemon may send again if a border fails.
struct FirstPacketRecord {
  /// Odd while a program writes the record.
  uint32_t version;
  /// 0 if the record is unused.
  uint32_t size;
  uint64_t time_ns;
  uint64_t lease_id;
  uint8_t packet[agent::kMaxFirstPacketSize];
};

/// How a packet is handed to a VM's interface.
enum class Delivery : uint16_t {
  Transmit,
  /// Straight into the other end of a veth pair.
  ReceiveOnPeer,
  /// As if the agent had written it to its TAP device.
  Receive,
};

struct VmInterface {
  uint32_t interface_index;
  uint16_t max_packet_size;
  Delivery delivery;
  /// Of frames to the VM.
  EthernetAddresses ethernet;
  /// The gateway's address, for which the VM sends ARP requests.
  BigEndian<uint32_t> next_hop;
};

/// The guest that owns the flows of the VmState with the same index.
struct alignas(64) VmPort {
  /// Odd while the port is enabled; the other fields change only while it is even. A program
  /// forwards a packet only if it reads the same odd value before and after it has used the flow.
  uint32_t version;
  /// 0 while the daemon's socket on a bridge port may take the frames that the program sees.
  uint32_t may_take_every_frame;
  uint64_t vm_id;
  VmInterface interface;
  /// The programs set it to 1, which disables the port, if another station uses the VM's address.
  /// The daemon clears it when it ends the VM's flows.
  uint32_t has_other_guest;
  /// Unless it is 0, the port counts as disabled while that GuestWatch has another `device_id`.
  uint32_t watch_index;
  uint64_t device_id;
  /// On CLOCK_MONOTONIC, or 0 for none. After it, the programs leave the replies to the daemon,
  /// which has not heard the guest (P1). It changes while the port is enabled.
  uint64_t reply_deadline_ns;
};
static_assert(sizeof(VmPort) == 64);

/// The indexes of the VMs that have a slice of a lease. A 0 ends the list.
struct LeaseOwners {
  uint16_t vm_indexes[8];
};

inline constexpr uint32_t kEventRingSize = 4 << 20;

/// A record of the event ring: VmState::has_signal has become 1.
struct SignalRecord {
  uint64_t vm_index;
};

/// A record of the event ring, which its size distinguishes.
struct FlowEventRecord {
  uint64_t vm_index;
  uint64_t vm_id;
  uint64_t time_ns;
  flow::Flow flow;
  flow::FlowEvent event;
};

/// The flows that each of the two maps `flow_counts_0` and `flow_counts_1` can hold.
inline constexpr uint32_t kFlowCountCapacity = 65536;

/// The programs add to one map while the daemon empties the other.
struct FlowCountState {
  uint64_t current_map;
  /// Set after a program has added a key to that map.
  uint32_t has_keys[2];
};

/// Why a program has left a VM's packet, or a tunnel data frame, to the daemon.
enum class SlowPathReason : uint32_t {
  /// ICMP, a fragment, IP options, an expiring TTL, UDP segmentation offload or a malformed packet.
  PacketType,
  PacketSize,
  NoRoute,
  ChecksumOffload,
  /// The MAC address, the source address, the border or the lease is not the expected one.
  UnknownSender,
  NoFlow,
  /// The flow has ended or timed out, or the segment is not in its window.
  FlowMismatch,
  NeedsPort,
  NeedsSpace,
  Count,
};

/// One for each CPU.
struct ProgramCounters {
  uint64_t slow_path_packets[static_cast<uint32_t>(SlowPathReason::Count)];
  uint64_t opened_flows;
  uint64_t direct_packets;
  uint64_t dropped_packets;
  uint64_t lost_flow_events;
};

}  // namespace blocknat::fastpath
