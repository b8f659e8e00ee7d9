#pragma once

// Checks of this machine. Each returns what it observed, or what is wrong.

#include <filesystem>
#include <string>

#include "base/address.h"

namespace blocknat::install {

/// Checks that a VM's packet of `vm_mtu` bytes fits into a tunnel packet from `address`.
Result<std::string> check_underlay_mtu(Ipv4Address address, unsigned vm_mtu);

Result<std::string> check_disk_space(const std::filesystem::path& data_directory);
Result<std::string> check_tun_device();
Result<std::string> check_ip_forwarding();
Result<std::string> check_tcp_port(Endpoint endpoint);

}  // namespace blocknat::install
