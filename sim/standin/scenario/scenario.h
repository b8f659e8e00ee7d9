#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/resources.pb.h"

// The contents of a scenario file. docs/scenarios.md describes each key.
namespace blocknat::sim {

/// Dns is UDP to port 53, with a DNS header.
enum class Protocol : std::uint8_t { Tcp, Udp, Icmp, Dns };
enum class CloseMode : std::uint8_t { Fin, ServerFin, Reset, Abandon };

inline constexpr std::uint32_t kMaxDestinationCount = 1 << 22;
inline constexpr std::uint32_t kMaxPublicAddressCount = 60'000;
inline constexpr std::uint32_t kMaxClassCount = 200;
inline constexpr std::uint32_t kMaxWindowCount = 300;
inline constexpr const char* kProbeGroupName = "sim-probe";

struct TenantGroup {
  std::string name;
  std::uint32_t tenant_count = 1;
  std::uint32_t vm_count = 0;
  double vm_skew = 0;
  std::uint32_t min_address_count = 1;
  std::uint32_t max_address_count = 1;
  /// Only the tunable fields are set.
  proto::Gateway gateway_settings;
};

struct Lifetime {
  Duration median{};
  Duration p99{};
};

struct Burst {
  Duration period{};
  Duration length{};
};

struct ClassExpectations {
  std::optional<double> max_refused_fraction;
  std::optional<double> min_refused_fraction;
  std::optional<double> max_failed_fraction;
  std::optional<double> max_broken_fraction;
  std::optional<Duration> max_setup_p99;
  std::optional<Duration> max_setup_p999;
  std::optional<Duration> max_evacuation;
};

struct TrafficClass {
  std::string name;
  std::uint32_t group_index = 0;
  std::uint32_t first_vm = 0;
  std::uint32_t vm_count = 0;
  Protocol protocol = Protocol::Tcp;
  double rate = 0;
  double source_skew = 0;
  std::uint32_t destination_count = 1;
  double destination_skew = 0;
  std::optional<Lifetime> lifetime;
  std::optional<Duration> exchange_interval;
  std::uint32_t request_bytes = 64;
  std::uint32_t reply_bytes = 64;
  CloseMode close_mode = CloseMode::Fin;
  /// The VMs' net.ipv4.tcp_timestamps.
  bool has_timestamps = true;
  /// The servers' net.ipv4.tcp_rfc1337: a reset does not end TIME_WAIT.
  bool protects_time_wait = false;
  Duration reply_delay{};
  double unanswered_fraction = 0;
  double late_reply_fraction = 0;
  Duration late_reply_delay{};
  /// Relative to the end of the warm-up.
  std::optional<Duration> start;
  std::optional<Duration> stop;
  std::optional<Burst> burst;
  ClassExpectations expectations;
};

enum class FaultAction : std::uint8_t {
  /// The machine stops, and loses its memory.
  Kill,
  /// Only the daemon stops. Its kernel programs, its tables and a host's VMs continue.
  Crash,
  Pause,
  Partition,
  DropUpdates,
  DropPackets,
  Throttle,
  MoveAddress,
  ReplaceVms,
  MigrateVms,
  /// The VMs of failed hosts are declared on other hosts, under the same names, and boot there.
  EvacuateVms,
  /// `blocknat zone confirm-down`.
  ConfirmDown
};
enum class FaultTarget : std::uint8_t { Controller, Leader, Border, Host, Zone };
enum class PeerKind : std::uint8_t { Controller, Border, Host, Router };
enum class RestartDisk : std::uint8_t { Keep, Empty, Old };

struct Fault {
  /// "FILE:LINE", for errors that only planning can detect.
  std::string location;
  /// The action and its target, for progress output and the report.
  std::string description;
  /// Relative to the end of the warm-up.
  Duration start{};
  std::optional<Duration> length;
  FaultAction action = FaultAction::Kill;
  FaultTarget target = FaultTarget::Border;
  /// nullopt selects every candidate.
  std::optional<std::uint32_t> count = 1;
  std::vector<std::uint32_t> indexes;
  std::optional<std::uint32_t> class_index;
  /// Zone: the leader at the start of the fault counts as one of the zone's controllers.
  bool includes_leader = false;
  RestartDisk disk = RestartDisk::Keep;
  std::vector<PeerKind> peers;
  double fraction = 1;
  std::uint16_t mbit_per_second = 0;
  /// `tenants` or `from_tenants`.
  std::uint32_t group_index = 0;
  std::uint32_t destination_group_index = 0;
  /// MigrateVms: `count` counts hosts, all of whose VMs leave.
  bool empties_hosts = false;
  /// MigrateVms: how long before the switch the moves are announced. nullopt: they are not.
  std::optional<Duration> announcement_lead_time;

  /// Returns true if the fault goes through the API, and false if it disturbs processes.
  bool uses_api() const { return action >= FaultAction::MoveAddress; }
};

struct ClusterExpectations {
  Duration max_reply_gap = 2s;
  Duration max_convergence = 10s;
  Duration max_migration = 10s;
  std::optional<Duration> max_host_recovery;
  std::optional<double> max_cross_zone_fraction;
  double min_connections_per_second = 0;
  std::uint64_t min_live_connections = 0;
  std::uint64_t min_lease_count = 0;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 0;
  Duration duration{};
  Duration warmup{};
  /// The first part of `warmup`, in which the rates rise linearly.
  Duration ramp{};
  Duration report_window = 1s;
  std::uint32_t controller_count = 3;
  std::uint32_t border_count = 0;
  std::uint32_t host_count = 0;
  /// The default of RunSettings::hosts_per_process on the datagram path of one machine.
  std::uint32_t hosts_per_process = 1;
  /// 1: no zone is declared.
  std::uint32_t zone_count = 1;
  std::optional<proto::Settings> settings;
  std::vector<TenantGroup> groups;
  std::vector<TrafficClass> classes;
  double unsolicited_rate = 0;
  std::vector<Fault> faults;
  ClusterExpectations expectations;
  /// For the connections of all VMs that no fault stops, disconnects, moves or deletes.
  ClassExpectations survivor_expectations;

  std::uint32_t get_node_count(FaultTarget kind) const {
    if (kind == FaultTarget::Host || kind == FaultTarget::Zone) {
      return kind == FaultTarget::Host ? host_count : zone_count;
    }
    return kind == FaultTarget::Border ? border_count : controller_count;
  }
  /// Each zone has a range of consecutive nodes of each kind.
  std::uint32_t get_zone(FaultTarget kind, std::uint32_t index) const {
    return index * zone_count / get_node_count(kind);
  }
};

}  // namespace blocknat::sim
