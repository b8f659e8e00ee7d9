#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/nodes/cluster_view.h"

namespace blocknat::controller {

/// Returns whether a host's agent has applied its current VMs.
using ConfigCheck = std::function<bool(HostId)>;

/// Finds the hosts that neither controllers nor borders have heard for `host_timeout` (S7), and
/// suspends revocation when the silence more likely lies with the observers. A host whose kernel
/// program answers the borders keeps its leases without its agent.
class SilenceMonitor {
 public:
  /// Only an agent releases blocks, so its kernel program must not keep them without limit.
  static constexpr Duration kMaxAgentOutage = 1h;

  SilenceMonitor(ClusterView view, ConfigCheck has_current_config, MonotonicTime current_time)
      : view_(view),
        has_current_config_(std::move(has_current_config)),
        start_time_(current_time),
        observation_start_time_(current_time),
        check_time_(current_time) {}

  /// Returns the lease holders to revoke. Call it several times a second: after a longer gap, the
  /// process is assumed to have stalled, and all silences are measured anew.
  std::vector<HostId> find_hosts_to_revoke(MonotonicTime current_time);
  /// Returns the lease holders with a silent agent whose kernel programs the borders must echo now.
  /// A holder that is omitted for `host_timeout` is revoked.
  std::vector<HostId> take_hosts_to_echo(MonotonicTime current_time);
  /// Returns false if the host has been silent for a few seconds without knowing its current VMs,
  /// or for `host_timeout` without a kernel program. It will not soon release a removed VM's
  /// blocks.
  bool may_release_blocks(HostId host_id, MonotonicTime current_time) const;
  /// Returns for how long this leader would have heard any running host.
  Duration get_observation_time(MonotonicTime current_time) const {
    return current_time - observation_start_time_;
  }
  const std::optional<Alert>& get_alert() const { return alert_; }

 private:
  /// The lease holders outside `silent_zones_`.
  struct HolderSurvey {
    std::vector<HostId> expired_hosts;
    std::size_t holder_count = 0;
    /// Those silent for half of `host_timeout`, and of those the ones that cannot be running.
    std::size_t silent_count = 0;
    std::size_t overdue_count = 0;
    /// The expired holders inside those zones.
    std::size_t exempt_count = 0;
  };

  HolderSurvey survey_holders(MonotonicTime current_time) const;
  void update_silent_zones(MonotonicTime current_time);
  /// Adds the hosts whose kernel programs answer to `hosts_without_agent_`, and returns the others.
  std::vector<HostId> exclude_forwarding_hosts(const std::vector<HostId>& expired_hosts,
                                               MonotonicTime current_time);
  bool is_kernel_program_heard(HostId host_id, MonotonicTime current_time) const;
  /// Unlike get_silence, it does not restart when the leader stalls or changes.
  Duration get_agent_outage(HostId host_id, MonotonicTime current_time) const;
  Duration get_silence(HostId host_id, MonotonicTime current_time) const;
  /// Returns why the borders' reports cannot prove a host silent, or nothing if they can.
  std::optional<std::string> check_border_coverage(MonotonicTime current_time) const;

  ClusterView view_;
  ConfigCheck has_current_config_;
  MonotonicTime start_time_;
  MonotonicTime observation_start_time_;
  MonotonicTime check_time_;
  /// Until then, the hosts may still be returning from a mass silence.
  MonotonicTime recovery_end_time_ = MonotonicTime::min();
  MonotonicTime echo_time_ = MonotonicTime::min();
  std::vector<std::uint32_t> member_uids_;
  /// The holders that only their kernel programs have kept from revocation. They do not count
  /// toward a mass silence, to which unrelated failures would otherwise add up.
  std::set<HostId> hosts_without_agent_;
  /// The zones with borders of which no border or host is heard, or was until recently, with the
  /// end of that period. Such a zone may only be cut off, so its hosts keep their leases.
  std::map<std::string, MonotonicTime> silent_zones_;
  std::optional<Alert> alert_;
};

}  // namespace blocknat::controller
