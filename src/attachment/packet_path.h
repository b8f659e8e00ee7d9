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
  if (type == InterfaceType::Standalone && policy.has_ingress_filters && has_ifb_device) {
    // Frames that return from an IFB skip the chain that forwards them to the gateway port.
    return PacketPath::UserSpace;
  }
  if (policy.has_ingress_filters || policy.has_device_chains || policy.has_bridge_rules) {
    return PacketPath::GatewayPort;
  }
  return policy.has_egress_rules ? PacketPath::Transmit : PacketPath::Direct;
}

}  // namespace blocknat::attachment
