#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace blocknat {

/// No UDP or ICMP hold or probation is shorter. Overloaded daemons can delay a reply by 4 s.
inline constexpr Duration kMinHoldDuration = 5s;
inline constexpr Duration kDefaultStreamReuseDelay = 24h;
inline constexpr Duration kMaxStreamReuseDelay = 7 * 24h;

/// Reserves some of 64 adjacent public ports toward one destination, whose peer may still send a
/// UDP or ICMP stream there (S10).
struct LongHold {
  static constexpr std::uint32_t kGroupSize = 64;

  static constexpr Endpoint get_group_endpoint(Endpoint endpoint) {
    return {endpoint.address, static_cast<std::uint16_t>(endpoint.port & -kGroupSize)};
  }
  /// Returns the `port_bits` of an aligned range that overlaps the group.
  static constexpr std::uint64_t make_port_bits(std::uint16_t first_port,
                                                std::uint32_t port_count) {
    return port_count >= kGroupSize
               ? UINT64_MAX
               : ((std::uint64_t{1} << port_count) - 1) << first_port % kGroupSize;
  }

  bool operator==(const LongHold&) const = default;
  bool includes_destination(std::uint8_t other_protocol, Endpoint other_remote) const;

  /// Its port is a multiple of kGroupSize.
  Endpoint group_endpoint;
  /// Bit N stands for the port `group_endpoint.port + N`.
  std::uint64_t port_bits = 0;
  /// The IP protocol number.
  std::uint8_t protocol = 0;
  /// The address 0 stands for all addresses, and the port 0 for all ports but that of DNS.
  Endpoint remote;
  /// The one guest that may still use the tuples, or 0.
  std::uint64_t owner = 0;
  /// On the clock of the set that has it. Between nodes, it is the remaining duration.
  Duration end_time{};
};

/// Long holds by group of ports. A group has a bounded number of them. Beyond that, holds are
/// merged into wider ones, so the set has more tuples than were added, and never fewer. The same
/// calls give the same set on every node.
class LongHoldSet {
 public:
  using Groups = std::map<Endpoint, std::vector<LongHold>>;

  static constexpr std::size_t kMaxHoldsPerGroup = 32;
  /// One each for DNS, other UDP and ICMP, with and without an owner.
  static constexpr std::size_t kMinHoldLimit = 6;

  /// `hold_limit` is for its group, and at least kMinHoldLimit. Returns the wider holds that merges
  /// have made to keep it.
  std::vector<LongHold> add_hold(LongHold hold, std::size_t hold_limit = kMaxHoldsPerGroup);
  /// Adds a hold of another set's list_holds as it is, unless its group is full.
  void restore_hold(const LongHold& hold);
  /// Returns true if `hold` would reserve no further tuple, for no longer, against no further
  /// guest.
  bool covers_hold(const LongHold& hold) const { return find_uncovered_bits(hold) == 0; }
  /// Removes the holds that end at or before `time`. Linear in the size, if there are any.
  void remove_expired_holds(Duration time);
  /// Removes the group and returns its holds.
  std::vector<LongHold> take_group(Endpoint group_endpoint);

  /// Calls `visit` with the part of each hold that is within an aligned range of ports.
  void visit_holds(Endpoint first_endpoint, std::uint32_t port_count, const auto& visit) const {
    const std::uint64_t port_bits = LongHold::make_port_bits(first_endpoint.port, port_count);
    for (auto group = groups_.lower_bound(LongHold::get_group_endpoint(first_endpoint));
         group != groups_.end() && group->first.address == first_endpoint.address &&
         group->first.port < first_endpoint.port + port_count;
         ++group) {
      for (LongHold hold : group->second) {
        hold.port_bits &= port_bits;
        if (hold.port_bits != 0) {
          visit(hold);
        }
      }
    }
  }
  bool contains_any_port(Endpoint first_endpoint, std::uint32_t port_count) const;
  std::vector<LongHold> list_holds() const;

  /// No group is empty.
  const Groups& get_groups() const { return groups_; }
  bool is_empty() const { return groups_.empty(); }
  std::size_t get_hold_count() const { return hold_count_; }
  std::size_t get_hold_count(Ipv4Address address) const;
  /// No hold ends earlier.
  Duration get_first_end_time() const { return first_end_time_; }

 private:
  std::uint64_t find_uncovered_bits(const LongHold& hold) const;
  void update_counts(Ipv4Address address, std::size_t old_count, std::size_t new_count);

  Groups groups_;
  /// Has no zero counts.
  std::map<Ipv4Address, std::size_t> address_hold_counts_;
  std::size_t hold_count_ = 0;
  Duration first_end_time_ = Duration::max();
};

}  // namespace blocknat
