#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "controller/allocation/pool_index.h"
#include "protocol/control.pb.h"

namespace blocknat::controller {

/// A lease as an agent knows it.
struct LeaseSummary {
  LeaseId lease_id;
  proto::Lease::State state = proto::Lease::ACTIVE;
};

/// What one agent has once it has applied the updates in flight.
struct AgentBaseline {
  std::uint64_t config_digest = 0;
  std::uint64_t lease_digest = 0;
  /// Sorted by lease ID. Absent if only the digest is known.
  std::optional<std::vector<LeaseSummary>> leases;
};

/// Computes the state of one host, as a delta where possible. Digests depend on content alone, so
/// an agent that moves to another controller, or to a restarted one, is sent nothing again.
class HostViewBuilder {
 public:
  explicit HostViewBuilder(const ClusterState& state) : state_(state), pools_(state) {}

  /// Must follow each change of the state. Appends the hosts whose view may have changed, and
  /// returns true instead if that is all of them.
  bool apply_changes(const StateChanges& changes, std::vector<HostId>& changed_hosts);
  /// Appends the hosts of the gateways whose floor or pressure has changed since the last call.
  void collect_pool_changes(MonotonicTime current_time, std::vector<HostId>& changed_hosts);
  /// Notes a host's unsatisfied demand for the fair shares. Returns false if it cannot affect them.
  bool record_demand(HostId host_id, const proto::BlockDemand& demand, MonotonicTime current_time);

  /// Adds the state of `host` to `update` and advances `baseline`. Returns whether it changed.
  /// If `agent_features` lacks GuestIds, as those of release 0.2.0 do, restricted VMs are omitted.
  bool build_update(const proto::Host& host, std::uint64_t agent_features, AgentBaseline& baseline,
                    proto::AgentUpdate& update);

  std::uint64_t get_config_digest(const proto::Host& host) { return get_summary(host).digest; }
  std::uint64_t compute_lease_digest(HostId host_id);
  /// A caller that loops over hosts ends its step once this has grown by kMaxPoolBuildsPerStep.
  std::uint64_t get_pool_build_count() const { return pools_.get_build_count(); }
  const Pool& get_pool(GatewayId gateway_id, Ipv4Address rule_address = {}) {
    return pools_.get_pool(gateway_id, rule_address);
  }

 private:
  struct ConfigSummary {
    std::uint64_t digest = 0;
    /// The gateways of the host's VMs, sorted.
    std::vector<GatewayId> gateway_ids;
    /// Each source rule of those gateways, by its get_rule_address.
    std::vector<std::pair<GatewayId, Ipv4Address>> source_rules;
    /// The host's VMs, sorted.
    std::vector<std::pair<GatewayId, VmId>> vms;
  };
  /// What the hosts of a gateway were last told about its pool.
  struct PublishedPool {
    std::uint32_t floor_ports_per_vm = 0;
    PoolPressure pressure = PoolPressure::None;
  };

  bool collect_changed_hosts(const StateChanges& changes, std::vector<HostId>& changed_hosts);
  const ConfigSummary& get_summary(const proto::Host& host);
  /// See HostMove.source_leases.
  void invalidate_move_destinations(const BlockChange& change, std::vector<HostId>& changed_hosts);
  void invalidate_gateway_hosts(GatewayId gateway_id, std::vector<HostId>& changed_hosts);
  std::uint32_t get_published_floor(GatewayId gateway_id);
  void build_config(const proto::Host& host, bool omits_restricted_vms, proto::HostConfig& config);
  void add_leases(HostId host_id, bool supports_long_holds, AgentBaseline& baseline,
                  proto::AgentUpdate& update);
  /// A pool that is not under pressure denies and limits nobody.
  bool is_under_pressure(GatewayId gateway_id);
  void add_pool_flags(const proto::Host& host, proto::AgentUpdate& update);
  /// No change of a rule's pool is pushed: the update for the host's next report has it.
  void add_rule_pools(HostId host_id, const ConfigSummary& summary, proto::AgentUpdate& update);
  void add_share_limit(HostId host_id, GatewayId gateway_id, VmId vm_id,
                       proto::AgentUpdate& update);
  /// Calls `visit` with each block of the host's current incarnation and its state, in lease order.
  void visit_leases(HostId host_id, const auto& visit);

  const ClusterState& state_;
  PoolIndex pools_;
  boost::unordered_flat_map<HostId, ConfigSummary> summaries_;
  /// Empty while an address is inactive, because the state of its leases depends on other hosts.
  boost::unordered_flat_map<HostId, std::uint64_t> lease_digests_;
  boost::unordered_flat_map<GatewayId, PublishedPool> published_pools_;
  boost::unordered_flat_set<GatewayId> changed_pools_;
};

}  // namespace blocknat::controller
