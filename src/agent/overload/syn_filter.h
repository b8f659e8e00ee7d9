#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace blocknat::agent {

/// Removes the records with a TCP SYN from `datagram`, which is from the stand-in link, and
/// returns their number. The other records move to its start in their order, and it shrinks.
std::size_t remove_syn_records(std::span<std::uint8_t>& datagram);

}  // namespace blocknat::agent
