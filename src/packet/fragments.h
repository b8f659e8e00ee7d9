#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "packet/headers.h"

namespace blocknat {

/// Splits a well-formed, unfragmented `packet` into fragments of at most `mtu` bytes (at least
/// 68), and passes each to `emit`. IP options stay in the first fragment.
void fragment_packet(std::span<const std::uint8_t> packet, std::size_t mtu,
                     const std::function<void(std::span<const std::uint8_t>)>& emit);

enum class ReassemblyStatus { Incomplete, Complete, Invalid };

enum class ChecksumPolicy {
  Ignore,
  /// A datagram is Invalid unless it has a valid transport checksum. Only the first fragment has
  /// the ports, so nothing else shows that all fragments belong to the same flow.
  Require,
};

/// Reassembles IPv4 datagrams from fragments in any order, in bounded memory. At the memory limit
/// the oldest datagrams are discarded. Duplicates are ignored; an overlap discards the datagram.
class Reassembler {
 public:
  /// The largest datagram, fragmented twice down to an MTU of 576, has fewer.
  static constexpr std::size_t kMaxFragmentsPerDatagram = 256;
  /// An incomplete datagram is replaced by the next one with its identification once its source has
  /// sent more than kMaxFragmentDistance other fragments, in more than kMaxReorderingTime.
  static constexpr std::uint32_t kMaxFragmentDistance = 64;
  static constexpr Duration kMaxReorderingTime = 100ms;

  Reassembler(std::size_t max_bytes, Duration timeout,
              ChecksumPolicy checksum_policy = ChecksumPolicy::Ignore)
      : max_bytes_(max_bytes), timeout_(timeout), checksum_policy_(checksum_policy) {}

  /// Adds `fragment`, which parse_packet accepted. Fragments with different `scope` values are
  /// never combined. If the result is Complete, `datagram` is the reassembled packet.
  [[nodiscard]] ReassemblyStatus add_fragment(std::uint64_t scope,
                                              std::span<const std::uint8_t> fragment,
                                              MonotonicTime current_time,
                                              std::vector<std::uint8_t>& datagram);

  /// Discards the datagrams whose first fragment arrived at least `timeout` ago.
  void discard_expired(MonotonicTime current_time);

  MonotonicTime get_next_deadline() const;

  /// Returns whether an incomplete datagram began less than kMaxReorderingTime ago.
  bool has_recent_datagram(MonotonicTime current_time) const {
    return !datagrams_.empty() &&
           current_time < datagrams_.back().deadline - timeout_ + kMaxReorderingTime;
  }

  /// Returns the number of incomplete datagrams that were discarded.
  std::uint64_t get_discarded_count() const { return discarded_count_; }

 private:
  /// Scope, source, destination, identification and protocol.
  using Key = std::tuple<std::uint64_t, std::uint32_t, std::uint32_t, std::uint16_t, IpProtocol>;

  struct PartialDatagram {
    Key key;
    MonotonicTime deadline;
    std::vector<std::uint8_t> header = {};
    std::map<std::size_t, std::vector<std::uint8_t>> payloads_by_offset = {};
    std::size_t received_length = 0;
    /// 0 until the last fragment arrives.
    std::size_t payload_length = 0;
    /// The time and the source's fragment count at the latest fragment.
    MonotonicTime last_time = {};
    std::uint32_t last_fragment_count = 0;

    bool insert_fragment(std::span<const std::uint8_t> fragment);
    bool assemble_datagram(std::vector<std::uint8_t>& datagram) const;
    std::size_t get_memory_usage() const;
  };
  using DatagramList = std::list<PartialDatagram>;

  void erase_datagram(DatagramList::iterator partial);

  std::size_t max_bytes_;
  Duration timeout_;
  ChecksumPolicy checksum_policy_;
  /// By the hash of scope and source address. A collision only increases a distance.
  std::array<std::uint32_t, 1024> fragment_counts_{};
  std::size_t used_bytes_ = 0;
  std::uint64_t discarded_count_ = 0;
  /// Oldest first.
  DatagramList datagrams_;
  std::map<Key, DatagramList::iterator> index_;
};

}  // namespace blocknat
