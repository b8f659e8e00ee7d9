#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "base/time.h"

namespace blocknat::congestion {

/// Finds the senders of most of the recent packets, so that an overloaded reader drops theirs.
class HeavySenders {
 public:
  /// The senders' counts are halved at this interval.
  static constexpr Duration kHalfLife = 250ms;
  /// A sender with no higher count is light.
  static constexpr std::uint32_t kMaxLightCount = 4;
  /// Further senders are light.
  static constexpr std::size_t kMaxSenderCount = 1U << 18U;

  /// Counts a packet. Returns true if `sender` has more than a quarter of the count of an average
  /// packet's sender, so that light senders together have a small part of the packets.
  bool record_packet(std::uint64_t sender, MonotonicTime current_time);
  /// Returns the part of the recent packets for which record_packet has returned false.
  double get_light_fraction() const { return light_count_ / std::max(packet_count_, 1.0); }

 private:
  bool count_packet(std::uint64_t sender);
  void decay_counts(MonotonicTime current_time);

  boost::unordered_flat_map<std::uint64_t, std::uint32_t> counts_;
  /// The second divided by the first is the count of an average packet's sender.
  std::uint64_t count_sum_ = 0;
  std::uint64_t count_square_sum_ = 0;
  /// These two include the senders that have no entry.
  double packet_count_ = 0;
  double light_count_ = 0;
  MonotonicTime decay_time_;
};

}  // namespace blocknat::congestion
