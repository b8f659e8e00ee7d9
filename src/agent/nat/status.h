#pragma once

// What a Translator reports: counters, demand and flows.

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string_view>

#include "agent/nat/config.h"
#include "packet/parse.h"

namespace blocknat::nat {

using flow::FlowEvent;
using flow::FlowState;
using flow::RefusalReason;

/// Why a well-formed packet was dropped. ParseStatus has the reasons for the others.
enum class DropReason : std::uint8_t {
  UnknownVm,
  SpoofedSource,
  TtlExpired,
  MtuExceeded,
  /// An outbound packet that neither belongs to a flow nor can start one.
  NoFlow,
  /// An inbound packet whose tuple is neither live nor held.
  Unsolicited,
  HeldTuple,
  LeaseMismatch,
  TcpOutOfWindow,
  InvalidFragment,
  IncompleteDatagram,
  /// Other CPUs changed the flow during every attempt to update it.
  FlowContended,
  /// Above `max_bandwidth_per_vm`.
  BandwidthLimit,
  /// Above the VM's share of a congested uplink.
  FairShare,
  Count,
};

/// Returns a snake_case name, for metric labels.
std::string_view to_string(DropReason reason);

/// One counter per enumerator of `Reason`.
template <typename Reason>
struct ReasonCounters {
  std::array<std::uint64_t, static_cast<std::size_t>(Reason::Count)> values{};

  std::uint64_t& operator[](Reason reason) { return values[static_cast<std::size_t>(reason)]; }
  std::uint64_t operator[](Reason reason) const { return values[static_cast<std::size_t>(reason)]; }
  std::uint64_t get_total() const {
    std::uint64_t total = 0;
    for (const std::uint64_t value : values) {
      total += value;
    }
    return total;
  }
};

/// The packets, bytes and drops are those of user space. The rest includes the kernel's share.
struct TranslatorCounters {
  std::uint64_t outbound_packets = 0;
  std::uint64_t outbound_bytes = 0;
  std::uint64_t inbound_packets = 0;
  std::uint64_t inbound_bytes = 0;
  std::uint64_t created_flows = 0;
  /// Gauges.
  std::uint64_t live_flow_count = 0;
  std::uint64_t held_tuple_count = 0;
  /// First packets that had to wait for a grant.
  std::uint64_t queued_packets = 0;
  /// UDP flows that got another port than their socket's mapping, whose tuple was unusable.
  std::uint64_t unmapped_flows = 0;
  /// Established TCP connections that were reset by the idle timeout.
  std::uint64_t idle_expired_flows = 0;
  ReasonCounters<RefusalReason> refusals;
  ReasonCounters<DropReason> drops;
  ReasonCounters<ParseStatus> parse_failures;
};

struct DropRecord {
  std::uint64_t count = 0;
  MonotonicTime last_time;
};

/// By the name of the reason.
using DropRecords = std::map<std::string_view, DropRecord>;

/// The counters include the kernel's share, and last as long as the VM's table.
struct VmStatus {
  VmConfig config;
  VmIndex index = 0;
  std::uint32_t live_flow_count = 0;
  std::uint32_t held_tuple_count = 0;
  std::uint64_t created_flows = 0;
  std::uint64_t idle_expired_flows = 0;
  std::uint64_t spoofed_packets = 0;
  std::uint64_t outbound_packets = 0;
  std::uint64_t outbound_bytes = 0;
  std::uint64_t inbound_packets = 0;
  std::uint64_t inbound_bytes = 0;
  ReasonCounters<RefusalReason> refusals;
  /// Meaningful if `refusals` is not all zero.
  RefusalReason last_refusal_reason = RefusalReason::PoolExhausted;
  Endpoint last_refused_destination;
  MonotonicTime last_refusal_time;
  /// The guest's packets that this agent could not parse, or that exceeded a bandwidth limit.
  DropRecords drops;
};

/// Fills the created flows, packets and bytes of a new `status`.
void read_traffic_counters(const flow::VmState& state, VmStatus& status);

/// Each count is a total of active leases that the VM owns or has a slice of.
struct VmDemand {
  VmId vm_id;
  GatewayId gateway_id;
  /// What the VM should hold, the blocks on hand included.
  std::uint32_t desired_block_count = 0;
  /// The part of `desired_block_count` that covers the floor, live flows and waiting or just
  /// refused connections. The rest is headroom.
  std::uint32_t required_block_count = 0;
  std::uint32_t leased_block_count = 0;
  /// Connections are waiting for a grant or soon will, or were just refused for lack of a block.
  bool is_urgent = false;
  /// The demand above the floor comes from TCP, which may use a block during its probation.
  bool is_tcp_only = false;
  /// The first address of the SourceRule whose leases are counted, or 0.0.0.0 for the others.
  Ipv4Address rule_address;

  bool operator==(const VmDemand&) const = default;
};

/// A demand that the blocks on hand satisfy, before and after, is no news to the control plane.
inline bool is_demand_news(const VmDemand& previous, const VmDemand& current) {
  return (current.desired_block_count > current.leased_block_count ||
          previous.desired_block_count > previous.leased_block_count) &&
         current != previous;
}

struct ReleasedLease {
  LeaseId id;
  /// False only if the block's next holder needs no probation on account of this lease (S11).
  bool needs_probation = false;

  bool operator==(const ReleasedLease&) const = default;
};

/// Ports of one gateway on this host.
struct PortUsage {
  GatewayId gateway_id;
  std::uint32_t leased_port_count = 0;
  /// Ports with at least one live flow or held tuple.
  std::uint32_t used_port_count = 0;
};

/// The ports that one VM uses, live or held, toward one destination.
struct DestinationUsage {
  VmId vm_id;
  IpProtocol protocol = IpProtocol::Tcp;
  Endpoint remote;
  std::uint32_t port_count = 0;
};

struct FlowInfo {
  VmId vm_id;
  GatewayId gateway_id;
  LeaseId lease_id;
  IpProtocol protocol = IpProtocol::Tcp;
  FlowState state = FlowState::Opening;
  Endpoint private_endpoint;
  Endpoint public_endpoint;
  Endpoint remote;
  Duration idle_time{};
};

}  // namespace blocknat::nat

namespace blocknat::flow {

/// Each returns a snake_case name, for metric labels and logs.
std::string_view to_string(RefusalReason reason);
std::string_view to_string(FlowState state);
std::string_view to_string(FlowEvent event);

}  // namespace blocknat::flow
