#pragma once

#include <cstdint>
#include <vector>

#include "agent/flow/layout.h"
#include "base/address.h"
#include "base/ids.h"
#include "base/long_hold_set.h"
#include "base/time.h"

namespace blocknat::nat {

/// A VM's position in a TableStore. It is nonzero, and is reused once a removed VM has no lease.
using VmIndex = std::uint16_t;

struct TranslatorOptions {
  /// Keys the hash tables and the choice of ports. It must be secret in production.
  std::uint64_t seed = 1;
  /// The largest IPv4 packet that fits the tunnel. The TCP MSS is clamped to it.
  std::uint32_t tunnel_mtu = 1500;
  /// Larger inbound packets without DF are fragmented.
  std::uint32_t vm_mtu = 1500;
  /// Limits for the whole host. Tables grow on demand.
  std::uint32_t max_flows = 4'000'000;
  std::uint32_t max_pending_packets = 8192;
  /// The size of an idle VM's table, which is the burst that needs no help from the agent.
  std::uint32_t min_bucket_count = 32;
  /// How long a first packet waits for a grant before it is refused.
  Duration pending_timeout = 500ms;
  /// From a UDP or ICMP flow's last packet to the end of its hold.
  Duration min_hold_duration = kMinHoldDuration;
};

/// New flows to `destinations` use only `addresses`, and no other new flow uses those.
struct SourceRule {
  /// The first one identifies the rule's pool.
  std::vector<Ipv4Address> addresses;
  /// Of the kind RuleKind::SourceRule. GatewayConfig::denied_destinations has them too.
  std::vector<flow::DeniedDestination> destinations;

  bool operator==(const SourceRule&) const = default;
};

/// A gateway's declared settings.
struct GatewayConfig {
  GatewayId id;
  std::uint32_t block_size = 64;
  /// The floor in force, which is below the declared one if the floors do not fit the pool.
  std::uint32_t min_ports_per_vm = 64;
  /// For the following four limits, 0 means unlimited.
  std::uint32_t max_ports_per_vm = 0;
  std::uint32_t max_flows_per_vm = 0;
  std::uint32_t max_connection_rate_per_vm = 0;
  std::uint32_t max_kbit_per_second_per_vm = 0;
  Duration reuse_delay = 60s;
  Duration stream_reuse_delay = kDefaultStreamReuseDelay;
  Duration tcp_established_timeout = 7440s;
  Duration tcp_transitory_timeout = 60s;
  Duration udp_timeout = 120s;
  Duration icmp_timeout = 60s;
  /// Enables TranslatorSink::record_flow_event.
  bool flow_log = false;
  /// See flow/mapping.h.
  bool has_endpoint_independent_mapping = false;
  /// At most flow::kMaxDeniedDestinations count.
  std::vector<flow::DeniedDestination> denied_destinations;
  std::vector<SourceRule> source_rules;

  bool operator==(const GatewayConfig&) const = default;
};

inline constexpr std::uint32_t kNoBlockLimit = UINT32_MAX;

/// What the control plane says about one VM's share of its gateway's pool.
struct PoolStatus {
  /// The most blocks that the VM may hold now. At the limit, a connection that needs another block
  /// is refused at once. Blocks above the limit get no new flows, and are released when idle.
  std::uint32_t block_limit = kNoBlockLimit;
  /// Another block would not be granted now, whatever `block_limit` is.
  bool is_grant_denied = false;
  /// The pool is nearly empty: keep little headroom, and release spare blocks without delay.
  bool is_under_pressure = false;
  /// `block_limit` does not apply to the ports below the floor plus this number.
  std::uint32_t light_vm_ports = 0;
  /// Every free block needs probation, so a grant would not help UDP or ICMP now.
  bool lacks_ready_blocks = false;

  bool operator==(const PoolStatus&) const = default;
};

/// Lowers the limits of one VM below those of its GatewayConfig. 0 leaves a limit as it is.
struct TrafficLimits {
  std::uint32_t max_ports = 0;
  std::uint32_t max_flows = 0;
  std::uint32_t max_connection_rate = 0;
  std::uint32_t max_kbit_per_second = 0;
};

struct VmConfig {
  VmId id;
  GatewayId gateway_id;
  Ipv4Address address;
  /// The caller's handle of the VM's packet port, returned with each packet for the VM.
  std::uint64_t port_handle = 0;
  /// At most flow::kMaxAdditionalPrefixes count.
  std::vector<flow::AddressPrefix> additional_prefixes;
  /// Ends the VM's flows, and refuses new ones.
  bool is_suspended = false;
  /// Another guest would get another `id`, so the guest is the same even after a reboot of the
  /// host.
  bool has_declared_guest = false;
  /// The guest's default gateway, for which the translator answers echo requests.
  Ipv4Address next_hop;
  TrafficLimits limits;
};

/// How a move (S13) restricts a VM.
enum class VmMode : std::uint8_t {
  Normal,
  /// Kernel programs leave its packets to the agent.
  UserSpace,
  /// Nothing translates its packets or maintains its table.
  Frozen,
  /// Frozen for good. Its flows continue on another host, so its guest gets no reset for them.
  Sealed,
};

/// Marks the ID under which a VM uses the block of another host until the log transfers it (S13).
inline constexpr std::uint64_t kLeaseAliasFlag = std::uint64_t{1} << 63;

constexpr bool is_lease_alias(LeaseId lease_id) {
  return (lease_id.get_value() & kLeaseAliasFlag) != 0;
}

enum class LeaseState : std::uint8_t {
  Active,
  /// The block gets no new flows, and is released as soon as it is idle.
  Draining,
  /// The block's flows end, and it is released when their holds have ended.
  Withdrawn,
};

struct LeaseConfig {
  LeaseId id;
  GatewayId gateway_id;
  Ipv4Address address;
  /// A multiple of `port_count`.
  std::uint16_t first_port = 0;
  std::uint16_t port_count = 64;
  /// The owner of each equal slice of the block. A lease without owners gets no flow.
  std::vector<VmId> vm_ids;
  LeaseState state = LeaseState::Active;
  /// The block gets no UDP or ICMP flow for the longer of `reuse_delay` and `min_probation` (S11).
  bool needs_probation = false;
  Duration min_probation{};
  /// The owners had the block until it was revoked, and nobody has listened to it since (S7).
  bool is_reissued = false;
  /// `state` also applies to a withdrawn lease: the host still has it in the committed state.
  bool reverses_withdrawal = false;
};

}  // namespace blocknat::nat
