#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "sim/standin/scenario/scenario.h"

namespace blocknat::sim {

/// Milliseconds since the start of the warm-up.
using Tick = std::uint32_t;
inline constexpr Tick kNever = std::numeric_limits<Tick>::max();

/// Saturates at 12 days, so that the sum of three results does not overflow.
constexpr Tick to_ticks(Duration duration) {
  return static_cast<Tick>(std::min<std::int64_t>(duration / 1ms, 1 << 30));
}

struct PlannedGateway {
  std::string name;
  std::uint32_t group_index = 0;
  /// Indexes of the initial public addresses.
  std::vector<std::uint32_t> addresses;
};

/// One VM attachment. Its index in `Plan::vms` is its identity and its link port number.
struct alignas(16) PlannedVm {
  std::uint32_t private_address = 0;
  Tick deletion_tick = kNever;
  /// Before any migration.
  std::uint16_t host = 0;
  std::uint16_t gateway = 0;
  /// The initial VM that this one replaces, directly or not, or its own index.
  std::uint32_t initial_vm : 21 = 0;
  std::uint32_t group_index : 10 = 0;
  /// False if no fault stops, disconnects, moves or deletes this VM.
  bool has_faults : 1 = false;
};

static_assert(sizeof(PlannedVm) == 16, "read for every packet");

struct AddressMove {
  std::uint32_t address = 0;
  std::uint32_t source_gateway = 0;
  std::uint32_t destination_gateway = 0;
};

struct VmReplacement {
  std::uint32_t old_vm = 0;
  std::uint32_t new_vm = 0;
};

struct VmMigration {
  std::uint32_t vm = 0;
  std::uint32_t host = 0;
};

/// A fault with its targets drawn.
struct PlannedFault {
  Fault definition;
  Tick start_tick = 0;
  /// At most the end of the run, or kNever for a permanent fault.
  Tick end_tick = 0;
  /// Controller, border, host or zone indexes. Empty for `leader`, which is resolved during the
  /// run.
  std::vector<std::uint32_t> targets;
  std::vector<AddressMove> moves;
  std::vector<VmReplacement> replacements;
  std::vector<VmMigration> migrations;
};

enum class OutageKind : std::uint8_t { Killed, Paused, Disconnected };

struct HostOutage {
  OutageKind kind = OutageKind::Killed;
  Tick start_tick = 0;
  Tick end_tick = 0;
};

/// What differs from its first host for a VM that migrates.
struct MigratingVm {
  /// In the order of its visits.
  std::vector<std::uint32_t> hosts;
  std::vector<HostOutage> outages;
};

/// Everything that is drawn from a scenario's seed. Every process derives the same plan.
struct Plan {
  /// The scenario, with the probe tenant appended to `groups`.
  Scenario scenario;
  std::vector<PlannedGateway> gateways;
  /// The initial VMs, group by group, followed by the replacements.
  std::vector<PlannedVm> vms;
  std::uint32_t initial_vm_count = 0;
  std::vector<std::uint32_t> first_vm_by_group;
  std::vector<std::uint16_t> initial_gateway_by_address;
  /// Sorted by start.
  std::vector<PlannedFault> faults;
  std::vector<std::vector<HostOutage>> outages_by_host;
  std::map<std::uint32_t, MigratingVm> migrating_vms;
  /// For each VM that an evacuation created, the earlier VM whose name it has.
  std::map<std::uint32_t, std::uint32_t> name_index_by_vm;

  Duration get_end_time() const { return scenario.warmup + scenario.duration; }
  std::uint32_t get_probe_group_index() const { return scenario.groups.size() - 1; }
  std::uint32_t get_first_vm(const TrafficClass& traffic_class) const {
    return first_vm_by_group[traffic_class.group_index] + traffic_class.first_vm;
  }

  /// Returns the number in the declared name of `vm`.
  std::uint32_t get_name_index(std::uint32_t vm) const;
  /// Returns the indexes of the nodes of `kind` in `zones`.
  std::vector<std::uint32_t> list_zone_members(FaultTarget kind,
                                               const std::vector<std::uint32_t>& zones) const;
  const std::vector<HostOutage>& get_outages(std::uint32_t vm) const;
  /// Returns the hosts on which `vm` ever runs, each once.
  std::vector<std::uint32_t> list_hosts(std::uint32_t vm) const;
  /// Returns the first tick at or after `tick` at which `vm` runs, or kNever.
  Tick get_resume_tick(std::uint32_t vm, Tick tick) const;
  /// Returns true if `vm` is deleted, or its host is killed, within [first_tick, last_tick].
  bool loses_state(std::uint32_t vm, Tick first_tick, Tick last_tick) const;
  /// Returns true if `vm` is deleted, or its host has any outage, within [first_tick, last_tick].
  bool has_outage(std::uint32_t vm, Tick first_tick, Tick last_tick) const;
  /// Returns true if P4 does not cover a flow of `vm` on public `address` in that interval.
  bool is_flow_exempt(std::uint32_t vm, std::uint32_t address, Tick first_tick,
                      Tick last_tick) const;
  /// Returns true if public `address` has been declared on `gateway` at or before `tick`.
  bool has_owned_address(std::uint32_t gateway, std::uint32_t address, Tick tick) const;
};

/// Places VMs, assigns addresses and draws fault targets. Fails if a fault lacks candidates.
Result<Plan> make_plan(Scenario scenario);

}  // namespace blocknat::sim
