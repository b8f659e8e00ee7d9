#pragma once

#include <cstdint>
#include <string_view>

#include "attachment/host_policy.h"

namespace blocknat::attachment {

/// How a VM's frames reach the NAT. See docs/host-policy.md.
enum class PacketPath : std::uint8_t {
  /// The fast path runs first on the VM's interface, and may deliver past its egress.
  Direct,
  /// The same, but replies pass the interface's egress.
  Transmit,
  /// Frames pass all of the host's rules, and reach the NAT through a GatewayPort.
  GatewayPort,
  /// No fast path. The agent's descriptor gets the frames after the host's rules.
  UserSpace,
};

constexpr std::string_view to_string(PacketPath path) {
  switch (path) {
    case PacketPath::Direct:
      return "direct";
    case PacketPath::Transmit:
      return "transmit";
    case PacketPath::GatewayPort:
      return "gateway_port";
    case PacketPath::UserSpace:
      return "user_space";
  }
  return {};
}

enum class InterfaceType : std::uint8_t { Standalone, BridgePort, OwnTap };

/// Returns the fastest path that applies all of `policy`.
constexpr PacketPath select_packet_path(InterfaceType type, const InterfacePolicy& policy,
                                        bool has_ifb_device) {
  if (type == InterfaceType::OwnTap) {
    // The VM's frames leave through this device, and the fast path takes them before its qdisc.
    return policy.has_egress_rules ? PacketPath::UserSpace : PacketPath::Direct;
  }
  if (policy.has_forwarding_rules) {
    return PacketPath::GatewayPort;
  }
  if (type == InterfaceType::Standalone && policy.has_ingress_filters && has_ifb_device) {
    // Frames that return from an IFB skip the chain that forwards them to the gateway port.
    return PacketPath::UserSpace;
  }
  if (policy.has_ingress_filters || policy.has_device_chains || policy.has_bridge_rules) {
    return PacketPath::GatewayPort;
  }
  return policy.has_egress_rules ? PacketPath::Transmit : PacketPath::Direct;
}

/// Returns the rules that the fast path passes on `path`, which was selected for `policy`. A kind
/// that cannot concern an interface of `type` counts as applied, so that it interrupts nothing.
constexpr fastpath::RuleKinds get_applied_rules(InterfaceType type, PacketPath path,
                                                const InterfacePolicy& policy) {
  using namespace fastpath;
  if (type == InterfaceType::OwnTap) {
    return kAllRuleKinds & ~kEgressRules;
  }
  RuleKinds kinds = kIfbRedirects | (type == InterfaceType::BridgePort ? kForwardingRules : 0);
  if (path != PacketPath::Direct) {
    kinds |= kEgressRules;
  }
  if (path == PacketPath::GatewayPort) {
    kinds |= kIngressFilters | kDeviceChains |
             (type == InterfaceType::BridgePort ? kBridgeRules : 0) |
             (policy.has_forwarding_rules ? kForwardingRules : 0);
  }
  return kinds;
}

/// Returns the rules that the agent's socket on a VM's own interface passes.
constexpr fastpath::RuleKinds get_socket_rules(bool is_bridge_port) {
  using namespace fastpath;
  return kEgressRules | kIfbRedirects |
         (is_bridge_port ? kForwardingRules : kIngressFilters | kDeviceChains);
}

/// Fails if no path applies all of `policy` to the interface `name`.
inline Status check_policy(InterfaceType type, const InterfacePolicy& policy,
                           std::string_view name) {
  if (type != InterfaceType::OwnTap && policy.has_switch_rules) {
    return make_error(
        "interface {} is a port of Open vSwitch, whose rules NAT traffic would bypass; declare a "
        "tap: interface, and add that to the switch",
        name);
  }
  if (type == InterfaceType::Standalone && policy.has_forwarding_rules &&
      policy.has_ingress_filters && policy.has_ifb_redirects) {
    return make_error(
        "interface {} has a filter that can redirect to an IFB, after which NAT traffic would "
        "bypass "
        "the host's forwarding rules; use a policer, or put the interface on a bridge",
        name);
  }
  return {};
}

}  // namespace blocknat::attachment
