#pragma once

#include <vector>

#include "launcher/cluster_layout.h"
#include "protocol/resources.pb.h"

namespace blocknat::bench {

inline constexpr Ipv4Address kFirstPublicAddress(198, 18, 0, 1);
inline constexpr std::uint32_t kMaxAddressesPerGateway = 8;
inline constexpr std::uint32_t kBlockSize = 64;

struct Workload {
  std::size_t host_count = 3000;
  std::size_t border_count = 16;
  std::size_t gateway_count = 800;
  std::size_t vms_per_host = 20;
  std::size_t lease_count = 500'000;
  /// Grants plus releases.
  double changes_per_second = 100'000;
  /// Each request releases this many blocks and asks for as many new ones.
  std::size_t blocks_per_request = 1;
  bool is_urgent = true;
  /// If nonzero, a quarter of the gateways take no part in `changes_per_second`. They make this
  /// many urgent requests for one block per second instead, whose latency is reported separately.
  double quiet_requests_per_second = 0;
  std::size_t thread_count = 8;

  /// The public addresses from kFirstPublicAddress that the hosts track.
  std::size_t get_max_address_count() const { return gateway_count * kMaxAddressesPerGateway + 32; }
  bool is_quiet_gateway(std::uint32_t gateway_id) const {
    return quiet_requests_per_second != 0 && gateway_id % 4 == 0;
  }
};

/// Declares `nodes`, gateways of 1 to 8 addresses, and VMs in proportion to the addresses.
proto::ApplyRequest make_manifest(const Workload& workload,
                                  const std::vector<launcher::NodeSpec>& nodes);

}  // namespace blocknat::bench
