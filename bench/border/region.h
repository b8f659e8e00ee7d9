// A region's lease map: 3,000 hosts and 500,000 leases, scattered over 2,000 addresses.
#pragma once

#include <cmath>

#include "base/random.h"
#include "tests/border/test_region.h"

namespace blocknat::border {

inline constexpr std::uint32_t kHostCount = 3000;
inline constexpr std::uint32_t kAddressCount = 2000;
inline constexpr std::uint32_t kLeaseCount = 500000;

struct Region {
  Region() {
    Random random(1);
    std::vector<BlockKey> keys;
    for (std::uint32_t index = 0; index < kAddressCount; ++index) {
      const Ipv4Address address(Ipv4Address(198, 19, 0, 0).get_value() + index);
      log.assign_address(address, 64);
      for (std::uint32_t port = kFirstLeasedPort; port < 65536; port += 64) {
        keys.push_back({address, static_cast<std::uint16_t>(port)});
      }
    }
    std::ranges::shuffle(keys, random);
    for (std::uint32_t index = 0; index < kHostCount; ++index) {
      log.grant_blocks(HostId(index + 1), {keys.begin() + index * kLeaseCount / kHostCount,
                                           keys.begin() + (index + 1) * kLeaseCount / kHostCount});
    }
    install_log(log, installer);
    leases = installer.list_leases();
    std::ranges::shuffle(leases, random);
  }

  const InstalledLease& draw_lease(bool is_skewed, Random& random) const {
    return leases[is_skewed
                      ? static_cast<std::size_t>(std::pow(kLeaseCount, random.draw_fraction())) - 1
                      : random.draw_below(kLeaseCount)];
  }

  /// Returns a view in which the hosts share `endpoint_count` underlay endpoints.
  ForwardingView make_view(std::uint32_t endpoint_count) const {
    TestLog moved_log = log;
    for (std::uint32_t uid = 1; uid <= kHostCount; ++uid) {
      moved_log.declare_host(HostId(uid), get_host_underlay(HostId(uid % endpoint_count)));
    }
    TableInstaller moved_installer;
    moved_installer.install_changes(moved_log.get_state(), {.reloaded = true});
    return install_log(moved_log, moved_installer);
  }

  TestLog log{16, kHostCount};
  TableInstaller installer;
  std::vector<InstalledLease> leases;
};

}  // namespace blocknat::border
