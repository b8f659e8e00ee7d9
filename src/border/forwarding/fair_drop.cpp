#include "border/forwarding/fair_drop.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "packet/parse.h"

namespace blocknat::border {
namespace {

/// The default block size.
constexpr std::uint16_t kPortRangeSize = 64;

struct Candidate {
  std::span<std::uint8_t>* packet = nullptr;
  std::uint64_t address_key = 0;
  std::uint64_t port_range_key = 0;
  /// The number of earlier candidates with the same key.
  std::size_t rank = 0;
};

/// All malformed packets share their keys.
Candidate make_candidate(std::span<std::uint8_t>& packet) {
  ParsedPacket parsed;
  if (parse_packet(packet, parsed) != ParseStatus::Ok) {
    return {&packet};
  }
  const std::uint64_t address = parsed.destination.address.get_value();
  return {&packet, address,
          address << 32U | static_cast<std::uint64_t>(parsed.protocol) << 16U |
              static_cast<std::uint64_t>(parsed.destination.port / kPortRangeSize)};
}

/// Orders `candidates` round-robin over the values of `key`.
void interleave_candidates(std::vector<Candidate>& candidates, std::uint64_t Candidate::* key) {
  boost::unordered_flat_map<std::uint64_t, std::size_t> counts;
  for (Candidate& candidate : candidates) {
    candidate.rank = counts[candidate.*key]++;
  }
  std::ranges::sort(candidates, {}, &Candidate::rank);
}

}  // namespace

std::size_t drop_busiest_destinations(std::vector<std::span<std::uint8_t>>& packets) {
  std::vector<Candidate> candidates(packets.size());
  std::ranges::transform(packets, candidates.begin(), make_candidate);
  interleave_candidates(candidates, &Candidate::port_range_key);
  interleave_candidates(candidates, &Candidate::address_key);
  for (const Candidate& candidate : std::span(candidates).subspan(candidates.size() / 4)) {
    if (candidate.rank != 0) {
      *candidate.packet = {};
    }
  }
  return std::erase_if(packets, [](std::span<std::uint8_t> packet) { return packet.empty(); });
}

}  // namespace blocknat::border
