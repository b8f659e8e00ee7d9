#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace blocknat::border {

/// Sheds load from a congested uplink, since forwarding a packet costs several times as much as
/// reading it. Removes three quarters of the inbound `packets`, from the busiest public addresses
/// and, within an address, from its busiest protocols and port ranges. Keeps their order, and at
/// least one packet of each address. Returns the number removed.
std::size_t drop_busiest_destinations(std::vector<std::span<std::uint8_t>>& packets);

}  // namespace blocknat::border
