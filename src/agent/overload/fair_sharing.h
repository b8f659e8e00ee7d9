#pragma once

#include <map>

#include "agent/overload/admission_control.h"
#include "congestion/share_controller.h"
#include "congestion/uplink_load.h"

namespace blocknat::agent {

/// Protects a host's VMs from each other on a congested uplink. It limits each VM to its share of
/// the bytes and packets per second, and the new flows of the VMs that cause the congestion. It
/// writes the flow::VmLimits, so it serves every packet path.
class FairSharing {
 public:
  /// A share ends this long after the last sample, also if the agent has died.
  static constexpr Duration kShareLifetime = 3s;

  /// Without `limits_bandwidth`, only new flows are limited.
  FairSharing(VmVisitor visit_vms, AdmissionControl& admission, bool limits_bandwidth)
      : visit_vms_(std::move(visit_vms)),
        admission_(admission),
        limits_bandwidth_(limits_bandwidth) {}

  /// Returns false if the VMs have too little traffic to congest an uplink.
  bool check_traffic(const TrafficMeter& meter, MonotonicTime current_time);
  /// `loads` and `meter` cover the same interval.
  void record_sample(const congestion::UplinkLoads& loads, const TrafficMeter& meter,
                     MonotonicTime current_time);

  bool has_limit() const { return has_share() || !flow_controllers_.empty(); }
  /// Returns the limit on each VM in flow::get_share_cost per second.
  std::optional<double> get_share(flow::Direction direction) const {
    return shares_[static_cast<std::size_t>(direction)].get_limit();
  }

 private:
  using Pressures = std::array<congestion::Pressure, 2>;

  bool has_share() const { return shares_[0].get_limit() || shares_[1].get_limit(); }
  void update_share(std::size_t direction, const congestion::UplinkLoad& load, bool is_congested,
                    const TrafficMeter& meter, MonotonicTime current_time);
  void publish_shares(MonotonicTime current_time);
  void update_flow_limits(const congestion::UplinkLoads& loads, const Pressures& pressures,
                          const TrafficMeter& meter, MonotonicTime current_time);

  VmVisitor visit_vms_;
  AdmissionControl& admission_;
  bool limits_bandwidth_;
  /// Both indexed by flow::Direction.
  std::array<congestion::UplinkPressure, 2> pressures_;
  std::array<congestion::ShareController, 2> shares_;
  bool has_published_share_ = false;
  MonotonicTime busy_end_time_;
  /// Only those with a limit.
  std::map<VmId, congestion::FlowRateController> flow_controllers_;
};

}  // namespace blocknat::agent
