#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "protocol/resources.pb.h"

namespace blocknat::config {

/// Maps a numeric manifest key to its field of proto::Gateway.
struct GatewayOption {
  enum class Unit { Count, Milliseconds, KbitPerSecond };

  std::string_view key;
  Unit unit;
  std::uint32_t (proto::Gateway::*get_value)() const;
  void (proto::Gateway::*set_value)(std::uint32_t);
};

inline constexpr auto kGatewayOptions = [] {
  using enum GatewayOption::Unit;
  using proto::Gateway;
  return std::to_array<GatewayOption>({
      {"block_size", Count, &Gateway::block_size, &Gateway::set_block_size},
      {"min_ports_per_vm", Count, &Gateway::min_ports_per_vm, &Gateway::set_min_ports_per_vm},
      {"max_ports_per_vm", Count, &Gateway::max_ports_per_vm, &Gateway::set_max_ports_per_vm},
      {"max_flows_per_vm", Count, &Gateway::max_flows_per_vm, &Gateway::set_max_flows_per_vm},
      {"max_connection_rate_per_vm", Count, &Gateway::max_connection_rate_per_vm,
       &Gateway::set_max_connection_rate_per_vm},
      {"max_bandwidth_per_vm", KbitPerSecond, &Gateway::max_kbit_per_second_per_vm,
       &Gateway::set_max_kbit_per_second_per_vm},
      {"reuse_delay", Milliseconds, &Gateway::reuse_delay_ms, &Gateway::set_reuse_delay_ms},
      {"stream_reuse_delay", Milliseconds, &Gateway::stream_reuse_delay_ms,
       &Gateway::set_stream_reuse_delay_ms},
      {"tcp_established_timeout", Milliseconds, &Gateway::tcp_established_timeout_ms,
       &Gateway::set_tcp_established_timeout_ms},
      {"tcp_transitory_timeout", Milliseconds, &Gateway::tcp_transitory_timeout_ms,
       &Gateway::set_tcp_transitory_timeout_ms},
      {"udp_timeout", Milliseconds, &Gateway::udp_timeout_ms, &Gateway::set_udp_timeout_ms},
      {"icmp_timeout", Milliseconds, &Gateway::icmp_timeout_ms, &Gateway::set_icmp_timeout_ms},
  });
}();

}  // namespace blocknat::config
