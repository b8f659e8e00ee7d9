#pragma once

#include <string_view>

#include "protocol/resources.pb.h"

namespace blocknat {

/// One limit that a VmLimit, a Tenant and a Gateway may each set. The lowest one applies.
struct TrafficLimitField {
  /// The keys in a VmLimit, and in the other two.
  std::string_view vm_key;
  std::string_view per_vm_key;
  bool is_bandwidth;
  std::uint32_t (proto::TrafficLimits::*get_value)() const;
  void (proto::TrafficLimits::*set_value)(std::uint32_t);
  std::uint32_t (proto::Gateway::*get_gateway_value)() const;
  void (proto::Gateway::*set_gateway_value)(std::uint32_t);
};

inline constexpr TrafficLimitField kPortLimitField{"max_ports",
                                                   "max_ports_per_vm",
                                                   false,
                                                   &proto::TrafficLimits::max_ports,
                                                   &proto::TrafficLimits::set_max_ports,
                                                   &proto::Gateway::max_ports_per_vm,
                                                   &proto::Gateway::set_max_ports_per_vm};
inline constexpr TrafficLimitField kFlowLimitField{"max_flows",
                                                   "max_flows_per_vm",
                                                   false,
                                                   &proto::TrafficLimits::max_flows,
                                                   &proto::TrafficLimits::set_max_flows,
                                                   &proto::Gateway::max_flows_per_vm,
                                                   &proto::Gateway::set_max_flows_per_vm};
inline constexpr TrafficLimitField kRateLimitField{"max_connection_rate",
                                                   "max_connection_rate_per_vm",
                                                   false,
                                                   &proto::TrafficLimits::max_connection_rate,
                                                   &proto::TrafficLimits::set_max_connection_rate,
                                                   &proto::Gateway::max_connection_rate_per_vm,
                                                   &proto::Gateway::set_max_connection_rate_per_vm};
inline constexpr TrafficLimitField kBandwidthLimitField{
    "max_bandwidth",
    "max_bandwidth_per_vm",
    true,
    &proto::TrafficLimits::max_kbit_per_second,
    &proto::TrafficLimits::set_max_kbit_per_second,
    &proto::Gateway::max_kbit_per_second_per_vm,
    &proto::Gateway::set_max_kbit_per_second_per_vm};
inline constexpr TrafficLimitField kTrafficLimitFields[] = {kPortLimitField, kFlowLimitField,
                                                            kRateLimitField, kBandwidthLimitField};

}  // namespace blocknat
