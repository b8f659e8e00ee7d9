#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "controller/interface/control_plane.h"
#include "protocol/controller_peer.pb.h"
#include "state/features.h"
#include "state/resources/resource_set.h"
#include "state/revision.h"

namespace blocknat::controller {

/// Three heartbeats of an idle agent.
inline constexpr Duration kHostConnectionTimeout = 3500ms;

struct HostRecord {
  bool is_connected(MonotonicTime current_time) const {
    return report_time && current_time - *report_time < kHostConnectionTimeout;
  }

  /// When any controller last heard the host's current incarnation.
  std::optional<MonotonicTime> report_time;
  std::optional<MonotonicTime> border_report_time;
  /// When a border last reported an answer of the host's kernel program.
  std::optional<MonotonicTime> kernel_report_time;
  /// When this controller last passed a heartbeat of the host on to its peers.
  std::optional<MonotonicTime> relay_time;
  Revision applied_revision;
  std::uint64_t config_digest = 0;
  std::uint64_t lease_digest = 0;
  bool has_heartbeat = false;
  bool is_opening_interfaces = false;
  std::string statistics;
  proto::NodeVersion node_version;
};

/// What the controllers and borders have heard from each host. None of it is in the log.
class HostDirectory {
 public:
  explicit HostDirectory(MonotonicTime start_time) : start_time_(start_time) {}

  /// Returns whether peers need `heartbeat`, which is not yet recorded, and if so notes the time.
  bool claim_relay(const proto::HostHeartbeat& heartbeat, MonotonicTime current_time);
  void record_heartbeat(const proto::HostHeartbeat& heartbeat, MonotonicTime current_time);
  void record_request(HostId host_id, MonotonicTime current_time) {
    records_[host_id].report_time = current_time;
  }
  void record_border_liveness(const proto::BorderLiveness& liveness, MonotonicTime current_time);
  void set_statistics_observer(StatisticsObserver observer) {
    statistics_observer_ = std::move(observer);
  }
  void remove_undeclared_hosts(const ResourceSet& resources);
  /// Returns an empty record for a host that has not been heard.
  const HostRecord& get_record(HostId host_id) const;
  /// A registered host whose first heartbeat may be on its way counts as capable. Otherwise a
  /// controller that has just started would end the flows of each VM that migrates.
  HostMoveSupport get_move_support(HostId host_id, bool is_registered,
                                   MonotonicTime current_time) const;
  /// Returns the hosts whose last heartbeat lacks Feature::GuestIds.
  const std::set<HostId>& get_outdated_hosts() const { return outdated_hosts_; }

 private:
  MonotonicTime start_time_;
  boost::unordered_flat_map<HostId, HostRecord> records_;
  std::set<HostId> outdated_hosts_;
  const HostRecord empty_record_;
  StatisticsObserver statistics_observer_;
};

}  // namespace blocknat::controller
