#include "agent/nat/status.h"

#include <iterator>

namespace blocknat::flow {

std::string_view to_string(RefusalReason reason) {
  constexpr std::string_view kNames[] = {
      "pool_exhausted",     "control_plane_down", "grant_timeout",
      "pending_queue_full", "vm_port_limit",      "vm_flow_limit",
      "vm_rate_limit",      "flow_table_full",    "forbidden_destination",
      "overloaded",         "block_probation",    "agent_down",
      "vm_suspended",       "denied_destination", "controllers_outdated",
      "stream_hold",        "no_border",          "source_rule_exhausted"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(RefusalReason::Count));
  return kNames[static_cast<std::size_t>(reason)];
}

std::string_view to_string(FlowState state) {
  constexpr std::string_view kNames[] = {"free",        "opening", "syn_received", "established",
                                         "half_closed", "closing", "closed",       "answered",
                                         "held",        "foreign", "claimed"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(FlowState::Claimed) + 1);
  return kNames[static_cast<std::size_t>(state)];
}

std::string_view to_string(FlowEvent event) {
  constexpr std::string_view kNames[] = {"created",    "closed",     "reset", "idle_timeout",
                                         "vm_removed", "lease_lost", "denied"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(FlowEvent::Denied) + 1);
  return kNames[static_cast<std::size_t>(event)];
}

}  // namespace blocknat::flow

namespace blocknat::nat {

std::string_view to_string(DropReason reason) {
  constexpr std::string_view kNames[] = {
      "unknown_vm",        "spoofed_source",   "ttl_expired",         "mtu_exceeded",
      "no_flow",           "unsolicited",      "held_tuple",          "lease_mismatch",
      "tcp_out_of_window", "invalid_fragment", "incomplete_datagram", "flow_contended",
      "bandwidth_limit",   "fair_share"};
  static_assert(std::size(kNames) == static_cast<std::size_t>(DropReason::Count));
  return kNames[static_cast<std::size_t>(reason)];
}

}  // namespace blocknat::nat
