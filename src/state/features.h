#pragma once

// Rules that an earlier release does not know. Each node reports the features that it supports. The
// leader enables one in the log once every controller, and every other node that it concerns,
// supports it. A new cluster starts with all of them. See docs/upgrade.md.

#include <cstdint>
#include <string_view>

#include "protocol/control.pb.h"

namespace blocknat {

/// The value is the bit number in the log and on the wire.
enum class Feature : std::uint8_t {
  /// A lease names the VMs that own it.
  VmLeases = 0,
  /// A quarantine lasts only `reuse_delay`, and does not keep an address from changing gateways.
  EarlyReclaim = 1,
  /// Hosts attest fences, borders forward under a permit, and a fence skips silent borders.
  Witnesses = 2,
  /// Borders give egress permits, and every fence waits them out.
  DirectEgress = 3,
  /// Agents enforce Vm.suspended, Vm.additional_prefixes and Gateway.denied_destinations.
  VmPolicy = 8,
  /// A VM's flows and blocks follow it between two hosts whose agents support this too (S13).
  Migration = 9,
  /// Agents enforce Gateway.max_kbit_per_second_per_vm.
  BandwidthLimits = 10,
  /// A change of Vm.guest_id ends the attachment, and agents attach such a VM by its label.
  GuestIds = 12,
  /// The log has the long holds of streams, and leases carry them.
  LongHolds = 13,
  /// Nodes have zones, a fence may lack the borders of a whole zone, and an evacuated VM takes over
  /// its quarantined blocks.
  Zones = 15,
  /// The state has tenants and VM limits, and agents enforce the region's and the tenants' rules.
  OperatorPolicy = 16,
  /// The state has address pools, whose prefixes borders announce.
  AddressPools = 17,
  /// Agents apply Gateway.endpoint_independent_mapping, and their tables may have mapping records.
  EndpointIndependentMapping = 18,
  /// Controllers and agents keep the addresses of Gateway.source_rules for their destinations.
  SourceRules = 19,
};

struct FeatureDefinition {
  Feature feature;
  std::string_view name;
  /// Every member border must support it.
  bool concerns_borders = false;
  /// The agent of every host that has leases must support it.
  bool concerns_agents = false;
};

inline constexpr FeatureDefinition kFeatureDefinitions[] = {
    {.feature = Feature::VmLeases, .name = "vm_leases"},
    {.feature = Feature::EarlyReclaim, .name = "early_reclaim", .concerns_borders = true},
    {.feature = Feature::Witnesses, .name = "witnesses", .concerns_borders = true},
    {.feature = Feature::DirectEgress, .name = "direct_egress", .concerns_borders = true},
    {.feature = Feature::VmPolicy, .name = "vm_policy", .concerns_agents = true},
    {.feature = Feature::Migration, .name = "migration", .concerns_borders = true},
    {.feature = Feature::BandwidthLimits, .name = "bandwidth_limits", .concerns_agents = true},
    {.feature = Feature::GuestIds, .name = "guest_ids", .concerns_agents = true},
    {.feature = Feature::LongHolds, .name = "long_holds", .concerns_borders = true},
    {.feature = Feature::Zones, .name = "zones", .concerns_borders = true},
    {.feature = Feature::OperatorPolicy,
     .name = "operator_policy",
     .concerns_borders = true,
     .concerns_agents = true},
    {.feature = Feature::AddressPools, .name = "address_pools", .concerns_borders = true},
    {.feature = Feature::EndpointIndependentMapping,
     .name = "endpoint_independent_mapping",
     .concerns_agents = true},
    {.feature = Feature::SourceRules,
     .name = "source_rules",
     .concerns_borders = true,
     .concerns_agents = true},
};

constexpr std::uint64_t to_mask(Feature feature) {
  return std::uint64_t{1} << static_cast<unsigned>(feature);
}

constexpr bool has_feature(std::uint64_t feature_mask, Feature feature) {
  return (feature_mask & to_mask(feature)) != 0;
}

/// Returns the release and the features of this program.
proto::NodeVersion make_node_version();

}  // namespace blocknat
