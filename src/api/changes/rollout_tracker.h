#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/interface/control_plane.h"

namespace blocknat::api {

/// Tracks which nodes have yet to apply a request. It always waits for the hosts of the VMs that
/// the request declares and for the borders that it undrains. It waits for other affected nodes
/// only while they are connected, so that one dead machine does not block every change. A host that
/// may still forward without one of the request's destination rules or ceilings is awaited until it
/// is fenced. For a host that loses a VM, see PreviousHostTracker. A drain also waits until another
/// border has a higher priority at the router.
class RolloutTracker {
 public:
  static constexpr std::size_t kMaxPendingNodeCount = 10;

  /// `resources` is the state before the request is committed.
  RolloutTracker(const ResourceSet& resources, const proto::ApplyRequest& request);

  /// Returns the names of the nodes that are not known to have applied `revision`, at most
  /// kMaxPendingNodeCount.
  std::vector<std::string> poll_pending_nodes(controller::ControlPlane& control_plane,
                                              const Revision& revision);

 private:
  /// How long a disconnected host is awaited, in ascending order.
  enum class WaitPolicy { Never, UntilFenced, Always };

  bool is_host_pending(controller::ControlPlane& control_plane, const std::string& name,
                       WaitPolicy policy, const Revision& revision) const;
  void add_host(const std::string& name, WaitPolicy policy);
  void add_vm_host(const proto::Vm* vm, WaitPolicy policy);
  void add_gateway_hosts(const ResourceSet& resources, const proto::Gateway* gateway,
                         WaitPolicy policy);
  void add_policy_hosts(const ResourceSet& resources, const proto::ApplyRequest& request);

  std::map<std::string, WaitPolicy> pending_hosts_;
  /// Only these hosts are also awaited until they have opened their VMs' interfaces.
  std::set<std::string> declared_vm_hosts_;
  /// The VMs that the request suspends or resumes, until the first poll.
  std::vector<std::string> suspension_names_;
  /// Maps a border's name to whether it must be drained.
  std::map<std::string, bool> border_drains_;
};

}  // namespace blocknat::api
