#pragma once

#include <cstdint>

namespace blocknat {

inline constexpr std::uint16_t kControlPort = 7400;
inline constexpr std::uint16_t kApiPort = 7401;
inline constexpr std::uint16_t kStoreClientPort = 7402;
inline constexpr std::uint16_t kStorePeerPort = 7403;
inline constexpr std::uint16_t kStoreRecoveryPort = 7404;
/// Sessions to a controller from borders and other controllers. Agents use kControlPort.
inline constexpr std::uint16_t kReplicationPort = 7405;
inline constexpr std::uint16_t kGossipPort = 7410;
inline constexpr std::uint16_t kTunnelPort = 6081;
inline constexpr std::uint16_t kLinkPort = 7420;
inline constexpr std::uint16_t kControllerMetricsPort = 9470;
inline constexpr std::uint16_t kBorderMetricsPort = 9471;
inline constexpr std::uint16_t kAgentMetricsPort = 9472;
inline constexpr std::uint16_t kVhostMetricsPort = 9473;

}  // namespace blocknat
