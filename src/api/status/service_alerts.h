#pragma once

#include <span>

#include "api/status/cluster_summary.h"

/// Conditions of the data path, which the control plane's own alerts do not cover.
namespace blocknat::api {

inline constexpr const char* kServiceAlertNames[] = {"NoHealthyBorder",
                                                     "NoUsableBlock",
                                                     "AddressNotAnnounced",
                                                     "RouterSessionDown",
                                                     "BorderDegraded",
                                                     "SlowFailureDetection",
                                                     "HostWithoutBorder",
                                                     "BirdConfigOutdated",
                                                     "PoolExhausted",
                                                     "HostRefusingConnections",
                                                     "ZoneDown"};

struct ServiceAlert {
  /// One of kServiceAlertNames.
  std::string name;
  std::string message;
  /// Some or all VMs cannot connect for this reason.
  bool is_outage = false;
  /// The message names gateways, which only a viewer may see.
  bool names_gateways = false;
  /// It concerns the supply of ports or the load, and not the state of a node.
  bool is_capacity_alert = false;
};

/// Returns the current alerts, outages first.
std::vector<ServiceAlert> list_service_alerts(controller::ControlPlane& control_plane,
                                              std::span<const BorderSummary> borders);

/// Returns the risks, which leave the cluster healthy: they refuse no connection yet, or only those
/// of the VMs that cause them. Only a viewer may get `names_vms`.
std::vector<ServiceAlert> list_service_risks(controller::ControlPlane& control_plane,
                                             std::span<const BorderSummary> borders,
                                             bool names_vms);

/// Returns whether no border is connected, but a connected host still reaches one that forwards.
bool are_borders_isolated(controller::ControlPlane& control_plane,
                          std::span<const BorderSummary> borders);

/// Returns why no border carries traffic, if none does.
std::optional<std::string> describe_border_outage(controller::ControlPlane& control_plane,
                                                  std::span<const BorderSummary> borders);

/// Returns whether revocations or a lack of addresses leave VMs of `pool` without any block.
bool lacks_usable_blocks(const controller::PoolStatus& pool);

/// Returns the free blocks that are not reserved for floors.
std::uint64_t count_available_blocks(const controller::PoolStatus& pool);

/// Returns min_ports_per_vm minus the floor in force, or 0 for a gateway without VMs.
std::uint32_t get_floor_deficit(const proto::Gateway& gateway, const controller::PoolStatus& pool);

/// Joins the first few `items`, and counts the others.
std::string summarize_items(std::span<const std::string> items, std::string_view separator = "; ");

}  // namespace blocknat::api
