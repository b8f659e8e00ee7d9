#pragma once

#include <set>
#include <string>

#include "border/replication/state_persister.h"
#include "protocol/control.pb.h"
#include "protocol/gossip.pb.h"

namespace blocknat::border {

/// The effects of a BorderCore. No method may call back into the core.
class BorderOutputs {
 public:
  virtual ~BorderOutputs() = default;

  /// Sends `report` to every controller. It may be lost.
  virtual void send_report(const proto::BorderReport& report) = 0;
  /// Sends `message` to the border named `peer_name`. It may be lost.
  virtual void send_gossip(const std::string& peer_name, const proto::GossipMessage& message) = 0;
  /// Starts `write`. The caller reports the result with BorderCore::handle_write_completion.
  virtual void write_state(StateWrite write) = 0;

  /// Returns the same runner each time, which must outlive the core.
  virtual TaskRunner& get_task_runner() { return TaskRunner::get_inline_runner(); }
  /// Receives the error of a snapshot that turned out to be invalid after its message was handled.
  virtual void report_invalid_snapshot(const Error& /*error*/) {}

  /// For a fast path, which must mirror the change before it returns: the next report covers it.
  virtual void mirror_changes(const ClusterState& /*state*/, const StateChanges& /*changes*/) {}
  /// For a fast path, which must forward nothing before the first call with true (S9).
  virtual void mirror_forwarding(bool /*is_forwarding*/) {}
  /// For a fast path, which must leave the hosts at these underlay addresses to the forwarders.
  virtual void mirror_relayed_hosts(const ClusterState& /*state*/,
                                    const std::set<Ipv4Address>& /*host_addresses*/) {}
};

}  // namespace blocknat::border
